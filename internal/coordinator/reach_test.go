package coordinator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestALeaderThatHearsOnlyCoordinatorsHandsOverEverMoreSlowly(t *testing.T) {
	var r reach
	handOvers := func(from view.Role) (at []int) {
		for second := 1; second <= 80; second++ {
			r.observe(&wire.Heartbeat{Node: &view.Node{Role: from}})
			if r.pass(time.Second) {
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

func TestALeaderThatIsCutOffFromSomeHandsOverEverMoreSlowlyUntilThatIsMended(t *testing.T) {
	var r reach
	handOvers := func(seconds int, cutOff bool) (at []int) {
		for second := 1; second <= seconds; second++ {
			if r.passCut(time.Second, cutOff) {
				at = append(at, second)
			}
		}
		return at
	}
	got := slices.Concat(handOvers(35, true), handOvers(5, false), handOvers(45, true), handOvers(70, false), handOvers(15, true))
	if !slices.Equal(got, []int{10, 30, 40, 10}) {
		t.Errorf("it hands over after %v s", got)
	}
}

func TestALeaderThatIsElectedAgainGoesOnWithItsHandOver(t *testing.T) {
	var r reach
	// Each term hears of the cut in its second second, and ends at the first try to hand over.
	term := func(seconds int) (triesAt int) {
		for second := 1; second <= seconds; second++ {
			if r.passInTerm(time.Duration(second)*time.Second, second > 1) {
				return second
			}
		}
		return 0
	}
	got := []int{term(7), term(60), term(60)}
	r.anotherLeads()
	got = append(got, term(60))
	if !slices.Equal(got, []int{0, 5, 2, 20}) {
		t.Errorf("it tries after %v s", got)
	}
}

// longestCutOff returns the most seconds in a row, of the next forty, for which the leader finds itself cut off.
func (w *simCluster) longestCutOff(eachSecond func()) (longest int) {
	inARow := 0
	for range 40 {
		eachSecond()
		w.Run(time.Second)
		w.leader.Do(func(now node.Now) {
			inARow++
			if !w.leader.coordinator.CutOff(now) {
				inARow = 0
			}
		})
		longest = max(longest, inARow)
	}
	return longest
}

func TestALeaderTellsNodesThatCannotReachItFromNodesThatAreDown(t *testing.T) {
	most := []string{"station-0", "station-1", "station-2", "station-3"}
	for name, c := range map[string]struct {
		cut, down []string
		handsOver bool
	}{
		"most stations are cut off": {cut: most, handsOver: true},
		"so are the coordinators":   {cut: slices.Concat(most, coordinatorNames[1:]), handsOver: true},
		"the mergers are cut off":   {cut: []string{"merger-0", "merger-1"}, handsOver: true},
		"a few are cut off":         {cut: []string{"station-0", "merger-0"}},
		"most nodes are down":       {down: slices.Concat(most, []string{"merger-0", "merger-1", "gateway-0", "coordinator-1"})},
	} {
		w := bootstrappedCluster(t, 6)
		w.cut(func(from, to string) bool {
			return from == w.leader.Name && slices.Contains(c.cut, to) || to == w.leader.Name && slices.Contains(c.cut, from)
		})
		for _, name := range c.down {
			w.kill(name)
		}
		if got := w.longestCutOff(func() {}); (time.Duration(got)*time.Second >= minUnreached) != c.handsOver {
			t.Errorf("%s: the leader is cut off for %d s in a row", name, got)
		}
	}
}

func TestCallsThatAreTurnedAwayCountOnlyWhileNoneReachesTheLeader(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	turnAway := func() { w.hosts["coordinator-1"].ask(control.Request{}) }
	if got := w.longestCutOff(func() { turnAway(); w.leader.ask(control.Request{}) }); got > 0 {
		t.Errorf("a leader that is called is cut off for %d s", got)
	}
	if got := w.longestCutOff(turnAway); time.Duration(got)*time.Second < minUnreached {
		t.Errorf("a leader that is not called is cut off for %d s", got)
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
