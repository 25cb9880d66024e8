// Package highwater tells when a reused buffer should be given back.
//
// A buffer that only grows ends up as large as its largest use ever. With hundreds of
// them in a process, memory then creeps up for days, and one burst is paid for until the next restart.
package highwater

// slack is the excess, in bytes, that is not worth an allocation.
const slack = 4 << 10

// A Mark follows the largest recent use of one buffer. Its zero value is ready.
type Mark struct {
	peak, uses int
}

// Oversized records one use, in bytes. Once in each period of uses, it reports whether the buffer is more than twice
// as large as any of them needed.
func (m *Mark) Oversized(used, capacity, period int) bool {
	m.peak = max(m.peak, used)
	m.uses++
	if m.uses < period {
		return false
	}
	peak := m.peak
	*m = Mark{}
	return capacity > 2*peak+slack
}
