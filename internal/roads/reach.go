package roads

import (
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// Reach lists, for each segment, the cells of a grid in which a reading may match it. It is computed in integers, so every machine gets the same.
type Reach struct {
	starts []uint32 // by segment, and then the end
	cells  []grid.Cell
}

// Reach returns the cells within Network.ReachM of each segment, and a few that are slightly farther.
func (m *Map) Reach(meter Meter, g *grid.Grid) (*Reach, error) {
	const cellBytes = 12 // in a list that grows, and in its copy
	if err := meter.Take(4 * m.Segments()); err != nil {
		return nil, err
	}
	rule := newRule(m.file.Options.accuracyCM())
	radius := rule.radius()
	r := &Reach{starts: make([]uint32, 1, m.Segments()+1)}
	var cells []grid.Cell
	for s := range Segment(m.Segments()) {
		if !m.Backward(s) {
			cells = cells[:0]
			street := m.streetOf[s]
			for v := m.file.Lines[street] + 1; v < m.file.Lines[street+1]; v++ {
				for from, to := range cutEdge(m.file.point(v-1), m.file.point(v)) {
					cells = appendCellsNear(cells, g, from, to, radius)
					if len(cells) > 2*g.Cells() { // A line may pass the same cells again and again.
						slices.Sort(cells)
						cells = slices.Compact(cells)
					}
				}
			}
			slices.Sort(cells)
			cells = slices.Compact(cells)
		}
		if err := meter.Take(cellBytes * len(cells)); err != nil {
			return nil, err
		}
		r.cells = append(r.cells, cells...)
		r.starts = append(r.starts, uint32(len(r.cells)))
	}
	r.cells = slices.Clone(r.cells)
	return r, nil
}

// appendCellsNear appends the cells that meet the box around a piece, unless they lie wholly beyond the radius on one side of its line.
func appendCellsNear(cells []grid.Cell, g *grid.Grid, from, to grid.Point, radius int64) []grid.Cell {
	scale := lonScale(int64(from.Y))
	dx, dy := int32(radius*one/scale), int32(radius)
	box := grid.Box{Min: grid.Point{X: min(from.X, to.X) - dx, Y: min(from.Y, to.Y) - dy}, Max: grid.Point{X: max(from.X, to.X) + dx, Y: max(from.Y, to.Y) + dy}}
	if !box.Overlaps(g.Box) {
		return cells
	}
	first, _, _ := g.Locate(g.Box.Clamp(box.Min))
	last, _, _ := g.Locate(g.Box.Clamp(box.Max))
	west, south := g.ColRow(first)
	east, north := g.ColRow(last)
	// The cross product with the piece is 0 on its line, and grows by at most this much within the radius.
	x, y := int64(to.X-from.X), int64(to.Y-from.Y)
	leeway := (isqrt(x*x*scale/one*scale/one+y*y) + 2) * radius * one / scale
	for row := south; row <= north; row++ {
		for column := west; column <= east; column++ {
			b := g.Bounds(g.At(column, row))
			width, height := int64(b.Max.X-b.Min.X), int64(b.Max.Y-b.Min.Y)
			twiceMiddle := x*(2*int64(b.Min.Y-from.Y)+height) - y*(2*int64(b.Min.X-from.X)+width)
			if abs(twiceMiddle) <= 2*leeway+abs(x)*height+abs(y)*width {
				cells = append(cells, g.At(column, row))
			}
		}
	}
	return cells
}

// Cells returns, in order, the cells within a segment's reach. The caller must not change them.
func (r *Reach) Cells(s Segment) []grid.Cell { return r.cells[r.starts[s]:r.starts[s+1]] }

// Bytes is the memory that it takes.
func (r *Reach) Bytes() int { return 4 * (len(r.starts) + len(r.cells)) }
