package traffic

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
)

// A place is in metres east and north of the city's south-west corner.
type place struct{ x, y float64 }

func (p place) plus(q place) place      { return place{p.x + q.x, p.y + q.y} }
func (p place) minus(q place) place     { return place{p.x - q.x, p.y - q.y} }
func (p place) times(k float64) place   { return place{p.x * k, p.y * k} }
func (p place) squared() float64        { return p.x*p.x + p.y*p.y }
func (p place) left() place             { return place{-p.y, p.x} }
func (p place) scaled(to float64) place { return p.times(to / math.Sqrt(p.squared())) }

func heading(angle float64) place { return place{math.Cos(angle), math.Sin(angle)} }

// A plane is the city's box, flattened.
type plane struct {
	corner grid.Point
	units  place // of a Point, in a metre east and in a metre north
	size   place

	// spacing is the mean distance between stations. Streets and crowds are scaled by it,
	// so that any city gets traffic that suits it.
	spacing float64
}

func newPlane(c *city.City) plane {
	box := c.Grid.Box
	const north = grid.UnitsPerDegree / grid.MetresPerDegree
	p := plane{corner: box.Min, units: place{north / box.LonScale(), north}}
	p.size = p.placeOf(box.Max)
	p.spacing = min(math.Sqrt(p.size.x*p.size.y/float64(len(c.Stations))), p.size.x, p.size.y)
	return p
}

func (p *plane) placeOf(at grid.Point) place {
	return place{(float64(at.X) - float64(p.corner.X)) / p.units.x, (float64(at.Y) - float64(p.corner.Y)) / p.units.y}
}

func (p *plane) pointOf(at place) grid.Point {
	const east, north = 180 * grid.UnitsPerDegree, 90 * grid.UnitsPerDegree
	return grid.Point{
		X: int32(max(-east, min(float64(p.corner.X)+math.Round(at.x*p.units.x), east))),
		Y: int32(max(-north, min(float64(p.corner.Y)+math.Round(at.y*p.units.y), north))),
	}
}

func (p *plane) contains(at place, margin float64) bool {
	return margin <= at.x && at.x <= p.size.x-margin && margin <= at.y && at.y <= p.size.y-margin
}

// inRange is how many stations are within range of any place.
const inRange = 6

// A radio knows which stations are in range of each square whose side is the stations' spacing.
type radio struct {
	spacing  float64
	columns  int
	squares  [][]int
	stations []station
}

func stationsOf(c *city.City, p plane) []station {
	stations := make([]station, len(c.Stations))
	for i, s := range c.Stations {
		at, _ := grid.PointAt(s.Lon, s.Lat)
		stations[i].at = p.placeOf(at)
	}
	return stations
}

// Neighbours lists for each of a city's stations the few that are closest to it, nearest first.
func Neighbours(c *city.City) [][]int {
	stations := stationsOf(c, newPlane(c))
	neighbours := make([][]int, len(stations))
	for i := range stations {
		neighbours[i] = nearest(stations, stations[i].at, i)
	}
	return neighbours
}

func (m *Model) newRadio() *radio {
	r := &radio{spacing: m.plane.spacing, columns: int(m.plane.size.x/m.plane.spacing) + 1, stations: m.stations}
	for row := range int(m.plane.size.y/r.spacing) + 1 {
		for column := range r.columns {
			middle := place{float64(column) + 0.5, float64(row) + 0.5}.times(r.spacing)
			r.squares = append(r.squares, nearest(m.stations, middle, -1))
		}
	}
	return r
}

// nearest lists the stations in range of a place, nearest first, leaving one out.
func nearest(stations []station, at place, except int) []int {
	var found []int
	var distances []float64
	for i := range stations {
		d := stations[i].at.minus(at).squared()
		if i == except || len(found) == inRange && d >= distances[inRange-1] {
			continue
		}
		rank, _ := slices.BinarySearch(distances, d)
		kept := min(len(found)+1, inRange)
		found = slices.Insert(found, rank, i)[:kept]
		distances = slices.Insert(distances, rank, d)[:kept]
	}
	return found
}

// strongest picks the station that receives the readings from a place. Buildings shadow each signal by a different amount.
func (r *radio) strongest(at place, random *rand.Rand) int {
	best, least := 0, math.Inf(1)
	for _, i := range r.squares[int(at.y/r.spacing)*r.columns+int(at.x/r.spacing)] {
		shadow := between(random, 1, 3)
		if loss := r.stations[i].at.minus(at).squared() * shadow * shadow; loss < least {
			best, least = i, loss
		}
	}
	return best
}
