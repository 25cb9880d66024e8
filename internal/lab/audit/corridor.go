package audit

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
)

// A segment is a straight piece of a corridor's centre line.
type segment struct {
	from, to point
	bearing  float64 // in degrees clockwise from north
}

// eastScale is the length of a unit of longitude at a latitude, in units of latitude.
func eastScale(y float64) float64 { return math.Cos(y / 1e7 * math.Pi / 180) }

// AreaOf reads a query's area, which may be a corridor.
func AreaOf(q api.Query) (*Area, error) {
	if !q.Area.IsLine() {
		return NewArea(q.Area)
	}
	lines := make([][][2]float64, 1)
	var into any = &lines
	if q.Area.Type == "LineString" {
		into = &lines[0]
	}
	if err := json.Unmarshal(q.Area.Coordinates, into); err != nil {
		return nil, fmt.Errorf("area: %w", err)
	}
	const metresPerUnit = 111_320 / 1e7
	a := emptyArea()
	for _, line := range lines {
		var points []point
		for _, vertex := range line {
			points = append(points, point{units(vertex[0]), units(vertex[1])})
		}
		points = slices.Compact(points)
		for i := 1; i < len(points); i++ {
			a.addSegment(points[i-1], points[i], q.WidthM/2/metresPerUnit, i == 1)
		}
	}
	return a, nil
}

// addSegment adds a part for one segment, as docs/reference/formats.md describes it. It ends in half a circle, and begins in one too if it
// is the first of its line.
func (a *Area) addSegment(from, to point, radius float64, first bool) {
	ring, start := halfCircle(from, to, radius), halfCircle(to, from, radius)
	if !first {
		start = []point{start[0], start[len(start)-1]}
	}
	ring = append(ring, start...)
	for i, p := range ring {
		a.add(p, ring[(i+1)%len(ring)], len(a.segments))
	}
	east := float64(to.x-from.x) * eastScale(float64(from.y+to.y)/2)
	a.segments = append(a.segments, segment{from, to, 90 - math.Atan2(float64(to.y-from.y), east)*180/math.Pi})
}

// halfCircle returns the vertices of the eight edges round the end of a segment, from its right side to its left.
func halfCircle(from, end point, radius float64) (arc []point) {
	scale := eastScale(float64(end.y))
	ahead := complex(float64(end.x-from.x)*scale, float64(end.y-from.y))
	ahead *= complex(radius/math.Hypot(real(ahead), imag(ahead)), 0)
	for i := range 9 {
		turn := math.Pi * float64(i-4) / 8
		p := ahead * complex(math.Cos(turn), math.Sin(turn))
		arc = append(arc, point{end.x + int64(math.Round(real(p)/scale)), end.y + int64(math.Round(imag(p)))})
	}
	return arc
}

// bearingAt returns the bearing of the corridor's segment that is nearest to a point, the earlier on a tie.
func (a *Area) bearingAt(p point) (bearing float64) {
	const tie = 1e-6
	scale, least := eastScale(float64(p.y)), math.Inf(1)
	for _, s := range a.segments {
		// The point is the origin.
		x0, y0, x1, y1 := float64(s.from.x-p.x)*scale, float64(s.from.y-p.y), float64(s.to.x-p.x)*scale, float64(s.to.y-p.y)
		distance := min(math.Hypot(x0, y0), math.Hypot(x1, y1))
		if dx, dy := x1-x0, y1-y0; x0*dx+y0*dy < 0 && x1*dx+y1*dy > 0 {
			distance = math.Abs(x0*y1-x1*y0) / math.Hypot(dx, dy)
		}
		if distance < least-tie {
			least, bearing = distance, s.bearing
		}
	}
	return bearing
}
