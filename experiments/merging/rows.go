package merging

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
)

// Rows holds, for each cell, the exact counts by speed of all the cells before it. A span of
// cells is then the difference of two such lists. Two 32-bit counts share a word, and are added at once.
type Rows struct {
	words  int
	before []uint64
}

// Build fills in the prefix sums of one second.
func (r *Rows) Build(shares []frame.Share) {
	r.words = 0
	for _, s := range shares {
		if n := len(s.Speeds); n > 0 {
			r.words = max(r.words, int(s.Speeds[n-1])/2+1)
		}
	}
	if need := (len(shares) + 1) * r.words; len(r.before) < need {
		r.before = make([]uint64, need)
	}
	clear(r.at(0))
	for cell, s := range shares {
		next := r.at(grid.Cell(cell + 1))
		copy(next, r.at(grid.Cell(cell)))
		for _, speed := range s.Speeds {
			next[speed/2] += 1 << (speed % 2 * 32)
		}
	}
}

func (r *Rows) at(cell grid.Cell) []uint64 { return r.before[int(cell)*r.words:][:r.words] }

// Sum sets counts to those of some spans.
func (r *Rows) Sum(counts []uint64, spans []grid.CellRange) {
	counts = counts[:r.words]
	clear(counts)
	for _, span := range spans {
		with, without := r.at(span.Last + 1)[:len(counts)], r.at(span.First)[:len(counts)]
		for i := range counts {
			counts[i] += with[i] - without[i]
		}
	}
}
