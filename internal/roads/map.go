package roads

import (
	"iter"
	"slices"
	"strconv"
	"sync"
	"unsafe"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/streets"
)

// A Map is one version of a network's streets: their lines, names and limits. It has them in columns, with no pointer for each.
// It is immutable, and safe for concurrent use.
type Map struct {
	names
	file     mapFile
	streetOf []int32                     // by segment
	bounds   []grid.Box                  // by street
	closures map[int32][]streets.Closure // by street

	folded    func() foldedTexts // for searches
	junctions func() *junctions  // for routes and queues
}

type foldedTexts struct{ ids, words texts }

func newMap(f mapFile) *Map {
	m := &Map{file: f, bounds: make([]grid.Box, len(f.Kinds))}
	m.text, m.offsets = f.IDs.Text, f.IDs.Offsets
	for street := range f.Kinds {
		first, end := f.Lines[street], f.Lines[street+1]
		m.addStreet(f.point(first), f.point(end-1), f.OneWay[street])
		for len(m.streetOf) < m.Segments() {
			m.streetOf = append(m.streetOf, int32(street))
		}
		box := grid.Box{Min: f.point(first), Max: f.point(first)}
		for i := first + 1; i < end; i++ {
			box = box.Union(grid.Box{Min: f.point(i), Max: f.point(i)})
		}
		m.bounds[street] = box
	}
	m.closures = make(map[int32][]streets.Closure, len(f.Closed))
	for _, c := range f.Closed {
		m.closures[int32(c.Street)], _ = streets.ParseClosures(c.Text) // It has been checked.
	}
	m.folded = sync.OnceValue(func() foldedTexts { return foldedTexts{f.IDs.mapped(search.Fold), f.Words.mapped(search.Fold)} })
	m.junctions = sync.OnceValue(func() *junctions { return newJunctions(&m.file) })
	return m
}

// Version returns the network's version.
func (m *Map) Version() string { return m.file.Version }

// Options returns the network's options.
func (m *Map) Options() Options { return m.file.Options }

// Matcher makes the network, which takes about 5 s for a million segments.
func (m *Map) Matcher(meter Meter) (*Network, error) {
	if err := meter.Take(copiedStreetBytes*m.StreetCount() + copiedVertexBytes*len(m.file.X) + copiedIDBytes*len(m.text)); err != nil {
		return nil, err
	}
	return newNetwork(meter, m.Streets(), m.file.Options)
}

// What indexing takes for each street, vertex and byte of an id, besides the index itself.
const copiedStreetBytes, copiedVertexBytes, copiedIDBytes = int(unsafe.Sizeof(api.Street{})) + 64, 24, 4

// MatcherOf makes the network of the streets whose forward segments pass a test, or returns nil if none does. It also returns the map's
// number for each segment of the new network. A match depends only on the streets within reach, so a reading that is near none of the
// streets left out gets the same match as from Matcher.
func (m *Map) MatcherOf(meter Meter, test func(Segment) bool) (_ *Network, segments []Segment, _ error) {
	var some []api.Street
	for s := range Segment(m.Segments()) {
		switch {
		case !m.Backward(s) && test(s):
			street := m.streetOf[s]
			if err := meter.Take(2*(copiedStreetBytes+copiedVertexBytes*m.Vertices(s)) + copiedIDBytes*len(m.streetID(int(street)))); err != nil { // The lists grow.
				return nil, nil, err
			}
			some, segments = append(some, m.StreetAt(int(street))), append(segments, s)
		case m.Backward(s) && len(segments) > 0 && segments[len(segments)-1] == s-1:
			segments = append(segments, s)
		}
	}
	if len(some) == 0 {
		return nil, nil, nil
	}
	n, err := newNetwork(meter, some, m.file.Options)
	return n, segments, err
}

// Bytes is about the memory that the map takes, once it has been searched and a gateway has spelt out the segments' ids.
func (m *Map) Bytes() int {
	const perStreet, perSegment = 64, 32
	f, marks := &m.file, 4*len(m.file.Ramps)
	for _, c := range f.Closed {
		marks += perStreet + 4*len(c.Text)
	}
	return marks + 2*(2*len(f.IDs.Text)+len(f.Words.Text)+4*len(f.Words.Offsets)) + perStreet*len(f.Kinds) + perSegment*m.Segments() + 24*len(f.X) + 8*len(f.Ways) + len(f.Options.Credit)
}

// Streets returns the streets in order of id, with their numbers as the rule rounds them.
func (m *Map) Streets() []api.Street {
	all, points := make([]api.Street, len(m.file.Kinds)), make([]streets.Point, 0, len(m.file.X))
	for i := range all {
		all[i] = m.street(i, points[len(points):])
		points = points[:len(points)+len(all[i].Geometry.Coordinates)]
	}
	return all
}

// StreetCount is how many streets there are.
func (m *Map) StreetCount() int { return len(m.file.Kinds) }

// StreetAt returns the ith element of Streets.
func (m *Map) StreetAt(i int) api.Street { return m.street(i, nil) }

// street returns street i. Its vertices are appended to line, which must be empty, so that a caller can supply the memory.
func (m *Map) street(i int, line []streets.Point) api.Street {
	f := &m.file
	for v := f.Lines[i]; v < f.Lines[i+1]; v++ {
		lon, lat := f.point(v).Degrees()
		line = append(line, streets.Point{lon, lat})
	}
	s := api.Street{Type: "Feature", ID: f.IDs.at(uint32(i)), Geometry: api.StreetLine{Type: "LineString", Coordinates: slices.Clip(line)}}
	s.Properties = api.StreetProperties{
		Name: f.Words.at(f.Name[i]), From: f.Words.at(f.From[i]), To: f.Words.at(f.To[i]), Kind: streets.Kinds[f.Kinds[i]], OneWay: f.OneWay[i],
		LimitMPS: f.Limit[i].MPS(), LimitBackMPS: f.LimitBack[i].MPS(), LimitTruckMPS: f.LimitTruck[i].MPS(), LimitBusMPS: f.LimitBus[i].MPS(),
	}
	_, s.Properties.Ramp = slices.BinarySearch(f.Ramps, uint32(i))
	if at, found := slices.BinarySearchFunc(f.Closed, i, func(c closedStreet, i int) int { return int(c.Street) - i }); found {
		s.Properties.Closed = f.Closed[at].Text
	}
	if first, end := f.WayOffsets[i], f.WayOffsets[i+1]; first < end {
		s.Properties.OSMWayIDs = f.Ways[first:end:end]
	}
	return s
}

// Backward reports whether a segment runs against its street's line.
func (m *Map) Backward(s Segment) bool { return s > 0 && m.streetOf[s-1] == m.streetOf[s] }

// Line yields the vertices of a segment's line, as its traffic goes.
func (m *Map) Line(s Segment) iter.Seq[grid.Point] {
	return func(yield func(grid.Point) bool) {
		for i := range m.Vertices(s) {
			if !yield(m.file.point(m.vertex(s, i))) {
				return
			}
		}
	}
}

// vertex returns the number in the map of a segment's ith vertex, as its traffic goes.
func (m *Map) vertex(s Segment, i int) uint32 {
	if m.Backward(s) {
		return m.file.Lines[m.streetOf[s]+1] - 1 - uint32(i)
	}
	return m.file.Lines[m.streetOf[s]] + uint32(i)
}

// Vertices is how many vertices a segment's line has.
func (m *Map) Vertices(s Segment) int {
	return int(m.file.Lines[m.streetOf[s]+1] - m.file.Lines[m.streetOf[s]])
}

// Ways returns the ids of the ways of OpenStreetMap that a segment's street is part of.
func (m *Map) Ways(s Segment) []int64 {
	return slices.Clip(m.file.Ways[m.file.WayOffsets[m.streetOf[s]]:m.file.WayOffsets[m.streetOf[s]+1]])
}

// Bounds returns the box around a segment's line.
func (m *Map) Bounds(s Segment) grid.Box { return m.bounds[m.streetOf[s]] }

// Kind returns the place of a segment's kind in streets.Kinds.
func (m *Map) Kind(s Segment) int { return int(m.file.Kinds[m.streetOf[s]]) }

// IsRamp reports whether a segment is of a slip road.
func (m *Map) IsRamp(s Segment) bool {
	_, found := slices.BinarySearch(m.file.Ramps, uint32(m.streetOf[s]))
	return found
}

// Bars reports whether the vehicles of some classes may not drive a segment between two distances along it.
// As with limits, trucks and buses have their own rights only if the classes include no others.
func (m *Map) Bars(s Segment, classes reading.Classes, fromM, toM float64) bool {
	closures := m.closures[m.streetOf[s]]
	if closures == nil {
		return false
	}
	vehicles := streets.Cars
	switch classes {
	case onlyTrucks:
		vehicles = streets.Trucks
	case onlyBuses:
		vehicles = streets.Buses
	case onlyTrucks | onlyBuses:
		vehicles = streets.Trucks | streets.Buses
	}
	if m.Backward(s) {
		fromM, toM = m.LengthM(s)-toM, m.LengthM(s)-fromM
	}
	return slices.ContainsFunc(closures, func(c streets.Closure) bool { return c.Bars(vehicles, m.Backward(s), fromM, toM) })
}

// Limit returns the speed above which vehicles of any of some classes are speeding on a segment, or 0 if that is not known.
// A query on the network that has no thresholds of its own has this one.
func (m *Map) Limit(s Segment, classes reading.Classes) reading.Speed {
	f, street := &m.file, m.streetOf[s]
	general := f.Limit[street]
	if m.Backward(s) {
		general = f.LimitBack[street]
	}
	truck, bus := f.LimitTruck[street], f.LimitBus[street]
	// Trucks and buses may have limits of their own, which apply only if the classes include no other vehicles. For both together the higher
	// limit applies. If a limit that is needed is not posted, the general one applies.
	switch classes {
	case onlyTrucks:
		bus = truck
	case onlyBuses:
		truck = bus
	case onlyTrucks | onlyBuses:
	default:
		return general
	}
	if truck == 0 || bus == 0 {
		return general
	}
	return max(truck, bus)
}

var onlyTrucks, onlyBuses = reading.Classes(0).With(reading.Truck), reading.Classes(0).With(reading.Bus)

// ClassesWithLimits returns the sets of classes whose Limit may differ from the general one.
func ClassesWithLimits() []reading.Classes {
	return []reading.Classes{onlyTrucks, onlyBuses, onlyTrucks | onlyBuses}
}

// AppendID is ID without an allocation.
func (m *Map) AppendID(b []byte, s Segment) []byte { return m.appendID(b, s, &m.file.IDs) }

func (m *Map) appendID(b []byte, s Segment, ids *texts) []byte {
	return append(append(append(b, ids.at(uint32(m.streetOf[s]))...), '-'), compassPoints[m.compass[s]]...)
}

// AppendName adds what people call a segment, such as "Main Street northbound, Quay to Station Road" or "A 4 eastbound (3 of 25)".
func (m *Map) AppendName(b []byte, s Segment) []byte { return m.appendName(b, s, &m.file.Words) }

func (m *Map) appendName(b []byte, s Segment, words *texts) []byte {
	f, street := &m.file, m.streetOf[s]
	from, to := words.at(f.From[street]), words.at(f.To[street])
	if m.Backward(s) {
		from, to = to, from
	}
	name := f.Name[street]
	if name == noWord {
		name = unnamedWord
	}
	b = streets.AppendName(b, words.at(name), compassPoints[m.compass[s]], from, to)
	if f.Alike[s] > 1 {
		b = strconv.AppendUint(append(b, " ("...), uint64(f.Nth[s]), 10)
		b = append(strconv.AppendUint(append(b, " of "...), uint64(f.Alike[s]), 10), ')')
	}
	return b
}

// AppendFolded adds a segment's id, a space and its name, as search.Fold gives them. It also returns where the name begins.
func (m *Map) AppendFolded(b []byte, s Segment) (_ []byte, nameAt int) {
	folded := m.folded()
	b = append(m.appendID(b, s, &folded.ids), ' ')
	return m.appendName(b, s, &folded.words), len(b)
}

// Searcher returns a function that reports whether a segment's id and name contain some terms. It is for one goroutine.
func (m *Map) Searcher(terms search.Terms) func(Segment) bool {
	var text []byte
	return func(s Segment) bool {
		if len(terms) == 0 {
			return true
		}
		text, _ = m.AppendFolded(text[:0], s)
		return terms.Match(unsafe.String(unsafe.SliceData(text), len(text))) // which keeps none of it
	}
}
