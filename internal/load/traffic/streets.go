package traffic

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Lengths are in units of plane.spacing. In a generated city streets are 140 m apart, and segments 100 m long.
const (
	streetGap     = 1.0 / 5
	segmentLength = 1.0 / 7
	laneWidth     = 1.0 / 100
)

// A street runs right across the city, with a lane each way.
type street struct {
	line  []place
	busy  float64 // its traffic, relative to a side street
	limit reading.Speed
}

// layStreets makes two sets of winding streets that cross each other, and neither of which follows the grid.
func layStreets(p plane, random *rand.Rand) []street {
	var streets []street
	middle := p.size.times(0.5)
	radius := math.Sqrt(middle.squared())
	tilt := between(random, 0.25, 0.55)
	for _, angle := range []float64{tilt, tilt + between(random, 1.3, 1.7)} {
		for n := 0; float64(n)*streetGap*p.spacing < 2*radius; n++ {
			aside := (float64(n)+between(random, -0.25, 0.25))*streetGap*p.spacing - radius
			s := classOfStreet(n)
			s.line = windingLine(p, middle.plus(heading(angle).left().times(aside)), heading(angle), radius, random)
			if len(s.line) > 1 {
				streets = append(streets, s)
			}
		}
	}
	return streets
}

func classOfStreet(n int) street {
	switch {
	case n%17 == 8:
		return street{busy: 8, limit: 3129} // 70 mph
	case n%10 == 0:
		return street{busy: 4, limit: 2235}
	case n%5 == 0:
		return street{busy: 3, limit: 1788}
	case n%2 == 0:
		return street{busy: 1.5, limit: 1341}
	}
	return street{busy: 1, limit: 894} // 20 mph
}

// windingLine follows a wavy line through a place, from where it enters the city until it first leaves.
func windingLine(p plane, through, forward place, radius float64, random *rand.Rand) []place {
	var line []place
	sway, wavelength := between(random, 0.03, 0.2)*p.spacing, between(random, 2, 6)*p.spacing
	phase := between(random, 0, 2*math.Pi)
	for d := -radius; d <= radius; d += segmentLength * p.spacing {
		at := through.plus(forward.times(d)).plus(forward.left().times(sway * math.Sin(phase+2*math.Pi*d/wavelength)))
		if p.contains(at, 2*laneWidth*p.spacing) {
			line = append(line, at)
		} else if len(line) > 0 {
			break
		}
	}
	return line
}

// A piece is a segment before it is given vehicles.
type piece struct {
	from, to place
	station  int
	limit    reading.Speed
	weight   float64
}

func (p *piece) middle() place { return p.from.plus(p.to).times(0.5) }

// cutLanes returns the pieces of every lane, in the order that vehicles pass them.
func (m *Model) cutLanes(r *radio, random *rand.Rand) [][]piece {
	var lanes [][]piece
	for _, s := range m.streets {
		last := len(s.line) - 1
		out, back := make([]piece, last), make([]piece, last)
		for i := range last {
			out[i] = piece{from: s.line[i], to: s.line[i+1]}
			back[i] = piece{from: s.line[last-i], to: s.line[last-i-1]}
			for _, p := range []*piece{&out[i], &back[i]} {
				p.station = r.strongest(p.middle(), random)
				p.limit = s.limit
				p.weight = s.busy * between(random, 0.6, 1.4)
			}
		}
		lanes = append(lanes, out, back)
	}
	return lanes
}

// A hotspot is a Gaussian bump in the density of traffic.
type hotspot struct {
	top           place
	width, height float64
}

func (h *hotspot) at(p place) float64 {
	d := p.minus(h.top).squared() / (h.width * h.width)
	if d > 25 {
		return 0
	}
	return h.height * math.Exp(-d/2)
}

// weigh makes traffic uneven: some busy districts, and one downtown.
func (m *Model) weigh(lanes [][]piece, random *rand.Rand) {
	hotspots := make([]hotspot, len(m.stations)/40+1)
	for i := range hotspots {
		top := place{m.plane.size.x * random.Float64(), m.plane.size.y * random.Float64()}
		hotspots[i] = hotspot{top, between(random, 0.6, 1.6) * m.plane.spacing, between(random, 2, 9)}
	}
	for _, lane := range lanes {
		for i := range lane {
			density, at := 1.0, lane[i].middle()
			for h := range hotspots {
				density = max(density, 1+hotspots[h].at(at))
			}
			lane[i].weight *= density
		}
	}
	m.raiseDowntown(lanes)
}

// raiseDowntown adds just enough traffic around the most central station that it receives 10.5
// times the mean, or two thirds of everything where the stations are too few for that.
func (m *Model) raiseDowntown(lanes [][]piece) {
	busiest := nearest(m.stations, m.plane.size.times(0.5), -1)[0]
	target := min(10.5/float64(len(m.stations)), 2.0/3)
	downtown := hotspot{m.stations[busiest].at, m.plane.spacing / 2, 1}
	for range 8 {
		// Both sums are how far the station is above its target: now, and for each unit of the hotspot's height.
		var now, gain float64
		for _, lane := range lanes {
			for i := range lane {
				p, above := &lane[i], -target
				if p.station == busiest {
					above++
				}
				now += above * p.weight
				gain += above * p.weight * downtown.at(p.middle())
			}
		}
		// A wide hotspot may feed the neighbours as much as the station itself.
		if gain <= 0 || -now/gain > 1000 {
			downtown.width *= 0.75
			continue
		}
		downtown.height = max(0, -now/gain)
		break
	}
	for _, lane := range lanes {
		for i := range lane {
			lane[i].weight *= 1 + downtown.at(lane[i].middle())
		}
	}
}

// populate distributes exactly rate vehicles, by weight.
func (m *Model) populate(lanes [][]piece, rate int, random *rand.Rand) {
	counts := apportion(rate, slices.Concat(lanes...))
	first := 0
	for _, lane := range lanes {
		positions := counts[:len(lane)]
		counts = counts[len(lane):]
		for i, s := range m.segmentsOf(lane, positions, uint64(first), random) {
			if s.positions > 0 {
				segments := &m.stations[lane[i].station].segments
				*segments = append(*segments, s)
				first += int(s.positions)
			}
		}
	}
}

// segmentsOf makes a lane's pieces into segments with the given numbers of positions,
// whose vehicles are numbered from first.
func (m *Model) segmentsOf(lane []piece, positions []int, first uint64, random *rand.Rand) []segment {
	const secondsInSegment = 12
	c := &laneRing{first: first}
	segments := make([]segment, len(lane))
	for i, p := range lane {
		kerb := p.to.minus(p.from).left().scaled(laneWidth * m.plane.spacing)
		from, to, side := m.plane.pointOf(p.from), m.plane.pointOf(p.to), m.plane.pointOf(p.from.plus(kerb))
		segments[i] = segment{
			lane: c, offset: c.positions, positions: uint32(positions[i]),
			from:    from,
			along:   grid.Point{X: to.X - from.X, Y: to.Y - from.Y},
			across:  grid.Point{X: side.X - from.X, Y: side.Y - from.Y},
			bearing: uint16(360.5+math.Atan2(p.to.x-p.from.x, p.to.y-p.from.y)*180/math.Pi) % 360,
			limit:   p.limit,
			light:   uint16(random.Uint32()),
			jam:     uint16(int((p.from.x + p.from.y/2) / m.plane.spacing * 6000)),
		}
		c.positions += uint32(positions[i])
	}
	c.step = max(1, c.positions/uint32(len(lane)*secondsInSegment))
	return segments
}
