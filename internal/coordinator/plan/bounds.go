package plan

import (
	"math/bits"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// bounds finds the queries whose boxes hold a cell. Each query is filed once, under the tile that
// holds its south-west corner, among tiles just large enough that it reaches no further than the next.
// So adding a query costs the same whatever its size, and a cell has four tiles of each size to look in.
type bounds struct {
	grid   *grid.Grid
	tiles  map[tile][]*box
	byID   map[string]*box
	levels int
}

type tile struct{ level, col, row int }

// A box is the cells around one query.
type box struct {
	west, south, east, north int
	epsilon                  float64
	tile                     tile
	at                       int // in its tile's list
}

func newBounds(g *grid.Grid) bounds {
	return bounds{grid: g, tiles: map[tile][]*box{}, byID: map[string]*box{}}
}

func (b *bounds) add(id string, q *view.Query) {
	b.remove(id)
	around, city := area.Bounds(q.Area), b.grid.Box
	low := grid.Point{X: max(around.Min.X, city.Min.X), Y: max(around.Min.Y, city.Min.Y)}
	high := grid.Point{X: min(around.Max.X, city.Max.X), Y: min(around.Max.Y, city.Max.Y)}
	if q.Once || low.X > high.X || low.Y > high.Y {
		return
	}
	colRow := func(p grid.Point) (int, int) {
		cell, _, _ := b.grid.Locate(p)
		return b.grid.ColRow(cell)
	}
	x := &box{epsilon: q.Epsilon}
	x.west, x.south = colRow(low)
	x.east, x.north = colRow(high)
	level := bits.Len(uint(max(x.east-x.west, x.north-x.south)))
	x.tile = tile{level, x.west >> level, x.south >> level}
	x.at = len(b.tiles[x.tile])
	b.tiles[x.tile], b.byID[id], b.levels = append(b.tiles[x.tile], x), x, max(b.levels, level+1)
}

func (b *bounds) remove(id string) {
	x := b.byID[id]
	if x == nil {
		return
	}
	delete(b.byID, id)
	list := b.tiles[x.tile]
	last := list[len(list)-1]
	list[x.at], last.at = last, x.at
	if b.tiles[x.tile] = list[:len(list)-1]; len(list) == 1 {
		delete(b.tiles, x.tile)
	}
}

// strictest returns the least bound of the queries around a cell, which is 0.5 if there are none, and their number.
func (b *bounds) strictest(cell grid.Cell) (epsilon float64, queries int) {
	col, row := b.grid.ColRow(cell)
	epsilon = 0.5
	for level := range b.levels {
		for corner := range 4 {
			for _, x := range b.tiles[tile{level, col>>level - corner%2, row>>level - corner/2}] {
				if x.west <= col && col <= x.east && x.south <= row && row <= x.north {
					epsilon, queries = min(epsilon, x.epsilon), queries+1
				}
			}
		}
	}
	return epsilon, queries
}
