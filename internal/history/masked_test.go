package history

import (
	"bytes"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// setAllAside gives every file the name that releases before 0.8.0 gave to those of doubtful bins, and compacts them.
func (f *fixture) setAllAside() {
	for name, data := range f.files.Files() {
		if base, isBins := strings.CutSuffix(path.Base(name), ".parquet"); isBins {
			f.check(f.files.Write(f.t.Context(), path.Join(path.Dir(name), "_"+base+".disputed"), data))
			f.check(f.files.Remove(f.t.Context(), name))
		}
	}
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	compacted := f.files.Files()
	f.check(f.Compact(f.t.Context(), later, time.Time{}))
	if !maps.EqualFunc(compacted, f.files.Files(), bytes.Equal) {
		f.t.Error("every compaction writes the files again")
	}
}

func TestWhoeverReadsTheFilesGetsNoDisputedBin(t *testing.T) {
	f := newFixture(t)
	f.setAllAside()
	for name := range f.files.Files() {
		if path.Ext(name) != ".parquet" && strings.HasPrefix(path.Base(name), "_") { // which DuckDB and pandas both pass over
			f.check(f.files.Remove(t.Context(), name))
		}
	}
	for step, a := range f.ask(api.HistoryRequest{StepS: binS})[0] {
		if a.Status != answer.Incomplete {
			t.Errorf("step %d: %+v", step, a)
		}
	}
}

// Most of them are right, since most queries do not need the group. And the dispute itself may be a mistake or a lie.
func TestCompactionDestroysNoDisputedBin(t *testing.T) {
	f := newFixture(t)
	f.setAllAside()
	for _, answers := range f.ask(api.HistoryRequest{StepS: binS}) {
		f.compare(answers[1], saturday.Add(binS*time.Second).Equal)
	}
}

func TestTheRemovalOfAQuerysHistoryTakesItsDisputedBinsToo(t *testing.T) {
	f := newFixture(t)
	f.setAllAside()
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
	masks := view.Masks{Spans: []view.SecondRange{{From: start + binS + 1, Through: start + binS + 1}}}
	for _, masked := range []bool{true, false} {
		f.Masked = nil
		if masked {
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

func TestAMaskSpoilsJustTheBinsThatItTouches(t *testing.T) {
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	for last, span := range map[int]view.SecondRange{
		1: {From: start + binS, Through: start + 2*binS - 1},
		2: {From: start + 2*binS - 1, Through: start + 2*binS},
	} {
		f.Masked = MaskedIn(&view.View{Groups: map[city.StationID]view.Group{0: {Masks: view.Masks{Spans: []view.SecondRange{span}}}}})
		for step, a := range f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + 4*binS).Millis(), StepS: binS})[0] {
			if masked := 1 <= step && step <= last; masked != (a.Status == answer.Incomplete) {
				t.Errorf("with %+v masked, step %d: %+v", span, step, a)
			}
		}
	}
}

func TestAMaskHidesABackfilledBinButNotAnImportedOne(t *testing.T) {
	for importedMS, want := range map[int64]answer.Status{Backfilled: answer.Incomplete, later.UnixMilli(): answer.OK} {
		f, start := newFixture(t), reading.Second(saturday.Unix())-binS
		f.check(f.Write(t.Context(), []Bin{f.bin(f.queries[0], time.Unix(int64(start), 0), importedMS, []uint16{1})}))
		f.Masked = Masked{{From: start, Through: start}}
		if a := f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + binS).Millis()})[0][0]; a.Status != want {
			t.Errorf("with imported_ms %d: %+v", importedMS, a)
		}
	}
}

// The query lies in the west, and the masked group has only ever had the shard in the east.
func TestAMaskLeavesTheHistoryOfOtherGroupsRoadsComplete(t *testing.T) {
	known.Bug(t, "a-mask-hides-every-groups-history")
	f := newFixture(t)
	start := reading.SecondOf(saturday.UnixMilli())
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0, Lon: 0.01, Lat: 0.05}, {ID: 1, Lon: 0.02, Lat: 0.05}, {ID: 2, Lon: 0.09, Lat: 0.05}}})
	f.check(err)
	f.queries[0].Area = [][][]grid.Point{{{{X: 0, Y: 0}, {X: 1000, Y: 0}, {X: 1000, Y: 1000}}}}
	f.Masked = MaskedIn(&view.View{City: c, Groups: map[city.StationID]view.Group{2: {Masks: view.Masks{Spans: []view.SecondRange{{From: start, Through: start}}}}}})
	if a := f.ask(api.HistoryRequest{FromMS: start.Millis(), ToMS: (start + binS).Millis()})[0][0]; a.Status == answer.Incomplete {
		t.Errorf("it is %+v", a)
	}
}
