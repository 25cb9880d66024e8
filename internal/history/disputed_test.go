package history

import (
	"bytes"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestBinsThatWereRecordedWhileTwoLogsRanAreMissing(t *testing.T) {
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	f.Disputed = Disputed{{End: start + 2*binS - 1, RanThrough: start + 2*binS}, {End: start}}
	for step, a := range f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + 4*binS).Millis(), StepS: binS})[0] {
		if disputed := step == 1 || step == 2; disputed != (a.Status == answer.Incomplete) {
			t.Errorf("step %d: %+v", step, a)
		}
	}
}

func TestBinsWithVoidSecondsAreMissing(t *testing.T) {
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	void := []view.Span{{From: start + binS, Through: start + 2*binS - 1}}
	f.Disputed = DisputedIn(&view.View{Groups: map[city.StationID]view.Group{0: {Void: void}}})
	for step, a := range f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + 3*binS).Millis(), StepS: binS})[0] {
		if (step == 1) != (a.Status == answer.Incomplete) {
			t.Errorf("step %d: %+v", step, a)
		}
	}
}

// disputeSecondBin compacts the files while the second bin of all is disputed, and then forgets the dispute.
func (f *fixture) disputeSecondBin() {
	start := reading.SecondOf(saturday.UnixMilli())
	f.Disputed = Disputed{{End: start + binS, RanThrough: start + 2*binS - 1}}
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	compacted := f.files.Files()
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	if !maps.EqualFunc(compacted, f.files.Files(), bytes.Equal) {
		f.t.Error("every compaction writes the files again")
	}
	f.Disputed = nil
}

func TestWhoeverReadsTheFilesGetsNoDisputedBin(t *testing.T) {
	f := newFixture(t)
	f.disputeSecondBin()
	for name := range f.files.Files() {
		if path.Ext(name) != ".parquet" && strings.HasPrefix(path.Base(name), "_") { // which DuckDB and pandas both pass over
			f.check(f.files.Remove(t.Context(), name))
		}
	}
	for step, a := range f.ask(api.HistoryRequest{StepS: binS})[0] {
		if (step == 1) != (a.Status == answer.Incomplete) {
			t.Errorf("step %d: %+v", step, a)
		}
	}
}

// Most of them are right, since most queries do not need the group. And the dispute itself may be a mistake or a lie.
func TestCompactionDestroysNoDisputedBin(t *testing.T) {
	f := newFixture(t)
	f.disputeSecondBin()
	for _, answers := range f.ask(api.HistoryRequest{StepS: binS}) {
		f.compare(answers[1], saturday.Add(binS*time.Second).Equal)
	}
}

func TestTheRemovalOfAQuerysHistoryTakesItsDisputedBinsToo(t *testing.T) {
	f := newFixture(t)
	f.disputeSecondBin()
	var removed Deleted
	removed.FirstGeneration = f.queries[0].Key
	f.check(f.Remove(t.Context(), &removed))
	for query, answers := range f.ask(api.HistoryRequest{StepS: binS}) {
		if (query == 0) != (answers[1].Status == answer.Incomplete) {
			t.Errorf("query %d: %+v", query, answers[1])
		}
	}
}

func TestMaskedBinsAreMissingAndComeBackAfterACompaction(t *testing.T) {
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	masks := view.Masks{Spans: []view.Span{{From: start + binS + 1, Through: start + binS + 1}}}
	for _, masked := range []bool{true, false} {
		if f.Masked = nil; masked {
			f.Masked = MaskedIn(&view.View{Groups: map[city.StationID]view.Group{0: {Masks: masks}}})
		}
		f.check(f.Compact(t.Context(), later, time.Time{}))
		for step, a := range f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + 3*binS).Millis(), StepS: binS})[0] {
			if (masked && step == 1) != (a.Status == answer.Incomplete) {
				t.Errorf("masked: %v, step %d: %+v", masked, step, a)
			}
		}
	}
}
