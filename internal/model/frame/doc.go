// Package frame defines what a sealed second becomes.
//
// A frame says which slots of which cells it covers, and holds every saved reading in them, without vehicle ids. It
// names the cells without readings too, so that missing data is never mistaken for an empty road. A group makes one
// frame for each second, and a further, empty one when it takes over slots from a second that it had already sealed.
// Mergers count each slot once, so it does not matter who sends a frame, or how often.
//
// # Delayed readings
//
// A reading that has missed its second's seal is in the frame of the second in which it arrived, with its age. Mergers rely on stations for the following.
//
//  1. Only the home of a cell, in the second of arrival, has its delayed readings. No other frame has a copy of any of them.
//  2. A speculative frame has all the delayed readings of the final one.
//  3. A frame states its group's late_s. The coordinators commit a raise before any group has it, and a merger takes no frame
//     with a longer one than it knows. So an old view can delay an answer, but cannot make it final too soon.
//  4. A mask is about the readings' own seconds.
package frame
