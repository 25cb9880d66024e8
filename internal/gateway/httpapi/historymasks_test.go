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
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// newMaskingHarness has a leader that takes masks.
func newMaskingHarness(t *testing.T) *harness {
	r := newArchivingHarness(t)
	r.takeMasks()
	return r
}

func (r *harness) takeMasks() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arriving = func(in *control.Request) {
		if m := in.Mask; m != nil {
			g := view.Group{Masks: r.view.Groups[m.Group].Masks.With(m.Seconds, !m.Undo)}
			r.commit(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{m.Group: g}}})
		}
	}
}

func (r *harness) mask(method string, m api.Mask) {
	if response := r.request(method, fmt.Sprintf("/v1/groups/%d/mask?from_ms=%d&to_ms=%d", m.Group, m.FromMS, m.ToMS), ""); response.StatusCode != http.StatusNoContent {
		r.t.Fatal(r.text(response))
	}
}

func TestAnEarlierClustersMaskHidesOnlyItsGroupAndCanBeUndone(t *testing.T) {
	end := testStart - 60
	for group, want := range []string{api.Incomplete, api.OK} { // Group 0 has all the cells.
		r := newMaskingHarness(t)
		r.archiveOneReading("old", end-60, end)
		mask := api.Mask{Group: group, Span: api.Span{FromMS: (end - 1).Millis(), ToMS: end.Millis()}}
		done, err := r.client(0).ContinueHistory(t.Context(), api.Continuation{Cluster: "old", Masks: []api.Mask{mask}})
		r.must(err)
		ask := func() string {
			a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: end.Millis()})
			r.must(err)
			return a.Status
		}
		if got := ask(); got != want {
			t.Errorf("with group %d masked it is %s, after %+v", group, got, done)
		}
		r.mask("DELETE", mask)
		if ask() != api.OK {
			t.Errorf("without the mask of group %d it is %s", group, ask())
		}
	}
}

func TestAMaskIsInTheStoreWhenItIsAcknowledged(t *testing.T) {
	r, mask := newMaskingHarness(t), api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}}
	r.mask("PUT", mask)
	stored, err := (&history.History{Store: &r.files, Cluster: "test"}).StoredMasks(t.Context())
	r.must(err)
	if !slices.Equal(stored, []history.StoredMask{{Mask: mask, Changes: 1}}) {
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
	r.must(err)
	if !slices.Contains(stored, history.StoredMask{Mask: kept, Changes: 1}) {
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
	r.must(err)
	if len(stored) != 1 || stored[0].Group != 1 {
		t.Errorf("the store has %v", stored)
	}
}

func TestAStoreThatIsPutBackGetsTheLaterMasksAgain(t *testing.T) {
	t.Parallel()
	r := newMaskingHarness(t)
	r.mask("PUT", api.Mask{Group: 2, Span: api.Span{FromMS: 5000, ToMS: 9000}})
	r.files.Lose()
	for deadline := time.Now().Add(20 * time.Second); !r.storesMasks(); time.Sleep(10 * time.Millisecond) {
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
	key := r.registerAtTheStart()
	r.must(kept.Write(t.Context(), []history.Bin{history.Row{Start: start, Arrival: start}.Bin("q", key, bin, 0), history.Row{Start: start + bin, Arrival: start + bin}.Bin("q", key, bin, 0)}))
	var past api.History
	r.must(json.Unmarshal([]byte(r.text(r.request("GET", fmt.Sprintf("/v1/queries/q/history?from_ms=%d&to_ms=%d&step_s=%d", start.Millis(), testStart.Millis(), bin), ""))), &past))
	if len(past.Answers) != 2 || past.Answers[0].Status != api.Incomplete || past.Answers[1].Status == api.Incomplete {
		t.Errorf("history has %+v", past)
	}
	a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: int(bin), EndMS: (start + bin).Millis()})
	r.must(err)
	if a.Status != api.Incomplete {
		t.Errorf("the archive has %+v", a)
	}
}

// registerAtTheStart makes the query "q", as of the test's start.
func (r *harness) registerAtTheStart() (key uint64) {
	r.must(errorOf(r.client(0).PutQuery(r.t.Context(), "q", someQuery())))
	r.mu.Lock()
	q := *r.view.Queries["q"]
	q.Key, q.Created = q.Key+1, testStart.Millis()
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"q": &q}}})
	r.mu.Unlock()
	return q.Key
}

func TestAWindowIsIncompleteWhereOnlyAdoptedBinsHaveItsReadings(t *testing.T) {
	r := newHarness(t, 0)
	bin := reading.Second(r.view.City.HistoryBinS)
	first, end := testStart-3*bin, testStart-bin
	r.view.Cluster.First, r.view.Cluster.Archive = first, view.Archive{Days: 2, Before: testStart}
	r.view.Cluster.City.RetentionS = 3600
	r.view.Cluster.Adopted.Foreign = []view.SecondRange{{From: end - bin, Through: end - 1}}
	r.start()
	own := archive.Archive{Store: &r.files, Cluster: "test", City: r.view.City}
	for _, b := range past.Blocks(own.City, first, testStart, nil) {
		r.must(own.Write(t.Context(), b))
	}
	for _, window := range []int{20, 200} { // from the stations, and from the archive
		if window == 20 {
			r.answerFromStations(int(end+10-testStart), 1234)
		}
		a, err := r.client(0).Ask(t.Context(), api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: window, EndMS: (end + 10).Millis()})
		r.must(err)
		if a.Status != api.Incomplete || math.Abs(a.Covered-10/float64(window)) > 1e-9 {
			t.Errorf("%+v", a)
		}
	}
}

func TestAMoveThatOnlyTheStoreKnowsOutlastsASnapshotOfTheWholeCluster(t *testing.T) {
	r := newHarness(t, 0)
	r.view.Cluster.MasksUnsure = testStart
	later := r.view.Cluster
	later.Succession = view.Succession{Earlier: []view.EarlierFolder{{Cluster: "old", Until: 5}}, Move: view.SecondRange{From: 7, Through: 9}}
	r.must(succession.Describe(t.Context(), &r.files, &later))
	r.start()
	for deadline := time.Now().Add(20 * time.Second); r.masksUnsure(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the masks stay unsure")
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if got := r.view.Cluster.MovedBy(); got != 10 {
		t.Errorf("the senders have moved by %d", got)
	}
}

func (r *harness) masksUnsure() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.view.Cluster.MasksUnsure != 0
}
