package audit

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// A point is in units of 1e-7 degrees. The product of a difference of x and one of y fits in 63 bits.
type point struct{ x, y int64 }

func pointOf(p client.Position) point { return point{int64(p.X), int64(p.Y)} }

func units(degrees float64) int64 { return int64(math.Round(degrees * 1e7)) }

// An edge belongs to a ring of one part of an area. Its low end is not north of its high end.
type edge struct {
	low, high point
	part      int
}

// An Area is a polygon with any holes and parts, its vertices rounded to 1e-7 degrees.
type Area struct {
	edges    []edge // part by part
	min, max point
	segments []segment // of a corridor, one for each part
}

func emptyArea() *Area {
	return &Area{min: point{math.MaxInt32, math.MaxInt32}, max: point{math.MinInt32, math.MinInt32}}
}

// NewArea reads a GeoJSON Polygon or MultiPolygon.
func NewArea(g api.Geometry) (*Area, error) {
	parts := make([][][][2]float64, 1)
	var err error
	switch g.Type {
	case "Polygon":
		err = json.Unmarshal(g.Coordinates, &parts[0])
	case "MultiPolygon":
		err = json.Unmarshal(g.Coordinates, &parts)
	default:
		err = fmt.Errorf("a %s is not a polygon", g.Type)
	}
	if err != nil {
		return nil, fmt.Errorf("area: %w", err)
	}
	a := emptyArea()
	for part, rings := range parts {
		for _, ring := range rings {
			for i, vertex := range ring {
				next := ring[(i+1)%len(ring)]
				a.add(point{units(vertex[0]), units(vertex[1])}, point{units(next[0]), units(next[1])}, part)
			}
		}
	}
	return a, nil
}

func (a *Area) add(from, to point, part int) {
	a.min = point{min(a.min.x, from.x), min(a.min.y, from.y)}
	a.max = point{max(a.max.x, from.x), max(a.max.y, from.y)}
	if from.y > to.y {
		from, to = to, from
	}
	a.edges = append(a.edges, edge{from, to, part})
}

// Contains reports whether a position is in the area or on one of its edges.
func (a *Area) Contains(p client.Position) bool { return encloses(a.edges, pointOf(p)) }

// encloses needs only the edges that reach p's latitude. It counts, part by part, those that a ray
// from p to the east crosses. An edge has its low end and not its high one, so a vertex counts once.
func encloses(edges []edge, p point) bool {
	inside := false
	part := 0
	for i := range edges {
		e := &edges[i]
		if e.part != part {
			if inside {
				return true
			}
			part = e.part
		}
		if p.y < e.low.y || p.y > e.high.y {
			continue
		}
		side := e.side(p)
		if side == 0 && min(e.low.x, e.high.x) <= p.x && p.x <= max(e.low.x, e.high.x) {
			return true
		}
		if side > 0 && p.y < e.high.y {
			inside = !inside
		}
	}
	return inside
}

// side is 1 if p is west of the edge's line, -1 if it is east, and 0 if it is on it.
func (e *edge) side(p point) int {
	switch a, b := (e.high.x-e.low.x)*(p.y-e.low.y), (p.x-e.low.x)*(e.high.y-e.low.y); {
	case a > b:
		return 1
	case a < b:
		return -1
	}
	return 0
}

// Touches reports whether the area has any point in common with a rectangle.
func (a *Area) Touches(southWest, northEast client.Position) bool {
	low, high := pointOf(southWest), pointOf(northEast)
	if high.x < a.min.x || low.x > a.max.x || high.y < a.min.y || low.y > a.max.y {
		return false
	}
	for i := range a.edges {
		e := &a.edges[i]
		if e.high.y < low.y || e.low.y > high.y || max(e.low.x, e.high.x) < low.x || min(e.low.x, e.high.x) > high.x {
			continue
		}
		if sides := e.side(low) + e.side(high) + e.side(point{low.x, high.y}) + e.side(point{high.x, low.y}); -4 < sides && sides < 4 {
			return true
		}
	}
	return encloses(a.edges, low)
}
