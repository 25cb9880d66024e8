package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// thief has no part in the groups 0 and 3, and leads a group that has no cells.
const thief city.StationID = citySize

func firstLogOf(group city.StationID) ownership.GroupEpoch {
	return ownership.GroupEpoch{Group: group, First: firstSecond}
}

// forge hands a station a message from the thief.
func (s *testNode) forge(m wire.Message) {
	s.Do(func(now node.Now) { s.station.Receive(now, thief.Name(), m) })
}

func TestAStationCannotOfferSlotsThatAreNotItsGroups(t *testing.T) {
	for name, offer := range map[string]ownership.TransferOffer{
		"in the home's name": {From: firstLogOf(0), To: firstLogOf(3)},
		"back to their home": {From: firstLogOf(thief), To: firstLogOf(0)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.drive(everywhere...)
			w.Run(3 * time.Second)
			offer.Releases = []ownership.Release{{Cell: 0, Slots: reading.AllSlots, From: firstSecond}}
			w.nodes[offer.To.Group].forge(&wire.TransferRequest{Offer: offer})
			w.Run(3 * time.Second)
			w.audit(firstSecond, w.stop())
		})
	}
}

func TestAStationCannotAcknowledgeSlotsInAnotherGroupsName(t *testing.T) {
	w := newTestCluster(t, 1)
	destination := w.nodes[3:citySize]
	for _, s := range destination {
		s.isolated = true
	}
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(time.Second)
	w.nodes[0].forge(&wire.TransferReply{Ack: ownership.TransferAck{From: firstLogOf(3), To: firstLogOf(0), Adopted: 1}})
	w.Run(time.Second)
	if len(w.nodes[0].station.leaderOf(0).ledger.Offers()) != 1 {
		t.Error("the home no longer offers the slots, and no group has them")
	}
}

func TestOneOfferCannotKeepAGroupFromReleasingSlots(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[0].forge(&wire.TransferRequest{Offer: ownership.TransferOffer{From: firstLogOf(thief), To: firstLogOf(0)}, Revision: 1 << 60})
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(30 * time.Second)
	if w.nodes[3].station.leaderOf(3).ledger.Owned(0, w.Second()) == 0 {
		t.Error("the plan has not been carried out")
	}
}

// listThiefAsDestination makes it as if the thief's group had once had slots of group 0.
func (w *testCluster) listThiefAsDestination() {
	row := w.view.Groups[0]
	row.Destinations = []city.StationID{thief}
	w.regroup(0, row)
}

func TestAFormerDestinationCannotGiveBackSlotsThatItDoesNotHave(t *testing.T) {
	for name, epochIsOver := range map[string]bool{"from its current log": false, "from an earlier log": true} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.listThiefAsDestination()
			w.drive(everywhere...)
			w.Run(3 * time.Second)
			offer := ownership.TransferOffer{From: firstLogOf(thief), To: firstLogOf(0)}
			if epochIsOver {
				for _, from := range []ownership.GroupEpoch{offer.From, {Group: thief, Epoch: 1, First: w.Second()}} {
					w.nodes[0].forge(&wire.TransferRequest{Offer: ownership.TransferOffer{From: from, To: offer.To}})
					w.Run(time.Second)
				}
			}
			offer.Releases = []ownership.Release{{Cell: 0, Slots: reading.AllSlots, From: firstSecond}}
			w.nodes[0].forge(&wire.TransferRequest{Offer: offer})
			w.Run(3 * time.Second)
			w.audit(firstSecond, w.stop())
		})
	}
}

// succeedBesideThief gives group 0 a new log, to which the thief's group gives no reply of its own.
func (w *testCluster) succeedBesideThief() {
	w.listThiefAsDestination()
	silent := w.view.Groups[thief]
	silent.Stopping = true
	w.regroup(thief, silent)
	w.succeed(0)
	w.Run(8 * time.Second)
}

func TestAFormerDestinationCannotPutOffItsHomesNextLogForGood(t *testing.T) {
	w := newTestCluster(t, 1)
	w.succeedBesideThief()
	home := w.nodes[0].station.leaderOf(0).ledger
	w.nodes[0].forge(&wire.TransferReply{Ack: ownership.TransferAck{From: firstLogOf(thief), To: home.Self, Clear: w.Second() + 365*24*3600}})
	w.Run(3 * time.Second)
	honest := []city.StationID{3, 4, 5}
	w.regroup(thief, view.Group{Members: honest, InitialMembers: honest, Epoch: 1, First: w.Second() + 3})
	w.Run(10 * time.Second)
	if home.Owned(0, w.Second()) == 0 {
		t.Errorf("the new log owns its cells only in %d s", home.Beginning()-w.Second())
	}
}

func TestAFormerDestinationCannotHoldUpItsHomesNextLog(t *testing.T) {
	known.Bug(t, "stolen-destination-holds-up-its-home")
	w := newTestCluster(t, 1)
	w.listThiefAsDestination()
	w.plan(0, view.Transfer{To: thief, Slots: reading.AllSlots})
	w.Run(3 * time.Second)
	w.plan(0)
	w.Run(90 * time.Second)
	if len(w.nodes[0].station.leaderOf(0).ledger.Transfers(0)) > 0 {
		t.Fatal("the slots are not back")
	}
	w.succeedBesideThief()
	if w.Run(30 * time.Second); !w.nodes[0].station.leaderOf(0).ledger.Begun() {
		t.Error("the new log waits for a group that has long had none of its slots")
	}
}

func TestANewLogBeginsHoweverLongAnHonestDestinationWasAway(t *testing.T) {
	w := newTestCluster(t, 1)
	w.succeedBesideThief()
	w.Run(150 * time.Second)
	honest := []city.StationID{3, 4, 5}
	w.regroup(thief, view.Group{Members: honest, InitialMembers: honest, Epoch: 1, First: w.Second() + 3})
	if w.Run(10 * time.Second); w.nodes[0].station.leaderOf(0).ledger.Owned(0, w.Second()) == 0 {
		t.Error("the new log does not own its cells")
	}
}

func TestAStationThatHasLeftAGroupCannotGiveBackItsSlots(t *testing.T) {
	for name, left := range map[string]city.StationID{"the group's own": 3, "another first member": 5} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.drive(everywhere...)
			w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
			w.Run(3 * time.Second)
			w.replaceMember(3, left, thief)
			offer := ownership.TransferOffer{From: firstLogOf(3), To: firstLogOf(0)}
			offer.Releases = []ownership.Release{{Cell: 0, Slots: reading.AllSlots, From: firstSecond}}
			home := w.nodes[0]
			home.Do(func(now node.Now) { home.station.Receive(now, left.Name(), &wire.TransferRequest{Offer: offer}) })
			w.Run(3 * time.Second)
			w.audit(w.Second()-2, w.stop())
		})
	}
}

// replaceMember gives a member's seat to another station, and waits until the log has followed.
func (w *testCluster) replaceMember(group, old, next city.StationID) {
	row := w.view.Groups[group]
	row.Members = slices.Clone(row.Members)
	row.Members[slices.Index(row.Members, old)] = next
	for _, row.Leaving = range [][]city.StationID{{old}, nil} {
		row.Formers = row.FormersAfter(w.view.Groups[group])
		w.regroup(group, row)
		w.Run(10 * time.Second)
	}
}

func TestARouterWhoseViewIsBehindFollowsAStationThatHasComeBack(t *testing.T) {
	w := newTestCluster(t, 1)
	w.replaceMember(3, 3, thief)
	behind := w.nodes[0]
	behind.stale = true
	w.replaceMember(3, thief, 3)
	if w.nodes[3].station.leaderOf(3) == nil {
		t.Fatal("it does not lead again")
	}
	var got []reading.Status
	behind.Do(func(now node.Now) {
		c := w.view.City
		readings := []reading.Reading{{Vehicle: 1, Time: now.Wall, Position: c.Grid.Bounds(c.CellsOf(3)[1]).Min}}
		behind.station.Offer(now, readings, func(s []reading.Status) { got = s })
	})
	if w.Run(3 * time.Second); !slices.Equal(got, []reading.Status{reading.Saved}) {
		t.Errorf("the reading is %v", got)
	}
}
