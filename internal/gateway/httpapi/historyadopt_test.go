package httpapi

import (
	"net/http"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAnAdoptionAppliesTheMasksThatItIsGiven(t *testing.T) {
	r := newArchivingHarness(t)
	r.archiveOneReading("old", testStart-120, testStart-60)
	mask := api.Span{FromMS: (testStart - 61).Millis(), ToMS: (testStart - 60).Millis()}
	done, err := r.client(0).Adopt(t.Context(), api.Adoption{Cluster: "old", Archive: true, Masked: []api.Span{mask}})
	if r.must(err); !slices.Equal(done.LeftOut, api.Omissions{{Reason: api.OmittedMasked, Span: mask, Readings: 1}}) {
		t.Errorf("%+v", done)
	}
}

func TestAMaskIsInTheStoreWhenItIsAcknowledged(t *testing.T) {
	r := newHarness(t, 1)
	r.mu.Lock()
	r.arriving = func(in *control.Request) {
		if in.Mask != nil {
			masked := view.Group{Masks: view.Masks{}.With(in.Mask.Seconds, true)}
			r.commit(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: masked}}})
		}
	}
	r.mu.Unlock()
	if response := r.request("PUT", "/v1/groups/0/mask?from_ms=5000&to_ms=9000", ""); response.StatusCode != http.StatusNoContent {
		t.Fatal(r.text(response))
	}
	stored, err := (&history.History{Store: &r.files, Cluster: "test"}).AllMasks(t.Context())
	if r.must(err); len(stored) != 1 || stored[0] != (view.Span{From: 5, Through: 8}) {
		t.Errorf("the store has %v", stored)
	}
}
