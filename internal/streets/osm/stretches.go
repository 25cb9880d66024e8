package osm

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/streets"
)

// Mappers split a way wherever any tag changes, and seldom at junctions, so ways are anything from 2 m to 20 km long.
// They are therefore cut at every junction, joined into whole roads, and cut again into stretches of useful lengths.
const (
	shortest      = 100 // metres; a stretch is shorter only where the road ends or changes
	longest       = 500
	shortestLimit = 30 // metres for which a limit must hold, to have a stretch of its own
	maxTurn       = 45 // degrees by which a road can bend at a junction, and be the same road
)

// An edge is a piece of road.
type edge struct {
	road road
	use  use
	line streets.Line
	way  int64
}

func (e edge) reversed() edge {
	return edge{e.road.reversed(), e.use.reversed(), e.line.Reversed(), e.way}
}

// A network is edges that meet only at their ends.
type network struct {
	edges []edge
	at    map[streets.Point][]int // the edges that start or end there
	used  []bool

	barriers map[streets.Point]streets.Vehicles
}

func stretches(ways []edge, barriers map[streets.Point]streets.Vehicles) (found []api.Street) {
	n := newNetwork(ways)
	n.barriers = barriers
	ids := map[string]bool{}
	for i, e := range n.edges {
		if n.used[i] {
			continue
		}
		n.used[i] = true
		whole := n.extend(reversed(n.extend([]edge{e.reversed()})))
		if !e.road.along {
			whole = reversed(whole)
		}
		for _, part := range byLimit(whole) {
			for line, traits := range n.cut(part.edges) {
				// A road that is mapped twice is kept once.
				if s := n.street(part.road, line); line[0] != line.End() && !ids[s.ID] {
					ids[s.ID], s.Properties.OSMWayIDs = true, traits.ways
					s.Properties.Ramp, s.Properties.Closed = traits.ramp, streets.FormatClosures(traits.closures)
					found = append(found, s)
				}
			}
		}
	}
	return found
}

func newNetwork(ways []edge) *network {
	visits := map[streets.Point]int{}
	for _, w := range ways {
		for _, p := range w.line {
			visits[p]++
		}
	}
	n := &network{at: map[streets.Point][]int{}}
	for _, w := range ways {
		start := 0
		for i := 1; i < len(w.line); i++ {
			if visits[w.line[i]] > 1 || i == len(w.line)-1 {
				for _, end := range []streets.Point{w.line[start], w.line[i]} {
					n.at[end] = append(n.at[end], len(n.edges))
				}
				n.edges = append(n.edges, edge{w.road, w.use, w.line[start : i+1], w.way})
				start = i
			}
		}
	}
	n.used = make([]bool, len(n.edges))
	return n
}

func (n *network) junction(p streets.Point) bool { return len(n.at[p]) > 2 }

func reversed(edges []edge) (back []edge) {
	for _, e := range slices.Backward(edges) {
		back = append(back, e.reversed())
	}
	return back
}

// extend follows a road onwards for as long as its name, kind and directions stay the same.
func (n *network) extend(edges []edge) []edge {
	for {
		last := edges[len(edges)-1]
		end := last.line.End()
		bearing := streets.Bearing(last.line[len(last.line)-2], end)
		best, least := -1, 180.0
		if n.junction(end) {
			least = maxTurn
		}
		var next edge
		for _, i := range n.at[end] {
			e := n.edges[i]
			if e.line[0] != end {
				e = e.reversed()
			}
			if turn := streets.Turn(bearing, streets.Bearing(end, e.line[1])); !n.used[i] && e.road.withoutLimits() == last.road.withoutLimits() && turn < least {
				best, least, next = i, turn, e
			}
		}
		if best < 0 {
			return edges
		}
		n.used[best] = true
		edges = append(edges, next)
	}
}

// A part is some of a road, with one limit in each direction.
type part struct {
	road   road
	edges  []edge
	metres float64
}

// byLimit divides a whole road where its limits change. The few metres between a junction and its signs go with the road beside them.
func byLimit(edges []edge) (parts []part) {
	var exact []part
	for _, e := range edges {
		if len(exact) == 0 || exact[len(exact)-1].road != e.road {
			exact = append(exact, part{road: e.road})
		}
		last := &exact[len(exact)-1]
		last.edges, last.metres = append(last.edges, e), last.metres+e.line.Length()
	}
	parts = exact[:1]
	for _, p := range exact[1:] {
		last := &parts[len(parts)-1]
		if last.metres < shortestLimit && p.metres > last.metres {
			last.road = p.road
		}
		if p.metres < shortestLimit || p.road == last.road {
			last.edges, last.metres = append(last.edges, p.edges...), last.metres+p.metres
		} else {
			parts = append(parts, p)
		}
	}
	return parts
}

// cut divides a part of a road at junctions, and between them where they are far apart. Every junction stays a vertex.
// It yields each line with its traits.
func (n *network) cut(edges []edge) iter.Seq2[streets.Line, traits] {
	return func(yield func(streets.Line, traits) bool) {
		left, first := lengthOf(edges), 0
		line := streets.Line{edges[0].line[0]}
		block := slices.Clone(line) // since the last junction
		for i, e := range edges {
			block = append(block, e.line[1:]...)
			left -= e.line.Length()
			last := i == len(edges)-1
			if !last && !n.junction(block.End()) {
				continue
			}
			line = append(line, block.Simplified()[1:]...)
			block = streets.Line{line.End()}
			if !last && (line.Length() < shortest || left < shortest) {
				continue
			}
			parts, closures, startM := divide(line), n.closuresOf(edges[first:i+1], line), 0.0
			for j, part := range parts {
				t := traitsOf(edges[first:i+1], j, len(parts))
				t.closures, startM = closuresWithin(closures, startM, startM+part.Length()), startM+part.Length()
				if !yield(part, t) {
					return
				}
			}
			line, first = slices.Clone(block), i+1
		}
	}
}

func lengthOf(edges []edge) (metres float64) {
	for _, e := range edges {
		metres += e.line.Length()
	}
	return metres
}

// traits are what a stretch has from its ways, besides its road.
type traits struct {
	ways     []int64 // in order
	ramp     bool    // for most of its length
	closures []streets.Closure
}

// traitsOf returns the ways of one of some equal parts of a run of edges, and whether it is a ramp.
func traitsOf(edges []edge, part, parts int) (t traits) {
	each, start, rampM := lengthOf(edges)/float64(parts), 0.0, 0.0
	for _, e := range edges {
		end := start + e.line.Length()
		shared := min(end, each*float64(part+1)) - max(start, each*float64(part))
		if shared > 0 && !slices.Contains(t.ways, e.way) {
			t.ways = append(t.ways, e.way)
		}
		if shared > 0 && e.use.ramp {
			rampM += shared
		}
		start = end
	}
	t.ramp = rampM > each/2
	return t
}

// divide cuts a long line into equal parts. A ring is cut too, since it has no direction.
func divide(line streets.Line) (parts []streets.Line) {
	length := line.Length()
	count := math.Ceil(length / longest)
	if line[0] == line.End() {
		count = max(count, 2)
	}
	for i := 0.0; i < count; i++ {
		to := length * (i + 1) / count
		if i+1 == count {
			to = math.Inf(1) // so that rounding cannot move the end
		}
		parts = append(parts, line.Cut(length*i/count, to))
	}
	return parts
}

// street gives a stretch an id that stays the same in a newer extract, unless its name or its line has changed.
func (n *network) street(r road, line streets.Line) api.Street {
	return api.Street{
		Type: "Feature", ID: fmt.Sprintf("%s-%010x", streets.Slug(r.name, "road"), xxhash.Sum64(fmt.Append(nil, line))>>24),
		Geometry: api.StreetLine{Type: "LineString", Coordinates: line},
		Properties: api.StreetProperties{
			Name: r.name, Kind: r.kind, From: n.crossStreet(line[0], r.name), To: n.crossStreet(line.End(), r.name),
			OneWay: !r.back, LimitMPS: r.limit, LimitBackMPS: r.limitBack, LimitTruckMPS: r.limitTruck, LimitBusMPS: r.limitBus,
		},
	}
}

// crossStreet returns the name of another street that a road meets at a point, or near it: a road often changes a few metres from a junction.
func (n *network) crossStreet(at streets.Point, road string) string {
	reached := []streets.Point{at}
	for i := 0; i < len(reached); i++ {
		for _, index := range n.at[reached[i]] {
			e := n.edges[index]
			if e.road.name != "" && e.road.name != road {
				return e.road.name
			}
			for _, end := range []streets.Point{e.line[0], e.line.End()} {
				if streets.Distance(at, end) < streets.CrossingM && !slices.Contains(reached, end) {
					reached = append(reached, end)
				}
			}
		}
	}
	return ""
}
