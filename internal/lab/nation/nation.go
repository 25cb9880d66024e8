// Package nation makes a large road network whose streets do not overlap, and uneven traffic on it. Both are functions of a seed.
package nation

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// AccuracyM is the error of the readings' positions.
const AccuracyM = 8

// MostSegments is how many fit on the map, with towns that do not touch.
const MostSegments = 4_000_000

// The map is 200 by 160 km, from this south-west corner.
const (
	west, south     = 8.0, 50.0
	widthM, heightM = 200_000, 160_000

	townSide = 17  // junctions
	blockM   = 130 // between two of them
	// A vehicle stays on one street for so many seconds.
	tripSeconds = 10
)

var metresPerLon = grid.MetresPerDegree * math.Cos((south+0.7)*math.Pi/180)

func pointAt(eastM, northM float64) streets.Point {
	return streets.Point{west + eastM/metresPerLon, south + northM/grid.MetresPerDegree}
}

// BBox is the map's box, as a city file has it.
func BBox() []float64 {
	corner := pointAt(widthM, heightM)
	return []float64{west, south, corner[0], corner[1]}
}

// A Nation is towns of about a thousand segments each, with empty land between them.
type Nation struct {
	Streets []api.Street // town by town
	ways    []way        // for each of those
	seed    uint64
}

// A way is what a vehicle needs of its street, in one line of the processor's cache. Readings are made faster from it than from the street.
type way struct {
	line     [3]streets.Point
	limitMPS float64
	oneWay   bool
}

// streetsOfTown is how many each has.
const streetsOfTown = 2 * townSide * (townSide - 1)

// New returns a nation with about so many segments.
func New(segments int, seed uint64) *Nation {
	n, random := &Nation{seed: seed}, rand.New(rand.NewPCG(seed, 74))
	towns := max(1, segments/(2*streetsOfTown*9/10))
	columns := int(math.Ceil(math.Sqrt(float64(towns) * widthM / heightM)))
	rows, townM := (towns+columns-1)/columns, float64(townSide*blockM)
	for town := range towns {
		plotWidth, plotHeight := widthM/float64(columns), heightM/float64(rows)
		n.addTown(random, plotWidth*float64(town%columns)+100+random.Float64()*(plotWidth-townM-200), plotHeight*float64(town/columns)+100+random.Float64()*(plotHeight-townM-200))
	}
	return n
}

// addTown adds a crooked lattice of streets. Their ids say nothing of where they lie.
func (n *Nation) addTown(random *rand.Rand, eastM, northM float64) {
	near := func(column, row float64) streets.Point {
		return pointAt(eastM+blockM*column+30*random.Float64(), northM+blockM*row+30*random.Float64())
	}
	var junctions [townSide][townSide]streets.Point
	for i := range townSide * townSide {
		junctions[i%townSide][i/townSide] = near(float64(i%townSide), float64(i/townSide))
	}
	for i := range streetsOfTown {
		along, across := i/2%(townSide-1), i/2/(townSide-1)
		line := streets.Line{junctions[along][across], near(float64(along)+0.5, float64(across)), junctions[along+1][across]}
		if i%2 == 1 {
			line = streets.Line{junctions[across][along], near(float64(across), float64(along)+0.5), junctions[across][along+1]}
		}
		properties := api.StreetProperties{Name: fmt.Sprintf("Street %d", len(n.Streets)/32), Kind: "minor", OneWay: random.IntN(5) == 0, LimitMPS: 8.33}
		if across%4 == 0 {
			properties.Kind, properties.LimitMPS = "secondary", 13.89
		}
		if !properties.OneWay {
			properties.LimitBackMPS = properties.LimitMPS
		}
		id := fmt.Sprintf("%06x-%d", random.IntN(1<<24), len(n.Streets))
		n.ways = append(n.ways, way{[3]streets.Point(line), properties.LimitMPS, properties.OneWay})
		n.Streets = append(n.Streets, api.Street{Type: "Feature", ID: id, Geometry: api.StreetLine{Type: "LineString", Coordinates: line}, Properties: properties})
	}
}

// TownOf returns the number of the town that has a street.
func TownOf(street int) int { return street / streetsOfTown }

// Town returns the streets of the town that has one. No reading can match the streets of two towns.
func (n *Nation) Town(street int) []api.Street {
	first := TownOf(street) * streetsOfTown
	return n.Streets[first : first+streetsOfTown]
}

// StreetOf returns the index of the street that a vehicle is on in a second. A thousandth of the streets have a tenth of the vehicles.
func (n *Nation) StreetOf(vehicle uint64, second reading.Second) int {
	street, _, _ := n.trip(vehicle, second)
	return street
}

func (n *Nation) trip(vehicle uint64, second reading.Second) (street int, elapsed float64, source rand.PCG) {
	own := uint64(second) + vehicle%tripSeconds
	source.Seed(n.seed^vehicle*0x9e3779b97f4a7c15, own/tripSeconds)
	share := uniform(&source)
	const scatter = 1_000_003 // a prime, so that the busy streets lie in all towns
	return int(share*share*share*float64(len(n.Streets))) * scatter % len(n.Streets), float64(own % tripSeconds), source
}

func uniform(source *rand.PCG) float64 { return float64(source.Uint64()>>11) / (1 << 53) }

// roughlyNormal has a standard deviation of 1.
func roughlyNormal(source *rand.PCG) float64 {
	bits := source.Uint64()
	return (float64(bits&0xfffff+bits>>20&0xfffff+bits>>40&0xfffff)/(1<<20) - 1.5) * 2
}

// MillisecondOf returns when, in each second, a vehicle takes its reading.
func MillisecondOf(vehicle uint64) int64 { return int64(vehicle % 1000) }

// Reading returns what a vehicle reports in a second. A quarter of the vehicles stand.
func (n *Nation) Reading(vehicle uint64, second reading.Second) reading.Reading {
	street, elapsed, source := n.trip(vehicle, second)
	s := &n.ways[street]
	backward, speed, along := !s.oneWay && uniform(&source) < 0.5, 0.0, uniform(&source)
	if uniform(&source) >= 0.25 {
		speed, along = s.limitMPS*(0.9+0.2*roughlyNormal(&source)), (elapsed+along)/tripSeconds
	}
	source.Seed(source.Uint64(), uint64(second))
	if backward {
		along = 1 - along
	}
	line, leg := &s.line, min(int(2*along), 1)
	at, heading := streets.Between(line[leg], line[leg+1], 2*along-float64(leg)), streets.Bearing(line[leg], line[leg+1])+4*roughlyNormal(&source)+360
	if backward {
		heading += 180
	}
	r := reading.Reading{Vehicle: vehicle, Time: second.Millis() + MillisecondOf(vehicle)}
	r.Position, _ = grid.PointAt(at[0]+AccuracyM*roughlyNormal(&source)/metresPerLon, at[1]+AccuracyM*roughlyNormal(&source)/grid.MetresPerDegree)
	r.Speed, _ = reading.SpeedOf(speed * (1 + 0.08*roughlyNormal(&source)))
	towards, _ := reading.HeadingOf(math.Mod(heading, 360))
	r.Attributes = reading.AttributesOf(towards, reading.Car)
	return r
}
