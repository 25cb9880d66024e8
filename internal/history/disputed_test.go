package history

import (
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

func TestCompactionRemovesVoidBinsFromTheFiles(t *testing.T) {
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	f.Disputed = Disputed{{End: start + binS, RanThrough: start + 2*binS - 1}}
	if err := f.Compact(t.Context(), saturday, time.Time{}); err != nil {
		t.Fatal(err)
	}
	f.Disputed = nil // as for a reader that has only the files
	for step, a := range f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + 3*binS).Millis(), StepS: binS})[0] {
		if (step == 1) != (a.Status == answer.Incomplete) {
			t.Errorf("step %d: %+v", step, a)
		}
	}
}
