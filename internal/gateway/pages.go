package gateway

import (
	"math/bits"
	"slices"
)

// pages hold the entries of a run of windows, which are numbered consecutively.
//
// The entries of one page are as long as its longest, so each is found at once, and most are under half as long as they could be.
// A page is made when it is first written, and dropped with its last window.
type pages struct {
	ring  [][]byte
	shift uint8 // a page has 1<<shift entries
}

func newPages(capacity int) pages {
	shift := min(max(bits.Len(uint(capacity))-3, min(capacity-1, 2)), 5)
	return pages{ring: make([][]byte, (capacity+1<<shift-2)>>shift+1), shift: uint8(shift)}
}

func (p *pages) page(window uint64) *[]byte { return &p.ring[window>>p.shift%uint64(len(p.ring))] }

var noEntry = entry{byte(unanswered)}

// at returns an entry for reading.
func (p *pages) at(window uint64) entry {
	page := *p.page(window)
	if page == nil {
		return noEntry
	}
	size := len(page) >> p.shift
	return page[int(window&(1<<p.shift-1))*size:][:size]
}

// room returns a window's entry for writing, with at least size bytes. It may move the page's other entries.
func (p *pages) room(window uint64, size int) entry {
	if page := p.page(window); len(*page)>>p.shift < size {
		wider := slices.Grow([]byte(nil), (size+1)<<p.shift) // with a byte to spare, and whatever the allocator rounds up by
		old, size := len(*page)>>p.shift, cap(wider)>>p.shift
		wider = wider[:size<<p.shift]
		for i := 0; i*old < len(*page); i++ {
			copy(wider[i*size:], (*page)[i*old:][:old])
		}
		*page = wider
	}
	return p.at(window)
}

// drop frees the pages that are left behind when the run's first window moves on.
func (p *pages) drop(from, to uint64) {
	for i := range min(to>>p.shift-from>>p.shift, uint64(len(p.ring))) {
		*p.page(from + i<<p.shift) = nil
	}
}
