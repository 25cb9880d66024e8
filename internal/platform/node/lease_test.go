package node

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station is a node whose role does nothing.
type station struct {
	*Attached
	now Now
}

func (n *station) apply(u *view.Update) {
	n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Update: u})
}

// startStation returns one of five stations, with a view at revision 5 and no lease.
func startStation() *station {
	self, idle := view.Node{Name: "station-0", Role: view.Station, Run: 1}, &harness{}
	n := &station{Attach(idle, idle, self, "", []string{"leader"}), Now{Mono: time.Second, Wall: 1_800_000_000_000}}
	u := &view.Update{Revision: 5, Cluster: &view.Cluster{ID: "city", City: city.File{BBox: []float64{0, 0, 0.1, 0.1}}}}
	u.Nodes.Put, u.Groups.Put = map[string]view.Node{}, map[city.StationID]view.Group{}
	for id := range city.StationID(5) {
		u.Cluster.City.Stations = append(u.Cluster.City.Stations, city.Station{ID: id, Lon: float64(id) / 1e4, Lat: 0.05})
		u.Nodes.Put[id.Name()] = view.Node{Name: id.Name(), Role: view.Station, Station: id, Address: "10.0.0.1:10001", Run: 1 << 63}
		u.Groups.Put[id] = view.Group{Members: []city.StationID{id, (id + 1) % 3, (id + 2) % 3}, Committed: 10}
	}
	self.Incarnation = 5
	u.Nodes.Put[self.Name] = self
	n.apply(u)
	return n
}

func (n *station) stamp() wire.Stamp {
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
	if n.now.Mono += limits.LogLease - time.Second; len(n.leases.grantedTo(n.now)) != 1 {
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
