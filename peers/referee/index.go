package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// A cover is an area as cells, which are numbered in Morton order so that every tile is a range of them.
type cover struct {
	inner  []int  // cells that count whole, in order
	border []term // in order of cell
}

// A term adds its sign to the readings of a cell with low <= y < high and a·x + b·y + c >= 0, where
// x and y are offsets in the cell. A cell's terms add up to 1 inside the area and to 0 outside.
//
// This is the winding-number test, left with only the edges that matter to one cell. Most border cells
// have a single term. It is exact but for a point right on a vertex or a level edge with the area below.
type term struct {
	cell      int
	low, high int64
	a, b, c   int64
	sign      int64
}

func (t term) holds(x, y int64) bool { return t.low <= y && y < t.high && t.a*x+t.b*y+t.c >= 0 }

// An edge leads north. Its sign is 1 if the area is to its west, and -1 if not.
type edge struct{ x0, y0, x1, y1, sign int64 }

func edgesOf(area [][][]grid.Point) (edges []edge) {
	for _, part := range area {
		for i, ring := range part {
			sign := turn(ring)
			if i > 0 {
				sign = -sign
			}
			for j, p := range ring {
				q := ring[(j+1)%len(ring)]
				if p.Y < q.Y {
					edges = append(edges, edge{int64(p.X), int64(p.Y), int64(q.X), int64(q.Y), sign})
				} else if p.Y > q.Y {
					edges = append(edges, edge{int64(q.X), int64(q.Y), int64(p.X), int64(p.Y), -sign})
				}
			}
		}
	}
	return edges
}

// turn is 1 for a ring that runs anticlockwise, and -1 for the others.
func turn(ring []grid.Point) int64 {
	var twiceArea int64
	for i, p := range ring {
		q, o := ring[(i+1)%len(ring)], ring[0]
		twiceArea += int64(p.X-o.X)*int64(q.Y-o.Y) - int64(q.X-o.X)*int64(p.Y-o.Y)
	}
	return int64(cmp.Compare(twiceArea, 0))
}

// coverOf cuts an area into cells.
func coverOf(g *grid.Grid, area [][][]grid.Point) cover {
	var c cover
	edges, width, height := edgesOf(area), int64(g.Width), int64(g.Height)
	for row := range g.Rows {
		south := int64(g.Box.Min.Y) + int64(row)*height
		band := slices.DeleteFunc(slices.Clone(edges), func(e edge) bool { return e.y1 <= south || e.y0 >= south+height })
		for column := 0; column < g.Cols && len(band) > 0; column++ {
			cell := morton(column, row)
			whole, terms := termsOf(band, cell, int64(g.Box.Min.X)+int64(column)*width, south, width, height)
			if whole {
				c.inner = append(c.inner, cell)
			}
			c.border = append(c.border, terms...)
		}
	}
	slices.Sort(c.inner)
	slices.SortStableFunc(c.border, func(a, b term) int { return cmp.Compare(a.cell, b.cell) })
	return c
}

// termsOf reduces the edges of a row to the terms of one cell. An edge that passes east of the cell
// counts for all readings at its latitudes: it is two steps, and those of a chain of edges cancel.
func termsOf(band []edge, cell int, west, south, width, height int64) (whole bool, terms []term) {
	steps := map[int64]int64{}
	for _, e := range band {
		x0, y0, x1, y1 := e.x0-west, e.y0-south, e.x1-west, e.y1-south
		t := term{cell: cell, low: max(0, y0), high: min(height, y1), a: y0 - y1, b: x1 - x0, sign: e.sign}
		// A point on the edge is inside, so an edge that takes away spares it.
		t.c = -t.a*x0 - t.b*y0 + min(0, e.sign)
		switch {
		case t.holds(width-1, t.low) && t.holds(width-1, t.high-1):
			steps[t.low] += t.sign
			steps[t.high] -= t.sign
		case t.holds(0, t.low) || t.holds(0, t.high-1):
			// Past an end that is beside the cell, the edge's line stays on that side. So the term
			// may go on, and where it then counts everything, steps take that back.
			if x0 >= width {
				steps[0] -= t.sign
				steps[t.low] += t.sign
			}
			if x1 >= width {
				steps[t.high] -= t.sign
			}
			if x0 < 0 || x0 >= width {
				t.low = 0
			}
			if x1 < 0 || x1 >= width {
				t.high = height
			}
			terms = append(terms, t)
		}
	}
	maps.DeleteFunc(steps, func(y, sign int64) bool { return sign == 0 || y >= height })
	if len(steps) == 1 && steps[0] == 1 {
		if len(terms) == 0 {
			return true, nil
		}
		if t := terms[0]; len(terms) == 1 && t.sign == -1 && t.low == 0 && t.high == height {
			return false, []term{{cell, 0, height, -t.a, -t.b, -t.c - 1, 1}}
		}
	}
	for _, y := range slices.Sorted(maps.Keys(steps)) {
		terms = append(terms, term{cell: cell, low: y, high: height, sign: steps[y]})
	}
	return false, terms
}

// morton interleaves the bits of a column (the even ones) and a row.
func morton(column, row int) (cell int) {
	for bit := range 16 {
		cell |= (column>>bit&1 | row>>bit&1<<1) << (2 * bit)
	}
	return cell
}

// A tile is the cells whose numbers, shifted right by twice its level, are its number.
type tile struct{ level, number int }

// tilesOf joins ordered cells into the fewest tiles of the given levels, which rise from 0.
func tilesOf(cells []int, levels []int) (tiles []tile) {
	for len(cells) > 0 {
		for _, level := range slices.Backward(levels) {
			if size := 1 << (2 * level); cells[0]%size == 0 && len(cells) >= size && cells[size-1] == cells[0]+size-1 {
				tiles, cells = append(tiles, tile{level, cells[0] / size}), cells[size:]
				break
			}
		}
	}
	return tiles
}
