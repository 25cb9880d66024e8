package httpapi

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func (r *harness) storesMasks() bool {
	stored, err := (&history.History{Store: &r.files, Cluster: "test"}).StoredMasks(r.t.Context())
	r.must(err)
	return len(stored) > 0
}

func TestBinsThatLackAnEarlierClustersReadingsAreMaskedOnce(t *testing.T) {
	for _, folder := range []string{"test", "continued"} {
		r := newHarness(t, 0)
		bin := reading.Second(r.view.City.HistoryBinS)
		shared := testStart - 3*bin
		record := func(cluster string, start reading.Second, count uint64, manifest string) {
			b := history.Row{Start: start, Arrival: start}.Bin("q", 1, bin, 0)
			b.Count, b.Manifest = count, manifest
			r.must((&history.History{Store: &r.files, Cluster: cluster}).Write(t.Context(), []history.Bin{b}))
		}
		record("old", shared-bin, 5, "")
		record("old", shared, 2, "")
		record(folder, shared-bin, 5, "adopted from old")
		record(folder, shared, 3, "")
		r.archiveOneReading(folder, shared, shared+bin)
		r.view.Cluster.First, r.view.Cluster.Archive = testStart-10, view.Archive{Days: 2, Before: testStart - 10}
		r.takeMasks()
		r.start()
		if folder != "test" {
			_, err := r.client(0).ContinueHistory(t.Context(), api.Continuation{Cluster: folder})
			r.must(err)
		}
		want := func(gateway int, status string) {
			t.Helper()
			a, err := r.client(gateway).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: (shared + bin).Millis()})
			r.must(err)
			if a.Status != status {
				t.Errorf("in the folder %q the shared bin is %s, and not %s", folder, a.Status, status)
			}
		}
		want(0, api.Incomplete)
		for deadline := time.Now().Add(20 * time.Second); !r.hasFile("test/_owner/compared"); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the folders are never compared")
			}
		}
		want(0, api.Incomplete)
		masks, err := r.gateways[0].backend.masks(t.Context())
		for r.must(err); len(masks) > 0; masks = masks[1:] {
			r.mask("DELETE", masks[0])
		}
		r.start()
		want(1, api.OK)
	}
}

func (r *harness) hasFile(name string) bool {
	return r.files.ReadAt(r.t.Context(), name, nil, 0) == nil
}
