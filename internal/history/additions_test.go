package history

import (
	"reflect"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// The bin before Tuesday's last midnight has additions that are due one bin and four bins later, on the next day.
func TestABinCountsItsAdditionsOnceAndUpToTheCutoff(t *testing.T) {
	f := newFixture(t)
	q, start, bin := f.queries[0], tuesday.Add(24*time.Hour-binS*time.Second), binS*time.Second
	times, err := schedule.New(500, 60, 3600).With([]int{5500, 4*binS*1000 + 500}, 0)
	f.check(err)
	write := func(due, next int, speeds ...uint16) {
		b := f.bin(q, start, 0, speeds)
		if due > 0 {
			b.ArrivalMS = start.Add(time.Duration(due) * bin).UnixMilli()
		}
		if next > 0 {
			b.NextArrivalMS = start.Add(time.Duration(next) * bin).UnixMilli()
		}
		f.check(f.Write(t.Context(), []Bin{b}))
	}
	want := func(binsLater int, status answer.Status, count uint64, mayGrow bool) {
		t.Helper()
		p, err := NewPeriod(&api.HistoryRequest{FromMS: start.UnixMilli(), ToMS: start.Add(bin).UnixMilli()}, binS)
		f.check(err)
		cutoff := start.Add(time.Duration(binsLater)*bin).UnixMilli() + 500
		p.CutOff(times, cutoff+WriteTime.Milliseconds())
		f.check(f.Answer(t.Context(), []*view.Query{q}, p, func(a *Answer) {
			if a.Status != status || a.Count != count || a.MayGrow != mayGrow || a.Complete() && a.CutoffMS != cutoff {
				t.Errorf("%d bins after its start it is %+v", binsLater, a)
			}
		}))
	}
	write(4, 0, 1, 2, 3, 4)
	f.check(f.Write(t.Context(), []Bin{f.bin(q, start, 1000, make([]uint16, 100))}))
	want(5, answer.OK, 100, false) // An imported bin has no additions.
	write(0, 1, 7)
	want(1, answer.OK, 1, true)
	want(2, answer.Incomplete, 0, false)
	want(5, answer.Incomplete, 0, false)
	write(1, 4, 8, 9)
	write(1, 4, 9, 10)
	for range 2 {
		want(1, answer.OK, 1, true)
		want(4, answer.OK, 3, true)
		want(5, answer.OK, 7, false)
		f.check(f.Compact(t.Context(), later, saturday))
	}
}

// A gracedDay is Wednesday's first four bins of one query. Each has one punctual reading, and two that were due two bins later.
type gracedDay struct {
	*fixture
	times schedule.Schedule
}

func binOfWednesday(n int) time.Time {
	return tuesday.Add(24*time.Hour + time.Duration(n)*binS*time.Second)
}

// newGracedDay writes the rows that were due before some bin.
func newGracedDay(t *testing.T, arrivedBefore int) gracedDay {
	f := newFixture(t)
	times, err := schedule.New(500, 60, 3600).With([]int{2*binS*1000 + 500}, 0)
	f.check(err)
	for n := range min(4, arrivedBefore) {
		own, addition := f.bin(f.queries[0], binOfWednesday(n), 0, []uint16{1}), f.bin(f.queries[0], binOfWednesday(n), 0, []uint16{2, 3})
		own.NextArrivalMS, addition.ArrivalMS = binOfWednesday(n+2).UnixMilli(), binOfWednesday(n+2).UnixMilli()
		f.check(f.Write(t.Context(), []Bin{own}))
		if n+2 < arrivedBefore {
			f.check(f.Write(t.Context(), []Bin{addition}))
		}
	}
	return gracedDay{f, times}
}

// askAt answers for the day's first bins, a minute after the start of some bin.
func (d gracedDay) askAt(now, bins int, partial bool) (got Answer) {
	p, err := NewPeriod(&api.HistoryRequest{FromMS: binOfWednesday(0).UnixMilli(), ToMS: binOfWednesday(bins).UnixMilli(), Partial: partial}, binS)
	d.check(err)
	p.CutOff(d.times, binOfWednesday(now).Add(time.Minute).UnixMilli())
	d.check(d.Answer(d.t.Context(), d.queries[:1], p, func(a *Answer) { got = *a }))
	return got
}

func TestAdoptedBinsNeedAllTheirAdditionsWhateverTheCitysGraces(t *testing.T) {
	d := newGracedDay(t, 4)
	d.times = schedule.New(500, 60, 3600)
	if a := d.askAt(4, 2, false); a.Count != 6 || a.MayGrow || a.CutoffMS != binOfWednesday(4).UnixMilli()+500 {
		t.Errorf("two bins with their additions: %+v", a)
	}
	if a := d.askAt(4, 4, false); a.Status != answer.Incomplete || a.Covered != 0.5 {
		t.Errorf("with two whose graces had not ended: %+v", a)
	}
}

func TestAnEarlierClustersBinsCountOnlyWhatArrivedBeforeTheirCutoff(t *testing.T) {
	d := newGracedDay(t, 4)
	d.times = d.times.Since(reading.SecondOf(binOfWednesday(9).UnixMilli()))
	for _, c := range []struct {
		now, bins int
		count     uint64
	}{{2, 2, 2}, {3, 2, 4}, {4, 2, 6}, {4, 4, 8}} {
		a := d.askAt(c.now, c.bins, false)
		if uint64(a.Count) != c.count || a.CutoffMS != binOfWednesday(c.now).UnixMilli()+500 || a.MayGrow == (c.count == 6) {
			t.Errorf("%+v: %+v", c, a)
		}
	}
	if a := d.askAt(10, 4, false); a.Status != answer.Incomplete {
		t.Errorf("with two whose additions never came: %+v", a)
	}
}

func TestAPartialStepThatHasNotEndedIsCutOffAtWhatIsWritten(t *testing.T) {
	a := newGracedDay(t, 4).askAt(3, 12, true)
	if a.Count != 3+2 || a.Observed != 0.25 || !a.MayGrow || a.CutoffMS != binOfWednesday(3).UnixMilli()+500 {
		t.Errorf("%+v", a)
	}
}

// partialAnswers asks about the day's first bins two days later, before and after the day has been summed.
func (d gracedDay) partialAnswers(bins int) map[string]Answer {
	const twoDays = 2 * int(day) / binS
	fromBins, settled := d.askAt(twoDays, bins, true), time.Now().Add(100*365*24*time.Hour)
	d.check(d.Compact(d.t.Context(), settled, time.Time{}))
	d.check(d.Sum(d.t.Context(), settled))
	return map[string]Answer{"bins": fromBins, "sums": d.askAt(twoDays, bins, true)}
}

func TestAPartialStepCountsNothingOfABinThatItTakesAsMissing(t *testing.T) {
	for source, a := range newGracedDay(t, 4).partialAnswers(8) {
		if a.Count != 6 || a.Observed != 0.25 {
			t.Errorf("from the %s: %+v", source, a)
		}
	}
}

func TestAPartialStepKeepsTheNumbersThatItHadBeforeAnAdditionWasLost(t *testing.T) {
	d := newGracedDay(t, 4)
	had := d.askAt(4, 4, false)
	for source, a := range d.partialAnswers(4) {
		if a.Count != 8 || !reflect.DeepEqual(a, had) {
			t.Errorf("from the %s: %+v, after %+v", source, a, had)
		}
	}
}

func TestAShortStepInTheMiddleOfAQuarterHourGetsItsEarlierCutoffToo(t *testing.T) {
	d, start := newGracedDay(t, 0), binOfWednesday(0)
	b := d.bin(d.queries[0], start.Add(5*time.Minute), 0, []uint16{1})
	b.Seconds, b.NextArrivalMS = 300, binOfWednesday(2).UnixMilli()
	d.check(d.Write(t.Context(), []Bin{b}))
	p, err := NewPeriod(&api.HistoryRequest{FromMS: start.UnixMilli(), ToMS: binOfWednesday(1).UnixMilli(), StepS: 300, Partial: true}, 300)
	d.check(err)
	p.CutOff(d.times, binOfWednesday(9).UnixMilli())
	var got [3]Answer
	d.check(d.Answer(t.Context(), d.queries[:1], p, func(a *Answer) { got[a.Step] = *a }))
	if got[0].Complete() || got[1].Count != 1 || got[1].CutoffMS != b.NextArrivalMS+500 || got[2].Complete() {
		t.Errorf("%+v", got)
	}
}

func TestAnImportReplacesABinThatHasLostAnAddition(t *testing.T) {
	d := newGracedDay(t, 1)
	whole := d.bin(d.queries[0], binOfWednesday(0), later.UnixMilli(), []uint16{1, 2, 3})
	_, _, err := d.Import(t.Context(), []Bin{whole}, &Destination{Queries: d.queries[:1], Bin: binS, Retained: reading.Second(binOfWednesday(8).Unix())})
	d.check(err)
	if a := d.askAt(12, 1, false); a.Count != 3 {
		t.Errorf("%+v", a)
	}
}

func TestOnlyAnImportOfAllItsReadingsReplacesARecordedBinAndThatCanBeCorrected(t *testing.T) {
	d := newGracedDay(t, 1)
	isTaken := func(readings, retained int) bool {
		b := d.bin(d.queries[0], binOfWednesday(0), later.UnixMilli(), make([]uint16, readings))
		recorded, _, err := d.Import(t.Context(), []Bin{b}, &Destination{Queries: d.queries[:1], Bin: binS, Retained: reading.Second(binOfWednesday(retained).Unix())})
		d.check(err)
		return len(recorded) == 0
	}
	if isTaken(3, 1) || isTaken(0, 8) {
		t.Fatal("it is replaced while its addition can still be made, or by too few readings")
	}
	for _, readings := range []int{3, 2, 4} {
		taken := isTaken(readings, 8)
		for source, a := range d.partialAnswers(1) { // That compacts the day.
			if !taken || a.Count != uint64(readings) {
				t.Errorf("after an import of %d readings the %s give %+v", readings, source, a)
			}
		}
	}
	d = newGracedDay(t, 8)
	if isTaken(9, 12) {
		t.Error("a whole bin is replaced")
	}
}

func TestFilesReplaceARecordedBinOnlyIfTheyAreSaidToCoverIt(t *testing.T) {
	for _, covers := range []bool{false, true} {
		d := newGracedDay(t, 1)
		fleet := d.bin(d.queries[0], binOfWednesday(0), later.UnixMilli(), []uint16{1, 2, 3})
		batch := api.Batch{Replace: covers, Bins: []api.BatchBin{{StartMS: fleet.StartMS, NewPart: api.NewPart{Counts: fleet.Pack(nil)}}}}
		to := Destination{Queries: d.queries[:1], Bin: binS, Retained: reading.Second(binOfWednesday(8).Unix()), ImportedMS: fleet.ImportedMS}
		recorded, _, err := d.ImportBatch(t.Context(), &batch, &to)
		d.check(err)
		if a := d.askAt(12, 1, true); (a.Count == fleet.Count) != covers || (len(recorded) == 0) != covers {
			t.Errorf("covers: %v; %d bins are refused, and the answer is %+v", covers, len(recorded), a)
		}
	}
}

func TestADeletedQueryCountsTheLateReadingsThatItHasAndNeedsNoneFromAfterItsDeletion(t *testing.T) {
	for _, c := range []struct {
		arrivedBefore, bins int
		count               uint64
		final               bool
	}{{4, 4, 8, false}, {4, 12, 8, false}, {6, 4, 12, true}, {6, 12, 12, false}} {
		d := newGracedDay(t, c.arrivedBefore)
		p, err := NewPeriod(&api.HistoryRequest{FromMS: binOfWednesday(0).UnixMilli(), ToMS: binOfWednesday(c.bins).UnixMilli(), Partial: c.bins > 4}, binS)
		d.check(err)
		p.CutOff(d.times, binOfWednesday(20).UnixMilli())
		p.Deleted(binOfWednesday(4).Add(time.Minute).UnixMilli())
		d.check(d.Answer(t.Context(), d.queries[:1], p, func(a *Answer) {
			if a.Count != c.count || a.MayGrow == c.final {
				t.Errorf("%+v: %+v", c, a)
			}
		}))
	}
}

func TestAMaskHidesTheLateReadingsThatArrivedInItsSeconds(t *testing.T) {
	d := newGracedDay(t, 6)
	second := reading.SecondOf(binOfWednesday(3).UnixMilli()) // The second bin's addition arrived then.
	d.Masked = Masked{{From: second, Through: second}}
	if first, both := d.askAt(6, 1, false), d.askAt(6, 2, false); first.Count != 3 || both.Status != answer.Incomplete {
		t.Errorf("the first bin is %+v, and with the second %+v", first, both)
	}
	for source, a := range d.partialAnswers(2) {
		if a.Count != 3+1 || !a.MayGrow {
			t.Errorf("a partial answer from the %s: %+v", source, a)
		}
	}
}
