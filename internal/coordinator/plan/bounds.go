package plan

import (
	"math/bits"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// bounds is a spatial index of the queries' bounding boxes, used to find the error bounds that apply to a cell. Each query
// is stored once, in the block that holds its south-west corner, at the smallest block size at which it extends no further
// than the next block. So adding a query takes constant time, and a lookup checks four blocks of each size.
type bounds struct {
	grid   *grid.Grid
	blocks map[block][]*box
	byID   map[string]*box
	levels int
}

type block struct{ level, col, row int }

// A box is one query's bounding box, in cells.
type box struct {
	west, south, east, north int
	epsilon                  float64
	block                    block
	at                       int // in its block's list
}

func newBounds(g *grid.Grid) bounds {
	return bounds{grid: g, blocks: map[block][]*box{}, byID: map[string]*box{}}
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
	x.block = block{level, x.west >> level, x.south >> level}
	x.at = len(b.blocks[x.block])
	b.blocks[x.block] = append(b.blocks[x.block], x)
	b.byID[id] = x
	b.levels = max(b.levels, level+1)
}

func (b *bounds) remove(id string) {
	x := b.byID[id]
	if x == nil {
		return
	}
	delete(b.byID, id)
	list := b.blocks[x.block]
	last := list[len(list)-1]
	list[x.at] = last
	last.at = x.at
	b.blocks[x.block] = list[:len(list)-1]
	if len(list) == 1 {
		delete(b.blocks, x.block)
	}
}

// strictest returns the least bound of the queries around a cell, which is 0.5 if there are none, and their number.
func (b *bounds) strictest(cell grid.Cell) (epsilon float64, queries int) {
	col, row := b.grid.ColRow(cell)
	epsilon = 0.5
	for level := range b.levels {
		for corner := range 4 {
			for _, x := range b.blocks[block{level, col>>level - corner%2, row>>level - corner/2}] {
				if x.west <= col && col <= x.east && x.south <= row && row <= x.north {
					epsilon = min(epsilon, x.epsilon)
					queries = queries + 1
				}
			}
		}
	}
	return epsilon, queries
}
