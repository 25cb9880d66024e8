package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

func TestWaitingForADrainEndsInAnErrorIfTheStationStaysSilent(t *testing.T) {
	silent := api.NodeStatus{Name: "station-1", Role: "station", Draining: true, SilentMS: 2 * drainSilence.Milliseconds()}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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
