package control

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestCoordinatorsAreNotOrderedToResumeBesideOneThatLeads(t *testing.T) {
	var leads, ordered atomic.Bool
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != Path || !leads.Load() {
			w.WriteHeader(http.StatusConflict)
			return
		}
		cbor.NewEncoder(w).Encode(&Reply{})
	}))
	defer first.Close()
	waiting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == ResumePath {
			ordered.Store(true)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer waiting.Close()
	client := NewClient(waiting.URL, first.URL)

	leads.Store(true)
	if err := client.Resume(t.Context()); !errors.Is(err, ErrConflict) || ordered.Load() {
		t.Errorf("beside a leader, the order gets %v", err)
	}
	leads.Store(false)
	if err := client.Resume(t.Context()); err != nil || !ordered.Load() {
		t.Errorf("without a leader, the order gets %v", err)
	}
}
