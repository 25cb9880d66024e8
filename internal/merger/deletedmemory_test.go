package merger

import (
	"errors"
	"runtime"
	"testing"
	"weak"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/view"
)

func TestADeletedQueryThatWaitsForTheStoreIsNotKeptCompiled(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.commitRecorded()
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.run(42)
	cover := weak.Make(w.hosts["a"].merger.engines[0].queries.Find(r.Key).Compiled.Cover)
	w.drop(r.ID)
	w.run(5)
	w.addQuery(view.Query{Spec: view.Spec{Area: northEast}}) // It takes the other's place in the lists that are used again.
	w.run(25)
	if runtime.GC(); cover.Value() != nil {
		t.Error("the merger still has its cover")
	}
	w.kill("a") // with the bins that were queued
	w.start("a")
	w.files.Before = nil
	w.run(30)
	w.wantBins(r.Key, 5, 40)
}

func TestDeletedQueriesThatWaitForTheStoreStayWithinAMergersMemory(t *testing.T) {
	known.Bug(t, "deleted-queries-outgrew-memory")
	const limit = 10 << 20
	w := newHistoryHarness(t, options{bin: 5})
	w.config.MemoryLimit = limit
	w.outage("a", 1)
	w.run(5)
	w.commitRecorded()
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	for range 80 {
		var batch []*record
		for range 15 {
			batch = append(batch, w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(2000), Window: 1, Refresh: 3600}}))
		}
		w.run(11)
		for _, r := range batch {
			w.drop(r.ID)
		}
	}
	w.run(5)
	before := heapBytes()
	w.outage("a", 1)
	w.run(10)
	if held := heapBytes() - before; held > limit {
		t.Errorf("it restarts with no query left, and takes %d MB", held>>20)
	}
	runtime.KeepAlive(w)
}
