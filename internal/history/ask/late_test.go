package ask

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// The late_s is a bin and a second, so the readings of a bin arrive in it and in the next two.
func TestALostFileOrAMaskMakesJustTheStepsIncompleteWhoseReadingsItMayHide(t *testing.T) {
	const from, hub = 4*past.Hour + 2*bin, 9
	replace := func(w *world, notes ...past.Note) {
		w.must(w.files.Remove(t.Context(), fmt.Sprintf("c/_archive/recent/s%d-%d_h2.parquet", monday+from, monday+from+bin)))
		w.notes = notes
		if notes != nil {
			w.write(2, monday+from)
		}
	}
	delayed := func(kind past.Kind, first, end reading.Second) past.Note {
		return past.Note{From: monday + from + first, To: monday + from + end, Fact: past.Fact{Kind: kind, Cell: past.AllCells, Part: 1, Group: hub, Age: 1, MaxAge: bin + 1}}
	}
	maskOf := func(second reading.Second) view.Masks {
		return view.Masks{Spans: []view.SecondRange{{From: monday + from + second, Through: monday + from + second}}}
	}
	for name, test := range map[string]struct {
		spoil func(*world)
		want  string // of the bins from three before the file's
	}{
		"a lost file":                         {func(w *world) { replace(w) }, "oiiio"},
		"the first second's delayed readings": {func(w *world) { replace(w, delayed(past.Missing, 0, 1)) }, "oiioo"},
		"the next second's":                   {func(w *world) { replace(w, delayed(past.Missing, 1, 2)) }, "ooiio"},
		"a masked home":                       {func(w *world) { w.Masks[2] = maskOf(0) }, "oiiio"},
		"a mask of the group that was the home when they arrived":         {func(w *world) { replace(w, delayed(past.Lent, 0, bin)); w.Masks[hub] = maskOf(0) }, "oiioo"},
		"that group's mask of an earlier second":                          {func(w *world) { replace(w, delayed(past.Lent, 0, bin)); w.Masks[hub] = maskOf(-1) }, "ooooo"},
		"a mask of the home's namesake, while another group had the home": {func(w *world) { replace(w, delayed(past.Lent, 0, bin)); w.Masks[2] = maskOf(0) }, "ooooo"},
	} {
		w := newWorld(t, int((bin+1).Millis())+500)
		test.spoil(w)
		p := w.period(from-3*bin, from+2*bin, api.HistoryRequest{StepS: int64(bin)})
		w.checkAll(western, p)
		answers := w.ask(Question{Query: wide, Period: p})
		if got := statuses(answers); got != test.want {
			t.Errorf("%s: the steps are %s, and not %s", name, got, test.want)
		}
		for step, a := range answers {
			if a.Complete() {
				w.check(wide, p, step, &a.Answer, a.CutoffMS)
			} else if a.Covered <= 0.5 || a.Covered >= 1 {
				t.Errorf("%s: step %d lacks one home of three, and covers %v", name, step, a.Covered)
			}
		}
	}
}

func TestAQuestionCountsNoReadingThatArrivesAfterItsCutoffThoughTheArchiveHasIt(t *testing.T) {
	w := newWorld(t, 1_000_500)
	w.Open = monday + 5*past.Hour + 70
	p := w.period(4*past.Hour, 6*past.Hour, api.HistoryRequest{StepS: int64(bin)})
	for step, a := range w.ask(Question{Query: wide, Period: p})[:4] {
		w.check(wide, p, step, &a.Answer, a.CutoffMS)
	}
}

// The coordinators were put back to a snapshot from before the raise, and a restore may have raised late_s again since.
func TestTheArchiveIsReadByItsOwnLateSIfTheViewLacksARaise(t *testing.T) {
	for _, raisedAgain := range []bool{false, true} {
		w := newWorld(t, 1_000_500)
		want := w.ask(Question{Query: wide, Period: w.period(0, 12*bin, api.HistoryRequest{StepS: int64(bin)})})
		c := *w.Archive.City
		c.Schedule = schedule.New(500, 60, c.RetentionS).Raised(5, monday)
		if raisedAgain {
			c.Schedule = c.Schedule.Raised(1000, w.Open)
		}
		w.Archive.City = &c
		for step, a := range w.ask(Question{Query: wide, Period: w.period(0, 12*bin, api.HistoryRequest{StepS: int64(bin)})}) {
			if !a.Complete() || a.Count != want[step].Count {
				t.Errorf("step %d has %d readings, and is %+v", step, want[step].Count, a)
			}
		}
	}
}

func TestTheStationsStandInForFilesThatHaveRotted(t *testing.T) {
	w := newWorld(t)
	last := w.Cluster.Archive.Before - monday
	for name, data := range w.files.Files() {
		if strings.Contains(name, "/recent/") {
			copy(data[4:], make([]byte, 200))
			w.must(w.files.Write(t.Context(), name, data))
		}
	}
	w.checkAll(wide, w.period(last-bin, last, api.HistoryRequest{StepS: int64(bin)}))
	if got := statuses(w.ask(Question{Query: wide, Period: w.period(last-2*past.Hour, last-2*past.Hour+bin, api.HistoryRequest{})})); got != "i" {
		t.Errorf("a rotten file from before the retention answers %s", got)
	}
}
