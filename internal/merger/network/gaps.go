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

func (g gap) with(other gap) gap {
	return gap{g.kinds | other.kinds, g.masked || other.masked, city.Union(g.groups, other.groups)}
}

// secondGaps is what is missing in one second of a read. Usually a whole shard is missing, which takes no entry for each cell.
type secondGaps struct {
	everywhere gap
	besides    map[grid.Cell]gap
}

// gapsOf returns, by second, what is missing from a read's block, or nil if nothing is.
func gapsOf(c *city.City, r *read, b *past.Block, masks map[city.StationID]view.Masks) (gaps []secondGaps) {
	add := func(notes []past.Note, masked bool) {
		for _, n := range notes {
			lacks := kindOf(&n.Fact) & r.kinds
			if n.Kind != past.Missing || lacks == 0 || n.Cell != past.AllCells && !r.has(n.Cell) {
				continue
			}
			if gaps == nil {
				gaps = make([]secondGaps, b.To-b.From)
			}
			noted := gap{lacks, masked, []city.StationID{n.Group}}
			for s := max(n.From, b.From); s < min(n.To, b.To); s++ {
				switch g := &gaps[s-b.From]; {
				case n.Cell == past.AllCells:
					g.everywhere = g.everywhere.with(noted)
				case g.besides == nil:
					g.besides = map[grid.Cell]gap{n.Cell: noted}
				default:
					g.besides[n.Cell] = g.besides[n.Cell].with(noted)
				}
			}
		}
	}
	add(b.Notes, false)
	if len(masks) > 0 {
		add(b.Masked(c.Schedule, masks), true)
	}
	return gaps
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
func (r *read) takes(gaps []secondGaps) tally.Takes {
	if gaps == nil && r.cells == nil && r.kinds == allKinds {
		return nil
	}
	return func(cell grid.Cell, arrival reading.Second, isDelayed bool) bool {
		wanted := r.kinds
		if gaps != nil {
			g := &gaps[arrival-r.from]
			wanted &^= g.everywhere.kinds | g.besides[cell].kinds
		}
		return r.has(cell) && (isDelayed && wanted&delayed != 0 || !isDelayed && wanted&punctual != 0)
	}
}

// again returns the reads of some gaps in a shard.
func (r *read) again(c *city.City, shard city.ShardID, gaps []secondGaps, mayCome bool) (reads []*read) {
	for i, in := range gaps {
		s := r.from + reading.Second(i)
		readOf := func(g gap) *read {
			return &read{from: s, to: s + 1, kinds: g.kinds, series: r.series, groups: g.groups, masked: g.masked, mayCome: mayCome}
		}
		var ofSecond []*read
		cells := slices.Sorted(maps.Keys(in.besides))
		if in.everywhere.kinds != 0 && cells == nil {
			ofSecond = []*read{readOf(in.everywhere)}
			ofSecond[0].cells = r.cells
		} else if in.everywhere.kinds != 0 {
			cells = r.cellsIn(c, shard)
		}
		for _, cell := range cells {
			g := in.everywhere.with(in.besides[cell])
			at := slices.IndexFunc(ofSecond, func(r *read) bool {
				return r.kinds == g.kinds && r.masked == g.masked && slices.Equal(r.groups, g.groups)
			})
			if at < 0 {
				at, ofSecond = len(ofSecond), append(ofSecond, readOf(g))
			}
			ofSecond[at].cells = append(ofSecond[at].cells, cell)
		}
		for _, one := range ofSecond {
			reads = enqueue(reads, one)
		}
	}
	return reads
}
