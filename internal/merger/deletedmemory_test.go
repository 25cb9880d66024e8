package merger

import (
	"errors"
	"runtime"
	"testing"
	"weak"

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
