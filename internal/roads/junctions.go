package roads

import (
	"cmp"
	"iter"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// Streets meet wherever they have a vertex in common, which may be in the middle of a segment. The map has no turn restrictions.

// junctions has an entry for each vertex of the map's lines.
type junctions struct {
	same   []uint32  // the next vertex in the circular list of the vertices that lie at one point
	street []int32   // the street whose line has the vertex
	along  []float32 // metres from the start of that line
}

// newJunctions links the vertices that lie at one point, by sorting all vertices by position. It takes about a quarter of a second for a
// million segments.
func newJunctions(f *mapFile) *junctions {
	type placed struct {
		point  uint64
		vertex uint32
	}
	n := len(f.X)
	j, byPoint := &junctions{make([]uint32, n), make([]int32, n), make([]float32, n)}, make([]placed, n)
	for street := range f.Kinds {
		metres := 0.0
		for v := f.Lines[street]; v < f.Lines[street+1]; v++ {
			p := f.point(v)
			if v > f.Lines[street] {
				metres += streets.Distance(degreesOf(f.point(v-1)), degreesOf(p))
			}
			j.street[v], j.along[v], byPoint[v] = int32(street), float32(metres), placed{uint64(uint32(p.X))<<32 | uint64(uint32(p.Y)), v}
		}
	}
	slices.SortFunc(byPoint, func(a, b placed) int {
		if a.point != b.point {
			return cmp.Compare(a.point, b.point)
		}
		return cmp.Compare(a.vertex, b.vertex)
	})
	first := 0
	for i, p := range byPoint {
		if i+1 < n && byPoint[i+1].point == p.point {
			j.same[p.vertex] = byPoint[i+1].vertex
		} else {
			j.same[p.vertex], first = byPoint[first].vertex, i+1
		}
	}
	return j
}

func degreesOf(p grid.Point) streets.Point {
	lon, lat := p.Degrees()
	return streets.Point{lon, lat}
}

// A Position is a point on a segment, given by its distance from the segment's start.
type Position struct {
	Segment Segment
	Metres  float64
}

// LengthM returns the length of a segment's line.
func (m *Map) LengthM(s Segment) float64 {
	return float64(m.junctions().along[m.file.Lines[m.streetOf[s]+1]-1])
}

// Points returns a segment's line in degrees, as its traffic goes.
func (m *Map) Points(s Segment) (line streets.Line) {
	for vertex := range m.Line(s) {
		line = append(line, degreesOf(vertex))
	}
	return line
}

// A Junction is a point at which streets meet.
type Junction uint32

// Junctions yields the junctions along a segment, in the direction of its traffic, each with its distance from the segment's start.
func (m *Map) Junctions(s Segment) iter.Seq2[Junction, float64] {
	return func(yield func(Junction, float64) bool) {
		j, first, end := m.junctions(), m.file.Lines[m.streetOf[s]], m.file.Lines[m.streetOf[s]+1]
		for i := range end - first {
			v, metres := first+i, j.along[first+i]
			if m.Backward(s) {
				v = end - 1 - i
				metres = j.along[end-1] - j.along[v]
			}
			if j.same[v] == v {
				continue
			}
			for j.same[v] > v { // A junction has the number of its last vertex.
				v = j.same[v]
			}
			if !yield(Junction(v), float64(metres)) {
				return
			}
		}
	}
}

// At yields each segment that passes, begins or ends at a junction, and where it does.
func (m *Map) At(junction Junction) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		j := m.junctions()
		for v := j.same[junction]; ; v = j.same[v] {
			street := j.street[v]
			forward, length := m.firsts[street], j.along[m.file.Lines[street+1]-1]
			if !yield(Position{forward, float64(j.along[v])}) || !m.file.OneWay[street] && !yield(Position{forward + 1, float64(length - j.along[v])}) || v == uint32(junction) {
				return
			}
		}
	}
}

// SameStreet reports whether two segments are one, or the two directions of one street.
func (m *Map) SameStreet(a, b Segment) bool { return m.streetOf[a] == m.streetOf[b] }

// StreetName returns the name of a segment's street, without direction or crossing streets. It may be empty.
func (m *Map) StreetName(s Segment) string { return m.file.Words.at(m.file.Name[m.streetOf[s]]) }

// Named returns the segments of the streets whose names, as search.Fold gives them, pass a test.
func (m *Map) Named(test func(folded string) bool) (named []Segment) {
	words := m.folded().words
	passes := make([]bool, len(words.Offsets)-1)
	for word := range passes {
		passes[word] = word != noWord && test(words.at(uint32(word)))
	}
	for s, street := range m.streetOf {
		if passes[m.file.Name[street]] {
			named = append(named, Segment(s))
		}
	}
	return named
}
