package gtfs

import (
	"cmp"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/track"
)

// A vehicle is what a vehicle's reports so far say about its next report.
type vehicle struct {
	firstMS  int64 // the time of its first report
	time     int64
	position grid.Point
	heard    time.Time // when its newest report was first seen
	named    bool
	unusable bool // that report was skipped for its speed
	stands   bool // or gave a standstill

	repeated    bool // it had the position of the one before
	statesSpeed bool // some report had one above 0
	hasMoved    bool
	wasFast     bool // the last speed that it stated at this position was at least fastMPS

	// How far it has got from where it set out, and in how many legs.
	origin   grid.Point
	farthest float64
	legs     int
	travels  bool // it has once made vehicleLegs

	// Where it has stayed, give or take the wandering of its position, and since when.
	haunt   grid.Point
	hauntMS int64

	// Its last speed that was believed, and its pace in the last step. Each is NaN if there is none.
	believedMPS, stepMPS float64
	believed             [2]grid.Point // the ends of the last step that was believed
	jumped               bool          // in the last step
}

const (
	// A leg takes a vehicle legMetres farther than it has been. A standing vehicle's position can wander as fast as the vehicle would drive, but not far.
	legMetres = 50
	// If a vehicle drives vehicleLegs legs and states a speed of 0 throughout, then 0 is all that it ever states.
	vehicleLegs = 4
	// A silence of over breakMS is a break, and not the interval at which a vehicle reports.
	breakMS = 900_000
	// A vehicle that stays within hauntMetres for hauntSeconds does not drive, whatever its last step says.
	hauntMetres, hauntSeconds = 25, 10
	// From this speed a vehicle needs over ten metres to stop.
	fastMPS = 8
)

// lacksSpeeds reports whether it has come a long way without stating one above 0.
func (v *vehicle) lacksSpeeds() bool { return !v.statesSpeed && v.travels }

// A step is the way from a vehicle's last report to its new one.
type step struct {
	metres, seconds float64 // no seconds if there is no report to start from
	mps             float64 // the speed that can be derived from it
	afterRepeat     bool
	stray           bool // one of its ends may be a stray fix
	frozen          bool // the position repeats one at which the vehicle cannot have stopped, as in a tunnel
	tooLong         bool // it has no seconds, though the vehicle is under way
	furtherLeg      bool // it ends a leg, and not the vehicle's first
}

func (s step) isRepeat() bool { return s.seconds > 0 && s.metres == 0 }

// advance moves the vehicle on to a later report.
func (v *vehicle) advance(r *report) (s step) {
	if elapsed := r.Time - v.time; elapsed <= track.MaxStepMS {
		s = step{metres: track.Metres(v.position, r.Position), seconds: float64(elapsed) / 1000, afterRepeat: v.repeated}
		s.stray = v.noteStep(s, [2]grid.Point{v.position, r.Position})
	} else {
		s.tooLong = elapsed <= breakMS && track.Metres(v.position, r.Position) >= legMetres
		v.believedMPS, v.stepMPS, v.jumped, v.haunt, v.hauntMS = math.NaN(), math.NaN(), false, r.Position, r.Time
	}
	s.mps = v.stepMPS
	if metres, seconds := track.Metres(v.haunt, r.Position), float64(r.Time-v.hauntMS)/1000; metres > hauntMetres {
		v.haunt, v.hauntMS = r.Position, r.Time
	} else if seconds >= hauntSeconds {
		s.mps = min(s.mps, metres/seconds)
	}
	s.furtherLeg = v.noteLeg(s, r.Position) && v.legs > 1
	s.frozen = v.wasFast && r.Position == v.position
	v.wasFast = s.frozen && r.statedMPS == nil || r.statedMPS != nil && *r.statedMPS >= fastMPS
	if r.statesMotion() {
		v.statesSpeed, v.believedMPS = true, *r.statedMPS
	}
	v.firstMS = cmp.Or(v.firstMS, r.Time)
	v.time, v.position, v.repeated, v.hasMoved = r.Time, r.Position, s.isRepeat(), v.hasMoved || s.metres > 0
	return s
}

// noteLeg reports whether a step ends a leg. The count begins again if the vehicle's position comes back, or cannot be followed.
func (v *vehicle) noteLeg(s step, to grid.Point) bool {
	switch metres := track.Metres(v.origin, to); {
	case s.seconds == 0 || s.metres > track.RoadMPS*s.seconds || metres < v.farthest-legMetres/2:
		v.origin, v.farthest, v.legs = to, 0, 0
	case metres >= v.farthest+legMetres:
		v.farthest = metres
		if track.IsDrive(s.metres, s.seconds) {
			v.legs++
			v.travels = v.travels || v.legs >= vehicleLegs
			return true
		}
	}
	return false
}

// noteStep reports whether a step is a jump, or follows one. A jump is too quick for a road, or for the vehicle's speed just before.
func (v *vehicle) noteStep(s step, ends [2]grid.Point) (stray bool) {
	const mps2, mostChangeMPS, noiseMetres = 2, 15, 10
	mps, change := s.metres/s.seconds, min(mps2*s.seconds, mostChangeMPS)+noiseMetres/s.seconds
	differs := math.Abs(mps - v.believedMPS)
	if track.Reverses(v.believed, ends) {
		differs = mps + v.believedMPS
	}
	jump := mps > track.RoadMPS || differs > change && !(math.Abs(mps-v.stepMPS) <= change/4)
	stray = jump || v.jumped
	if !stray {
		v.believedMPS, v.believed = mps, ends
	}
	v.stepMPS, v.jumped = mps, jump && !v.jumped
	return stray
}
