// Package timebox stops arithmetic that takes too long.
//
// What a query costs depends on its shape and on where the readings lie, in more ways than can be foreseen. So the loops
// whose length a query decides report their steps to a Box, which looks at the clock now and then, and tells them when to stop.
package timebox

import "time"

// A Clock returns the time since some fixed moment. A nil Clock stands still, so that a simulation is never interrupted.
type Clock func() time.Duration

// Now reads the clock.
func (c Clock) Now() time.Duration {
	if c == nil {
		return 0
	}
	return c()
}

// Clocks are the time that passes, and the CPU time of the calling thread.
type Clocks struct{ Wall, Thread Clock }

// Stopwatch returns a clock for one goroutine, which stands still while its thread waits for a core. Without a Thread clock it is Wall.
//
// Reading a thread's time takes a system call, which is too slow to make for each query. So short intervals go by the wall.
func (c Clocks) Stopwatch() Clock {
	if c.Thread == nil {
		return c.Wall
	}
	const short = 500 * time.Microsecond
	wall, thread := c.Wall(), c.Thread() // when both were last read
	total, shown := wall, wall           // the stopwatch's time then, and the latest that it has returned
	return func() time.Duration {
		now := c.Wall()
		if passed := now - wall; passed > short {
			before := thread
			wall, thread = now, c.Thread()
			if used := thread - before; used >= 0 && used <= passed+short {
				total += used
			} else { // the goroutine has waited, and has moved to another thread
				total = shown
			}
		}
		shown = max(shown, total+now-wall)
		return shown
	}
}

// Stride is how many steps are taken between two looks at the clock. A step is the test of one point against one edge, or as much work.
const Stride = 1 << 18

// A Box is the time that some work may take. A nil Box never expires.
type Box struct {
	Clock    Clock
	Deadline time.Duration
	// InvestUntil is the end of the time for work that only pays later, such as an index. It is 0 if others wait for the work.
	InvestUntil time.Duration

	steps   int
	expired bool
}

// New returns a box that begins at a time. Unless others wait for the work, it may invest the first quarter.
func New(clock Clock, began, length time.Duration, urgent bool) Box {
	b := Box{Clock: clock, Deadline: began + length}
	if !urgent {
		b.InvestUntil = began + length/4
	}
	return b
}

// MayInvest reports whether there is time for work of about the given length that only pays later, and cannot be interrupted.
func (b *Box) MayInvest(length time.Duration) bool {
	return b == nil || b.InvestUntil > 0 && b.Clock.Now()+length <= b.InvestUntil
}

// Spend counts some steps, and reports whether the work may go on. If not, its result is useless.
func (b *Box) Spend(steps int) bool {
	if b == nil {
		return true
	}
	b.steps += steps
	if b.steps >= Stride && !b.expired {
		b.steps = 0
		b.expired = b.Clock.Now() > b.Deadline
	}
	return !b.expired
}

// Expire stops the work for a reason other than time.
func (b *Box) Expire() { b.expired = true }

// Expired reports whether Spend has told the work to stop.
func (b *Box) Expired() bool { return b != nil && b.expired }
