package area

import (
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Cover is the cells of a grid that an area touches. It is safe for concurrent use, and what it says never changes.
type Cover struct {
	scaleBits scaleBits
	starts    []uint32 // border[i] has terms[starts[i]:starts[i+1]]
	terms     []term

	grid   *grid.Grid
	bounds grid.Box
	spans  []grid.CellRange
	inner  []grid.CellRange
	border []grid.Cell

	// Either edges or area has the edges that the terms name.
	edges []edge
	area  Area

	weighed sync.Once
	weights []float64 // of each border cell

	crowded    map[int32]*crowdedCell // by index in border
	indexBytes int
	oneIndex   bool // see KeepOneIndex
}

func (c *Cover) allEdges() []edge {
	all := c.edges
	for _, part := range c.area {
		for range part[0] {
			all = append(all, c.edge(uint32(len(all))))
		}
	}
	return all
}

func (c *Cover) edge(index uint32) edge {
	i := int(index)
	for _, part := range c.area {
		if ring := part[0]; i < len(ring) {
			return edgeOf(ring[i], ring[(i+1)%len(ring)])
		}
		i -= len(part[0])
	}
	return c.edges[i]
}

// Spans returns, in order, the cells that the area touches, which are none if it lies outside the
// city. The caller must not change the result, nor the results of Inner and Border.
func (c *Cover) Spans() []grid.CellRange { return c.spans }

// Inner returns, in order, the cells that are wholly in the area.
func (c *Cover) Inner() []grid.CellRange { return c.inner }

// Border returns, in order, the other cells that the area touches.
func (c *Cover) Border() []grid.Cell { return c.border }

// Bounds is the bounding box of the area.
func (c *Cover) Bounds() grid.Box { return c.bounds }

// Touches reports whether a cell is in one of the spans.
func (c *Cover) Touches(cell grid.Cell) bool { return inSpans(c.spans, cell) }

// Holds reports whether a cell is wholly in the area.
func (c *Cover) Holds(cell grid.Cell) bool { return inSpans(c.inner, cell) }

// Clip returns the clip of the cell at an index of Border.
func (c *Cover) Clip(i int) Clip { return Clip{c.terms[c.starts[i]:c.starts[i+1]], c, int32(i)} }

// ClipOf returns a cell's clip, if it is on the border.
func (c *Cover) ClipOf(cell grid.Cell) (Clip, bool) {
	if i, found := slices.BinarySearch(c.border, cell); found {
		return c.Clip(i), true
	}
	return Clip{}, false
}

// Within narrows a cell's clip to the points of a box in that cell, by leaving out the parts whose edges miss the box. It reports
// whether the area may have some of those points, and whether it has all. The clip's terms are kept in buffer, and are valid until
// that is used again.
func (c *Cover) Within(cell grid.Cell, box grid.Box, buffer *Clip) (_ Clip, some, all bool) {
	whole, clipped := c.ClipOf(cell)
	if !clipped {
		all = c.Holds(cell)
		return Everywhere, all, all
	}
	*buffer = Clip{buffer.terms[:0], c, whole.index}
	corner, first, crossed := whole.corner(), 0, false
	for i, t := range whole.terms {
		crossed = crossed || t.edge != noEdge && c.edge(t.edge).touches(box)
		if t.closing == 0 {
			continue
		}
		part := Clip{whole.terms[first : i+1], c, whole.index}
		if crossed {
			buffer.terms = append(buffer.terms, part.terms...)
		} else if part.Contains(uint16(box.Min.X-corner.X), uint16(box.Min.Y-corner.Y)) {
			return Everywhere, true, true
		}
		first, crossed = i+1, false
	}
	if len(buffer.terms) > maxPlainTerms { // the cell's index would be built from it
		return whole, true, false
	}
	return *buffer, len(buffer.terms) > 0, false
}

func inSpans(spans []grid.CellRange, cell grid.Cell) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].Last >= cell })
	return i < len(spans) && spans[i].First <= cell
}

// Weight is how much of the area lies in a cell, in whole cells: above 0 exactly when Touches.
// The first call takes a few microseconds for each cell on the border.
func (c *Cover) Weight(cell grid.Cell) float64 {
	if i, found := slices.BinarySearch(c.border, cell); found {
		c.weighed.Do(c.weighBorder)
		return c.weights[i]
	}
	if !c.Holds(cell) {
		return 0
	}
	return c.cellsIn(c.grid.Bounds(cell))
}

func (c *Cover) weighBorder() {
	c.weights = make([]float64, len(c.border))
	l := lattices.Get().(*lattice)
	defer lattices.Put(l)
	for i := range c.weights {
		c.weights[i] = c.Clip(i).weight(l)
	}
}

func (c Clip) weight(l *lattice) float64 {
	box, bounds := c.cover.grid.Bounds(c.cover.border[c.index]), c.cover.bounds
	corner := box.Min
	box.Min = grid.Point{X: max(box.Min.X, bounds.Min.X), Y: max(box.Min.Y, bounds.Min.Y)}
	box.Max = grid.Point{X: min(box.Max.X, bounds.Max.X), Y: min(box.Max.Y, bounds.Max.Y)}
	return c.cover.cellsIn(box) * l.fractionOf(c, box, corner)
}

func (c *Cover) cellsIn(box grid.Box) float64 {
	return float64(box.Max.X-box.Min.X+1) / float64(c.grid.Width) * float64(box.Max.Y-box.Min.Y+1) / float64(c.grid.Height)
}

// A lattice is the points of a Fibonacci lattice, which lie evenly along every direction that an edge may have.
type lattice struct {
	x, y      [latticePoints]uint16
	stopped   [latticePoints]reading.Speed
	selection Selection
}

const latticePoints, latticeStep = 610, 377

// latticeAt is the points, as fractions of a box in 32 bits.
var latticeAt = func() (points [latticePoints]struct{ x, y uint64 }) {
	fraction := func(i int) uint64 { return uint64(2*i+1)<<32/(2*latticePoints) + 1 }
	for i := range points {
		points[i].x, points[i].y = fraction(i), fraction(i*latticeStep%latticePoints)
	}
	return points
}()

var lattices = sync.Pool{New: func() any { return new(lattice) }}

// fractionOf estimates the fraction of a box that is in a clip, and is never 0.
func (l *lattice) fractionOf(c Clip, box grid.Box, corner grid.Point) float64 {
	width, height := uint64(box.Max.X-box.Min.X)+1, uint64(box.Max.Y-box.Min.Y)+1
	for i := range latticePoints {
		l.x[i] = uint16(box.Min.X-corner.X) + uint16(latticeAt[i].x*width>>32)
		l.y[i] = uint16(box.Min.Y-corner.Y) + uint16(latticeAt[i].y*height>>32)
	}
	l.selection.Box = new(timebox.Box) // which builds no index
	l.selection.Add(c, l.stopped[:], l.x[:], l.y[:])
	_, inside := l.selection.SelectAll()
	return max(float64(inside), 0.5) / latticePoints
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
	return int(unsafe.Sizeof(*c)) + sizeOf(c.spans) + sizeOf(c.inner) + sizeOf(c.border) + 8*len(c.border) + sizeOf(c.starts) + sizeOf(c.terms) + sizeOf(c.edges) + perCrowdedCell*len(c.crowded)
}

func sizeOf[T any](list []T) int {
	var element T
	return cap(list) * int(unsafe.Sizeof(element))
}

// Small reports whether the area has few cells and edges, as a street or a junction has.
func (c *Cover) Small() bool {
	const innerCells, borderCells, edgesInCell = 32, 256, 1024
	inner := 0
	for _, span := range c.inner {
		inner += int(span.Last-span.First) + 1
	}
	return inner <= innerCells && len(c.border) <= borderCells && c.MostEdges() <= edgesInCell
}
