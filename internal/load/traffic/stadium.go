package traffic

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// SurgeFactor is how many times the mean station's load each of the stadium's stations receives at the peak.
	SurgeFactor = 50
	// SurgeRamp is how many seconds the crowd takes to come out.
	SurgeRamp = 5
)

// A Surge is a time when the stadium empties. The zero Surge is never.
type Surge struct{ Start, End reading.Second }

// Crowd is how full the streets around the stadium are in a second, from 0 to 1.
func (s Surge) Crowd(second reading.Second) float64 {
	if second < s.Start || second >= s.End {
		return 0
	}
	return min(1, float64(second-s.Start+1)/SurgeRamp)
}

// A stadium lies between three neighbouring stations.
type stadium struct {
	at       place
	stations []int
	cells    []grid.Cell
}

// Stadium returns the stadium's place, and the three stations that receive its crowd's readings.
func (m *Model) Stadium() (grid.Point, []int) {
	return m.plane.pointOf(m.stadium.at), slices.Clone(m.stadium.stations)
}

// SurgeCells lists, in order, the cells that the crowd drives through.
func (m *Model) SurgeCells() []grid.Cell { return slices.Clone(m.stadium.cells) }

func (m *Model) buildStadium(lanes [][]piece, rate int, random *rand.Rand) {
	first := nearest(m.stations, place{m.plane.size.x * 0.25, m.plane.size.y * 0.7}, -1)[0]
	m.stadium.stations = append([]int{first}, nearest(m.stations, m.stations[first].at, first)[:2]...)
	for _, i := range m.stadium.stations {
		m.stadium.at = m.stadium.at.plus(m.stations[i].at.times(1.0 / 3))
	}
	cells := map[grid.Cell]bool{}
	vehicles := rate
	for _, i := range m.stadium.stations {
		crowd := max(0, SurgeFactor*rate/len(m.stations)-m.Rate(i))
		if roads := m.exitRoads(lanes, i); len(roads) > 0 {
			m.stations[i].crowd = m.segmentsOf(roads, apportion(crowd, roads), uint64(vehicles), random)
		}
		vehicles += crowd
		for _, s := range m.stations[i].crowd {
			m.markCells(cells, &s)
		}
	}
	m.stadium.cells = slices.Sorted(maps.Keys(cells))
}

// exitRoads returns the pieces nearest the stadium in a station's range, weighted by how much of the crowd they carry.
func (m *Model) exitRoads(lanes [][]piece, station int) []piece {
	const most = 48
	var roads []piece
	for _, lane := range lanes {
		for _, p := range lane {
			if p.station == station {
				p.weight = 1 / (0.02 + p.middle().minus(m.stadium.at).squared()/(m.plane.spacing*m.plane.spacing))
				p.limit = min(p.limit, 894)
				roads = append(roads, p)
			}
		}
	}
	slices.SortStableFunc(roads, func(a, b piece) int { return cmp.Compare(b.weight, a.weight) })
	return roads[:min(len(roads), most)]
}

// apportion divides a whole number among pieces by their weights.
func apportion(vehicles int, pieces []piece) []int {
	total, passed, placed := 0.0, 0.0, 0
	for _, p := range pieces {
		total += p.weight
	}
	counts := make([]int, len(pieces))
	for i, p := range pieces {
		passed += p.weight
		counts[i] = int(math.Round(passed/total*float64(vehicles))) - placed
		placed += counts[i]
	}
	return counts
}

func (m *Model) markCells(cells map[grid.Cell]bool, s *segment) {
	const steps = 64
	for step := range int64(steps + 1) {
		at := grid.Point{X: s.from.X + int32(int64(s.along.X)*step/steps), Y: s.from.Y + int32(int64(s.along.Y)*step/steps)}
		for _, p := range []grid.Point{at, {X: at.X + s.across.X, Y: at.Y + s.across.Y}} {
			cell, _, _ := m.City.Grid.Locate(p)
			cells[cell] = true
		}
	}
}
