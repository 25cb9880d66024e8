package gtfs

import (
	"cmp"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A pace tells whether a feed's times are the times at which the positions were measured.
//
// Some feeds stamp each vehicle's last known position with the time at which they are written. A bus that drives steadily then seems to stand, and
// to make up for it in one leap. One such step cannot be told from a bus that leaves a
// stop. But departures from stops are a small share of all quick steps.
type pace struct {
	leaps, strides int // quick steps that followed a repeated position, and the other quick steps

	legs int // of vehicles, not counting each one's first

	feeds   int     // that had new reports
	seconds float64 // about how long those feeds span
}

const (
	quickMPS = 4
	// A feed is taken to repeat old positions if it has fewer than stridesPerLeap strides for each leap.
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
		shortest, tooSoon = min(cmp.Or(shortest, s.seconds), s.seconds), tooSoon || s.isRepeat()
		if quick := s.metres >= quickMPS*s.seconds; quick && s.afterRepeat {
			p.leaps++
		} else if quick {
			p.strides++
		}
		if s.furtherLeg {
			p.legs++
		}
	}
	if p.leaps+p.strides > paceMemory {
		p.leaps, p.strides = p.leaps/2, p.strides/2
	}
	p.feeds, p.seconds = p.feeds+1, p.seconds+shortest
	return tooSoon && (p.feeds <= learningFeeds || p.strides == 0 && p.seconds <= learningSeconds)
}

func (p *pace) repeatsOldPositions() bool { return p.strides < stridesPerLeap*p.leaps }

// Measures reports whether the bridge sends nothing, because it has not been told the unit of speeds that it would need.
func (b *Bridge) Measures() bool { return b.MPSPerUnit == 0 && (!b.DeriveSpeed || b.statesSpeeds) }

// judgeUnit holds a report's speed against its vehicle's way. A speed that is left out is taken for the 0 that it mostly is,
// or only the moments in which the vehicle drives would count.
func (b *Bridge) judgeUnit(r *report) {
	if r.named && r.Time <= r.vehicle.time && (r.statedMPS != nil || r.vehicle.statesSpeed) {
		r.verdict = b.units.Judge(&r.Reading, *cmp.Or(r.statedMPS, new(0.0)))
	}
}

func (b *Bridge) hasWrongUnit(r *report) bool {
	statesSpeeds := r.vehicle.statesSpeed || r.statedMPS != nil
	return !b.TrustSpeeds && statesSpeeds && cmp.Or(r.verdict, b.units.Verdict()).IsWrong()
}

// A Measurement is what the feed has shown of its speeds so far.
type Measurement struct {
	StatesSpeeds bool    `json:"states_speeds"`
	Steps        int     `json:"steps"`        // in which a vehicle drove
	Ratio        float64 `json:"ratio"`        // of the stated speeds to the distance covered a second, in those steps
	LacksSpeeds  bool    `json:"lacks_speeds"` // its vehicles drive, and state none
}

// Measurement returns what the feed has shown so far.
func (b *Bridge) Measurement() Measurement {
	return Measurement{b.statesSpeeds, int(b.units.Fleet.Steps - b.units.Fleet.Erratic), b.units.Ratio(), b.lacksSpeeds()}
}

// IsTelling reports whether the vehicles have driven enough to suggest a unit, or that there are no speeds.
func (m Measurement) IsTelling() bool { return m.Steps >= track.TellingDrives || m.LacksSpeeds }

func (b *Bridge) lacksSpeeds() bool { return !b.statesSpeeds && b.pace.legs >= track.TellingDrives }

// isPlaceholder reports whether a report's speed is a 0 that its vehicle, or the whole feed, gives however it drives.
func (b *Bridge) isPlaceholder(r *report) bool {
	return r.vehicle.lacksSpeeds() || b.lacksSpeeds()
}

// speed returns a report's speed, or why it has none.
func (b *Bridge) speed(r *report, tooSoon bool) (_ reading.Speed, why string) {
	var mps float64
	switch {
	case b.Measures():
		return 0, NoUnit
	case b.hasWrongUnit(r):
		return 0, WrongUnit
	case r.statedMPS != nil:
		mps = *r.statedMPS
	case !r.named:
		return 0, NoID
	case !b.statesSpeeds && !b.DeriveSpeed:
		return 0, NoSpeed
	case r.step.frozen:
		return 0, NoFixTime
	case b.statesSpeeds && r.step.isRepeat() && (r.vehicle.statesSpeed || !r.vehicle.hasMoved):
		// The feed leaves out a speed of 0.
	case !r.ownTime || b.pace.repeatsOldPositions():
		return 0, NoFixTime
	case r.step.tooLong:
		return 0, TooSeldom
	case r.step.seconds == 0 || tooSoon:
		return 0, NoSpeedYet
	case r.step.stray:
		return 0, Jump
	default:
		mps = r.step.mps
	}
	speed, ok := reading.SpeedOf(mps)
	if !ok {
		return 0, BadSpeed
	}
	return speed, ""
}
