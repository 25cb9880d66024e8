package roads

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// Streets meet wherever they have a vertex in common, which may be in the middle of a segment. The map has no turn restrictions.
//
// A line may have any number of vertices, and a junction any number of streets. So nothing here goes through a whole line or junction
// to find one part of it.

// junctions has an entry for each vertex of the map's lines.
type junctions struct {
	of     []Junction // or noJunction
	same   []uint32   // the next vertex in the circular list of a junction's vertices, which leaves out those that repeat the one before
	street []int32    // the street whose line has the vertex
	along  []float32  // metres from the start of that line
}

// A Junction is a point at which streets meet, or at which one ends. It has the number of its last vertex.
type Junction uint32

const noJunction = ^Junction(0)

// newJunctions links the vertices that lie at one point, by sorting all vertices by position. It takes about a quarter of a second for a
// million segments.
func newJunctions(f *mapFile) *junctions {
	type placed struct {
		point  uint64
		vertex uint32
		isEnd  bool
	}
	n := len(f.X)
	j, byPoint := &junctions{make([]Junction, n), make([]uint32, n), make([]int32, n), make([]float32, n)}, make([]placed, 0, n)
	var repeats []uint32
	for street := range f.Kinds {
		metres, first := 0.0, f.Lines[street]
		for v := first; v < f.Lines[street+1]; v++ {
			p := f.point(v)
			if v > first {
				metres += streets.Distance(degreesOf(f.point(v-1)), degreesOf(p))
			}
			j.of[v], j.street[v], j.along[v] = noJunction, int32(street), float32(metres)
			if v > first && p == f.point(v-1) {
				repeats = append(repeats, v)
			} else {
				byPoint = append(byPoint, placed{uint64(uint32(p.X))<<32 | uint64(uint32(p.Y)), v, v == first})
			}
		}
		byPoint[len(byPoint)-1].isEnd = true
	}
	slices.SortFunc(byPoint, func(a, b placed) int {
		if a.point != b.point {
			return cmp.Compare(a.point, b.point)
		}
		return cmp.Compare(a.vertex, b.vertex)
	})
	first := 0
	for i, p := range byPoint {
		if i+1 < len(byPoint) && byPoint[i+1].point == p.point {
			j.same[p.vertex] = byPoint[i+1].vertex
			continue
		}
		if first < i || p.isEnd {
			for _, member := range byPoint[first : i+1] {
				j.of[member.vertex] = Junction(p.vertex)
			}
		}
		j.same[p.vertex], first = byPoint[first].vertex, i+1
	}
	for _, v := range repeats {
		j.of[v] = j.of[v-1]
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

// metresTo returns the distance from a segment's start to its ith vertex.
func (m *Map) metresTo(s Segment, i int) float64 {
	along := m.junctions().along
	if m.Backward(s) {
		return float64(along[m.vertex(s, 0)] - along[m.vertex(s, i)])
	}
	return float64(along[m.vertex(s, i)])
}

// verticesBefore returns how many of a segment's vertices lie before a position.
func (m *Map) verticesBefore(p Position) int {
	return sort.Search(m.Vertices(p.Segment), func(i int) bool { return m.metresTo(p.Segment, i) >= p.Metres })
}

// PointAt returns where a position is, in degrees. Beyond either end of its segment, that is the end.
func (m *Map) PointAt(p Position) streets.Point {
	s, next := p.Segment, m.verticesBefore(p)
	to := degreesOf(m.file.point(m.vertex(s, min(next, m.Vertices(s)-1))))
	if next == 0 || next == m.Vertices(s) {
		return to
	}
	from, fromM := degreesOf(m.file.point(m.vertex(s, next-1))), m.metresTo(s, next-1)
	return streets.Between(from, to, (p.Metres-fromM)/(m.metresTo(s, next)-fromM))
}

// Part returns the part of a segment's line between two distances from its start.
func (m *Map) Part(s Segment, fromM, toM float64) streets.Line {
	line := streets.Line{m.PointAt(Position{s, fromM})}
	for i, end := m.verticesBefore(Position{s, fromM}), m.verticesBefore(Position{s, toM}); i < end; i++ {
		line = append(line, degreesOf(m.file.point(m.vertex(s, i))))
	}
	return slices.Compact(append(line, m.PointAt(Position{s, toM})))
}

// PartVertices is the most vertices that Part returns.
func (m *Map) PartVertices(s Segment, fromM, toM float64) int {
	return m.verticesBefore(Position{s, toM}) - m.verticesBefore(Position{s, fromM}) + 2
}

// JunctionsFrom yields the junctions at and after a position, in the direction of traffic, each with its distance from the segment's start.
func (m *Map) JunctionsFrom(p Position) iter.Seq2[Junction, float64] {
	return func(yield func(Junction, float64) bool) {
		of, before := m.junctions().of, noJunction
		for i, n := m.verticesBefore(p), m.Vertices(p.Segment); i < n; i++ {
			junction := of[m.vertex(p.Segment, i)]
			if junction != noJunction && junction != before && !yield(junction, m.metresTo(p.Segment, i)) {
				return
			}
			before = junction
		}
	}
}

// End returns the junction at which a segment ends.
func (m *Map) End(s Segment) Junction { return m.junctions().of[m.vertex(s, m.Vertices(s)-1)] }

// IsDeadEnd reports whether a junction is only the end of one street.
func (m *Map) IsDeadEnd(junction Junction) bool {
	return m.junctions().same[junction] == uint32(junction)
}

// PointOf returns where a junction is, in degrees.
func (m *Map) PointOf(junction Junction) streets.Point {
	return degreesOf(m.file.point(uint32(junction)))
}

// Neighbours yields the next junction each way along each street at a junction, also against the traffic of one-way streets.
func (m *Map) Neighbours(junction Junction) iter.Seq[Junction] {
	return func(yield func(Junction) bool) {
		j := m.junctions()
		for v, more := j.same[junction], true; more; v, more = j.same[v], v != uint32(junction) {
			for _, step := range [...]int{-1, 1} {
				w := int(v)
				onLine := func() bool { return w >= 0 && w < len(j.of) && j.street[w] == j.street[v] }
				for onLine() && (j.of[w] == junction || j.of[w] == noJunction) {
					w += step
				}
				if onLine() && !yield(j.of[w]) {
					return
				}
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
