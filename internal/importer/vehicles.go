package importer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// WrongUnit is why the rows of some vehicles are left out.
const WrongUnit = "of a vehicle whose speeds are far above or below its pace, as in another unit"

// A vehicleSpan is one vehicle's day or hour. Each such period is judged separately, since a vehicle's device may be replaced or set up anew.
type vehicleSpan struct {
	vehicle          uint64
	number, lengthMS int64
}

func dayOf(r *reading.Reading) vehicleSpan  { return spanOf(r, 24*time.Hour) }
func hourOf(r *reading.Reading) vehicleSpan { return spanOf(r, time.Hour) }

func spanOf(r *reading.Reading, length time.Duration) vehicleSpan {
	return vehicleSpan{r.Vehicle, r.Time / length.Milliseconds(), length.Milliseconds()}
}

// findings are what the vehicles' ways show of each of them.
type findings struct {
	// The days whose last verdict on the unit differs from that on all vehicles together, and the hours with any verdict of a wrong one.
	exceptions map[vehicleSpan]bool
	falseZero  bool // some vehicle's heading is 0 whichever way it goes, or whenever it stands
}

// judgesAtOnce bounds the memory of a file whose every row has a new id. It is fixed, so that every machine finds the same.
const judgesAtOnce = 4

// A judge follows a share of the vehicles.
type judge struct {
	units      track.Units
	zeros      zeroWatch
	exceptions map[vehicleSpan]bool
}

// leaveOutWrongUnits makes the rows of each vehicle with a wrong unit unreadable. A vehicle that cannot be judged is treated like the majority.
func (im *Importer) leaveOutWrongUnits(exceptions map[vehicleSpan]bool, mostAreWrong bool) error {
	if len(exceptions) == 0 && !mostAreWrong {
		return nil
	}
	for _, start := range slices.Sorted(maps.Keys(im.bins)) {
		b := im.bins[start]
		rows, err := im.spool.read(&b.readings)
		if err != nil {
			return err
		}
		isWrong := func(r reading.Reading) bool { return exceptions[dayOf(&r)] != mostAreWrong || exceptions[hourOf(&r)] }
		if !slices.ContainsFunc(rows, isWrong) {
			continue
		}
		im.spool.clear(&b.readings)
		for _, r := range rows {
			if !isWrong(r) {
				im.spool.add(&b.readings, r)
				continue
			}
			im.addUnreadable(&readfile.Row{Reading: r, HasPosition: true}, r.Time)
			im.usable--
			im.result.WrongUnit++
			im.result.FirstWrongUnit = cmp.Or(im.result.FirstWrongUnit, r)
		}
		if err := im.spool.saveIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// judgeVehicles follows every vehicle through all the rows in order of time, to find those whose speeds or headings contradict their ways.
// mostAreWrong is the verdict on the unit of all vehicles together.
func (im *Importer) judgeVehicles(mostAreWrong bool) (found findings, _ error) {
	const mostRows = 1 << 20 // that are in memory, unless one bin has more
	starts, judges := slices.Sorted(maps.Keys(im.bins)), make([]judge, judgesAtOnce)
	for i := range judges {
		judges[i] = judge{track.Units{Patient: true}, zeroWatch{}, map[vehicleSpan]bool{}}
	}
	for len(starts) > 0 {
		n := 0
		for rows := 0; n < len(starts) && rows < mostRows; n++ {
			rows += im.bins[starts[n]].rows()
		}
		bins := make([][]reading.Reading, n)
		var work errgroup.Group
		work.SetLimit(len(judges))
		for i, start := range starts[:n] {
			work.Go(func() (err error) {
				bins[i], err = im.rowsInOrderOfTime(start)
				return err
			})
		}
		if err := work.Wait(); err != nil {
			return found, err
		}
		for share := range judges {
			work.Go(func() error {
				for i, rows := range bins {
					judges[share].take(starts[i], rows, uint64(share), uint64(len(judges)), mostAreWrong)
				}
				return nil
			})
		}
		_ = work.Wait() // none fails
		starts = starts[n:]
	}
	found.exceptions = map[vehicleSpan]bool{}
	for i := range judges {
		maps.Copy(found.exceptions, judges[i].exceptions)
		found.falseZero = found.falseZero || judges[i].zeros.hasFalseZero()
	}
	return found, nil
}

func (im *Importer) rowsInOrderOfTime(start int64) ([]reading.Reading, error) {
	rows, err := im.spool.read(&im.bins[start].readings)
	if err != nil || slices.IsSortedFunc(rows, byTime) {
		return rows, err
	}
	return sortedByBucket(rows, int(im.binMS/1000), func(r reading.Reading) int { return int((r.Time - start) / 1000) }, byTime), nil
}

func byTime(a, b reading.Reading) int { return cmp.Compare(a.Time, b.Time) }

// take judges those rows of a bin that are this judge's. Vehicles are divided among the judges by a multiplicative hash of their ids.
func (j *judge) take(start int64, rows []reading.Reading, share, shares uint64, mostAreWrong bool) {
	const golden = 0x9e3779b97f4a7c15
	j.units.Expire(start)
	for i := range rows {
		r := &rows[i]
		if r.Vehicle*golden>>32*shares>>32 != share || r.Vehicle == readfile.NoVehicle {
			continue
		}
		j.zeros.note(r, j.units.HasWays())
		verdict := j.units.Judge(r, r.Speed.MPS())
		if verdict.IsWrong() {
			j.exceptions[hourOf(r)] = true
		}
		switch {
		case verdict == track.Unjudged:
		case verdict.IsWrong() == mostAreWrong:
			delete(j.exceptions, dayOf(r))
		default:
			j.exceptions[dayOf(r)] = true
		}
	}
}
