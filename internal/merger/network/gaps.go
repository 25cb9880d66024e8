package network

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A gap is what a block lacks of one cell in one second of arrival. Those kinds of its readings are left out altogether, and read again.
type gap struct {
	kinds  kinds
	masked bool
	groups []city.StationID
}

// gapsOf returns those of a read's block, by second and cell. It is nil if there are none.
func gapsOf(c *city.City, r *read, b *past.Block, masks map[city.StationID]view.Masks) (gaps []map[grid.Cell]gap) {
	add := func(notes []past.Note, masked bool) {
		for _, n := range notes {
			lacks := kindOf(&n.Fact) & r.kinds
			if n.Kind != past.Missing || lacks == 0 {
				continue
			}
			cells, groups := []grid.Cell{n.Cell}, []city.StationID{n.Group}
			if n.Cell == past.AllCells {
				cells = r.cellsIn(c, b.Home)
			}
			if gaps == nil {
				gaps = make([]map[grid.Cell]gap, b.To-b.From)
			}
			for s := max(n.From, b.From) - b.From; s < min(n.To, b.To)-b.From; s++ {
				if gaps[s] == nil {
					gaps[s] = map[grid.Cell]gap{}
				}
				for _, cell := range cells {
					if !r.has(cell) {
						continue
					}
					g := gaps[s][cell]
					gaps[s][cell] = gap{g.kinds | lacks, g.masked || masked, city.Union(g.groups, groups)}
				}
			}
		}
	}
	add(b.Notes, false)
	if len(masks) > 0 {
		add(maskedIn(c, b, masks), true)
	}
	return gaps
}

// maskedIn returns notes of what a block has from masked frames.
func maskedIn(c *city.City, b *past.Block, masks map[city.StationID]view.Masks) (notes []past.Note) {
	for _, n := range slices.Concat(b.Notes, past.Throughout(b.Extent, c.Schedule, past.Lent)) {
		for i := 0; n.Kind == past.Lent && i < len(masks[n.Group].Spans); i++ {
			span, missing := masks[n.Group].Spans[i], n
			missing.Kind, missing.From, missing.To = past.Missing, max(n.From, span.From), min(n.To, span.Through+1)
			if missing.From < missing.To {
				notes = append(notes, missing)
			}
		}
	}
	return notes
}

func kindOf(f *past.Fact) kinds {
	if f.Age > 0 {
		return delayed
	}
	return punctual
}

func (r *read) cellsIn(c *city.City, shard city.ShardID) []grid.Cell {
	if r.cells == nil {
		return c.CellsOf(shard)
	}
	return r.cells
}

func (r *read) has(cell grid.Cell) bool {
	_, listed := slices.BinarySearch(r.cells, cell)
	return listed || r.cells == nil
}

// takes says which of a read's block is to be counted.
func (r *read) takes(gaps []map[grid.Cell]gap) tally.Takes {
	if gaps == nil && r.cells == nil && r.kinds == allKinds {
		return nil
	}
	return func(cell grid.Cell, arrival reading.Second, isDelayed bool) bool {
		wanted := r.kinds
		if gaps != nil {
			wanted &^= gaps[arrival-r.from][cell].kinds
		}
		return r.has(cell) && (isDelayed && wanted&delayed != 0 || !isDelayed && wanted&punctual != 0)
	}
}

// again returns the reads of some gaps.
func (r *read) again(gaps []map[grid.Cell]gap, mayCome bool) (reads []*read) {
	for i, byCell := range gaps {
		var ofSecond []*read
		for _, cell := range slices.Sorted(maps.Keys(byCell)) {
			g := byCell[cell]
			at := slices.IndexFunc(ofSecond, func(r *read) bool {
				return r.kinds == g.kinds && r.masked == g.masked && slices.Equal(r.groups, g.groups)
			})
			if at < 0 {
				s := r.from + reading.Second(i)
				at, ofSecond = len(ofSecond), append(ofSecond, &read{from: s, to: s + 1, kinds: g.kinds, series: r.series, groups: g.groups, masked: g.masked, mayCome: mayCome})
			}
			ofSecond[at].cells = append(ofSecond[at].cells, cell)
		}
		for _, one := range ofSecond {
			reads = enqueue(reads, one)
		}
	}
	return reads
}
