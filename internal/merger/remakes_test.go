package merger

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

func TestExactBinsAreMadeAgainForAsFewQueriesAtATimeAsFitTheMemory(t *testing.T) {
	t.Parallel()
	mostRowsAtOnce := func(memory int) (rows int64) {
		w := newHistoryHarness(t, options{bin: 5, configure: func(w *harness) { w.config.MemoryLimit = memory }})
		var keys []uint64
		for range 12 {
			w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
			keys = append(keys, w.lastKey)
		}
		w.run(200)
		w.files.Lose()
		w.run(30)
		for _, key := range keys {
			w.wantBins(key, 5, 200)
		}
		for name, data := range w.files.Files() {
			if path.Ext(name) != ".parquet" {
				continue
			}
			file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
			if err != nil {
				t.Fatal(err)
			}
			rows = max(rows, file.NumRows())
		}
		return rows
	}
	if small, large := mostRowsAtOnce(128<<20), mostRowsAtOnce(8<<30); 3*small > large {
		t.Errorf("a small merger wrote %d rows at once, and a large one %d", small, large)
	}
}

func TestQueriesWhoseBinsCannotBeMadeAgainHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 240, configure: func(w *harness) { w.config.MemoryLimit = 128 << 20 }})
	for range 24 {
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	}
	w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0, 0, 1, 1)}})
	w.silent[8] = true
	w.run(160)
	w.files.Lose()
	w.run(60)
	w.wantBins(w.lastKey, 5, 90)
}

// A bin is final only with an addition for each bin of late_s, though nothing arrives during a stop.
func TestTheEmptyAdditionsOfALongStopAreMadeInAFewSteps(t *testing.T) {
	t.Parallel()
	const stop, restart = 130, 4000
	w := newHistoryHarness(t, options{bin: 60, retention: 60, late: 3600})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Refresh: 3600}})
	w.run(stop)
	w.kill("a")
	last := slices.Max(slices.Collect(maps.Keys(w.saved)))
	w.deserted = func(grid.Cell) bool { return true }
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) {
		return nil, f.Second <= last || f.Second >= origin+restart
	}
	unaged := w.archives
	for group := range unaged {
		unaged[group] = maps.Clone(unaged[group])
	}
	w.run(restart - stop)
	for group := range unaged {
		maps.Copy(w.archives[group], unaged[group])
		w.changeGroup(city.StationID(group), func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{ID: epoch.ID{Number: 1}, First: origin, End: origin + restart, Closed: true}, {ID: epoch.ID{Number: 2}, First: origin + restart}}
			g.Epochs[0].Record.Second = last
		})
	}
	w.deserted = nil
	w.start("a")
	w.run(15)
	w.wantFinal(r, 60, 120)
}
