package pane

import (
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Stock is many shares, such as half a minute's, arranged so that the few shares which some queries need are quick to find. It is immutable.
type Stock struct {
	starts []int32 // by tile: if tile t is one cell, shares[starts[t]:starts[t+1]] are that cell's shares
	shares []*frame.Share

	arrivals []reading.Second // of each share, if they are of delayed readings
}

// Stock arranges the given shares, skipping shares without readings. The shares must not
// change while the stock is used. Any builder of the same grid can use it.
func (b *Builder) Stock(lists [][]frame.Share) *Stock { return b.stock(lists, nil) }

// StockDelayed is Stock for delayed readings.
func (b *Builder) StockDelayed(delayed []Delayed) *Stock {
	lists, arrivals := make([][]frame.Share, len(delayed)), make([]reading.Second, len(delayed))
	for i, d := range delayed {
		lists[i], arrivals[i] = d.Shares, d.Arrival
	}
	return b.stock(lists, arrivals)
}

func (b *Builder) stock(lists [][]frame.Share, arrivals []reading.Second) *Stock {
	leaves, n := b.pyramid.leaves, 0
	each := func(yield func(uint32, *frame.Share) bool) {
		for n = 0; n < len(lists); n++ {
			list := lists[n]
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
	stock := &Stock{starts: starts, shares: make([]*frame.Share, starts[len(starts)-1])}
	if arrivals != nil {
		stock.arrivals = make([]reading.Second, len(stock.shares))
	}
	for leaf, s := range each {
		stock.shares[starts[leaf+1]] = s
		if arrivals != nil {
			stock.arrivals[starts[leaf+1]] = arrivals[n]
		}
		starts[leaf+1]++
	}
	return stock
}

// BuildFrom is Build for those shares of a stock that lie in the cells of the tasks' queries.
func (b *Builder) BuildFrom(tasks []*Task, s *Stock) {
	b.findLeaves(tasks)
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

// FileFrom is File for those shares of a stock that lie in the cells of the tasks' queries.
func (b *Builder) FileFrom(tasks []*Task, s *Stock, filingOf func(i int) Filing) {
	b.findLeaves(tasks)
	var delayed []Delayed
	for _, leaf := range b.leaves {
		for i := s.starts[leaf]; i < s.starts[leaf+1]; i++ {
			delayed = append(delayed, Delayed{s.arrivals[i], unsafe.Slice(s.shares[i], 1)})
		}
	}
	b.File(tasks, delayed, filingOf)
}

// findLeaves sets b.leaves to the tiles of the cells that the tasks' queries touch, in order.
func (b *Builder) findLeaves(tasks []*Task) {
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
}
