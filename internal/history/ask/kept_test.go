package ask

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/view"
)

func TestMergersAreAskedForAllThatTheStationsKeep(t *testing.T) {
	w := newWorld(t, 3_700_500)
	w.Archive.Store, w.Cluster.Archive.Before = &memfiles.Store{}, w.Open
	w.checkAll(wide, Window{w.Open - 2*past.Hour, w.Open - past.Hour})
}

func TestAPartialAnswerLeavesOutABinOnceAndWhollyThoughItArrivedInTwoHours(t *testing.T) {
	const from = 5*past.Hour - 2*bin // The second bin from here gets readings in the next two hours, and the last of those is not archived.
	for name, spoil := range map[string]func(*world){
		"all its hours lack something": func(w *world) {
			w.Moved = []view.SecondRange{{From: monday + from + bin, Through: monday + from + 2*bin - 1}}
		},
		"only its last does": func(w *world) { w.offline = true },
	} {
		w := newWorld(t, 3_700_500)
		first := w.ask(Question{Query: wide, Period: w.period(from, from+bin, api.HistoryRequest{})})[0]
		spoil(w)
		if a := w.ask(Question{Query: wide, Period: w.period(from, from+2*bin, api.HistoryRequest{}), Partial: true})[0]; a.Count != first.Count || a.Observed != 0.5 {
			t.Errorf("%s: the other bin has %d readings, and the answer is %+v", name, first.Count, a)
		}
	}
}

func TestAWindowTakesNoHoleInAnEarlierPastAsEmpty(t *testing.T) {
	w := newWorld(t)
	w.Cluster.First = w.Cluster.Archive.Before + bin // The archive is another cluster's, which stopped a bin before this one began.
	stop := w.Cluster.Archive.Before
	w.checkAll(wide, Window{stop - 60, stop})
	for _, window := range []Window{{stop - 60, stop + 60}, {stop, stop + 60}, {stop - 60, w.Cluster.First + 60}} {
		if a := w.ask(Question{Query: wide, Period: window})[0]; a.Complete() {
			t.Errorf("from %d to %d s after the stop: %+v", window.Start-stop, window.End-stop, a)
		}
	}
}
