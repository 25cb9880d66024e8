package merger

import (
	"errors"
	"maps"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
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
	runtime.GC()
	if cover.Value() != nil {
		t.Error("the merger still has its cover")
	}
	w.kill("a") // with the bins that were queued
	w.start("a")
	w.files.Before = nil
	w.run(30)
	w.wantBins(r.Key, 5, 40)
}

// admits is the coordinators' rule for a query that takes some bytes.
func (w *harness) admits(bytes int) bool {
	room := w.room()
	return bytes <= limits.RoomFor(bytes, room.Memory)-room.MemoryUsed
}

func TestDeletedQueriesThatWaitForTheStoreStayWithinAMergersMemory(t *testing.T) {
	const limit = 10 << 20
	w := newHistoryHarness(t, options{bin: 5})
	w.config.MemoryLimit = limit
	w.outage("a", 1)
	w.run(5)
	w.commitRecorded()
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	var all []*record
	var firstBins []reading.Second
	refused := 0
	for range 80 {
		var batch []*record
		for range 15 {
			q := view.Query{Spec: view.Spec{Area: w.intricate(2000), Window: 1, Refresh: 3600}}
			if !w.admits((1 + len(batch)) * q.Bytes()) {
				refused++
				continue
			}
			batch, firstBins = append(batch, w.addQuery(q)), append(firstBins, (w.second()-origin)/5*5+5)
		}
		w.run(11)
		for _, r := range batch {
			w.drop(r.ID)
		}
		all = append(all, batch...)
	}
	w.run(5)
	before := heapBytes()
	w.outage("a", 1)
	w.run(10)
	if held := heapBytes() - before + w.hosts["a"].merger.deleted.bytes; held > limit || refused == 0 || len(all) == 0 {
		t.Errorf("it restarts with no query left, and takes %d MB for %d deleted ones; %d were refused", held>>20, len(all), refused)
	}
	w.files.Before = nil
	w.run(200)
	w.change(&view.Update{Deleted: view.Changes[string, view.Deleted]{Drop: slices.Collect(maps.Keys(w.view.Deleted))}})
	w.run(1)
	if w.room().MemoryUsed != 0 {
		t.Errorf("%d bytes are taken once the rows are released", w.room().MemoryUsed)
	}
	for i, r := range all {
		if got, err := w.historyOf(r, firstBins[i], firstBins[i]+5); err != nil || !got.Complete() {
			t.Fatalf("%s has %+v (%v)", r.ID, got, err)
		}
	}
}
