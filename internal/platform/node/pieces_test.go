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

func TestAnEmptyStationTakesEachOfItsGroupsFromTheOtherTwoMembers(t *testing.T) {
	whole := startStation().view
	whole.Cluster.Neighbourhood = 1
	whole.Groups[3] = view.Group{Members: []city.StationID{3, 4, 0}, Committed: 10}
	n := startOn(memdisk.New(1), view.Station, 2)
	n.pass(limits.OfflineStartAfter)
	lend := func(group city.StationID, lenders ...string) (taken bool) {
		offer := whole.Snapshot()
		offer.Groups.Put = map[city.StationID]view.Group{group: whole.Groups[group]}
		for _, name := range lenders {
			n.Receive(n.now, name, &wire.Raft{})
			n.Receive(n.now, name, &wire.LogsReply{View: offer})
		}
		n.pass(time.Second)
		return n.view.Groups[group].Committed == 10
	}

	if lend(1, "station-1") || lend(1, "station-9") {
		t.Error("it takes a row on the word of one member")
	}
	if !lend(1, "station-2") {
		t.Fatal("it does not take its first group")
	}
	n.Receive(n.now, "station-1", &wire.LogsReply{})
	n.Receive(n.now, "station-2", &wire.LogsReply{})
	if n.pass(3 * time.Second); !n.Started() {
		t.Fatal("it does not start with its first group")
	}
	if !lend(3, "station-3", "station-4") {
		t.Error("it does not take a group whose members call later")
	}
}
