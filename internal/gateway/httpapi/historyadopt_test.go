package httpapi

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// newMaskingHarness has a leader that takes masks.
func newMaskingHarness(t *testing.T) *harness {
	r := newArchivingHarness(t)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arriving = func(in *control.Request) {
		if m := in.Mask; m != nil {
			g := view.Group{Masks: r.view.Groups[m.Group].Masks.With(m.Seconds, !m.Undo)}
			r.commit(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{m.Group: g}}})
		}
	}
	return r
}

func (r *harness) mask(method string, m api.Mask) {
	if response := r.request(method, fmt.Sprintf("/v1/groups/%d/mask?from_ms=%d&to_ms=%d", m.Group, m.FromMS, m.ToMS), ""); response.StatusCode != http.StatusNoContent {
		r.t.Fatal(r.text(response))
	}
}

func TestAnAdoptedMaskHidesOnlyItsGroupAndCanBeUndone(t *testing.T) {
	end := testStart - 60
	for group, want := range []string{api.Incomplete, api.OK} { // Group 0 has all the cells.
		r := newMaskingHarness(t)
		r.archiveOneReading("old", end-60, end)
		mask := api.Mask{Group: group, Span: api.Span{FromMS: (end - 1).Millis(), ToMS: end.Millis()}}
		done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true, Masks: []api.Mask{mask}})
		r.must(err)
		ask := func() string {
			a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: end.Millis()})
			r.must(err)
			return a.Status
		}
		if got := ask(); got != want || len(done.LeftOut) > 0 {
			t.Errorf("with group %d masked it is %s, after %+v", group, got, done)
		}
		if r.mask("DELETE", mask); ask() != api.OK {
			t.Errorf("without the mask of group %d it is %s", group, ask())
		}
	}
}

func TestWhatAStoredMaskWithoutAGroupHidesIsLeftOutAndCounted(t *testing.T) {
	r, end := newMaskingHarness(t), testStart-60
	r.archiveOneReading("old", end-60, end)
	r.must(r.files.Write(t.Context(), fmt.Sprintf("old/_masked/s%d-%d", end-1, end-1), nil))
	done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true})
	if r.must(err); len(done.LeftOut) != 1 || done.LeftOut[0].Reason != api.OmittedMasked || done.LeftOut[0].Readings != 1 {
		t.Errorf("%+v", done)
	}
}

func TestAMaskIsInTheStoreWhenItIsAcknowledged(t *testing.T) {
	r, mask := newMaskingHarness(t), api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}}
	r.mask("PUT", mask)
	stored, err := (&history.History{Store: &r.files, Cluster: "test"}).StoredMasks(t.Context())
	if r.must(err); !slices.Equal(stored, []history.StoredMask{{Mask: mask, Changes: 1}}) {
		t.Errorf("the store has %v", stored)
	}
}

func TestAMaskThatOnlyTheStoreHasOutlastsASnapshotOfTheWholeCluster(t *testing.T) {
	r, kept := newMaskingHarness(t), api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}}
	r.mask("PUT", kept)
	r.mu.Lock()
	r.commit(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{2: {}}}}) // as it was before any mask
	r.mu.Unlock()
	r.mask("PUT", api.Mask{Group: 1, Span: kept.Span}) // or the store would be told only after some seconds
	stored, err := (&history.History{Store: &r.files, Cluster: "test"}).StoredMasks(t.Context())
	if r.must(err); !slices.Contains(stored, history.StoredMask{Mask: kept, Changes: 1}) {
		t.Errorf("nobody has lifted %v, and the store has %v", kept, stored)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if masks := control.MasksOf(&r.view); !slices.Contains(masks, kept) {
		t.Errorf("the coordinators have %v", masks)
	}
}

func TestAMaskThatWasLiftedStaysSoThoughTheStoreStillHasIt(t *testing.T) {
	r, lifted := newMaskingHarness(t), api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}}
	kept := &history.History{Store: &r.files, Cluster: "test"}
	r.mask("PUT", lifted)
	backup, err := kept.StoredMasks(t.Context())
	r.must(err)
	r.mask("DELETE", lifted)
	r.must(kept.ReplaceMasks(t.Context(), nil, backup))
	r.mask("PUT", api.Mask{Group: 1, Span: lifted.Span})
	stored, err := kept.StoredMasks(t.Context())
	if r.must(err); len(stored) != 1 || stored[0].Group != 1 {
		t.Errorf("the store has %v", stored)
	}
}

func TestAStoreThatIsPutBackGetsTheLaterMasksAgain(t *testing.T) {
	long.Waits(t, "a gateway looks at the masks every five seconds")
	t.Parallel()
	r := newMaskingHarness(t)
	r.mask("PUT", api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}})
	h := newHistoryHandlers(t.Context(), r.gateways[0].backend, Options{History: &r.files})
	h.compareMasksEvery = 0
	go h.keepStoringMasks()
	h.storeMasksNow(t.Context())
	r.files.Lose()
	for deadline := time.Now().Add(20 * time.Second); len(r.files.Files()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the store stays without the mask")
		}
	}
}

// This leader takes no masks, so the gateway never gets to set it again.
func TestWhatOnlyTheStoreMasksIsHiddenFromTheStart(t *testing.T) {
	r := newHarness(t, 0)
	bin := reading.Second(r.view.City.HistoryBinS)
	start := testStart - 2*bin
	r.view.Cluster.First, r.view.Cluster.Archive = start, view.Archive{Days: 2, Before: testStart}
	r.view.Groups = map[city.StationID]view.Group{0: {}}
	kept := &history.History{Store: &r.files, Cluster: "test"}
	r.must(kept.ReplaceMasks(t.Context(), nil, []history.StoredMask{{Mask: api.Mask{Span: api.Span{FromMS: start.Millis(), ToMS: (start + 1).Millis()}}, Changes: 1}}))
	r.start()
	r.archiveOneReading("test", start, start+2*bin)
	key := r.registerHeir()
	r.must(kept.Write(t.Context(), []history.Bin{history.Row{Start: start, Due: start}.Bin("q", key, bin, 0), history.Row{Start: start + bin, Due: start + bin}.Bin("q", key, bin, 0)}))
	var past api.History
	r.must(json.Unmarshal([]byte(r.text(r.request("GET", fmt.Sprintf("/v1/queries/q/history?from_ms=%d&to_ms=%d&step_s=%d", start.Millis(), testStart.Millis(), bin), ""))), &past))
	if len(past.Answers) != 2 || past.Answers[0].Status != api.Incomplete || past.Answers[1].Status == api.Incomplete {
		t.Errorf("history has %+v", past)
	}
	a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: int(bin), EndMS: (start + bin).Millis()})
	if r.must(err); a.Status != api.Incomplete {
		t.Errorf("the archive has %+v", a)
	}
}

func TestWhatOnlyTheStoreMasksIsNotCountedByTheMergersWhileTheStoreIsAway(t *testing.T) {
	known.Bug(t, "a-snapshot-lifts-later-masks")
	r, end := newHarness(t, 0), testStart-400
	r.view.Groups = map[city.StationID]view.Group{0: {}}
	kept := &history.History{Store: &r.files, Cluster: "test"}
	r.must(kept.ReplaceMasks(t.Context(), nil, []history.StoredMask{{Mask: api.Mask{Span: api.Span{FromMS: (end - 60).Millis(), ToMS: end.Millis()}}, Changes: 1}}))
	r.files.Hung.Store(true)
	r.start()
	r.answerFromStations(-400, 1234)
	a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 60, EndMS: end.Millis()})
	if r.must(err); a.Status != api.Incomplete {
		t.Errorf("the masked minute is %s", a.Status)
	}
}

func TestAnOverlapIsAdoptedUpToTheNewClustersFirstReading(t *testing.T) {
	r := newHarness(t, 0)
	first, end := testStart-300, testStart-60
	r.view.Cluster.First, r.view.Cluster.Archive = first, view.Archive{Days: 2, Before: end}
	r.start()
	r.archiveOneReading("test", first, first+100)
	r.archiveOneReading("test", first+100, end)
	r.archiveOneReading("old", first-30, first+99)
	r.archiveOneReading("old", first+99, first+100) // Both have a reading of this second.
	for range 2 {
		done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true})
		r.must(err)
		a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 240, EndMS: end.Millis()})
		if r.must(err); a.Count != 3 || len(done.LeftOut) != 1 || done.LeftOut[0].Readings != 1 {
			t.Errorf("the count is %d after %+v", a.Count, done)
		}
	}
}

// newOverlappingHarness has a cluster that began three bins ago, and got its first reading in the second. Cluster "old" had one in the first.
func newOverlappingHarness(t *testing.T) (r *harness, first, bin reading.Second) {
	r = newHarness(t, 0)
	bin = reading.Second(r.view.City.HistoryBinS)
	first = testStart - 3*bin
	r.view.Cluster.First, r.view.Cluster.Archive = first, view.Archive{Days: 2, Before: testStart}
	r.view.Cluster.City.RetentionS = 3600
	r.start()
	r.archiveOneReading("test", first, first+2*bin)
	r.archiveOneReading("old", first, first+bin)
	return r, first, bin
}

// registerHeir makes the query "q", as of the test's start.
func (r *harness) registerHeir() (key uint64) {
	r.must(errorOf(r.client(0).PutQuery(r.t.Context(), "q", someQuery())))
	r.mu.Lock()
	q := *r.view.Queries["q"]
	q.Key, q.Created = q.Key+1, testStart.Millis()
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"q": &q}}})
	r.mu.Unlock()
	return q.Key
}

func TestNoBinIsAdoptedOfATimeInWhichTheNewClusterSavedReadings(t *testing.T) {
	r, first, bin := newOverlappingHarness(t)
	r.registerHeir()
	old := history.History{Store: &r.files, Cluster: "old"}
	for start := first - bin; start < first+2*bin; start += bin {
		r.must(old.Write(t.Context(), []history.Bin{history.Row{Start: start, Due: start}.Bin("q", 7, bin, 0)}))
	}
	for range 2 { // The first makes the cluster seem to have the old one's reading.
		done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true, Queries: []api.AdoptedQuery{{Query: "q", Generation: 7}}})
		if r.must(err); done.Bins != 2 {
			t.Errorf("%+v", done)
		}
	}
}

func TestAShortWindowInAnAdoptedOverlapHasItsReadings(t *testing.T) {
	r, first, bin := newOverlappingHarness(t)
	r.must(errorOf(r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true})))
	r.answerFromStations(int(first+bin-testStart), 1234)
	a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: (first + bin).Millis()})
	if r.must(err); len(a.Values) != 1 || a.Values[0].SpeedMPS != 9 {
		t.Errorf("%+v", a)
	}
}

func TestBinsAreAdoptedOnceTheNewClusterIsIdleAgain(t *testing.T) {
	r, first, bin := newOverlappingHarness(t)
	own := archive.Archive{Store: &r.files, Cluster: "test", City: r.view.City}
	for _, b := range past.Blocks(own.City, first+2*bin, testStart, nil) {
		r.must(own.Write(t.Context(), b))
	}
	r.registerHeir()
	old := history.History{Store: &r.files, Cluster: "old"}
	r.must(old.Write(t.Context(), []history.Bin{history.Row{Start: first + 2*bin, Due: first + 2*bin}.Bin("q", 7, bin, 0)}))
	done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Queries: []api.AdoptedQuery{{Query: "q", Generation: 7}}})
	if r.must(err); done.Bins != 1 {
		t.Errorf("%+v", done)
	}
}

// adoptABinWithAReading adopts the one that cluster "old", which kept no archive, has for a time in which this one was idle.
func adoptABinWithAReading(t *testing.T) (r *harness, start, end reading.Second) {
	r = newHarness(t, 0)
	bin := reading.Second(r.view.City.HistoryBinS)
	first := testStart - 3*bin
	r.view.Cluster.First, r.view.Cluster.Archive = first, view.Archive{Days: 2, Before: testStart}
	r.view.Cluster.City.RetentionS = 3600
	r.start()
	own := archive.Archive{Store: &r.files, Cluster: "test", City: r.view.City}
	for _, b := range past.Blocks(own.City, first, testStart, nil) {
		r.must(own.Write(t.Context(), b))
	}
	r.registerHeir()
	row := history.Row{Start: first + bin, Due: first + bin}.Bin("q", 7, bin, 0)
	row.Count = 1
	r.must((&history.History{Store: &r.files, Cluster: "old"}).Write(t.Context(), []history.Bin{row}))
	done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Queries: []api.AdoptedQuery{{Query: "q", Generation: 7}}})
	if r.must(err); done.Bins != 1 {
		t.Fatalf("%+v", done)
	}
	return r, first + bin, first + 2*bin
}

func TestAWindowIsIncompleteWhereOnlyAdoptedBinsHaveItsReadings(t *testing.T) {
	r, _, end := adoptABinWithAReading(t)
	for _, window := range []int{20, 200} { // from the stations, and from the archive
		if window == 20 {
			r.answerFromStations(int(end+10-testStart), 1234)
		}
		a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: window, EndMS: (end + 10).Millis()})
		if r.must(err); a.Status != api.Incomplete || math.Abs(a.Covered-10/float64(window)) > 1e-9 {
			t.Errorf("%+v", a)
		}
	}
}
