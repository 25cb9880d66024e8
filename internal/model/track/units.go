package track

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Verdict says how some speeds compare with the ground that is covered.
type Verdict uint8

// The verdicts.
const (
	Unjudged Verdict = iota
	Plausible
	TooHigh
	TooLow
	erratic // only of a step, like the next
	short
)

// IsWrong reports whether the speeds seem to be in another unit.
func (v Verdict) IsWrong() bool { return v == TooHigh || v == TooLow }

const (
	// vehicleSteps steps of one vehicle show whether its speeds can be believed.
	vehicleSteps = 6
	// maxJudged is how many vehicles are remembered at least.
	maxJudged = 1 << 18
	// A verdict outlasts a night or a weekend in the depot.
	keepVerdictMS = 72 * 3600_000
	// A verdict rests on about this many recent steps, so that it follows a vehicle or a feed that changes.
	vehicleMemory, fleetMemory = 64, 2000
	// maxGapMS is the longest step that is judged. A step longer than MaxStepMS can show only that speeds are too low.
	maxGapMS = 900_000
	// Speeds within this factor of the pace are near it.
	near = 1.4
)

// Evidence counts the steps in which vehicles drove: all steps, and the steps whose stated speeds are near the speed that the positions show,
// far above it, or far below. Steps that jump or turn back are erratic, and put the positions in doubt rather than the speeds.
type Evidence struct {
	Steps, Near, Above, Below, Erratic int32
	// Slow counts steps that cover little ground, most of them too little to be among Steps. They speak against speeds that seem too low: in
	// a queue, the steps that are long enough are the ones with an error of position, or with a dash between the readings.
	Slow int32
}

func (e *Evidence) add(v Verdict, isSlow bool, memory int32) {
	if isSlow {
		e.Slow = min(e.Slow+1, memory)
	}
	if v == short {
		return
	}
	if e.Steps >= memory {
		*e = Evidence{e.Steps / 2, e.Near / 2, e.Above / 2, e.Below / 2, e.Erratic / 2, e.Slow / 2}
	}
	e.Steps++
	switch v {
	case Plausible:
		e.Near++
	case TooHigh:
		e.Above++
	case TooLow:
		e.Below++
	case erratic:
		e.Erratic++
	}
}

// verdict calls the speeds too high or too low if two thirds of steps say so, and at least fewest of them. It calls them plausible if most
// do.
func (e Evidence) verdict(steps, fewest int32) Verdict {
	switch {
	case e.Above >= fewest && 3*e.Above >= 2*steps:
		return TooHigh
	case e.Below >= fewest && 3*e.Below >= 2*(steps+e.Slow):
		return TooLow
	case 2*e.Near > steps:
		return Plausible
	}
	return Unjudged
}

// Units checks the unit of stated speeds, for each vehicle and for all together. It is a courtesy, and no proof that a unit is right:
// see journal/bugs/some-wrong-units-pass.md. The zero value is ready. It is not safe for concurrent use.
type Units struct {
	// Patient takes twice the steps to call a vehicle wrong. It is for a caller that can still leave out the earlier readings.
	Patient bool
	Fleet   Evidence

	vehicles             memory[odometer]
	statedMetres, metres float64
}

// An odometer is where a vehicle's next step begins, and what its earlier ones have shown.
type odometer struct {
	seenMS   int64
	position grid.Point
	lastStep [2]grid.Point // that was judged, and no jump
	mps      float32
	Evidence
}

// Expire forgets vehicles that have long been silent. Call it now and then with the time, in milliseconds by any one clock.
func (u *Units) Expire(nowMS int64) { u.vehicles.expire(nowMS, keepVerdictMS) }

// Forget frees the memory of all vehicles. The verdict on them together stays.
func (u *Units) Forget() { u.vehicles = memory[odometer]{} }

// Judge takes each vehicle's readings in order of time, with the speed that each states, and returns the verdict on that vehicle so far.
// The speed comes apart from the reading, since in a wrong unit it may be out of range.
func (u *Units) Judge(r *reading.Reading, mps float64) Verdict {
	const movingMPS, shortestMS = 1, 2000 // In a shorter step, the errors of positions and times outweigh the way.
	o := u.vehicles.of(r.Vehicle, maxJudged)
	elapsed, slower := r.Time-o.seenMS, min(float64(o.mps), mps)
	// While the position is stale or rounded, the step goes on.
	if elapsed < shortestMS || elapsed <= MaxStepMS && r.Position == o.position && slower >= movingMPS {
		return u.verdictOn(o)
	}
	if elapsed <= maxGapMS && max(float64(o.mps), mps) >= movingMPS {
		seconds := float64(elapsed) / 1000
		metres, stated := Metres(o.position, r.Position), (float64(o.mps)+mps)/2*seconds
		if v, counts := judgeStep(metres, stated, seconds, slower >= movingMPS); counts {
			if step := [2]grid.Point{o.position, r.Position}; v != erratic && v != short {
				if Reverses(o.lastStep, step) {
					v = erratic
				}
				o.lastStep = step
			}
			u.count(o, v, metres, stated)
		}
	}
	o.seenMS, o.position, o.mps = r.Time, r.Position, float32(mps)
	return u.verdictOn(o)
}

func (u *Units) count(o *odometer, step Verdict, metres, statedMetres float64) {
	// One vehicle's few readings may by chance all fall between its dashes. A whole fleet's readings do not.
	o.add(step, step == short || statedMetres > near*metres, vehicleMemory)
	u.Fleet.add(step, step == short, fleetMemory)
	if step != erratic && step != short {
		u.metres, u.statedMetres = u.metres+metres, u.statedMetres+min(statedMetres, 10*metres) // One absurd speed decides nothing.
	}
}

// HasWays reports whether the positions trace paths against which speeds can be checked. Made-up or blurred positions do not.
func (u *Units) HasWays() bool { return 3*u.Fleet.Erratic <= u.Fleet.Steps }

func (u *Units) verdictOn(o *odometer) Verdict {
	if !u.HasWays() {
		return Unjudged
	} else if u.Patient {
		return o.verdict(o.Steps, 2*vehicleSteps)
	}
	return o.verdict(o.Steps, vehicleSteps)
}

// judgeStep compares a step's length with what it would be at the stated speeds. Bends and stops make them differ, the more the longer
// it lasts. But a mile is 1.6 km, and a metre a second is 2.2 mph or 3.6 km/h.
func judgeStep(metres, statedMetres, seconds float64, movesAtBothEnds bool) (_ Verdict, counts bool) {
	const slowestMPS = 4
	shortest := slowestMPS * min(seconds, 30)
	farAbove, farBelow := min(max(0.9+seconds/50, near), 3), min(max(0.8+seconds/100, near), 2)
	switch {
	case metres < shortest:
		return short, movesAtBothEnds && statedMetres < shortest || metres == 0 // a crawl by both accounts, or a stale or rounded position
	case metres > RoadMPS*seconds:
		return erratic, true
	case farBelow*statedMetres < metres:
		return TooLow, movesAtBothEnds // Some devices report whenever they stop.
	case statedMetres > farAbove*metres:
		return TooHigh, seconds <= MaxStepMS/1000 // In a longer step it may have gone there and back.
	case statedMetres <= near*metres && metres <= near*statedMetres:
		return Plausible, true
	}
	return Unjudged, true
}

// Verdict returns the verdict on all the vehicles together. It applies to each vehicle that is still Unjudged.
func (u *Units) Verdict() Verdict {
	if !u.HasWays() {
		return Unjudged
	}
	return u.Fleet.verdict(u.Fleet.Near+u.Fleet.Above+u.Fleet.Below, TellingDrives)
}

// Ratio returns the stated speeds over the pace, in the steps that were judged. For true speeds it is about 1 to 1.3.
func (u *Units) Ratio() float64 { return u.statedMetres / max(u.metres, 1) }
