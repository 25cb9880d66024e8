package importer

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// WrongUnit is why the rows of some vehicles are left out.
const WrongUnit = "of a vehicle whose speeds are far above or below its pace, as in another unit"

// A vehicleSpan is one vehicle's day or hour. Vehicles are judged by those, since a device may be replaced or set up anew.
type vehicleSpan struct {
	vehicle          uint64
	number, lengthMS int64
}

func dayOf(r *reading.Reading) vehicleSpan  { return spanOf(r, 24*time.Hour) }
func hourOf(r *reading.Reading) vehicleSpan { return spanOf(r, time.Hour) }

func spanOf(r *reading.Reading, length time.Duration) vehicleSpan {
	return vehicleSpan{r.Vehicle, r.Time / length.Milliseconds(), length.Milliseconds()}
}

// A unitJudge judges a share of the vehicles.
type unitJudge struct {
	units track.Units
	// The days whose last verdict differs from that on all vehicles together, and the hours with any verdict of a wrong unit.
	exceptions map[vehicleSpan]bool
}

// leaveOutWrongUnits makes the rows of each vehicle with a wrong unit unreadable. One that cannot be judged goes with the rest.
func (im *Importer) leaveOutWrongUnits(mostAreWrong bool) error {
	starts := slices.Sorted(maps.Keys(im.bins))
	exceptions, err := im.judgeVehicles(starts, mostAreWrong)
	if err != nil || len(exceptions) == 0 && !mostAreWrong {
		return err
	}
	for _, start := range starts {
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

// judgeVehicles goes through all the rows in order of time.
func (im *Importer) judgeVehicles(starts []int64, mostAreWrong bool) (exceptions map[vehicleSpan]bool, _ error) {
	const mostRows = 1 << 20 // that are in memory, unless one bin has more
	judges := make([]unitJudge, runtime.GOMAXPROCS(0))
	for i := range judges {
		judges[i] = unitJudge{track.Units{Patient: true}, map[vehicleSpan]bool{}}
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
			return nil, err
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
	exceptions = map[vehicleSpan]bool{}
	for i := range judges {
		maps.Copy(exceptions, judges[i].exceptions)
	}
	return exceptions, nil
}

func (im *Importer) rowsInOrderOfTime(start int64) ([]reading.Reading, error) {
	rows, err := im.spool.read(&im.bins[start].readings)
	if err != nil || slices.IsSortedFunc(rows, byTime) {
		return rows, err
	}
	return sortedByBucket(rows, int(im.binMS/1000), func(r reading.Reading) int { return int((r.Time - start) / 1000) }, byTime), nil
}

func byTime(a, b reading.Reading) int { return cmp.Compare(a.Time, b.Time) }

// take judges those rows of a bin whose vehicles fall to one of some shares.
func (j *unitJudge) take(start int64, rows []reading.Reading, share, shares uint64, mostAreWrong bool) {
	const golden = 0x9e3779b97f4a7c15
	j.units.Expire(start)
	for i := range rows {
		r := &rows[i]
		if r.Vehicle*golden>>32*shares>>32 != share || r.Vehicle == readfile.NoVehicle {
			continue
		}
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
