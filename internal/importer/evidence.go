package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const creeping = reading.Speed(100)

// variety is what any of some rows has.
type variety struct {
	hasHeadings  bool
	moves, turns bool // a speed other than 0; a heading over 6, which none has in radians
}

func (v *variety) note(r *reading.Reading) {
	v.hasHeadings = v.hasHeadings || r.Attributes.Heading() != reading.NoHeading
	v.moves, v.turns = v.moves || r.Speed > 0, v.turns || r.Attributes.Heading() > track.North+6
}

// evidence is what the vehicles' ways show of some rows' other columns.
type evidence struct {
	variety
	rows int

	// Rows with the vehicle and time of another.
	elsewhere, standingRepeats, movingRepeats int

	drives, northward int
	short, all        paces // Bends and stops hide most wrong units in a long drive, so the short ones are also judged by themselves.
	jumps             int   // steps that no vehicle makes, which put the positions in doubt rather than the speeds
}

// paces counts drives, and those of them whose speeds are far above or below their pace.
type paces struct{ judged, tooFast, tooSlow int }

func (p *paces) add(statedMetres, metres, far float64) {
	if p.judged++; statedMetres > far*metres {
		p.tooFast++
	} else if far*statedMetres < metres {
		p.tooSlow++
	}
}

func byVehicleAndTime(a, b reading.Reading) int {
	return cmp.Or(cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
}

// add sorts the rows.
func (e *evidence) add(rows []reading.Reading) {
	slices.SortFunc(rows, byVehicleAndTime)
	e.rows += len(rows)
	for i, from := 1, 0; i < len(rows); i++ {
		switch a, b := &rows[i-1], &rows[i]; {
		case a.Vehicle != b.Vehicle:
		case a.Time != b.Time && a.Position == b.Position && min(a.Speed, b.Speed) >= creeping:
			continue // The position is stale or rounded, so the step goes on until it changes.
		case a.Time != b.Time:
			e.addStep(&rows[from], b)
		case a.Position != b.Position:
			e.elsewhere++
		case b.Speed < creeping:
			e.standingRepeats++
		default:
			e.movingRepeats++
		}
		from = i
	}
}

func (e *evidence) addStep(from, to *reading.Reading) {
	const shortSeconds, jumpMPS = 60, 100
	metres, seconds := track.Metres(from.Position, to.Position), float64(to.Time-from.Time)/1000
	moving := min(from.Speed, to.Speed) >= creeping
	if !track.IsDrive(metres, seconds) {
		if metres > jumpMPS*seconds {
			e.jumps++
		}
		return
	}
	if e.drives++; track.GoesNorth(from.Position, to.Position) {
		e.northward++
	}
	if !moving {
		return
	}
	const far, veryFar = 1.4, 3 // A mile is 1.6 km, and a metre a second is 3.6 km/h.
	stated := (float64(from.Speed) + float64(to.Speed)) / 2 / 100 * seconds
	if seconds > shortSeconds {
		e.all.add(stated, metres, veryFar)
		return
	}
	e.short.add(stated, metres, far)
	e.all.add(stated, metres, far)
}

// travel reports whether the vehicles of some sorted rows get anywhere. The position of one that is parked can wander as fast as it would drive, but not far.
func travel(rows []reading.Reading) bool {
	const legMetres, enough = 50, 10
	legs, from := 0, 0
	for i := range rows {
		if rows[i].Vehicle != rows[from].Vehicle {
			from = i
		} else if track.Metres(rows[from].Position, rows[i].Position) > legMetres {
			legs, from = legs+1, i
		}
	}
	return legs >= enough
}

// checkZeros holds speeds that are all 0 against the vehicles' ways, since exports fill a field that they lack with zeros.
func (e *evidence) checkZeros() error {
	if e.moves || e.drives < track.TellingDrives {
		return nil
	}
	return errors.New("every speed is 0 although the vehicles drive: name the right column with --columns speed=NAME")
}

// falseHeadings reports whether they are such zeros, or in radians. Either would leave every road empty that does not run north.
func (e *evidence) falseHeadings() bool {
	return e.hasHeadings && !e.turns && e.drives >= track.TellingDrives && 2*e.northward < e.drives
}

// checkTimes refuses times that are coarser than their vehicles report, as after a spreadsheet has dropped the seconds.
// A vehicle that moves is then in several places at once, and the rows of one that stands pass for repeats, so jams would vanish.
// Files that overlap repeat the moving rows too.
func (e *evidence) checkTimes() error {
	const fewest = 20
	if !e.oftenElsewhere() || e.standingRepeats < max(fewest, e.rows/100, 10*e.movingRepeats) {
		return nil
	}
	return fmt.Errorf("%d rows have a vehicle in another place at the same time, so the times seem to have lost their seconds or milliseconds, "+
		"as in a spreadsheet. %d rows of standing vehicles would then pass for repeats: export the times in full", e.elsewhere, e.standingRepeats)
}

func (e *evidence) oftenElsewhere() bool { return 10*e.elsewhere >= e.rows }

// checkUnit refuses speeds that are nearly all too high for the vehicles' ways, or too low.
func (e *evidence) checkUnit() error {
	return cmp.Or(e.short.checkUnit(e.jumps), e.all.checkUnit(e.jumps))
}

func (p paces) checkUnit(jumps int) error {
	wrong, how, steps := p.tooFast, "above", p.judged+jumps
	if p.tooSlow > wrong {
		wrong, how = p.tooSlow, "below"
	}
	if wrong < track.TellingDrives || 4*wrong < 3*steps {
		return nil
	}
	return fmt.Errorf("in %d of %d steps from one position to the next, the speeds are far %s the vehicle's pace, so their unit seems to be wrong: "+
		"give the right --speed-unit, or --trust-speeds if they are right", wrong, p.judged, how)
}
