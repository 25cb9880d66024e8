package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/platform/node"
)

func (n *testNode) renew(source string) (outcome lease.Outcome) {
	n.Do(func(now node.Now) { outcome = n.RenewLease(now, lease.Whole(source)) })
	return outcome
}

// keepLease renews one at a station until that declines, and then at another.
func (c *cluster) keepLease(at, other *testNode) {
	c.Every(lease.RenewEvery, func() {
		if at.renew("source-buses") != lease.Taken {
			at, other = other, at
			at.renew("source-buses")
		}
	})
	c.Run(10 * sec)
}

func TestAChangeOfLeaderCallsNoSourceSilentButALongLackOfOneDoes(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.keepLease(c.nodes[3], c.nodes[4])
	c.Host(coordinatorName).Kill()
	c.Run(6 * sec)
	c.startCoordinator()
	c.Run(15 * sec)
	c.expectNamed(-1, false, c.first+2, c.Second()-2)

	c.Host(coordinatorName).Kill()
	c.Run(11 * sec)
	from := c.Second()
	c.Run(10 * sec)
	c.expectNamed(-1, true, from, c.Second()-2)
}

func TestALeaseOutlastsTheCutOfItsStationFromTheCoordinators(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < sec; phase += 200 * ms {
		c := newRing(t, 1)
		at := c.nodes[3]
		c.keepLease(at, c.nodes[4])
		c.runTo(phase)
		c.Impair(func(from, to string) bool {
			return from == at.Name && to == coordinatorName || from == coordinatorName && to == at.Name
		}, sim.Conditions{Loses: 1})
		c.Run(10 * sec)
		c.expectNamed(-1, false, c.first+2, c.Second()-2)
	}
}

func TestASourceIsToldIfTheClusterHasNoRoomForIt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for i := range lease.MaxSources {
		c.nodes[3].renew(fmt.Sprint("source-", i))
	}
	c.Run(5 * sec)
	if known, further := c.nodes[4].renew("source-7"), c.nodes[4].renew("source-buses"); known != lease.Taken || further != lease.NoRoom {
		t.Errorf("a known source gets %v, and a further one %v", known, further)
	}
}

func TestOneTokenFillsNeitherAHeartbeatNorTheListOfSources(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	renew := func(token, source string) (outcome lease.Outcome) {
		r := lease.Whole(source)
		r.Token = token
		c.nodes[3].Do(func(now node.Now) { outcome = c.nodes[3].RenewLease(now, r) })
		return outcome
	}
	c.Run(2 * sec)
	for i := range maxRenewals {
		renew("car", fmt.Sprint("source-", i))
	}
	if got := renew("buses", "source-buses"); got != lease.Taken {
		t.Errorf("in the same heartbeat another token gets %v", got)
	}
	c.Run(5 * sec)
	if own, other := renew("car", "source-car"), renew("trams", "source-trams"); own != lease.NoRoom || other != lease.Taken {
		t.Errorf("the token then gets %v, and another %v", own, other)
	}
	if all := c.nodes[3].view.Cluster.Sources; len(all) != lease.MaxSources/2+1 {
		t.Errorf("there are %d sources", len(all))
	}
}

// finalize raises the ring's cluster version, with a change of leader.
func (c *cluster) finalize() {
	c.Host(coordinatorName).Kill()
	term, rows := c.store.Elect()
	stored, _ := state.Load(rows)
	b := stored.NewBatch()
	b.Cluster = new(stored.View.Cluster)
	b.Cluster.Version = version.Second
	if err := term.Commit(b.Rows()); err != nil {
		c.Fatal(err)
	}
	c.startCoordinator()
	c.Run(10 * sec)
}

// Cluster version 9 took any token, so the programs that share such a source may each have their own.
func TestASourceThatSeveralTokensSharedBeforeAnUpgradeIsNotSilentAfterIt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for part, token := range []string{"first", "second"} {
		r := lease.Renewal{Source: "source-topic", Parts: []int{part}, Of: 2, Token: token}
		c.Every(lease.RenewEvery, func() { c.nodes[3].Do(func(now node.Now) { c.nodes[3].RenewLease(now, r) }) })
	}
	c.Run(15 * sec)
	c.finalize()
	c.Run(10 * sec)
	c.expectNamed(-1, false, c.first+2, c.Second()-2)
}

func TestNoOtherTokenCanHideThatASourceHasDied(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.finalize()
	renew := func(token string) (outcome lease.Outcome) {
		r := lease.Whole("source-buses")
		r.Token = token
		c.nodes[3].Do(func(now node.Now) { outcome = c.nodes[3].RenewLease(now, r) })
		return outcome
	}
	keepRenewing := func(token string, want lease.Outcome, silent bool) {
		t.Helper()
		from := c.Second() + 6
		for range 24 {
			if got := renew(token); got != want && c.Second() >= from {
				t.Fatalf("a renewal with the token %q gets %v", token, got)
			}
			c.Run(lease.RenewEvery)
		}
		c.expectNamed(-1, silent, from, c.Second()-2)
	}
	c.Run(3 * sec)
	renew("buses")
	keepRenewing("trams", lease.NotOwner, true) // from before any station knows the owner
	keepRenewing("buses", lease.Taken, false)
	keepRenewing("trams", lease.NotOwner, true)
	keepRenewing("", lease.Taken, false)
}
