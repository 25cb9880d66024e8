package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestAMachineWithAMergerOrAGatewayNeedsANamedStoreBeyondLoopback(t *testing.T) {
	for _, test := range []struct {
		host, coordinator, store, mergerFlags string
		mergers, gateways                     int
		refused                               bool
	}{
		{host: "a", coordinator: "a", mergers: 1, refused: true},
		{host: "10.0.0.2", coordinator: "10.0.0.1", gateways: 1, refused: true},
		{host: "127.0.0.1", coordinator: "a", gateways: 1, refused: true},
		{host: "a", coordinator: "a", mergers: 1, gateways: 1, mergerFlags: "--history-store /mnt", refused: true},
		{host: "a", coordinator: "a", mergers: 1, mergerFlags: "--history-store /mnt"},
		{host: "a", coordinator: "a", mergers: 1, store: "s3://traffic"},
		{host: "a", coordinator: "a"},
		{host: "localhost", coordinator: "127.0.0.2", mergers: 1},
	} {
		c := machineCommand{NodeFlags: map[string]string{"merger": test.mergerFlags}}
		c.Mergers, c.Gateways, c.HistoryStore = test.mergers, test.gateways, test.store
		if err := c.checkStore(&cluster.Part{Host: test.host, Coordinators: []string{test.coordinator}}); (err != nil) != test.refused {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestARemovalThatWouldLeaveTooFewNodesIsRefusedBeforeItsFirstStep(t *testing.T) {
	on := func(machine, roles string) (nodes []api.NodeStatus) {
		for role := range strings.FieldsSeq(roles) {
			nodes = append(nodes, api.NodeStatus{Name: role, Role: role, Machine: machine, Alive: true})
		}
		return nodes
	}
	for others, refused := range map[string]bool{"station station station gateway": false, "station station gateway": true, "station station station": true} {
		var begun atomic.Bool
		gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				json.NewEncoder(w).Encode(api.ClusterStatus{Leader: "coordinator-0", Nodes: append(on("a", "coordinator station gateway"), on("b", others)...)})
			} else if r.Method != http.MethodGet {
				begun.Store(true)
				http.Error(w, "this is far enough", http.StatusConflict)
			}
		}))
		defer gateway.Close()
		apiClient, err := client.New(client.Options{API: []string{gateway.URL}})
		check(t, err)
		if err := (&machineRemoveCommand{Hosts: []string{"a"}}).Run(t.Context(), apiClient); err == nil || begun.Load() == refused {
			t.Errorf("with %s left, the first step is taken: %v; %v", others, begun.Load(), err)
		}
	}
}

func TestANewCoordinatorIsExpectedAtThePortsOfTheOthers(t *testing.T) {
	others := []api.Coordinator{{CoordinatorPlace: api.CoordinatorPlace{Address: "a:8400", EtcdAddress: "a:8402"}}}
	if port, etcdPort := usualPorts(others); port != "8400" || etcdPort != "8402" {
		t.Errorf("it is expected at %s and %s", port, etcdPort)
	}
}
