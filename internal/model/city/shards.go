package city

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/gridline/gridline/internal/model/grid"
)

// A ShardID names a shard: the cells that are nearest to one station of the city file, whose id it has. Shards never change.
type ShardID = StationID

// A GroupID names a group, which is the home of some shards. A group that is the home of the shard with its own id, and of no other, need not list them.
type GroupID = StationID

// ShardsOr returns the shards in a group's list, for which nil stands for the shard with the group's own id.
func ShardsOr(listed []ShardID, group GroupID) []ShardID {
	if listed == nil {
		return []ShardID{group}
	}
	return listed
}

// ListShards is the inverse of ShardsOr. The shards must be in order.
func ListShards(shards []ShardID, group GroupID) []ShardID {
	if len(shards) == 1 && shards[0] == group {
		return nil
	}
	return append([]ShardID{}, shards...)
}

// Shard returns the shard that has a cell.
func (c *City) Shard(cell grid.Cell) ShardID { return c.Stations[c.ShardIndex(cell)].ID }

// ShardIndex returns the index of that shard in Stations.
func (c *City) ShardIndex(cell grid.Cell) int {
	known := &c.homes.known[cell]
	index := known.Load()
	if index == 0 {
		index = int32(c.homes.nearest(c.Grid.Bounds(cell))) + 1
		known.Store(index)
	}
	return int(index - 1)
}

// CellsOf returns, in order, the cells of a shard.
func (c *City) CellsOf(id ShardID) []grid.Cell {
	own, listed := c.Index(id)
	if !listed {
		return nil
	}
	if known := c.homes.cells[own].Load(); known != nil {
		return slices.Clone(*known)
	}
	// Most cells are ruled out by the station that ruled out the cell before,
	// which saves every station from working out the whole city's homes.
	var cells []grid.Cell
	closer := own
	for cell := range grid.Cell(c.Grid.Cells()) {
		bounds := c.Grid.Bounds(cell)
		if c.homes.distance(closer, bounds) < c.homes.distance(own, bounds) {
			continue
		}
		closer = c.homes.nearest(bounds)
		if closer == own {
			cells = append(cells, cell)
		}
	}
	c.homes.cells[own].Store(new(slices.Clone(cells)))
	return cells
}

// homes finds nearest stations. It compares integers only, so that machines agree on ties.
type homes struct {
	positions  []grid.Point
	westToEast []site
	lonScale   int64          // Box.LonScale, in 256ths
	known      []atomic.Int32 // by cell: index of the station plus one, or 0 until first asked

	cells []atomic.Pointer[[]grid.Cell] // by station; nil until first asked
}

// A site is a station's position, and its index in the city file.
type site struct {
	position grid.Point
	index    int32
}

func newHomes(g *grid.Grid, stations []Station) homes {
	h := homes{
		lonScale: int64(math.Round(g.Box.LonScale() * 256)),
		known:    make([]atomic.Int32, g.Cells()),
		cells:    make([]atomic.Pointer[[]grid.Cell], len(stations)),
	}
	for i, s := range stations {
		p, _ := grid.PointAt(s.Lon, s.Lat)
		h.positions = append(h.positions, p)
		h.westToEast = append(h.westToEast, site{p, int32(i)})
	}
	slices.SortFunc(h.westToEast, func(a, b site) int { return cmp.Compare(a.position.X, b.position.X) })
	return h
}

func (h *homes) nearest(cell grid.Box) int {
	return int(h.closest(cell, make([]candidate, 0, 1))[0].index)
}

// distance is proportional to the squared distance from a station to a cell's middle.
func (h *homes) distance(station int, cell grid.Box) int64 {
	dx, dy := h.offsets(h.positions[station], cell)
	return dx*dx + dy*dy
}

func (h *homes) offsets(p grid.Point, cell grid.Box) (dx, dy int64) {
	dx = (int64(cell.Min.X) + int64(cell.Max.X) - 2*int64(p.X)) * h.lonScale >> 10
	dy = (int64(cell.Min.Y) + int64(cell.Max.Y) - 2*int64(p.Y)) >> 2
	return dx, dy
}
