package merger

import (
	"bytes"
	"path"
	"testing"

	"github.com/parquet-go/parquet-go"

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
