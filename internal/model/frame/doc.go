// Package frame defines what a sealed second becomes.
//
// A frame lists the slots of the cells that it covers, and holds every saved reading in them, without vehicle ids. A
// cell with no readings is listed too, so that missing data is never mistaken for an empty road. A group makes one
// frame for each second, and a further, empty one when it takes over slots from a second that it had already sealed.
// Mergers count each slot once, so it does not matter who sends a frame, or how often.
//
// # Later graces
//
// A frame is of one second and one grace, which its Delay names. Mergers rely on stations for the following.
//
//  1. For each later grace of the city, and each second from that grace's From on, each home has exactly one later frame.
//     That includes seconds without an epoch, and seconds in which the group did not have that grace yet: those frames have no readings.
//  2. It holds the readings that were first saved in that grace, and is the same at every member and at any time. So it
//     exists only once every second of arrival up to its due second is sealed or closed. Until then a member sends nothing for it.
//  3. Its shares and transfers cover the home's cells as those of the first frame do, since a reading belongs to the owner of
//     its slot in its own second. A borrower's later frame lists the borrowed slots, also if they have no readings.
//     A later frame without readings, shed ones, transfers or borrowed slots should be Quiet. It then takes about 40 bytes.
//  4. A first frame lists in Later the later graces that its group has in that second. The coordinators
//     commit a grace to the cluster's row before any group has it. A merger takes no frame that lists a grace which it does not know,
//     and no later frame until it is sure of that list. So an old view can delay an answer, but cannot leave a grace out of it.
//  5. Of a later frame's Observation only Shed counts, and adds to that of the earlier graces. Only first frames are speculative.
//  6. The later frames that are due with a seal are sent at once, in wire.LaterFrames and in the subscribed form. The quiet ones go
//     before that second's first frame, which saves a merger a pass over its queries. The others follow it in order of delay.
//     Windows that do not wait need the shorter graces, so a long grace's frame that is slow to make goes in a further message.
//  7. A wire.FetchRequest with a Delay is answered like any other, with the frames of that grace. All frames of a second are kept for
//     schedule.Schedule.Retention. A mask is about the readings' own seconds, in every grace.
package frame
