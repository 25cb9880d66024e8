// Package track follows vehicles from one reading to the next. It fills in the headings that readings lack, and holds
// stated speeds against the ground that their vehicles cover.
//
// One rule holds throughout. A value that a vehicle states is never replaced on a guess, and one that is absent
// is filled only where positions and stated speeds agree.
//
// A fix is one reported position, and a step is the straight line between two fixes of a vehicle. A way is one or more steps, end to end.
// The pace is the speed that the positions show. A stray is a fix that the stated speeds cannot explain.
package track

import (
	"math"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// MaxStepMS is the longest time between two readings over which the straight line between them says anything.
const MaxStepMS = 120_000

// RoadMPS is the highest pace that is believed of two positions alone.
const RoadMPS = 40

// TellingDrives is how many drives show that a source's speeds or headings cannot be believed.
const TellingDrives = 20

// North is a heading of 0 degrees.
var North, _ = reading.HeadingOf(0)

// Stands reports whether a speed is so low that receivers give it for a vehicle at rest.
func Stands(speed reading.Speed) bool { return speed < 100 }

// Metres returns the distance between two points of one city.
func Metres(p, q grid.Point) float64 { return offset(p, q).length() }

// IsDrive reports whether a step between two readings is quicker than a crawl, and slow enough for a road.
func IsDrive(metres, seconds float64) bool {
	const slowestMPS = 4
	return seconds > 0 && seconds <= MaxStepMS/1000 && metres >= slowestMPS*seconds && metres <= RoadMPS*seconds
}

// GoesNorth reports whether the way between two points is within 45 degrees of north.
func GoesNorth(from, to grid.Point) bool {
	way := offset(from, to)
	return way.north >= math.Abs(way.east)
}

// Reverses reports whether one step turns back from another, as that to a stray fix may.
func Reverses(first, second [2]grid.Point) bool {
	return first[0] != first[1] && second[0] != second[1] && turn(offset(first[0], first[1]).bearing(), offset(second[0], second[1]).bearing()) > reversalDegrees
}

// A vector is in metres.
type vector struct{ east, north float64 }

func offset(from, to grid.Point) vector {
	const metres = grid.MetresPerDegree / float64(grid.UnitsPerDegree)
	if from == to {
		return vector{}
	}
	return vector{(float64(to.X) - float64(from.X)) * grid.Box{Min: from, Max: to}.LonScale() * metres, (float64(to.Y) - float64(from.Y)) * metres}
}

func (v vector) length() float64 { return math.Sqrt(v.east*v.east + v.north*v.north) }

func (v vector) bearing() reading.Heading {
	degrees := math.Atan2(v.east, v.north) * 180 / math.Pi
	if degrees < 0 {
		degrees += 360
	}
	heading, _ := reading.HeadingOf(degrees)
	return heading
}

// turn returns the angle between two headings, from 0 to 180 degrees.
func turn(a, b reading.Heading) int {
	degrees := int(max(a, b) - min(a, b))
	return min(degrees, 360-degrees)
}
