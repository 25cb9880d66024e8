package area

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Cover is the cells of a grid that an area touches. It is safe for concurrent use, and what it says never changes.
type Cover struct {
	grid      *grid.Grid
	scaleBits scaleBits
	bounds    grid.Box
	spans     []grid.Span
	inner     []grid.Span

	border []grid.Cell
	starts []uint32 // border[i] has terms[starts[i]:starts[i+1]]
	terms  []term
	edges  []edge

	crowded    map[int32]*crowdedCell // by index in border
	indexBytes int
}

// Spans returns, in order, the cells that the area touches: none if it lies outside the city.
// The caller must not change them, nor those of Inner and Border.
func (c *Cover) Spans() []grid.Span { return c.spans }

// Inner returns, in order, the cells that are wholly in the area.
func (c *Cover) Inner() []grid.Span { return c.inner }

// Border returns, in order, the other cells that the area touches.
func (c *Cover) Border() []grid.Cell { return c.border }

// Bounds is the bounding box of the area.
func (c *Cover) Bounds() grid.Box { return c.bounds }

// Touches reports whether a cell is in one of the spans.
func (c *Cover) Touches(cell grid.Cell) bool {
	_, found := spanOf(c.spans, cell)
	return found
}

// InnerSpan returns the span of Inner that holds a cell, if there is one.
func (c *Cover) InnerSpan(cell grid.Cell) (grid.Span, bool) { return spanOf(c.inner, cell) }

// Clip returns the clip of the cell at an index of Border.
func (c *Cover) Clip(i int) Clip { return Clip{c.terms[c.starts[i]:c.starts[i+1]], c, int32(i)} }

// ClipOf returns a cell's clip, if it is on the border.
func (c *Cover) ClipOf(cell grid.Cell) (Clip, bool) {
	if i, found := slices.BinarySearch(c.border, cell); found {
		return c.Clip(i), true
	}
	return Clip{}, false
}

func spanOf(spans []grid.Span, cell grid.Cell) (grid.Span, bool) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].Last >= cell })
	if i == len(spans) || spans[i].First > cell {
		return grid.Span{}, false
	}
	return spans[i], true
}

// Weight is how much of the area lies in a cell, in whole cells: above 0 exactly when Touches.
// It takes a few microseconds for a cell on the border.
func (c *Cover) Weight(cell grid.Cell) float64 {
	if !c.Touches(cell) {
		return 0
	}
	clip, clipped := c.ClipOf(cell)
	switch {
	case !clipped:
		return c.cellsIn(c.grid.Bounds(cell))
	case len(clip.terms) > maxPlainTerms:
		return c.crowded[clip.index].weight()
	}
	return clip.weight()
}

func (c Clip) weight() float64 {
	box, bounds := c.cover.grid.Bounds(c.cover.border[c.index]), c.cover.bounds
	corner := box.Min
	box.Min = grid.Point{X: max(box.Min.X, bounds.Min.X), Y: max(box.Min.Y, bounds.Min.Y)}
	box.Max = grid.Point{X: min(box.Max.X, bounds.Max.X), Y: min(box.Max.Y, bounds.Max.Y)}
	return c.cover.cellsIn(box) * c.fractionOf(box, corner)
}

func (c *Cover) cellsIn(box grid.Box) float64 {
	return float64(box.Max.X-box.Min.X+1) / float64(c.grid.Width) * float64(box.Max.Y-box.Min.Y+1) / float64(c.grid.Height)
}

// fractionOf estimates the fraction of a box that is in the clip, and is never 0. It tries the points
// of a Fibonacci lattice, which lie evenly along every direction that an edge may have.
func (c Clip) fractionOf(box grid.Box, corner grid.Point) float64 {
	const points, step = 610, 377
	var x, y [points]uint16
	var stopped [points]reading.Speed
	width, height := int(box.Max.X-box.Min.X)+1, int(box.Max.Y-box.Min.Y)+1
	for i := range points {
		x[i] = uint16(box.Min.X-corner.X) + uint16((2*i+1)*width/(2*points))
		y[i] = uint16(box.Min.Y-corner.Y) + uint16((2*(i*step%points)+1)*height/(2*points))
	}
	s := Selection{Box: new(timebox.Box)} // which builds no index
	s.Add(c, stopped[:], x[:], y[:])
	return max(float64(s.Select(func([]reading.Speed) {})), 0.5) / points
}

// Prefetch asks for the first clips, which are all that a small area has.
func (c *Cover) Prefetch() {
	const termsAtOnce, most = 16, 96
	prefetch.Line(unsafe.SliceData(c.starts))
	for i := 0; i < min(len(c.terms), most); i += termsAtOnce {
		prefetch.Start(c.terms[i:])
	}
}

// MostEdges returns the greatest number of edges that pass through one border cell.
func (c *Cover) MostEdges() (most int) {
	for i := range c.border {
		edges := 0
		for _, t := range c.Clip(i).terms {
			if t.edge != noEdge {
				edges++
			}
		}
		most = max(most, edges)
	}
	return most
}

// Size is about the memory that the cover takes, without its indexes.
func (c *Cover) Size() int {
	const perCrowdedCell = 200
	return int(unsafe.Sizeof(*c)) + sizeOf(c.spans) + sizeOf(c.inner) + sizeOf(c.border) + sizeOf(c.starts) + sizeOf(c.terms) + sizeOf(c.edges) + perCrowdedCell*len(c.crowded)
}

func sizeOf[T any](list []T) int {
	var element T
	return cap(list) * int(unsafe.Sizeof(element))
}
