package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
)

// NewTight is New with the traffic that costs mergers most. A fifth of the readings are in one cell, and the speeds of
// moving vehicles are spread evenly over the whole range, so that few are equal.
func NewTight(c *city.City, rate int, seed uint64) *Model {
	m := New(c, rate-rate/5, seed)
	m.fillHotCell(rate/5, newRandom(seed, "hot cell"))
	for i := range m.stations {
		for j := range m.stations[i].segments {
			m.stations[i].segments[j].anySpeed = true
		}
	}
	return m
}

// hotCell returns the corners of the cell that NewTight fills.
func (m *Model) hotCell() (southWest, northEast place) {
	cell, _, _ := m.City.Grid.Locate(m.plane.pointOf(place{m.plane.size.x * 0.7, m.plane.size.y * 0.3}))
	box := m.City.Grid.Bounds(cell)
	return m.plane.placeOf(box.Min), m.plane.placeOf(box.Max)
}

// fillHotCell covers the hot cell with lanes from west to east, each in range of one station.
func (m *Model) fillHotCell(vehicles int, random *rand.Rand) {
	const (
		lanes        = 16
		firstVehicle = 1 << 40 // above the vehicle ids of the streets and the stadium
	)
	southWest, northEast := m.hotCell()
	corner := m.plane.pointOf(southWest)
	far := m.plane.pointOf(northEast)
	height := (far.Y - corner.Y) / lanes
	radio := m.newRadio()
	for i := range lanes {
		first := vehicles * i / lanes
		positions := uint32(vehicles*(i+1)/lanes - first)
		if positions == 0 {
			continue
		}
		at := &m.stations[radio.strongest(southWest.plus(northEast).times(0.5), random)]
		at.segments = append(at.segments, segment{
			lane:      &laneRing{first: firstVehicle + uint64(first), positions: positions, step: max(1, positions/12)},
			positions: positions,
			from:      grid.Point{X: corner.X, Y: corner.Y + int32(i)*height},
			along:     grid.Point{X: far.X - corner.X},
			across:    grid.Point{Y: height},
			light:     uint16(random.Uint32()),
			jam:       uint16(random.Uint32()),
		})
	}
}

// TightQuery is Query for the traffic of NewTight. Half of the queries have a bound of 0.001, 0.0001 or 0. The border
// of one in ten passes through the hot cell, and a tenth of those have 1,000 vertices in and around that cell.
func (m *Model) TightQuery(n int, mix Mix) Query {
	id := fmt.Sprintf("q%d", n)
	random := newRandom(m.seed, id)
	q := m.parameters(id, n, mix, random)
	if mix.Epsilon == nil {
		q.Epsilon = []float64{0.001, 0.0001, 0, 0.005, 0.01, 0.05}[m.class(n, math.E, 50.0/3, 50.0/3, 50.0/3, 11, 28, 11)]
	}
	southWest, northEast := m.hotCell()
	size := northEast.minus(southWest)
	inCell := southWest.plus(place{size.x * between(random, 0.2, 0.8), size.y * between(random, 0.2, 0.8)})
	area := m.areaOf(n, mix, m.busyPlace(random), random)
	switch m.class(n, math.Ln2, 90, 9, 1) {
	case 1:
		area.move(inCell.minus(area[0][0][0]))
	case 2:
		area = shape{{blob(1000, random)}}.fit(inCell, between(random, 0.2, 0.8)*m.cellArea(), random)
	}
	q.Area = m.points(area)
	return q
}

func (s shape) move(by place) {
	for _, part := range s {
		for _, ring := range part {
			moved(ring, 1, by)
		}
	}
}
