package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/limits"
)

func TestWaitingForADrainEndsInAnErrorIfTheStationStaysSilent(t *testing.T) {
	silent := api.NodeStatus{Name: "station-1", Role: "station", Draining: true, SilentMS: 2 * drainSilence.Milliseconds()}
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.ClusterStatus{Leader: "coordinator-0", Nodes: []api.NodeStatus{silent}})
	}))
	defer gateway.Close()
	apiClient, err := client.New(client.Options{API: []string{gateway.URL}})
	check(t, err)

	drain := drainCommand{Node: silent.Name}
	if err := drain.awaitDrained(t.Context(), apiClient); err == nil || !strings.Contains(err.Error(), "is silent") {
		t.Errorf("the wait ends with %v", err)
	}
}

// A new leader counts a node's silence from the start of its term, and a change of the coordinators brings one.
func TestForgettingOutlastsAChangeOfLeader(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	silent, changed, forgotten := time.Minute, false, false
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodDelete && !changed {
			silent, changed = 0, true
		}
		switch {
		case r.Method != http.MethodDelete:
			json.NewEncoder(w).Encode(api.ClusterStatus{Leader: "coordinator-0", Nodes: []api.NodeStatus{{Name: "gateway-1", SilentMS: silent.Milliseconds()}}})
			silent += time.Second
		case silent <= limits.NodeTimeout:
			http.Error(w, "it may still be running", http.StatusConflict)
		default:
			forgotten = true
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer gateway.Close()
	apiClient, err := client.New(client.Options{API: []string{gateway.URL}})
	check(t, err)

	check(t, (&forgetCommand{Node: "gateway-1"}).Run(t.Context(), apiClient))
	mu.Lock()
	defer mu.Unlock()
	if !forgotten {
		t.Error("it is not forgotten")
	}
}
