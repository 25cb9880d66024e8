package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// A variety records which kinds of speeds and headings occur in some rows.
type variety struct {
	hasHeadings      bool
	moves            bool // a speed other than 0
	standing, moving headingCounts
	tilts, turns     bool // tilts: a heading other than 0. turns: a heading over 6, which cannot be in radians.
}

// headingCounts counts the rows that have a heading, and the rows whose heading is 0.
type headingCounts struct{ all, zero float64 }

// writesZeroAtRest reports whether a heading of 0 is far commoner in standing rows than in moving ones, and by more than chance.
func (v *variety) writesZeroAtRest() bool {
	expected := v.standing.all * v.moving.zero / max(v.moving.all, 1)
	return v.standing.zero > max(1.5*expected, expected+4*math.Sqrt(expected))
}

func (v *variety) note(r *reading.Reading) {
	if heading := r.Attributes.Heading(); heading != reading.NoHeading {
		counts := &v.moving
		if track.Stands(r.Speed) {
			counts = &v.standing
		}
		counts.all++
		if heading == track.North {
			counts.zero++
		}
	}
	v.tilts = v.tilts || r.Attributes.Heading() > track.North
	v.hasHeadings = v.hasHeadings || r.Attributes.Heading() != reading.NoHeading
	v.moves, v.turns = v.moves || r.Speed > 0, v.turns || r.Attributes.Heading() > track.North+6
}

// evidence is what the vehicles' ways show of some rows' other columns.
type evidence struct {
	variety
	rows int

	// Rows with the vehicle and time of another row: at another position, or at the same one and standing or moving.
	elsewhere, standingRepeats, movingRepeats int

	drives, northward int // steps between two rows in which a vehicle drove; and those of them that went north

	units                    track.Units
	plausibleRows, wrongRows int // by the verdict on their vehicle
}

func byVehicleAndTime(a, b reading.Reading) int {
	return cmp.Or(cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
}

// add gathers the evidence of some rows. It sorts them in place, by vehicle and time.
func (e *evidence) add(rows []reading.Reading) {
	slices.SortFunc(rows, byVehicleAndTime)
	e.rows += len(rows)
	for i := range rows {
		if r := &rows[i]; r.Vehicle != readfile.NoVehicle {
			e.noteVerdict(e.units.Judge(r, r.Speed.MPS()))
		}
	}
	for i, from := 1, 0; i < len(rows); i++ {
		switch a, b := &rows[i-1], &rows[i]; {
		case a.Vehicle != b.Vehicle:
		case a.Time != b.Time && a.Position == b.Position && !track.Stands(min(a.Speed, b.Speed)):
			continue // The position is stale or rounded, so the step goes on until it changes.
		case a.Time != b.Time && a.Vehicle == readfile.NoVehicle:
		case a.Time != b.Time:
			e.addStep(&rows[from], b)
		case a.Position != b.Position:
			e.elsewhere++
		case track.Stands(b.Speed):
			e.standingRepeats++
		default:
			e.movingRepeats++
		}
		from = i
	}
}

func (e *evidence) noteVerdict(v track.Verdict) {
	if v == track.Plausible {
		e.plausibleRows++
	} else if v.IsWrong() {
		e.wrongRows++
	}
}

func (e *evidence) addStep(from, to *reading.Reading) {
	metres := track.Metres(from.Position, to.Position)
	if track.IsDrive(metres, float64(to.Time-from.Time)/1000) {
		e.drives++
		if track.GoesNorth(from.Position, to.Position) {
			e.northward++
		}
	}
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

// checkZeros refuses speeds that are all 0 although the vehicles' ways show them driving, since exports fill a field that they lack with
// zeros.
func (e *evidence) checkZeros() error {
	if e.moves || e.drives < track.TellingDrives {
		return nil
	}
	return errors.New("every speed is 0 although the vehicles drive: name the right column with --columns speed=NAME")
}

// inRadians reports whether the headings seem to be in radians: none is over 6, although most driving is not northwards. Read as degrees,
// they would leave every road empty that does not run north.
func (e *evidence) inRadians() bool {
	return e.tilts && !e.turns && e.drives >= track.TellingDrives && 2*e.northward < e.drives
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

// checkUnit refuses rows whose speeds are nearly all too high for the vehicles' ways, or too low. Otherwise each vehicle is judged by itself.
func (e *evidence) checkUnit() error {
	if !e.units.Verdict().IsWrong() || 10*e.plausibleRows > e.wrongRows {
		return nil
	}
	how := map[track.Verdict]string{track.TooHigh: "above", track.TooLow: "below"}[e.units.Verdict()]
	return fmt.Errorf("the speeds are far %s the vehicles' pace from one position to the next, at %.2f times that, so their unit seems to be wrong: "+
		"give the right --speed-unit, or --trust-speeds if they are right", how, e.units.Ratio())
}
