package pane

import "github.com/gridline/gridline/internal/model/grid"

// A tile is a rectangle of cells. Tiles are numbered depth first, so a tile of n cells and all
// that lie within it have 2n-1 consecutive numbers.
type tile struct {
	number     uint32
	col, row   int
	cols, rows int
}

// maxTileCells is the size of the largest tile that queries use. Larger ones would cost more to build than they save.
const maxTileCells = 1024

func wholeGrid(g *grid.Grid) tile { return tile{cols: g.Cols, rows: g.Rows} }

func (t tile) cells() int { return t.cols * t.rows }

// halves cuts a tile of more than one cell across its longer side.
func (t tile) halves() (first, second tile) {
	first, second = t, t
	if t.cols >= t.rows {
		first.cols = t.cols / 2
		second.col = t.col + first.cols
		second.cols = t.cols - first.cols
	} else {
		first.rows = t.rows / 2
		second.row = t.row + first.rows
		second.rows = t.rows - first.rows
	}
	first.number, second.number = t.number+1, t.number+2*uint32(first.cells())
	return first, second
}

// leaf returns the number of the tile that is one cell of t.
func (t tile) leaf(col, row int) uint32 {
	for t.cells() > 1 {
		first, second := t.halves()
		t = first
		if col >= second.col && row >= second.row {
			t = second
		}
	}
	return t.number
}

func (t tile) overlaps(other tile) bool {
	return t.col < other.col+other.cols && other.col < t.col+t.cols && t.row < other.row+other.rows && other.row < t.row+t.rows
}

// rectangleOf returns the cells that a box touches, without a number. It has none if the box is off the grid.
func rectangleOf(g *grid.Grid, box grid.Box) tile {
	box.Min = grid.Point{X: max(box.Min.X, g.Box.Min.X), Y: max(box.Min.Y, g.Box.Min.Y)}
	box.Max = grid.Point{X: min(box.Max.X, g.Box.Max.X), Y: min(box.Max.Y, g.Box.Max.Y)}
	if box.Min.X > box.Max.X || box.Min.Y > box.Max.Y {
		return tile{}
	}
	first, _, _ := g.Locate(box.Min)
	last, _, _ := g.Locate(box.Max)
	col, row := g.ColRow(first)
	lastCol, lastRow := g.ColRow(last)
	return tile{col: col, row: row, cols: lastCol - col + 1, rows: lastRow - row + 1}
}

// around returns the smallest rectangle that holds t, which may be empty, and another.
func (t tile) around(other tile) tile {
	if t.cols == 0 {
		return other
	}
	col, row := min(t.col, other.col), min(t.row, other.row)
	return tile{col: col, row: row, cols: max(t.col+t.cols, other.col+other.cols) - col, rows: max(t.row+t.rows, other.row+other.rows) - row}
}
