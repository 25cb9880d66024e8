package track

import (
	"sync"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// journal/headings.md has the measurements behind these constants. Python's sender has the same values, and testdata/headings.json tests both.
const (
	// legMetres is the shortest way whose bearing is taken for a heading.
	legMetres = 20
	// wanderMetres is how far the position of a vehicle that stands may seem to move.
	wanderMetres = 40
	// noiseMetres is by how much the error of a position may change from one fix to the next.
	noiseMetres = 10
	// vouchedSeconds is for how much of a step the speeds at its ends can be trusted. In a longer step the vehicle may have stopped.
	vouchedSeconds = 5
	// A bearing that turns a vehicle by more than reversalDegrees is believed only if the next fix bears it out.
	reversalDegrees = 120
)

// A Filler gives headings to the readings that lack one. Receivers work the heading out from movement, so many leave it out or write 0
// while the vehicle stands, and a query for a direction would miss its queues. Other feeds have no headings at all.
//
// It works from what it remembers of the last few minutes, and never waits. The zero value is ready, and safe for concurrent use.
type Filler struct {
	// ZeroIsNorth takes every stated 0 at its word. Otherwise it may be a device's "none", and stays only if the vehicle's way bears it out,
	// or if the vehicle has stated other headings and moves, or has stated them at rest too.
	ZeroIsNorth bool

	mu     sync.Mutex
	tracks memory[track]
}

// A track is what a vehicle's readings so far say about its next.
type track struct {
	seenMS, sinceMS int64      // the times of its last good fix, and from which it has had its heading
	strayMS         int64      // that of a later fix which its speeds deny, or 0
	position        grid.Point // of its last good fix
	place           grid.Point // where it last moved or stated a heading

	// Its way since the heading was last settled, by the positions and by the stated speeds.
	east, north, drivenMetres float32

	speed        reading.Speed
	heading      reading.Heading
	statesOthers bool // it has stated a heading other than 0
	statesAtRest bool // and one at a speed of 0
	writesZero   bool // it has stated 0 when it cannot have faced north
}

// Fill takes each vehicle's readings in order of time, and returns how many it has given a heading. A reading that comes
// out of order changes nothing that is remembered, and nor does a reading that is stamped far after nowMS.
func (f *Filler) Fill(readings []reading.Reading, nowMS int64) (filled int) {
	f.Find(readings, nowMS, func(i int, heading reading.Heading) {
		SetHeading(&readings[i], heading)
		if heading != reading.NoHeading {
			filled++
		}
	})
	return filled
}

// Find is Fill for readings that must not change. It calls found for each that should have another heading, which may be none.
func (f *Filler) Find(readings []reading.Reading, nowMS int64, found func(i int, heading reading.Heading)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tracks.expire(nowMS, MaxStepMS)
	for i := range readings {
		if i%prefetchSize == 0 {
			f.tracks.prefetch(readings[i:])
		}
		r := &readings[i]
		if r.Time > nowMS+MaxStepMS {
			continue
		}
		if heading := f.headingOf(r); heading != r.Attributes.Heading() {
			found(i, heading)
		}
	}
}

// Share takes readings that another Filler has seen, such as a backlog's Filler. Readings that still lack a heading get the
// heading that this Filler knows, and the other readings teach this Filler the headings that it lacks.
func (f *Filler) Share(readings []reading.Reading, nowMS int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tracks.expire(nowMS, MaxStepMS)
	for i := range readings {
		if i%prefetchSize == 0 {
			f.tracks.prefetch(readings[i:])
		}
		r := &readings[i]
		switch t, heading := f.tracks.of(r.Vehicle, maxVehicles), r.Attributes.Heading(); {
		case r.Time > nowMS+MaxStepMS:
		case heading == reading.NoHeading:
			SetHeading(r, t.follow(r))
		case r.Time > t.seenMS:
			t.restart(r, heading)
		case t.heading == reading.NoHeading && Stands(t.speed) && Stands(r.Speed) && r.Time >= t.sinceMS-MaxStepMS && Metres(t.position, r.Position) < wanderMetres:
			t.heading, t.place = heading, r.Position
		}
	}
}

// MayChange reports whether a Filler can change a reading.
func MayChange(r *reading.Reading) bool {
	return r.Attributes.Heading() == reading.NoHeading || r.Attributes.Heading() == North
}

// SetHeading leaves the reading's class as it is.
func SetHeading(r *reading.Reading, heading reading.Heading) {
	r.Attributes = reading.AttributesOf(heading, r.Attributes.Class()).With(r.Attributes.Cohort())
}

func (f *Filler) headingOf(r *reading.Reading) reading.Heading {
	t, stated := f.tracks.of(r.Vehicle, maxVehicles), r.Attributes.Heading()
	switch {
	case stated == reading.NoHeading:
		return t.follow(r)
	case stated == North && !f.ZeroIsNorth && t.doubtsZero(r):
		return t.followZero(r)
	}
	if stated != North {
		t.statesOthers, t.statesAtRest = true, t.statesAtRest || r.Speed == 0
	}
	if r.Time >= t.seenMS {
		t.restart(r, stated)
	}
	return stated
}

func (t *track) doubtsZero(r *reading.Reading) bool {
	return !t.statesOthers || Stands(r.Speed) && (t.writesZero || !t.statesAtRest)
}

func (t *track) followZero(r *reading.Reading) reading.Heading {
	switch heading := t.follow(r); {
	case heading == reading.NoHeading:
		return heading
	case turn(heading, North) <= 45:
		return North
	case t.statesOthers && !t.writesZero && t.sinceMS == r.Time:
		// It has come a way since its last heading, and may have turned north at the end. Either answer would be a guess.
		t.heading = reading.NoHeading
		return reading.NoHeading
	default:
		t.writesZero = true
		return heading
	}
}

// follow returns the heading of a reading that states none.
func (t *track) follow(r *reading.Reading) reading.Heading {
	isOld, stands := r.Time <= max(t.seenMS, t.strayMS), Stands(t.speed) && Stands(r.Speed)
	switch {
	case r.Time-t.seenMS > MaxStepMS:
		return t.restart(r, reading.NoHeading)
	case (isOld || stands) && t.isOutOfReach(r): // It is a stray, or of another vehicle with the same id.
		return reading.NoHeading
	case isOld:
		return t.recall(r)
	case stands: // Its positions may wander, but it does not turn.
		if t.comesBack(r.Position) {
			return t.stray(r)
		}
		t.advance(r)
		return t.recall(r)
	}
	return t.drive(r)
}

// isOutOfReach reports whether neither the speeds nor the wandering of positions can explain where a reading is.
func (t *track) isOutOfReach(r *reading.Reading) bool {
	seconds := float64(max(r.Time-t.seenMS, t.seenMS-r.Time)) / 1000
	return Metres(t.position, r.Position) > max(2*wanderMetres, reach(max(t.speed, r.Speed).MPS(), seconds))
}

// recall returns the heading that the vehicle had at some reading, if that is the one that it still has.
func (t *track) recall(r *reading.Reading) reading.Heading {
	if r.Time < t.sinceMS || r.Time > t.seenMS || !t.holdsAt(r.Position) {
		return reading.NoHeading
	}
	return t.heading
}

// holdsAt reports whether a position is near the vehicle's place, or ahead of it as in a queue that moves up between readings.
func (t *track) holdsAt(position grid.Point) bool {
	way := offset(t.place, position)
	return way.length() < wanderMetres || turn(way.bearing(), t.heading) <= 30
}

// comesBack reports whether a position is ahead of the vehicle's place, but well behind where it had got to since.
func (t *track) comesBack(position grid.Point) bool {
	step := offset(t.position, position)
	return t.heading != reading.NoHeading && step.length() >= wanderMetres && turn(step.bearing(), t.heading) > reversalDegrees &&
		Metres(t.place, position) >= wanderMetres && t.holdsAt(position)
}

// drive takes a step with a speed at either end.
func (t *track) drive(r *reading.Reading) reading.Heading {
	seconds, step := float64(r.Time-t.seenMS)/1000, offset(t.position, r.Position)
	if step.length() > reach(max(t.speed, r.Speed).MPS(), seconds) {
		return t.stray(r)
	}
	if !t.holdsAt(t.position) {
		t.heading, t.sinceMS = reading.NoHeading, r.Time
	}
	way := vector{float64(t.east) + step.east, float64(t.north) + step.north}
	driven := float64(t.drivenMetres) + (t.speed.MPS()+r.Speed.MPS())/2*min(seconds, vouchedSeconds)
	leg := float64(legMetres)
	if Stands(r.Speed) && t.heading != reading.NoHeading { // A wrong heading would last for the whole stop.
		leg = wanderMetres
	}
	switch metres := way.length(); {
	case driven > 2*max(metres, leg): // It has gone round, or its position is stale.
		return t.restart(r, reading.NoHeading)
	case metres < leg:
		t.advance(r)
		t.place, t.east, t.north, t.drivenMetres = r.Position, float32(way.east), float32(way.north), float32(driven)
		return t.heading
	case t.heading != reading.NoHeading && t.strayMS == 0 && turn(way.bearing(), t.heading) > reversalDegrees:
		return t.stray(r)
	}
	return t.restart(r, way.bearing())
}

// reach returns how far apart two fixes can be, given the higher of their speeds. Between them the vehicle may have been faster.
func reach(mps, seconds float64) float64 {
	return noiseMetres + (mps+min(seconds/2, 15))*seconds
}

// stray passes over a fix. After two in a row, it is the track that is wrong.
func (t *track) stray(r *reading.Reading) reading.Heading {
	if t.strayMS != 0 {
		return t.restart(r, reading.NoHeading)
	}
	t.strayMS = r.Time
	return reading.NoHeading
}

func (t *track) advance(r *reading.Reading) {
	t.seenMS, t.strayMS, t.position, t.speed = r.Time, 0, r.Position, r.Speed
}

func (t *track) restart(r *reading.Reading, heading reading.Heading) reading.Heading {
	t.advance(r)
	t.heading, t.sinceMS, t.place = heading, r.Time, r.Position
	t.east, t.north, t.drivenMetres = 0, 0, 0
	return heading
}
