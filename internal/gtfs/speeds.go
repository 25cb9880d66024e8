package gtfs

import (
	"cmp"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A vehicle is what its reports so far say about the next.
type vehicle struct {
	time     int64
	position grid.Point
	seen     time.Time // when a feed last had it
	read     time.Time // when it last gave a reading

	repeated    bool // the last had the position of the one before
	statesSpeed bool // some report had one above 0
	hasMoved    bool
	drives      int // how many of its steps were
}

// lacksSpeeds reports whether it has driven for long without stating one above 0.
func (v *vehicle) lacksSpeeds() bool { return !v.statesSpeed && v.drives >= vehicleDrives }

// A step is the way from a vehicle's last report to its new one.
type step struct {
	metres, seconds float64 // no seconds if there is no report to start from
	afterRepeat     bool
}

func (s step) isRepeat() bool { return s.seconds > 0 && s.metres == 0 }

func (s step) isDrive() bool { return track.IsDrive(s.metres, s.seconds) }

// advance moves the vehicle on to a report, unless that is older than its last.
func (v *vehicle) advance(r *report) (s step) {
	elapsed := r.Time - v.time
	if elapsed < 0 && elapsed >= -track.MaxStepMS {
		return s
	}
	if elapsed > 0 && elapsed <= track.MaxStepMS {
		s = step{track.Metres(v.position, r.Position), float64(elapsed) / 1000, v.repeated}
	}
	v.time, v.position, v.repeated = r.Time, r.Position, s.isRepeat()
	v.statesSpeed, v.hasMoved = v.statesSpeed || r.statesMotion(), v.hasMoved || s.metres > 0
	if s.isDrive() {
		v.drives++
	}
	return s
}

// A pace tells whether a feed's times are those at which the positions were measured.
//
// Some feeds stamp each vehicle's last known position with the time at which they are written. A bus that drives steadily then seems to stand, and
// to make up for it in one leap. One such step cannot be told from a bus that leaves a stop. But those are a small share of all quick steps.
type pace struct {
	leaps, strides int // quick steps that followed a repeated position, and the other quick steps

	// Of the drives that ended in a stated speed, or in a 0 that was left out: their number, their length, and what it would be at that speed.
	drives, metres, statedMetres float64

	steps   int
	feeds   int     // that had new reports
	seconds float64 // about how long those span
}

const (
	quickMPS = 4
	// So many drives of one vehicle show whether its speeds can be believed.
	vehicleDrives = 4
	// A straight line cuts corners, but not by this factor. Speeds in mph are 2.2 times too high, and in km/h 3.6 times.
	mostOverstated = 1.8
	// A feed is taken to repeat old positions if it has fewer than so many strides for each leap.
	stridesPerLeap = 3
	// paceMemory is about how many quick steps a verdict rests on, so that it follows a feed that changes.
	paceMemory = 2000
	// A repeated position is not believed in a bridge's first few feeds, nor in its first minute if nothing has moved quickly.
	learningFeeds, learningSeconds = 3, 60
)

// note takes the new reports of a feed. It reports whether they repeat positions at a time when a leap could not have shown yet.
func (p *pace) note(reports []report) (tooSoon bool) {
	if len(reports) == 0 {
		return false
	}
	shortest := 0.0
	for i := range reports {
		s := reports[i].step
		if s.seconds == 0 {
			continue
		}
		p.steps++
		shortest, tooSoon = min(cmp.Or(shortest, s.seconds), s.seconds), tooSoon || s.isRepeat()
		if quick := s.metres >= quickMPS*s.seconds; quick && s.afterRepeat {
			p.leaps++
		} else if quick {
			p.strides++
		}
		if mps := reports[i].statedMPS; s.isDrive() && (mps != nil || !reports[i].vehicle.lacksSpeeds()) {
			// Without those that end at a stop, the speeds would seem too high.
			mps = cmp.Or(mps, new(0.0))
			p.drives, p.metres, p.statedMetres = p.drives+1, p.metres+s.metres, p.statedMetres+min(*mps*s.seconds, 4*s.metres) // one absurd speed decides nothing
		}
	}
	if p.drives > paceMemory {
		p.drives, p.metres, p.statedMetres = p.drives/2, p.metres/2, p.statedMetres/2
	}
	if p.leaps+p.strides > paceMemory {
		p.leaps, p.strides = p.leaps/2, p.strides/2
	}
	p.feeds, p.seconds = p.feeds+1, p.seconds+shortest
	return tooSoon && (p.feeds <= learningFeeds || p.strides == 0 && p.seconds <= learningSeconds)
}

func (p *pace) repeatsOldPositions() bool { return p.strides < stridesPerLeap*p.leaps }

func (p *pace) overstatesSpeeds() bool {
	return p.drives >= track.TellingDrives && p.statedMetres > mostOverstated*p.metres
}

// doubtsUnit reports whether more reports are needed: too few vehicles have made a step, or the few drives point to a wrong unit.
func (p *pace) doubtsUnit(vehicles int) bool {
	return p.drives < track.TellingDrives && (p.steps < vehicles || p.statedMetres > mostOverstated*p.metres)
}

func (b *Bridge) refusesUnit() bool { return !b.TrustSpeeds && b.pace.overstatesSpeeds() }

// isPlaceholder reports whether a report's speed is a 0 that its vehicle, or the whole feed, gives however it drives.
func (b *Bridge) isPlaceholder(r *report) bool {
	return r.vehicle.lacksSpeeds() || !b.statesSpeeds && b.pace.drives >= track.TellingDrives
}

// speed returns a report's speed, or why it has none.
func (b *Bridge) speed(r *report, tooSoon bool) (_ reading.Speed, why string) {
	var mps float64
	switch {
	case b.refusesUnit():
		return 0, WrongUnit
	case r.statedMPS != nil:
		mps = *r.statedMPS
	case !r.named:
		return 0, NoID
	case !b.statesSpeeds && !b.DeriveSpeed:
		return 0, NoSpeed
	case b.statesSpeeds && r.step.isRepeat() && (r.vehicle.statesSpeed || !r.vehicle.hasMoved):
		// The feed leaves out a speed of 0.
	case !r.ownTime || b.pace.repeatsOldPositions():
		return 0, NoFixTime
	case r.step.seconds == 0 || tooSoon:
		return 0, NoSpeedYet
	default:
		mps = r.step.metres / r.step.seconds
	}
	speed, ok := reading.SpeedOf(mps)
	if !ok {
		return 0, BadSpeed
	}
	return speed, ""
}
