package streets

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/gridline/gridline/api"
)

// A reading names no road, so a road's corridor must keep other roads' traffic out by its shape alone:
//
//   - It ends half-way to any road beside it whose traffic it would count.
//   - It has a gap where the two are too close to be told apart, as where a ramp joins.
//   - It also stays out of reach of the position errors on a greater or faster road. A few such errors can outnumber a side street's own readings.
//   - If too little is left, it is mixed: its figures describe both roads.
const (
	sampleStep = 5 // metres

	// parallelTurn is the 45 degrees that a direction takes in, and some for the error of a heading.
	parallelTurn = 55

	// A corridor has one width. It gives up at most spareLength of its length in order to be wider along the rest.
	spareLength = 0.1
	// A corridor is mixed if under leastLength of its length can be told apart.
	leastLength = 0.25
	// A part between two gaps that is shorter than shortestPart would see hardly any vehicles except standing ones.
	shortestPart = 10 // metres
)

// leastGaps are the metres between two centre lines, by the kind of the greater road, below which half-way is within that road's lanes and the error of a position.
var leastGaps = []float64{14, 12, 10, 10, 10, 10}

// reaches are the metres from a road's centre line, by its kind, within which enough of its readings fall to outweigh a lesser road's.
// They allow for its lanes, and for a hundred times the traffic on a motorway.
var reaches = []float64{30, 25, 15, 15, 10, 10}

// fasterBy is the least difference in m/s between two limits at which one road's readings spoil the other's, whatever their kinds.
const fasterBy = 5

// A Corridor is the area in which a road's traffic is counted.
type Corridor struct {
	Parts  []Line
	WidthM float64
	Beside string // the name of the nearest road that has narrowed it or cut it, if any has
	Mixed  bool   // it cannot be told apart from that road
}

// Area is the corridor's centre.
func (c Corridor) Area() api.Geometry {
	if len(c.Parts) == 1 {
		return api.LineString(c.Parts[0])
	}
	lines := make([][][2]float64, len(c.Parts))
	for i, part := range c.Parts {
		lines[i] = part
	}
	return api.MultiLineString(lines...)
}

// MixedWith is as in api.Query.
func (c Corridor) MixedWith() string {
	if c.Mixed {
		return c.Beside
	}
	return ""
}

// Fit keeps other roads out of the corridors of some of the network's stretches. If they are directed, each counts only the traffic that goes its way.
func (n *Network) Fit(stretches []Stretch, directed bool) {
	var workers sync.WaitGroup
	for part := range slices.Chunk(stretches, 1000) {
		workers.Go(func() {
			var spots []spot
			for i, s := range part {
				spots = slices.AppendSeq(spots[:0], s.Line.samples(sampleStep))
				for j, own := 0, n.byID[s.street]; j < len(spots); j++ {
					spots[j].street = own
				}
				part[i].Corridor = n.fit(s.Corridor, spots, directed)
			}
		})
	}
	workers.Wait()
}

// FitDrawn is Fit for lines that somebody has drawn along a road. If they have to be narrowed they are first moved onto the streets, since a
// drawing can be further from its road than the corridor will reach. A line that mostly follows no street is a road of its own.
func (n *Network) FitDrawn(lines []Line, widthM float64, directed bool) Corridor {
	c := Corridor{Parts: lines, WidthM: widthM}
	var drawn []spot
	for _, line := range lines {
		drawn = slices.AppendSeq(drawn, line.samples(sampleStep))
		drawn[len(drawn)-1].ends = true
	}
	moved, onStreets := slices.Clone(drawn), 0
	for i, at := range drawn {
		if on, _ := n.nearest(at.point, widthM/2, func(other spot) bool { return parallel(at, other, directed) }); on.street != nil {
			moved[i].street, moved[i].point = on.street, on.point
			onStreets++
		}
	}
	if 2*onStreets < len(drawn) {
		return n.fit(c, drawn, directed)
	}
	for i, at := range moved[1:] {
		if last := moved[i]; !last.ends && at.street != nil && last.street != nil && Distance(at.point, last.point) > slices.Min(leastGaps) && intrudes(last, at, directed) {
			c.Beside, c.Mixed = nameOf(at.street), true // it goes over from one road to the next
			return c
		}
	}
	return n.fit(c, moved, directed)
}

// fit narrows and cuts a corridor, given spots all along it.
func (n *Network) fit(c Corridor, spots []spot, directed bool) Corridor {
	widthM := c.WidthM
	// room is how wide the corridor may be at each spot: 0 if another road is too close.
	room := make([]float64, len(spots))
	closest, closestGap, narrowest := math.Inf(1), 0.0, widthM
	for i, at := range spots {
		room[i] = widthM
		keepOut := func(other spot, gap, width, leastWidth float64) {
			if width < leastWidth {
				width, narrowest = 0, min(narrowest, leastWidth)
			}
			room[i] = min(room[i], math.Floor(width))
			if width < min(widthM, closest) || width == closest && gap < closestGap {
				closest, closestGap, c.Beside = width, gap, nameOf(other.street)
			}
		}
		other, gap := n.nearest(at.point, max(widthM, leastGaps[0]), func(other spot) bool { return intrudes(at, other, directed) })
		if other.street != nil {
			least := leastGaps[rank(other.street.Properties.Kind)]
			if at.street != nil {
				least = max(least, leastGaps[rank(at.street.Properties.Kind)])
			}
			keepOut(other, gap, gap, least)
		}
		narrowestUseful := min(widthM, slices.Min(leastGaps))
		for other, gap := range n.within(at.point, reaches[0]+widthM/2) {
			reach := reaches[rank(other.street.Properties.Kind)]
			if gap < reach+widthM/2 && outweighs(other.street, at.street) && intrudes(at, other, directed) {
				keepOut(other, gap, 2*(gap-reach), narrowestUseful)
			}
		}
	}
	if c.Beside == "" {
		return c
	}
	_, whole := partsWithRoom(spots, room, 0)
	_, apart := partsWithRoom(spots, room, math.SmallestNonzeroFloat64)
	if apart <= leastLength*whole {
		c.WidthM, c.Mixed = narrowest, true
		return c
	}
	for _, c.WidthM = range slices.Backward(slices.Compact(slices.Sorted(slices.Values(room)))) {
		var length float64
		c.Parts, length = partsWithRoom(spots, room, c.WidthM)
		if length >= (1-spareLength)*apart {
			break
		}
	}
	for i := range c.Parts {
		c.Parts[i] = c.Parts[i].Simplified()
	}
	return c
}

// partsWithRoom returns the parts of a line that have room for a width, and their length in all.
func partsWithRoom(spots []spot, room []float64, width float64) (parts []Line, metres float64) {
	var part Line
	for i, at := range spots {
		if room[i] >= width {
			part = append(part, at.point)
		}
		if room[i] < width || at.ends || i == len(spots)-1 {
			if length := part.Length(); length >= shortestPart || len(part) == len(spots) {
				parts, metres = append(parts, slices.Compact(part)), metres+length
			}
			part = nil
		}
	}
	return parts, metres
}

// parallel reports whether another street has traffic that goes the way of a spot, or for an undirected corridor either way.
func parallel(at, other spot, directed bool) bool {
	turn := Turn(at.bearing, other.bearing)
	return turn <= parallelTurn || turn >= 180-parallelTurn && !(directed && other.street.Properties.OneWay)
}

// outweighs reports whether one road is of a greater kind than another, or has a
// clearly higher limit. A road that is not on the map is of the least kind.
func outweighs(road, lesser *api.Street) bool {
	if lesser == nil {
		return rank(road.Properties.Kind) < len(Kinds)-1
	}
	p, q := &road.Properties, &lesser.Properties
	own := max(q.LimitMPS, q.LimitBackMPS)
	return rank(p.Kind) < rank(q.Kind) || own > 0 && max(p.LimitMPS, p.LimitBackMPS) >= own+fasterBy
}

// twins reports whether two spots are on the two carriageways of one road.
func twins(a, b spot) bool {
	p, q := a.street.Properties, b.street.Properties
	bearing := func(s spot) float64 {
		line := Line(s.street.Geometry.Coordinates)
		return Bearing(line[0], line.End())
	}
	return p.Name == q.Name && p.Kind == q.Kind && p.OneWay && q.OneWay && Turn(bearing(a), bearing(b)) > 90
}

// intrudes reports whether a corridor that reached from one spot to another would count another road's traffic there.
func intrudes(at, other spot, directed bool) bool {
	switch {
	case at.street == nil:
		return parallel(at, other, directed)
	case other.street == at.street:
		return false
	case parallel(at, other, directed):
		return (directed || !twins(at, other)) && !continues(at, other)
	}
	// Without headings a road that crosses is counted too, and a greater one would outweigh the road's own traffic.
	return !directed && rank(other.street.Properties.Kind) < rank(at.street.Properties.Kind)
}

// continues reports whether the other spot is beyond an end of the first one's street, on a road that goes on from there.
func continues(at, other spot) bool {
	const ahead = 30 // degrees
	line := Line(at.street.Geometry.Coordinates)
	for _, end := range [][2]Point{{line[1], line[0]}, {line[len(line)-2], line.End()}} {
		if Distance(end[1], other.point) <= Distance(at.point, other.point)+0.1 &&
			(slices.Contains(other.street.Geometry.Coordinates, end[1]) || Turn(Bearing(end[0], end[1]), Bearing(end[1], other.point)) < ahead) {
			return true
		}
	}
	return false
}

func nameOf(s *api.Street) string {
	return cmp.Or(strings.Join(strings.Fields(fmt.Sprintf("%.140s", s.Properties.Name)), " "), "an unnamed road")
}
