package importer

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// fillHeadings fills in the headings of a bin's readings from their vehicles' earlier rows, and returns how many got one. order has the
// readings' indexes in order of time.
func (im *Importer) fillHeadings(b *bin, order []int32) (filled int) {
	ordered, indexes := make([]reading.Reading, 0, len(order)), make([]int32, 0, len(order))
	for _, i := range order {
		if r := &b.readings[i]; r.Vehicle != readfile.NoVehicle {
			ordered, indexes = append(ordered, *r), append(indexes, i)
		} else if !im.headings.ZeroIsNorth && r.Attributes.Heading() == track.North { // It has no way that could bear that out.
			track.SetHeading(r, reading.NoHeading)
		}
	}
	im.headings.Find(ordered, b.start+im.binMS, func(i int, heading reading.Heading) {
		track.SetHeading(&b.readings[indexes[i]], heading)
		if heading != reading.NoHeading {
			filled++
		}
	})
	return filled
}

// A zeroWatch follows each vehicle for a day from its first heading of 0, to find one that writes nothing else, or nothing else at rest.
type zeroWatch struct {
	day      int64
	vehicles map[uint64]zeroRun
	found    bool // on an earlier day
}

// A zeroRun is what one vehicle's rows show about whether a heading of 0 means north, or no heading.
type zeroRun struct {
	position      grid.Point
	steps, astray int32 // steps with a heading of 0; and how many of them do not go north
	ended         bool  // it has stated another heading

	stops        int32 // at which another heading became 0
	facesOther   bool  // in its last row
	statesAtRest bool  // a heading other than 0
}

// note takes rows in order of time.
func (w *zeroWatch) note(r *reading.Reading, hasWays bool) {
	const noiseMetres, mostVehicles = 5, 1 << 18
	if day := dayOf(r).number; day != w.day || w.vehicles == nil {
		*w = zeroWatch{day, map[uint64]zeroRun{}, w.hasFalseZero()}
	}
	heading := r.Attributes.Heading()
	run, watched := w.vehicles[r.Vehicle]
	if run.statesAtRest || heading == reading.NoHeading || !watched && (heading != track.North || len(w.vehicles) >= mostVehicles) {
		return
	}
	if hasWays && run.facesOther && heading == track.North && track.Stands(r.Speed) {
		run.stops++
	}
	follows := watched && !run.ended && !track.Stands(r.Speed)
	if follows && track.Metres(run.position, r.Position) < noiseMetres && heading == track.North {
		return // The step goes on.
	}
	if follows {
		run.steps++
		if !track.GoesNorth(run.position, r.Position) {
			run.astray++
		}
	}
	run.position, run.facesOther = r.Position, heading != track.North
	run.ended, run.statesAtRest = run.ended || run.facesOther, run.facesOther && r.Speed == 0
	w.vehicles[r.Vehicle] = run
}

// hasFalseZero reports whether some vehicle has been seen to write a heading of 0 that does not mean north.
func (w *zeroWatch) hasFalseZero() bool {
	const tellingStops = 3
	for _, run := range w.vehicles {
		w.found = w.found || !run.ended && 4*run.astray > run.steps || !run.statesAtRest && run.stops >= tellingStops
	}
	return w.found
}
