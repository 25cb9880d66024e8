package router

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A station that is fed from the whole city fills thousands of batches in each round, with a few dozen readings each.
// So a reading finds its batch through its cell, with no hashing, and a batch gets the memory of an earlier one like it.

// maxSpares is how many batches of each kind a lane keeps for reuse.
const maxSpares = 8

// A lane is the batches for one group in one block.
type lane struct {
	// The batches that were last added to: for an even second, for an odd second, and for
	// delayed readings. Any other batch that can take more is in Router.displaced.
	filling [3]*batch
	queue   *sendQueue
	block   packed.Block
	spares  [2][]*batch // batches for reuse: for punctual readings, and for delayed ones
}

func (key batchKey) slot() **batch {
	if key.delayed {
		return &key.filling[2]
	}
	return &key.filling[key.second&1]
}

func (key batchKey) sparesLike() *[]*batch {
	if key.delayed {
		return &key.spares[1]
	}
	return &key.spares[0]
}

// reuse keeps a batch to which nothing refers any more, unless a burst has left it too large.
func (b *batch) reuse() {
	if spares := b.sparesLike(); len(*spares) < maxSpares && !b.use.Oversized(len(b.contents), cap(b.contents), 16) {
		*spares = append(*spares, b)
	}
}

// spare returns an empty batch for the key. It reuses the lane's oldest spare, so that all are used in turn and none stays too
// large.
func (key batchKey) spare() *batch {
	spares := key.sparesLike()
	if len(*spares) == 0 {
		return new(batch)
	}
	b := (*spares)[0]
	*spares = slices.Delete(*spares, 0, 1)
	return b
}

func (r *Router) laneOf(group city.StationID, block packed.Block) *lane {
	q := r.queueFor(group)
	for _, l := range q.lanes {
		if l.block == block {
			return l
		}
	}
	l := &lane{queue: q, block: block}
	q.lanes = append(q.lanes, l)
	return l
}

// A located reading has been packed, and its lane has been found. The lane is nil if the reading is invalid.
type located struct {
	lane   *lane
	second reading.Second
	record packed.Record
}

// Finding a reading's batch is one long chain of divisions and loads. In a loop that
// does nothing else, the processor overlaps the chains of many readings.
const locatedAtOnce = 64

// locate fills all with the first locatedAtOnce of some readings, and returns how many it has done.
func (r *Router) locate(all *[locatedAtOnce]located, readings []reading.Reading, ages ages) int {
	g, n := &r.View.City.Grid, min(len(readings), len(all))
	for i := range n {
		in, at := &readings[i], &all[i]
		if !g.Box.Contains(in.Position) || in.Speed > reading.MaxSpeed || !in.Attributes.Valid() || !in.Tag.Valid() {
			at.lane = nil
			continue
		}
		second := reading.SecondOf(in.Time)
		cell, block, record := packed.Pack(g, in, second)
		at.second, at.record = second, record
		at.lane = r.routes.homeLanes.of(cell)
		if at.lane == nil {
			at.lane = r.findLane(cell, block, in.Vehicle, second, ages.isDelayed(second))
		}
	}
	return n
}

// findLane returns the lane of the group that is thought to own a reading's slot.
func (r *Router) findLane(cell grid.Cell, block packed.Block, vehicle uint64, second reading.Second, delayed bool) *lane {
	lent := r.routes.homeLanes.lent[cell]
	switch {
	case lent != nil && lent.home != nil:
		if owner := ownerBy(lent.transfers, lent.home.queue.group, vehicle, second); !delayed && owner != lent.home.queue.group {
			return r.laneOf(owner, block)
		}
		return lent.home
	case r.routes.hasOneHome(cell):
		home := r.laneOf(r.homeOf(cell), block)
		if lent == nil {
			r.routes.homeLanes.set(cell, home)
			return home
		}
		lent.home = home
	}
	if delayed {
		return r.laneOf(r.homeOf(cell), block)
	}
	return r.laneOf(r.routes.owner(cell, vehicle, second), block)
}

// homeLanes is a cache of each cell's lane, for the cells whose home has not lately changed. Cells that are known to have loans
// are kept apart, in lent.
type homeLanes struct {
	pages []*[pageCells]*lane
	lent  map[grid.Cell]*lentCell
}

// A lentCell has all that a reading needs to find its lane, since the cells that are lent have the most readings.
type lentCell struct {
	transfers []ownership.Transfer // as in routes
	home      *lane                // nil until it is found
}

const pageCells = 64

func newHomeLanes(g *grid.Grid) homeLanes {
	return homeLanes{make([]*[pageCells]*lane, g.Cells()/pageCells+1), map[grid.Cell]*lentCell{}}
}

// of returns a cell's cached lane, or nil.
func (h *homeLanes) of(cell grid.Cell) *lane {
	if page := h.pages[cell/pageCells]; page != nil {
		return page[cell%pageCells]
	}
	return nil
}

func (h *homeLanes) set(cell grid.Cell, l *lane) {
	if h.pages[cell/pageCells] == nil {
		h.pages[cell/pageCells] = new([pageCells]*lane)
	}
	h.pages[cell/pageCells][cell%pageCells] = l
}

// noteLent records a cell's transfers. It ignores a cell beyond the grid, which a faulty ack may name.
func (h *homeLanes) noteLent(cell grid.Cell, transfers []ownership.Transfer) {
	if int(cell/pageCells) < len(h.pages) {
		h.lent[cell] = &lentCell{transfers: transfers}
		h.set(cell, nil)
	}
}

// forget empties the cache of lanes, when the homes have changed.
func (h *homeLanes) forget() {
	clear(h.pages)
	for _, lent := range h.lent {
		lent.home = nil
	}
}
