package pane

import "github.com/gridline/gridline/internal/model/grid"

// A Territory is the cells whose shares a merger is sent. It is immutable.
type Territory struct {
	grid   *grid.Grid
	before []int32 // a summed-area table: for each cell corner, the territory's cells to its south-west
}

// NewTerritory returns the territory of the given cells.
func NewTerritory(g *grid.Grid, cells []grid.Cell) *Territory {
	t := &Territory{g, make([]int32, (g.Cols+1)*(g.Rows+1))}
	for _, cell := range cells {
		col, row := g.ColRow(cell)
		*t.at(col+1, row+1) = 1
	}
	for row := range g.Rows {
		for col := range g.Cols {
			*t.at(col+1, row+1) += *t.at(col, row+1) + *t.at(col+1, row) - *t.at(col, row)
		}
	}
	return t
}

// Overlaps reports whether a box, such as area.Bounds, touches one of the territory's cells.
// A nil territory overlaps everything.
func (t *Territory) Overlaps(box grid.Box) bool {
	return t == nil || t.intersects(rectangleOf(t.grid, box))
}

func (t *Territory) intersects(r tile) bool {
	east, north := r.col+r.cols, r.row+r.rows
	return t == nil || *t.at(east, north)-*t.at(r.col, north)-*t.at(east, r.row)+*t.at(r.col, r.row) > 0
}

func (t *Territory) at(col, row int) *int32 { return &t.before[row*(t.grid.Cols+1)+col] }
