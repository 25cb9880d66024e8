package coordinator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestALeaderThatHearsOnlyCoordinatorsHandsOverEverMoreSlowly(t *testing.T) {
	var r reach
	handOvers := func(from view.Role) (at []int) {
		for second := 1; second <= 80; second++ {
			if r.observe(&wire.Heartbeat{Node: &view.Node{Role: from}}); r.pass(time.Second) {
				at = append(at, second)
			}
		}
		return at
	}
	if at := handOvers(view.Coordinator); !slices.Equal(at, []int{10, 30, 70}) {
		t.Errorf("it hands over after %v s", at)
	}
	if at := handOvers(view.Station); at != nil {
		t.Errorf("it hears a station, and hands over after %v s", at)
	}
}

func TestALeaderThatNoNodeReachesLetsAnotherLead(t *testing.T) {
	long.Waits(t, "the leader first waits for nodes")
	r := newRealCluster(t, 3)
	r.bootstrap()
	first := r.leader()
	for name, stop := range r.stops {
		if !slices.Contains(coordinatorNames, name) {
			stop()
		}
	}
	r.await("another leader", func() bool {
		time.Sleep(100 * time.Millisecond)
		status, err := r.client.Status(t.Context())
		return err == nil && status.Leader != first
	})
}

func TestALeaderThatNoGatewayReachesLetsAnotherLead(t *testing.T) {
	long.Waits(t, "a write waits for another leader")
	known.Bug(t, "unreachable-leader")
	r := newRealCluster(t, 3)
	r.bootstrap()
	cut := r.hosts[r.leader()]
	r.client.HTTP.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == cut {
			return nil, errors.New("the port is cut")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	_, err := r.client.PutQuery(t.Context(), new(testQuery("q")))
	must(t, err)
}
