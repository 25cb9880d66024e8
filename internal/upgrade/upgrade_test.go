package upgrade

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

type stations = []city.StationID

type fixture struct {
	*Settler
	now     time.Duration
	present reading.Second // by the clocks; at first it is before anything in the logs
}

func newFixture(t *testing.T, rows ...raftRow) *fixture {
	v := &view.View{Groups: map[city.StationID]view.Group{}}
	for id, old := range rows {
		var g view.Group
		stored, _ := cbor.Marshal(old)
		if err := Group(&g, stored); err != nil {
			t.Fatal(err)
		}
		v.Groups[city.StationID(id)] = g
	}
	return &fixture{Settler: NewSettler(v), present: 50}
}

func (f *fixture) report(from stations, copies ...view.OldCopy) {
	for _, id := range from {
		f.Record(id, &wire.OldLogs{Copies: copies})
	}
}

// decide returns group 0's row after some ticks.
func (f *fixture) decide() view.Group {
	row := f.view.Groups[0]
	for range 4 {
		f.now += time.Second
		f.Decide(f.now, f.present, 0, &row)
	}
	f.view.Groups[0] = row
	return row
}

func TestVoidAndDisputedSecondsBecomeMasks(t *testing.T) {
	row := newFixture(t, raftRow{
		Members: stations{0, 1, 2}, Formers: stations{9}, Void: []view.SecondRange{{From: 10, Through: 12}},
		Vouched: []struct{ End, RanThrough reading.Second }{{End: 20}, {End: 30, RanThrough: 35}},
	}).view.Groups[0]
	if !slices.Equal(row.Masks.Spans, []view.SecondRange{{From: 10, Through: 12}, {From: 30, Through: 35}}) || !slices.Contains(row.Stations(), 9) {
		t.Errorf("got %+v", row)
	}
}

func TestAHomeBeginsAfterAllThatItsBorrowerHasSaved(t *testing.T) {
	f := newFixture(t, raftRow{Members: stations{0, 1, 2}}, raftRow{Members: stations{3, 4, 5}})
	f.report(stations{0, 1, 2}, view.OldCopy{Used: 100, Borrowers: stations{1}})
	f.report(stations{3}, view.OldCopy{Group: 1, Used: 100})
	if row := f.decide(); len(row.Epochs) > 0 || !strings.Contains(f.Describe(1), "station-4 and station-5 may still be running") {
		t.Fatalf("it began while the borrower could still save: %+v, %q", row, f.Describe(1))
	}
	f.report(stations{4, 5}, view.OldCopy{Group: 1, Used: 130})
	if row := f.decide(); row.Epochs[0].First != 131 || !row.Inherits(130) || row.Inherits(131) || f.Describe(0) != "" {
		t.Errorf("got %+v", row.Inherited)
	}
}

func TestASuccessorIsSettledWithoutTheStationThatItsPredecessorWaitsFor(t *testing.T) {
	all := stations{0, 1, 2}
	f := newFixture(t, raftRow{Members: all, Epoch: 90, First: 100, Predecessors: []raftRow{{Members: all, First: 10, End: 100}}})
	stopped := view.OldCopy{Voters: all, Begun: 10, Sealed: 95, Used: 96}
	f.report(stations{0, 1}, stopped, view.OldCopy{Number: 90, Voters: all[:2], Begun: 103, Sealed: 120, Used: 122})
	logs := f.decide().Inherited.Logs
	if logs[0].Settled || logs[0].Handover != 103 || !logs[1].Settled || !strings.Contains(f.Describe(0), "the return of station-2") {
		t.Fatalf("got %+v, %q", logs, f.Describe(0))
	}
	f.report(stations{2})
	row := f.decide()
	for second, want := range map[reading.Second]bool{95: false, 96: true, 99: true, 100: false, 120: false, 121: true, 123: true} {
		if row.ShowsAllLoans(&frame.Frame{Second: second, Observation: frame.Observation{Unobserved: true}}) != want {
			t.Errorf("second %d has only one frame: %v", second, !want)
		}
	}
	row.Epochs[0].Number = 1
	if f.decide().Inherited != nil {
		t.Error("the old logs outlive the group's first epoch")
	}
}

func TestCopiesThatFallShortOfTheRecordedCommitAreNotBelieved(t *testing.T) {
	f := newFixture(t, raftRow{Members: stations{0, 1, 2}, Committed: 40, Sealed: 110})
	f.report(stations{0, 1, 2}, view.OldCopy{Last: view.OldPosition{Term: 1, Index: 39}, Used: 70})
	past := f.decide().Inherited
	if _, lost := f.Count(); past.Logs[0].Chosen != nil || past.End <= 110 || lost != 1 {
		t.Errorf("got %+v", past)
	}
}

func TestTheWatchersOfARowFromBeforeRowsWereSignedMayHaveItsFrames(t *testing.T) {
	for _, signature := range [][]byte{nil, []byte("signed")} {
		stored, _ := cbor.Marshal(map[string]any{"Members": []int{0, 1, 2}, "Watchers": []int{89}, "Signature": signature})
		var row view.Group
		if err := Group(&row, stored); err != nil || slices.Contains(row.Inherited.Keepers, 89) != (signature == nil) {
			t.Errorf("with the signature %q: %+v, %v", signature, row.Inherited, err)
		}
	}
}

// afterALongStop has a home that has lent slots to group 1. Their logs stopped two hours ago.
func afterALongStop(t *testing.T) *fixture {
	f := newFixture(t, raftRow{Members: stations{0, 1, 2}, First: 10}, raftRow{Members: stations{3, 4, 5}, First: 10})
	f.view.City = &city.City{File: city.File{RetentionS: 3600, HistoryBinS: 300}}
	f.present = 7300
	f.report(stations{0, 1, 2}, view.OldCopy{Begun: 10, Sealed: 98, Used: 100, Borrowers: stations{1}})
	return f
}

func TestTheStopOfAnUpgradeIsAGapBetweenEpochs(t *testing.T) {
	f := afterALongStop(t)
	f.report(stations{3, 4, 5}, view.OldCopy{Group: 1, Begun: 10, Used: 102})
	row := f.decide()
	row.Epochs[0].End = 7305
	if gaps := slices.Collect(row.Frameless); !slices.Equal(gaps, []view.SecondRange{{From: 103, Through: 7304}}) || !row.Inherits(102) || row.Inherits(103) {
		t.Errorf("the gaps are %v, after %+v", gaps, row.Inherited)
	}
}

func TestALongStopIsNotTakenForEmptyUntilABorrowersCopiesAreAllHeard(t *testing.T) {
	f := afterALongStop(t)
	f.report(stations{3, 4}, view.OldCopy{Group: 1, Begun: 10, Used: 102})
	if row := f.decide(); row.Epochs[0].First < f.present || row.Inherited.Logs[0].Settled || !strings.Contains(f.Describe(0), "the return of station-5") {
		t.Fatalf("got %+v, %q", row.Inherited, f.Describe(0))
	}
	f.report(stations{5}, view.OldCopy{Group: 1, Begun: 10, Used: 140})
	if row := f.decide(); row.Epochs[0].First != 141 || row.Inherited.Logs[0].Handover != 141 || f.Describe(0) != "" {
		t.Errorf("got %+v, %q", row.Inherited, f.Describe(0))
	}
}

func TestAStopIsNotTakenForEmptyIfABorrowersDisksAreLost(t *testing.T) {
	f := afterALongStop(t)
	f.report(stations{3, 4, 5})
	if row := f.decide(); row.Epochs[0].First < f.present || !row.Inherited.Logs[0].Settled {
		t.Errorf("got %+v", row.Inherited)
	}
}

func TestTheStopIsKnownOnceAGroupCanSaveAgain(t *testing.T) {
	f := afterALongStop(t)
	if _, known := f.Stop(); known {
		t.Error("it is known before any log has ended")
	}
	f.report(stations{3, 4}, view.OldCopy{Group: 1, Begun: 10, Used: 102})
	f.decide()
	if stop, known := f.Stop(); stop != 100 || !known {
		t.Errorf("got %d, %v", stop, known)
	}
}
