package cluster

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAMachineOfOneCoordinatorStopsAtItsRemovalButWaitsToBeAddedAgain(t *testing.T) {
	t.Parallel()
	const healthyAt = 2 // It starts removed, is added, and is removed again.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var asked atomic.Int32
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if n := asked.Add(1); n > healthyAt+1 {
			stop()
		} else if n != healthyAt {
			http.Error(w, quorum.Removed, http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	const name = "coordinator-0"
	c := &Cluster{
		healthClient: server.Client(), nodes: []Node{{Name: name, Role: view.Coordinator, HTTP: server.URL}}, children: map[string]*child{name: {}},
	}
	c.awaitRemoval(ctx, slog.New(slog.DiscardHandler))
	if asked.Load() != healthyAt+1 {
		t.Errorf("it stopped after %d questions", asked.Load())
	}
}
