package history

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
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
			b.DueMS = start.Add(time.Duration(due) * bin).UnixMilli()
		}
		if next > 0 {
			b.NextDueMS = start.Add(time.Duration(next) * bin).UnixMilli()
		}
		f.check(f.Write(t.Context(), []Bin{b}))
	}
	want := func(binsLater int, status answer.Status, count uint64, mayGrow bool) {
		t.Helper()
		p, err := NewPeriod(&api.HistoryRequest{FromMS: start.UnixMilli(), ToMS: start.Add(bin).UnixMilli()}, binS)
		f.check(err)
		cutoff := start.Add(time.Duration(binsLater)*bin).UnixMilli() + 500
		p.CutOff(times, cutoff+writeTime.Milliseconds())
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
