package history

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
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
