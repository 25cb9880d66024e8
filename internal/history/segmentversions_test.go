package history

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads/tally"
)

// cutOffWriter stores six bins. The map is "b" from the second on, but the writer of the second and third has not heard of that.
func cutOffWriter(t *testing.T) (*roadFixture, api.HistoryRequest) {
	f, change := newRoadFixture(t, 10, 900, 900), february.Add(15*time.Minute)
	old := f.network
	current := view.Network{Versions: append(slices.Clone(old.Versions), view.NetworkVersion{Version: "b", CreatedMS: change.UnixMilli(), Since: reading.Second(change.Unix())})}
	for bin, known := range []view.Network{old, old, old, current, current, current} {
		f.network = known
		f.write(february.Add(time.Duration(bin)*15*time.Minute), 1000, 0, tally.CellFacts{})
	}
	f.Networks = map[string]view.Network{f.query.Network: current}
	return f, api.HistoryRequest{FromMS: february.UnixMilli(), ToMS: february.Add(time.Hour).UnixMilli(), StepS: 900}
}

func (f *roadFixture) versionsOfSteps(r api.HistoryRequest) []string {
	p, err := NewPeriod(&r, f.city.HistoryBinS)
	f.check(err)
	p.CutOff(f.city.Schedule, later.UnixMilli())
	versions, err := f.AnswerSegments(f.t.Context(), &f.query, make([]SegmentAsk, 1), func(string) ([]int32, error) { return []int32{4}, nil }, p, func(*Answer) {})
	f.check(err)
	return versions
}

func TestABinWithAnOutdatedMapIsWholeAndSaysWhichMapItHas(t *testing.T) {
	f, request := cutOffWriter(t)
	for _, a := range f.ask(f.History, request, 0, 4) {
		if !a.Complete() {
			t.Errorf("step %d of segment %d is %+v", a.Step, a.Query, a.Status)
		}
	}
	if got := f.versionsOfSteps(request); !slices.Equal(got, []string{"a", "a", "", "b"}) {
		t.Errorf("the steps state the versions %q", got)
	}
}

func TestABinWithAnOutdatedMapIsMissingForAWriterUntilItHasTheRightOne(t *testing.T) {
	f, request := cutOffWriter(t)
	var check MapCheck
	lacking := func() (bins []int) {
		from := reading.Second(february.Unix())
		stored, err := check.StoredSegments(t.Context(), f.History, map[uint64]*view.Query{f.query.HistoryKey(): &f.query}, from, from+6*900, 900)
		f.check(err)
		for bin := range 6 {
			if !stored.Has(f.query.HistoryKey(), from+reading.Second(900*bin), Everywhere) {
				bins = append(bins, bin)
			}
		}
		return bins
	}
	if got := lacking(); !slices.Equal(got, []int{1, 2}) {
		t.Fatalf("the store lacks the bins %v", got)
	}
	for _, bin := range lacking() {
		f.write(february.Add(time.Duration(bin)*15*time.Minute), 1000, 0, tally.CellFacts{})
	}
	if got := f.versionsOfSteps(request); lacking() != nil || !slices.Equal(got, []string{"a", "b", "b", "b"}) {
		t.Errorf("the store lacks the bins %v, and the steps state the versions %q", lacking(), got)
	}
}
