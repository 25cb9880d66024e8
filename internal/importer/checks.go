package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// Before anything is sent, the rows' columns are checked against the vehicles' ways: the paths that their successive positions trace. A way
// shows how fast and in which direction a vehicle really went. So it exposes speeds in a wrong unit, headings in radians, and zeros that
// stand for no value, any of which would be stored as plausible but wrong history.

// enoughRows is how many rows suffice to show that a whole column is wrong.
const enoughRows = 100_000

// A file collects the evidence of one input file. Each is judged by itself, since good files beside it would hide what is wrong with it.
// Its sample is the rows that sort first by vehicle and time, so it has whole ways of some vehicles, however the file is ordered.
type file struct {
	mu sync.Mutex
	evidence
	sample []reading.Reading
	last   *reading.Reading // that the sample can have; nil until it has been full
}

func (im *Importer) watch(path string) readfile.Watcher {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.files[path] = new(file)
	return im.files[path]
}

// See implements readfile.Watcher.
func (f *file) See(rows []readfile.Row) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range rows {
		if r := &rows[i]; !r.Unreadable {
			f.note(&r.Reading)
			if f.last == nil || byVehicleAndTime(r.Reading, *f.last) < 0 {
				f.sample = append(f.sample, r.Reading)
			}
		}
	}
	if len(f.sample) > 2*enoughRows {
		f.trim()
	}
}

func (f *file) trim() {
	if len(f.sample) > enoughRows {
		slices.SortFunc(f.sample, byVehicleAndTime)
		f.sample, f.last = f.sample[:enoughRows], new(f.sample[enoughRows-1])
	}
}

// End implements readfile.Watcher.
func (f *file) End() {
	f.trim()
	f.add(f.sample)
	if !travel(f.sample) {
		f.drives = 0
	}
	const enoughVehicles = 20
	if vehicles := slices.CompactFunc(f.sample, func(a, b reading.Reading) bool { return a.Vehicle == b.Vehicle }); f.last != nil && len(vehicles) < enoughVehicles {
		f.units.Fleet = track.Evidence{} // So few do not speak for the file's others.
	}
	f.sample = nil
	f.units.Forget()
}

// checkRows refuses the import if the vehicles' ways contradict a column, in any one file or in all together. If they contradict the speeds
// of only some vehicles, it leaves out those vehicles' rows. Last, it thins the rows if ThinTo is set.
func (im *Importer) checkRows() error {
	all, err := im.evidenceOfAll()
	if err != nil {
		return err
	}
	im.hasHeadings = (im.hasHeadings || all.drives > 0) && !all.inRadians()
	falseZeros := all.writesZeroAtRest()
	for _, path := range slices.Sorted(maps.Keys(im.files)) {
		f := im.files[path]
		falseZeros = falseZeros || f.writesZeroAtRest()
		if err := im.check(&f.evidence); err != nil {
			return fmt.Errorf("nothing was imported: %s: %w", path, err)
		} else if im.hasHeadings && f.inRadians() {
			return fmt.Errorf("nothing was imported: %s: its headings seem to be in radians: "+
				"name the right column with --columns heading=NAME, or import it apart from the other files, so that it counts for no direction", path)
		}
	}
	if err := im.check(all); err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	if im.TrustSpeeds && !im.mayLackHeading { // The vehicles' ways could change no speed and no heading.
		return im.equalizeIntervals()
	}
	mostAreWrong := all.units.Verdict().IsWrong()
	found, err := im.judgeVehicles(mostAreWrong)
	im.headings.ZeroIsNorth = !falseZeros && !found.falseZero // Unlike a live source, an import has seen what comes later.
	if err == nil && !im.TrustSpeeds {
		err = im.leaveOutWrongUnits(found.exceptions, mostAreWrong)
	}
	if err != nil {
		return err
	}
	return im.equalizeIntervals()
}

func (im *Importer) check(e *evidence) error {
	if err := cmp.Or(e.checkZeros(), e.checkTimes()); err != nil || im.TrustSpeeds {
		return err
	}
	return e.checkUnit()
}

// evidenceOfAll gathers the evidence of all files together, which shows a fault that is common to files too small to be judged alone. It
// stops early once nothing is in doubt.
func (im *Importer) evidenceOfAll() (*evidence, error) {
	all := &evidence{variety: im.variety}
	for _, start := range slices.Sorted(maps.Keys(im.bins)) {
		if all.rows >= enoughRows && !all.oftenElsewhere() && im.moves && (im.turns || !im.tilts) && (im.hasHeadings || all.drives > 0) {
			break
		}
		rows, err := im.spool.read(&im.bins[start].readings)
		if err != nil {
			return all, err
		}
		all.units.Expire(start)
		all.add(rows)
	}
	return all, nil
}
