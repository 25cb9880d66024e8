package city

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// Nearest returns the n other stations that are closest to a station, nearest first. It returns nil for a station that is not in the city file.
func (c *City) Nearest(id StationID, n int) (ids []StationID) {
	self, listed := c.index[id]
	if !listed || n < 1 {
		return nil
	}
	at := c.homes.positions[self]
	for _, s := range c.homes.closest(grid.Box{Min: at, Max: at}, make([]candidate, 0, n+1)) {
		if s.index != self && len(ids) < n {
			ids = append(ids, c.Stations[s.index].ID)
		}
	}
	return ids
}

// A candidate is a station, by its index in the city file, and its squared distance from the place being searched around.
type candidate struct {
	distance int64
	index    int32
}

func (a candidate) compare(b candidate) int {
	return cmp.Or(cmp.Compare(a.distance, b.distance), cmp.Compare(a.index, b.index))
}

// closest fills best up to its capacity with the stations nearest to a box's middle. It searches eastwards and westwards in turn,
// each until the distance in that direction alone rules out the rest.
func (h *homes) closest(box grid.Box, best []candidate) []candidate {
	consider := func(i int) (goOn bool) {
		if i < 0 || i >= len(h.westToEast) {
			return false
		}
		s := h.westToEast[i]
		dx, dy := h.offsets(s.position, box)
		c := candidate{dx*dx + dy*dy, s.index}
		if len(best) == cap(best) {
			if worst := best[len(best)-1]; c.distance > worst.distance || c.compare(worst) > 0 {
				return dx*dx <= worst.distance
			}
			best = best[:len(best)-1]
		}
		at, _ := slices.BinarySearchFunc(best, c, candidate.compare)
		best = slices.Insert(best, at, c)
		return true
	}
	middle, _ := slices.BinarySearchFunc(h.westToEast, int64(box.Min.X)+int64(box.Max.X), func(s site, twiceX int64) int {
		return cmp.Compare(2*int64(s.position.X), twiceX)
	})
	for step, east, west := 0, true, true; east || west; step++ {
		east = east && consider(middle+step)
		west = west && consider(middle-1-step)
	}
	return best
}
