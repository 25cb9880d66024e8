// Package track follows vehicles from one reading to the next, so that a sender can give a heading to a reading that has none.
//
// A satellite receiver works the heading out from movement, so many leave it out while the vehicle stands. Such a reading is in
// no query for a direction, and a queue would look like a road on which everyone drives freely. Others write 0 for none, which
// puts every queue in the queries for north.
package track

import (
	"cmp"
	"math"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// MaxStepMS is the longest time between two readings over which the straight line between them says anything.
const MaxStepMS = 120_000

const (
	// creeping is a speed below which receivers lose their heading.
	creeping reading.Speed = 150
	// wanderMetres is how far the position of a vehicle that stands may seem to move.
	wanderMetres = 20
	// fastestMPS tells a vehicle's own next position from that of another with the same id.
	fastestMPS = 70
	// maxVehicles bounds the memory, also for a feed whose every reading has a new id.
	maxVehicles = 1 << 20
)

// North is a heading of 0 degrees.
var North, _ = reading.HeadingOf(0)

// Metres returns the distance between two points of one city.
func Metres(p, q grid.Point) float64 { return math.Hypot(offset(p, q)) }

// IsDrive reports whether a step between two readings is too quick for the wandering of a position, and slow enough for a road.
func IsDrive(metres, seconds float64) bool {
	const slowestMPS, roadMPS = 4, 40
	return seconds > 0 && seconds <= MaxStepMS/1000 && metres >= slowestMPS*seconds && metres <= roadMPS*seconds
}

// TellingDrives is how many drives show that a source's speeds or headings cannot be believed.
const TellingDrives = 20

// GoesNorth reports whether the way between two points is within 45 degrees of north.
func GoesNorth(from, to grid.Point) bool {
	dx, dy := offset(from, to)
	return dy >= math.Abs(dx)
}

func offset(from, to grid.Point) (dx, dy float64) {
	const metres = grid.MetresPerDegree / float64(grid.UnitsPerDegree)
	return (float64(to.X) - float64(from.X)) * grid.Box{Min: from, Max: to}.LonScale() * metres, (float64(to.Y) - float64(from.Y)) * metres
}

// Headings remembers the vehicles of the last few minutes. The zero value is ready for use. It is not safe for concurrent use.
type Headings struct {
	// OfMoving gives vehicles that move a heading too, and needs no earlier one. It is for feeds in which many never state any.
	OfMoving bool

	recent, older map[uint64]place
	sinceMS       int64 // when recent was begun

	standing, standingAtZero int64 // readings with a heading and a speed of 0; and those whose heading was 0
}

// A place is where a vehicle's heading was last known, or else where it was first seen.
type place struct {
	position grid.Point
	heading  reading.Heading
	stated   bool  // it has stated a heading other than 0
	seenMS   int64 // the time of its last reading
}

// Expire forgets vehicles that have long been silent. Call it now and then with the time, in milliseconds by any one clock.
func (h *Headings) Expire(nowMS int64) {
	if nowMS-h.sinceMS > MaxStepMS || len(h.recent) >= maxVehicles {
		h.older, h.recent, h.sinceMS = h.recent, nil, nowMS
	}
}

// MayGetHeading reports whether Complete, without OfMoving, can change a reading.
func MayGetHeading(r *reading.Reading) bool {
	own := r.Attributes.Heading()
	return own == reading.NoHeading && r.Speed < creeping || own == North && r.Speed == 0
}

// Complete takes each vehicle's readings in order of time. One that stands and has no heading keeps the vehicle's last, or,
// if it has come some way since then, gets the bearing of that way. So does one whose heading of 0 that contradicts.
// Complete reports whether it has given a heading.
func (h *Headings) Complete(r *reading.Reading) bool {
	if h.recent == nil {
		h.recent = make(map[uint64]place, len(h.older))
	}
	last, known := h.recent[r.Vehicle]
	if !known {
		last, known = h.older[r.Vehicle]
	}
	own := r.Attributes.Heading()
	overtaken := known && r.Time < last.seenMS && r.Time >= last.seenMS-MaxStepMS
	if here, telling := h.follow(r, last, known); telling && !overtaken {
		h.recent[r.Vehicle] = here
	}
	return r.Attributes.Heading() != own
}

// follow completes a reading from its vehicle's last place, if that is known. It returns the next place, if the reading tells of one.
func (h *Headings) follow(r *reading.Reading, last place, known bool) (here place, telling bool) {
	own := r.Attributes.Heading()
	if own != reading.NoHeading && r.Speed == 0 {
		if h.standing++; own == North {
			h.standingAtZero++
		}
	}
	if own != reading.NoHeading && (own != North || !h.doubtsZero(r, last)) {
		return place{r.Position, own, last.stated || own != North, r.Time}, true
	}
	if own == reading.NoHeading && !h.OfMoving && (!known || r.Speed >= creeping) {
		return place{}, false
	}
	here, elapsed := place{r.Position, own, last.stated, r.Time}, r.Time-last.seenMS
	dx, dy := offset(last.position, r.Position)
	switch metres := math.Hypot(dx, dy); {
	case known && elapsed < 0 && elapsed >= -MaxStepMS:
		return place{}, false // it has been overtaken by a later reading
	case !known || elapsed < 0 || elapsed > MaxStepMS || metres > wanderMetres+fastestMPS*float64(elapsed)/1000:
		if own == reading.NoHeading && !h.OfMoving {
			return place{}, false
		}
	case metres < wanderMetres:
		here.position, here.heading = last.position, cmp.Or(last.heading, own)
	default:
		here.heading, _ = reading.HeadingOf(math.Mod(math.Atan2(dx, dy)*180/math.Pi+360, 360))
	}
	if own == North && (here.heading <= North+45 || here.heading >= North+315) {
		here.heading = North
	}
	r.Attributes = reading.AttributesOf(here.heading, r.Attributes.Class())
	return here, true
}

// doubtsZero reports whether a reading's heading of 0 may stand for none. A track says little of where a vehicle faces, so it takes more
// to overrule one: the vehicle has had no time to turn, or nearly all that stand have 0, or it has never stated another
// and is followed closely while it moves.
func (h *Headings) doubtsZero(r *reading.Reading, last place) bool {
	const turnMS, telling = 5000, 20
	followed, overruled := r.Speed >= creeping && r.Time-last.seenMS <= turnMS, last.heading != reading.NoHeading && last.heading != North
	if !last.stated && (h.OfMoving || followed || overruled) {
		return true
	}
	unturned := r.Time-last.seenMS <= turnMS && Metres(last.position, r.Position) < wanderMetres
	return r.Speed == 0 && (unturned || h.standingAtZero >= telling && 10*h.standingAtZero >= 9*h.standing)
}
