// Package traffic generates a synthetic city, the vehicles in it, and queries about them.
//
// Everything follows from a seed. What a station receives in a second is a pure function of the
// seed, the station and the second, and takes a few nanoseconds a reading. So senders can divide
// the stations among them without talking, and need record only the readings that were not
// saved: a checker makes the rest again.
//
// Streets curve across the city at an angle to the grid. Each lane is a ring of positions with one vehicle each. They
// lie closer together where traffic is dense, and every second all vehicles move some positions on. A lane is cut into
// segments, whose readings go to the station whose signal is strongest there. That is often not the nearest one. Speeds
// are drawn for the place and the time, and are not the distance between a vehicle's readings: no part of Gridline
// compares the two.
package traffic

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// MaxDelay is the longest radio delay, in milliseconds, unless the model is Cellular.
const MaxDelay = 100

// A Model is the traffic of one city. It is safe for concurrent use.
// Its methods name a station by its index in the city file.
type Model struct {
	City *city.City
	// Cellular, if set before the model is used, delays one reading in twenty by a further
	// 100 to 300 ms, as a mobile network's retransmissions do. The readings stay the same.
	Cellular bool
	// Attributes, if set before the model is used, gives the same readings headings and classes.
	Attributes bool
	// Untidy, likewise, changes vehicles' ids, jitters their readings and shuffles them.
	Untidy bool

	seed     uint64
	plane    plane
	stations []station
	entries  []station // where the readings come in: the same, unless they are gathered
	streets  []street
	stadium  stadium
}

// A station is one station's place and the segments whose readings it receives.
type station struct {
	at       place
	segments []segment
	crowd    []segment // in use only during a surge
}

// New lays out streets in c, and puts on them as many vehicles as make rate readings a second.
func New(c *city.City, rate int, seed uint64) *Model {
	m := &Model{City: c, seed: seed, plane: newPlane(c)}
	random := newRandom(seed, "streets")
	m.stations = stationsOf(c, m.plane)
	m.entries = m.stations
	m.streets = layStreets(m.plane, random)
	lanes := m.cutLanes(m.newRadio(), random)
	m.weigh(lanes, random)
	m.populate(lanes, rate, random)
	m.buildStadium(lanes, rate, random)
	return m
}

// Gather has the same readings come in at the stations of another city with the same grid, each of which gets some from everywhere.
func (m *Model) Gather(c *city.City) {
	m.City, m.entries = c, make([]station, len(c.Stations))
	random := newRandom(m.seed, "entries")
	for _, from := range m.stations {
		for i, s := range slices.Concat(from.segments, from.crowd) {
			if to := &m.entries[random.IntN(len(m.entries))]; i < len(from.segments) {
				to.segments = append(to.segments, s)
			} else {
				to.crowd = append(to.crowd, s)
			}
		}
	}
}

// A Reception is a reading as a station receives it by radio.
type Reception struct {
	reading.Reading
	Delay     uint16 // milliseconds from the reading's time until the station receives it
	Duplicate bool   // the station's nearest neighbour receives it too
}

// Received appends what a station receives of one second, in no order of time.
// Crowd is how full the streets around the stadium are, from 0 to 1: see Surge.
func (m *Model) Received(receptions []Reception, station int, second reading.Second, crowd float64) []Reception {
	s := &m.entries[station]
	salt := mix(m.seed ^ mix(uint64(second)))
	start := len(receptions)
	for i := range s.segments {
		receptions = s.segments[i].appendReadings(receptions, second, salt, 1, m.Attributes)
	}
	if crowd > 0 {
		for i := range s.crowd {
			receptions = s.crowd[i].appendReadings(receptions, second, salt, crowd, m.Attributes)
		}
	}
	if m.Cellular {
		delayFurther(receptions[start:], salt)
	}
	if m.Untidy {
		m.untidy(receptions[start:], int64(second), salt)
	}
	return receptions
}

func delayFurther(receptions []Reception, salt uint64) {
	for i := range receptions {
		r := &receptions[i]
		if hash := mix(r.Vehicle + salt); hash%20 == 0 {
			r.Delay += uint16(100 + hash>>32%201)
		}
	}
}

// Readings appends every reading of one second, each once.
func (m *Model) Readings(readings []reading.Reading, second reading.Second, crowd float64) []reading.Reading {
	var receptions []Reception
	for station := range m.entries {
		receptions = m.Received(receptions[:0], station, second, crowd)
		for i := range receptions {
			readings = append(readings, receptions[i].Reading)
		}
	}
	return readings
}

// Rate is the number of readings that a station receives each second when there is no surge.
func (m *Model) Rate(station int) int {
	total := 0
	for _, s := range m.entries[station].segments {
		total += int(s.positions)
	}
	return total
}

// Fingerprint differs between two models that would make different readings. Streets are laid out
// in floating point, so machines that rely on each other's models compare this first.
func (m *Model) Fingerprint() uint64 {
	sum := m.seed
	for _, st := range m.stations {
		for _, segments := range [][]segment{st.segments, st.crowd} {
			for _, s := range segments {
				sum = mix(sum ^ uint64(uint32(s.from.X))<<32 ^ uint64(uint32(s.from.Y)))
				sum = mix(sum ^ uint64(uint32(s.along.X))<<32 ^ uint64(uint32(s.along.Y)) ^ uint64(s.positions)<<20 ^ uint64(s.bearing)<<40)
			}
		}
	}
	return sum
}

// NewCity generates a city with cells of 100 m, about 50 for each station.
func NewCity(stations int, seed uint64) city.File { return NewCityOf(stations, stations, seed) }

// NewCityOf generates one with the grid that NewCity makes for some size, and any number of stations.
func NewCityOf(size, stations int, seed uint64) city.File {
	const (
		cellMetres = 100
		west       = -3.1
		south      = 53.3
	)
	random := newRandom(seed, "city")
	spacing := cellMetres * math.Sqrt(50)
	rowsFor := func(n int) int { return max(1, int(math.Round(math.Sqrt(float64(n))))) }
	rows := rowsFor(stations)
	height := float64(rowsFor(size)) * spacing / grid.MetresPerDegree
	width := float64(size) / float64(rowsFor(size)) * spacing / grid.MetresPerDegree / math.Cos((south+height/2)*math.Pi/180)
	round := func(degrees float64) float64 { return math.Round(degrees*1e6) / 1e6 }

	f := city.File{BBox: []float64{west, south, round(west + width), round(south + height)}, CellM: cellMetres}
	for row := range rows {
		columns := (row+1)*stations/rows - row*stations/rows
		for column := range columns {
			f.Stations = append(f.Stations, city.Station{
				ID:  city.StationID(len(f.Stations)),
				Lon: round(west + width*(float64(column)+between(random, 0.2, 0.8))/float64(columns)),
				Lat: round(south + height*(float64(row)+between(random, 0.2, 0.8))/float64(rows)),
			})
		}
	}
	return f
}

// mix is a bijection in which every bit of the result depends on every bit of x.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// newRandom returns a separate random sequence for each seed and purpose.
func newRandom(seed uint64, purpose string) *rand.Rand {
	stream := seed
	for _, c := range purpose {
		stream = mix(stream + uint64(c))
	}
	return rand.New(rand.NewPCG(seed, stream))
}

func between(random *rand.Rand, low, high float64) float64 { return low + (high-low)*random.Float64() }

// logUniform draws a number whose logarithm is uniform, as suits sizes that span orders of magnitude.
func logUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}
