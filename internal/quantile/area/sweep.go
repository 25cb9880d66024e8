package area

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/grid"
)

// NewCover finds the cells that an area touches. The time and memory that it takes grow with the length of the
// border in cells, which Cost tells beforehand.
func NewCover(g *grid.Grid, a Area) *Cover {
	s := sweeps.Get().(*sweep)
	defer sweeps.Put(s)
	s.parts, s.events = s.parts[:0], s.events[:0]
	s.Cover = Cover{
		grid: g, scaleBits: scaleBitsOf(g), bounds: Bounds(a),
		spans: s.spans[:0], inner: s.inner[:0], border: s.border[:0], starts: append(s.starts[:0], 0), terms: s.terms[:0], edges: s.edges[:0],
	}
	for p, part := range a {
		for _, ring := range part {
			for i, vertex := range ring {
				s.addEdge(edgeOf(vertex, ring[(i+1)%len(ring)]), uint32(p))
			}
		}
	}
	slices.Sort(s.events)
	for events := s.events; len(events) > 0; {
		events = s.sweepRow(events)
	}
	c := &Cover{
		grid: g, scaleBits: s.scaleBits, bounds: s.bounds,
		spans: copyOf(s.spans), inner: copyOf(s.inner), border: copyOf(s.border), starts: copyOf(s.starts), terms: copyOf(s.terms),
	}
	c.findCrowdedCells()
	if c.crowded == nil && len(a) <= fewParts && !slices.ContainsFunc(a, func(part [][]grid.Point) bool { return len(part) != 1 }) {
		c.edges, c.area = nil, a
	} else {
		c.edges = copyOf(s.edges)
	}
	return c
}

// fewParts is how many parts without holes an area may have, for its cover to look its edges up there. That halves a street's cover.
const fewParts = 16

var sweeps = sync.Pool{New: func() any { return new(sweep) }}

// copyOf is slices.Clone, except that an empty copy does not keep the original alive.
func copyOf[T any](list []T) []T { return append([]T(nil), list...) }

// Cost is at least the number of times that an edge of the area passes through a cell.
func Cost(g *grid.Grid, a Area) int {
	cost := 0
	for _, part := range a {
		for _, ring := range part {
			for i, vertex := range ring {
				box := boundsOf(vertex, ring[(i+1)%len(ring)])
				cost += 1 + columnOf(g, int64(box.Max.X)) - columnOf(g, int64(box.Min.X)) + rowOf(g, box.Max.Y) - rowOf(g, box.Min.Y)
			}
		}
	}
	return cost
}

// A sweep builds a Cover by a scan-line pass along each row of cells, from west to east.
//
// For the points of a cell, an edge that lies wholly to the west adds a crossing between the latitudes of its two ends. That is the
// same as flipping the parity from each end northwards. Where two such edges meet, their flips cancel. So few flips are left at any
// cell, and in a cell that no edge touches only those at the bottom of the row.
type sweep struct {
	Cover
	parts  []uint32 // by edge
	events []event
	flips  []flip // of the edges that the sweep has passed, in order
	here   []flip // a copy, for one cell to change
}

// An event is a cell, a kind and an edge, in bits that sort in that order.
type event uint64

const (
	passed   event = 0       // the edge is wholly to the west of this cell and of the rest of its row
	touching event = 1 << 32 // the edge passes through this cell
)

func (e event) cell() grid.Cell { return grid.Cell(e >> 33) }
func (e event) edge() uint32    { return uint32(e) }

// A flip changes the parity of a part for the points at or above a height, which is measured from the bottom of the row.
type flip struct {
	part   uint32
	height uint16
}

// columnOf and rowOf return -1 or the number of columns or rows for what is off the grid.

func columnOf(g *grid.Grid, x int64) int {
	return indexOf(x, g.Box.Min.X, g.Box.Max.X, g.Width, g.Cols)
}

func rowOf(g *grid.Grid, y int32) int {
	return indexOf(int64(y), g.Box.Min.Y, g.Box.Max.Y, g.Height, g.Rows)
}

func indexOf(v int64, first, last, side int32, count int) int {
	switch {
	case v < int64(first):
		return -1
	case v > int64(last):
		return count
	}
	return int(uint32(v-int64(first)) / uint32(side))
}

func (s *sweep) addEdge(e edge, part uint32) {
	g := s.grid
	index := event(len(s.edges))
	for row := max(rowOf(g, e.low.Y), 0); row <= min(rowOf(g, e.high.Y), g.Rows-1); row++ {
		bottom := int64(g.Box.Min.Y) + int64(row)*int64(g.Height)
		west, east := e.lonRange(bottom, min(bottom+int64(g.Height)-1, int64(g.Box.Max.Y)))
		last := min(columnOf(g, east), g.Cols-1)
		for col := max(columnOf(g, west), 0); col <= last; col++ {
			s.events = append(s.events, event(g.At(col, row))<<33|touching|index)
		}
		if last+1 < g.Cols {
			s.events = append(s.events, event(g.At(last+1, row))<<33|passed|index)
		}
	}
	s.edges, s.parts = append(s.edges, e), append(s.parts, part)
}

// lonRange returns the least and greatest whole longitude within the edge's extent between two
// latitudes. When the edge slips between two whole longitudes, west is east+1.
func (e edge) lonRange(bottom, top int64) (west, east int64) {
	x0, y0 := int64(e.low.X), int64(e.low.Y)
	dx, dy := int64(e.high.X)-x0, int64(e.high.Y)-y0
	if dy == 0 {
		return x0 + min(dx, 0), x0 + max(dx, 0)
	}
	a, b := dx*max(bottom-y0, 0), dx*min(top-y0, dy)
	return x0 - floorDiv(-min(a, b), dy), x0 + floorDiv(max(a, b), dy)
}

func floorDiv(a, positive int64) int64 {
	if a%positive < 0 {
		return a/positive - 1
	}
	return a / positive
}

// sweepRow takes the events of the first row that has any, and returns the rest.
func (s *sweep) sweepRow(events []event) []event {
	_, row := s.grid.ColRow(events[0].cell())
	end := s.grid.At(0, row+1)
	bounds := s.grid.Bounds(events[0].cell())
	s.flips = s.flips[:0]
	for len(events) > 0 && events[0].cell() < end {
		cell, n := events[0].cell(), 0
		for ; len(events) > 0 && events[0] < event(cell)<<33|touching; events = events[1:] {
			s.pass(events[0].edge(), bounds)
		}
		for n < len(events) && events[n].cell() == cell {
			n++
		}
		if n > 0 {
			s.addBorder(cell, events[:n])
			cell++
			events = events[n:]
		}
		// An edge that touched a cell is passed at the next, so cells between events are untouched.
		next := end
		if len(events) > 0 {
			next = min(next, events[0].cell())
		}
		if cell < next && len(s.flips) > 0 {
			s.addInner(cell, next-1)
		}
	}
	return events
}

func (s *sweep) pass(index uint32, row grid.Box) {
	e := s.edges[index]
	for _, y := range [...]int32{e.low.Y, e.high.Y} {
		if y <= row.Max.Y {
			s.flips = toggle(s.flips, flip{s.parts[index], uint16(max(y, row.Min.Y) - row.Min.Y)})
		}
	}
}

func findFlip(flips []flip, f flip) (int, bool) {
	return slices.BinarySearchFunc(flips, f, func(a, b flip) int {
		return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.height, b.height))
	})
}

// toggle adds a flip to a sorted list, or cancels it if it is there.
func toggle(flips []flip, f flip) []flip {
	i, found := findFlip(flips, f)
	if found {
		return slices.Delete(flips, i, i+1)
	}
	return slices.Insert(flips, i, f)
}

func (s *sweep) addInner(first, last grid.Cell) {
	s.inner = extend(s.inner, first, last)
	s.spans = extend(s.spans, first, last)
}

func extend(spans []grid.CellRange, first, last grid.Cell) []grid.CellRange {
	if n := len(spans); n > 0 && spans[n-1].Last+1 == first {
		spans[n-1].Last = last
		return spans
	}
	return append(spans, grid.CellRange{First: first, Last: last})
}

// addBorder makes the clip of a cell from the edges that touch it, which come part by part.
func (s *sweep) addBorder(cell grid.Cell, touches []event) {
	start, bounds := len(s.terms), s.grid.Bounds(cell)
	flips := s.flips
	for len(touches) > 0 {
		part := s.parts[touches[0].edge()]
		if len(flips) > 0 && flips[0].part < part {
			break
		}
		edges, own := 0, 0
		for edges < len(touches) && s.parts[touches[edges].edge()] == part {
			edges++
		}
		for own < len(flips) && flips[own].part == part {
			own++
		}
		s.addPart(part, bounds, touches[:edges], flips[:own])
		touches = touches[edges:]
		flips = flips[own:]
	}
	if len(flips) > 0 { // of a part that has no edge here, and so holds the whole cell
		s.terms = s.terms[:start]
		s.addInner(cell, cell)
		return
	}
	s.border = append(s.border, cell)
	s.starts = append(s.starts, uint32(len(s.terms)))
	s.spans = extend(s.spans, cell, cell)
}

func (s *sweep) addPart(part uint32, cell grid.Box, touches []event, flips []flip) {
	s.here = append(s.here[:0], flips...)
	for _, touch := range touches {
		s.terms = append(s.terms, s.edgeTerm(touch.edge(), part, cell))
	}
	closing := endOfPart
	for _, f := range s.here {
		if f.height == 0 {
			closing = endOfInvertedPart
		} else {
			s.terms = append(s.terms, flipTerm(f.height))
		}
	}
	s.terms[len(s.terms)-1].closing = closing
}

// edgeTerm returns an edge's term for a cell. Beyond an end that is west of the cell, the edge's
// line is west of the cell too. So the term can run on past that end, and stand for the flip there.
func (s *sweep) edgeTerm(index, part uint32, cell grid.Box) term {
	e := s.edges[index]
	t := s.lineTerm(index, cell.Min)
	if e.low.Y == e.high.Y || e.high.Y == cell.Min.Y {
		t.bottom, t.top = 1, 0
		return t
	}
	absorbs := func(end grid.Point) bool {
		f := flip{part, uint16(end.Y - cell.Min.Y)}
		if _, found := findFlip(s.here, f); !found || end.X >= cell.Min.X {
			return false
		}
		s.here = toggle(s.here, f)
		return true
	}
	t.bottom, t.top = 0, math.MaxUint16
	if e.low.Y > cell.Min.Y {
		if absorbs(e.low) {
			s.here = toggle(s.here, flip{part, 0})
		} else {
			t.bottom = uint16(e.low.Y - cell.Min.Y)
		}
	}
	if e.high.Y <= cell.Max.Y && !absorbs(e.high) {
		t.top = uint16(e.high.Y - 1 - cell.Min.Y)
	}
	return t
}
