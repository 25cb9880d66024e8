package budget

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
)

// A meter measures the time of one core that a second of a query takes.
type meter struct {
	// work is the median of three samples, since a thread that loses its core makes any query seem slow.
	work    time.Duration
	samples [3]time.Duration
	spent   time.Duration  // since the last sample
	last    reading.Second // the end of the seconds that were built last
	seconds int32          // that were built since the last sample
	guessed bool           // it has overrun, or is new and large, and has not been measured since
}

// Work is the time of one core that a second of the query takes.
func (m *meter) Work() time.Duration { return m.work }

// Heavy reports whether the query takes so long that no other should wait for it.
func (m *meter) Heavy() bool { return m.work > limits.HeavyWork }

// Usual is the longest of the recent samples, or 0 if there has been none.
func (m *meter) Usual() time.Duration { return max(m.samples[0], m.samples[1], m.samples[2]) }

// Charge adds to the time that the query has spent on the seconds being built.
func (m *meter) Charge(d time.Duration) { m.spent += d }

// Built notes that a range of seconds has been built and charged for. Further increments of the same range add no seconds.
func (m *meter) Built(from, to reading.Second) {
	if to != m.last {
		m.last = to
		m.seconds += int32(to - from)
	}
}

func (m *meter) sample() {
	if m.seconds == 0 {
		return
	}
	sample := m.spent / time.Duration(m.seconds)
	m.spent, m.seconds = 0, 0
	if m.guessed {
		m.assume(min(sample, limits.MaxWork/2))
	}
	m.record(sample)
	m.guessed = false
}

func (m *meter) record(sample time.Duration) {
	x, y := m.samples[1], m.samples[2]
	m.samples = [...]time.Duration{x, y, sample}
	m.work = max(min(x, y), min(max(x, y), sample))
}

// assume replaces the measurements by a guess.
func (m *meter) assume(work time.Duration) {
	m.samples = [...]time.Duration{work, work, work}
	m.work = work
}

// overran notes that a build of one second was given up after some time.
// The whole process may have been paused, so one such time is never enough to suspend a query.
func (m *meter) overran(after time.Duration) {
	if m.Heavy() {
		m.record(4 * after) // nobody knows how much more it would have taken
		return
	}
	m.assume(max(m.work, min(after, 2*limits.HeavyWork)))
	m.spent, m.seconds, m.guessed = 0, 0, true
}
