package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
)

// A Stock is many shares, such as those of half a minute, arranged so that the few which some queries need are quick to find. It is immutable.
type Stock struct {
	starts []int32 // by tile: shares[starts[t]:starts[t+1]] are those of its cell, if it is one
	shares []*frame.Share
}

// Stock arranges those of some shares that have readings. They must not change while it is used. Any builder of the same grid can use it.
func (b *Builder) Stock(lists [][]frame.Share) *Stock {
	leaves := b.pyramid.leaves
	each := func(yield func(uint32, *frame.Share) bool) {
		for _, list := range lists {
			for i := range list {
				if s := &list[i]; len(s.Speeds) > 0 && int(s.Cell) < len(leaves) && !yield(leaves[s.Cell], s) {
					return
				}
			}
		}
	}
	starts := make([]int32, len(b.pyramid.tiles)+2)
	for leaf := range each {
		starts[leaf+2]++
	}
	for i := range starts[1:] {
		starts[i+1] += starts[i]
	}
	shares := make([]*frame.Share, starts[len(starts)-1])
	for leaf, s := range each {
		shares[starts[leaf+1]] = s
		starts[leaf+1]++
	}
	return &Stock{starts, shares}
}

// BuildFrom is Build for those shares of a stock that lie in the cells of the tasks' queries.
func (b *Builder) BuildFrom(tasks []*Task, s *Stock) {
	p := b.pyramid
	clear(p.uses)
	b.leaves = b.leaves[:0]
	note := func(leaf uint32) {
		if p.uses[leaf] == unused {
			p.uses[leaf], b.leaves = asRun, append(b.leaves, leaf)
		}
	}
	for _, t := range tasks {
		for _, cell := range t.query.border {
			note(cell.tile)
		}
		if !t.hasTiles {
			continue
		}
		for _, span := range t.query.Cover.Inner() {
			for cell := span.First; cell <= span.Last; cell++ {
				note(p.leaves[cell])
			}
		}
	}
	slices.Sort(b.leaves)
	for _, leaf := range b.leaves {
		for _, share := range s.shares[s.starts[leaf]:s.starts[leaf+1]] {
			b.chosen = append(b.chosen, *share)
		}
	}
	if len(b.chosen) > 0 {
		b.Build(tasks, b.chosen)
	}
	clear(b.chosen)
	b.chosen = b.chosen[:0]
}
