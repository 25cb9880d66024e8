package ledger

import "slices"

// A buffer holds the decoded batches of one entry. They would be most of a station's garbage, so buffers are used again.
type buffer struct {
	batches []byte
	users   int // the seconds that have kept some of the batches
}

// spareBuffers are those that lost their last user at the newest seal. About as many are needed before the next.
type spareBuffers []*buffer

// take returns the smallest buffer with room for size bytes, unless most of that would be wasted.
func (spare *spareBuffers) take(size int) *buffer {
	best := -1
	for i, b := range *spare {
		if room := cap(b.batches); size <= room && room <= 2*size && (best < 0 || room < cap((*spare)[best].batches)) {
			best = i
		}
	}
	if best < 0 {
		return &buffer{batches: make([]byte, 0, size+size/16)}
	}
	b := (*spare)[best]
	*spare = slices.Delete(*spare, best, best+1)
	return b
}

// use records that the second has kept a batch of the entry that is being applied.
func (s *savedSecond) use(b *buffer) {
	if n := len(s.buffers); n == 0 || s.buffers[n-1] != b {
		s.buffers = append(s.buffers, b)
		b.users++
	}
}

func (spare *spareBuffers) release(buffers []*buffer) {
	for _, b := range buffers {
		if b.users--; b.users == 0 {
			*spare = append(*spare, b)
		}
	}
}
