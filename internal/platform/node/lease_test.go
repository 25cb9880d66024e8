package node

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// startStation returns one of five stations, with a view at revision 5 and no lease.
func startStation() *diskNode {
	n := startOn(memdisk.New(1), view.Station, 1)
	n.admit(5, 5)
	n.now.Wall = 1_800_000_000_000
	return n
}

func (n *diskNode) stamp() wire.Stamp {
	return wire.Stamp{Mono: n.now.Mono.Milliseconds(), Wall: n.now.Wall}
}

func TestACoordinatorsLeaseNeedsItsRevisionAndEndsByEitherClock(t *testing.T) {
	n := startStation()
	n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Lease: &wire.Lease{From: n.stamp(), Revision: 6}})
	if n.Leased(n.now, 0, 0) {
		t.Error("a view that may lack a replacement gives a lease")
	}
	n.apply(&view.Update{Since: 5, Revision: 6})
	later := Now{Mono: n.now.Mono + limits.LogLease, Wall: n.now.Wall}
	afterSuspension := Now{Mono: n.now.Mono, Wall: n.now.Wall + limits.LogLease.Milliseconds()}
	if !n.Leased(n.now, 0, 0) || n.Leased(later, 0, 0) || n.Leased(afterSuspension, 0, 0) {
		t.Errorf("%+v", n.leases)
	}
}

func TestHalfOfTheGrantorsGiveALeaseOnOneLog(t *testing.T) {
	n := startStation()
	for i, grantor := range []string{"station-1", "station-1", "station-77", "station-2"} {
		if n.Leased(n.now, 0, 0) {
			t.Fatalf("leased after %d grants", i)
		}
		n.Receive(n.now, grantor, &wire.LeaseGrant{From: n.stamp(), To: n.view.Nodes[grantor].Place()})
	}
	if !n.Leased(n.now, 0, 0) || n.Leased(n.now, 1, 0) || n.Leased(n.now, 0, 9) {
		t.Errorf("%+v", n.leases)
	}
}

func TestGrantorsThatMayBeOldCopiesGiveALeaseOnlyIfNoneIsLeftThatMayRefuse(t *testing.T) {
	for restarted, needed := range map[bool]int{false: 5, true: 4} {
		n := startStation()
		n.view.Offline = restarted
		n.Leased(n.now, 0, 0)
		n.Receive(n.now, "station-1", &wire.LogsReply{Grantors: &wire.KnownGrantors{Revision: 5}})
		for id := range city.StationID(5) { // The first is the leader's own.
			if id > 0 {
				n.Receive(n.now, id.Name(), &wire.LeaseGrant{From: n.stamp(), To: n.view.Nodes[id.Name()].Place(), Offline: true})
			}
			if grants := int(id) + 1; n.Leased(n.now, 0, 0) != (grants >= needed) {
				t.Errorf("with %d grants of 5, and a leader that has restarted: %v", grants, restarted)
			}
		}
	}
}

func TestALeaderThatMayBeAnOldCopyAlsoCountsTheGrantorsOfAnotherMember(t *testing.T) {
	for _, c := range []struct {
		from     string
		revision int64
		joined   city.StationID
		leased   bool
	}{
		{"station-1", 6, 1, true}, {"station-1", 6, 2, false}, {"station-1", 4, 2, true}, {"station-4", 5, 0, false},
	} {
		n := startStation()
		n.view.Offline = true
		n.Leased(n.now, 0, 0)
		for _, grantor := range []string{"station-1", "station-2", "station-3"} {
			n.Receive(n.now, grantor, &wire.LeaseGrant{From: n.stamp(), To: n.view.Nodes[grantor].Place()})
		}
		known := &wire.KnownGrantors{Revision: c.revision, All: n.grantorsOf(0)}
		for id := range c.joined {
			known.All = append(known.All, wire.Grantor{Station: 5 + id})
		}
		if n.Receive(n.now, c.from, &wire.LogsReply{Grantors: known}); n.Leased(n.now, 0, 0) != c.leased {
			t.Errorf("%+v", c)
		}
	}
}

func TestAStationGrantsNoLeaseOnALogThatItKnowsToBeGivenUp(t *testing.T) {
	n := startStation()
	u := &view.Update{Since: 5, Revision: 6}
	u.Groups.Put = map[city.StationID]view.Group{1: {GivenUp: true}, 2: {Epoch: 40}}
	n.apply(u)
	for group, want := range []bool{true, false, false} {
		if got := n.grantLease(n.now, &wire.LeaseRequest{Group: city.StationID(group)}); got != want {
			t.Errorf("group %d: granted: %v", group, got)
		}
	}
	if n.pass(limits.LogLease - time.Second); len(n.leases.grantedTo(n.now)) != 1 {
		t.Error("it does not report the lease that it has granted")
	}
}

func TestAProcessWhoseNameALaterOneHasTakenGetsNoGrant(t *testing.T) {
	n := startStation()
	n.view.Nodes["station-1"] = view.Node{Run: 7, Incarnation: 20}
	for request, want := range map[wire.LeaseRequest]bool{
		{Run: 3, Incarnation: 10}: true, {Run: 7, Incarnation: 10}: false, {Run: 9, Incarnation: 30}: false, {Run: 9}: false,
	} {
		if n.isSuperseded("station-1", &request) != want {
			t.Errorf("%+v is superseded: %v", request, !want)
		}
	}
}

func TestAGrantCountsOnlyFromThePlaceThatTheLeadersViewLists(t *testing.T) {
	n := startStation()
	if n.grantLease(n.now, &wire.LeaseRequest{To: view.Place{Machine: "another"}}) {
		t.Error("it grants in the name of a process elsewhere")
	}
	n.Leased(n.now, 0, 0)
	for _, grantor := range []string{"station-1", "station-2"} {
		n.Receive(n.now, grantor, &wire.LeaseGrant{From: n.stamp(), To: n.view.Nodes[grantor].Place()})
	}
	leased := n.Leased(n.now, 0, 0)
	u := &view.Update{Since: 5, Revision: 6}
	u.Nodes.Put = map[string]view.Node{"station-1": {Name: "station-1", Role: view.Station, Station: 1, Machine: "another"}}
	if n.apply(u); !leased || n.Leased(n.now, 0, 0) {
		t.Errorf("%+v", n.leases)
	}
}

func TestAStationVouchesForAViewOnlyOnceItIsOnDisk(t *testing.T) {
	n := startStation()
	n.pass(3 * time.Second)
	u := &view.Update{Since: 5, Revision: 6}
	u.Groups.Put = map[city.StationID]view.Group{1: {GivenUp: true}}
	n.apply(u)
	before := n.syncedRevision()
	if n.pass(3 * time.Second); before != 5 || n.syncedRevision() != 6 {
		t.Errorf("%d, and then %d", before, n.syncedRevision())
	}
}
