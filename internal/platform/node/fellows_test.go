package node

import (
	"errors"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAStationStopsOnTheWordOfAFellowOnlyWhileItHearsNoLeader(t *testing.T) {
	self := view.Node{Name: "station-0", Role: view.Station, Run: 1}
	r := &harness{T: t}
	r.attached = Attach(r, r, self, "", []string{"a"})
	self.Incarnation = 3
	file := city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}
	u := &view.Update{Revision: 5, Cluster: &view.Cluster{ID: "ours", City: file}}
	u.Nodes.Put = map[string]view.Node{self.Name: self}
	u.Groups.Put = map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}, 3: {Members: []city.StationID{3, 1, 2}}}
	r.attached.Receive(r.now, "a", &wire.ViewUpdate{Leading: true, Update: u})
	stops := func(from string, run uint64, incarnation int64) bool {
		r.attached.Receive(r.now, from, &wire.HolderReply{Holder: view.Node{Name: self.Name, Run: run, Incarnation: incarnation}})
		return errors.Is(r.failure, ErrSuperseded)
	}

	if stops("station-1", 2, 4) {
		t.Fatal("it believes a fellow beside a leader")
	}
	r.runFor(askFellowsAfter + time.Second)
	if stops("station-3", 2, 4) || stops("station-1", 2, 2) || stops("station-1", 1, 9) {
		t.Fatal("it stops for a stranger, an earlier process or itself")
	}
	if !stops("station-1", 2, 4) {
		t.Fatal("it goes on beside a later process")
	}
}
