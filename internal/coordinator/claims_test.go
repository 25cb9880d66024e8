package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// forge sends the leader a heartbeat in the name of a station's present process.
func (w *simCluster) forge(station city.StationID, h wire.Heartbeat) {
	n := w.view().Nodes[station.Name()]
	w.leader.Do(func(now node.Now) {
		h.Run, h.Incarnation, h.Clock = n.Run, n.Incarnation, now.Wall
		w.leader.coordinator.Receive(now, n.Name, &h)
	})
	w.Run(100 * time.Millisecond)
}

// stolenStation stops a station, and returns a group that it has no part in.
func stolenStation(t *testing.T, station city.StationID) (w *simCluster, foreign city.StationID) {
	w = bootstrappedCluster(t, 6)
	w.kill(station.Name())
	for slices.Contains(w.view().Groups[foreign].Stations(), station) {
		foreign++
	}
	return w, foreign
}

func TestNoIncarnationThatAStationClaimsKeepsOtherNodesOut(t *testing.T) {
	for _, claimed := range []int64{1<<32 - 1<<28, 1<<62 - 1} {
		w, _ := stolenStation(t, 5)
		w.heartbeatFrom(view.Node{Name: "station-5", Role: view.Station, Station: 5, Run: 99, Incarnation: claimed}, 0)
		restarted := w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
		w.Run(5 * time.Second)
		if given := w.view().Nodes["gateway-0"].Incarnation; restarted.failure != nil || restarted.role.seen == nil || given >= 1<<32 {
			t.Errorf("after %d, a gateway is given %d: %v", claimed, given, restarted.failure)
		}
	}
}

func TestOneStationRaisesTheRevisionOnlyOnceAndALittleButTwoAreBelieved(t *testing.T) {
	w, _ := stolenStation(t, 5)
	before := w.view().Revision
	for range 10 {
		w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + maxLoneLead})
	}
	w.forge(5, wire.Heartbeat{SavedRevision: 1<<62 - 1})
	if raised := w.view().Revision - before; raised <= maxLoneLead || raised > 2*maxLoneLead {
		t.Errorf("one station raised it by %d", raised)
	}
	if w.forge(4, wire.Heartbeat{SavedRevision: 1 << 50}); w.view().Revision>>50 != 1 {
		t.Errorf("two stations raised it to %d", w.view().Revision)
	}
}

func TestALostRowIsTakenFromOneStationOnlyIfItIsItsOwnAndPlausible(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	lost := w.view().Revision + 1000
	recall := func(from, group city.StationID, edit func(*view.Group)) (taken bool) {
		row := w.view().Groups[group]
		row.First = w.view().Cluster.First + 5
		row.Epoch = 5
		edit(&row)
		w.Run(recallGap)
		lost++
		w.forge(from, wire.Heartbeat{SavedRevision: lost, Groups: map[city.StationID]view.Group{group: row}})
		return w.view().Groups[group].Epoch == row.Epoch
	}
	asItIs := func(*view.Group) {}
	second := city.StationID(0)
	for slices.Contains(w.view().Groups[foreign].Stations(), second) {
		second++
	}
	got := []bool{
		recall(5, foreign, asItIs),
		recall(5, foreign, asItIs),
		recall(5, 5, func(g *view.Group) { g.Members = g.Members[:1] }),
		recall(5, 5, func(g *view.Group) { g.Epoch = 1<<32 - 1 }),
		recall(5, 5, func(g *view.Group) { g.First += 1 << 20 }),
		recall(5, 5, asItIs),
		recall(second, foreign, asItIs),
	}
	if want := []bool{false, false, false, false, false, true, true}; !slices.Equal(got, want) {
		t.Errorf("taken: %v, want %v", got, want)
	}
}

func TestAStationIsNotBelievedAboutOtherRolesOrOthersLogs(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	lie := wire.Heartbeat{
		GatewayMemory: 1, Merger: &wire.MergerLoad{History: "a lie"},
		Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{{Group: foreign, Leading: true, Sealed: w.Second() + 100, Committed: 1 << 40}}},
	}
	w.forge(5, lie)
	w.leader.Do(func(now node.Now) {
		registry := w.leader.coordinator.leader.registry
		if leader, _ := registry.GroupLeader(now, foreign); leader == 5 || registry.ByID[5].History != "" {
			t.Errorf("station %d leads, and the stolen one's history is %q", leader, registry.ByID[5].History)
		}
	})
	q := testQuery("q")
	if q.Kept = 1000; w.put(q)[0].Failure != nil {
		t.Error("a query is refused")
	}
	// A member that could not find this index would give up the log as lost.
	if w.Run(12 * time.Second); w.view().Groups[foreign].Committed == 1<<40 {
		t.Error("its commit index was stored")
	}
}

// claimSlots has a station report that its group owns a cell of another's, and returns that one's destinations.
func (w *simCluster) claimSlots(station, home city.StationID) []city.StationID {
	cells := wire.CellLoads{{Cell: w.view().City.CellsOf(home)[0], Slots: reading.AllSlots}}
	for range 30 {
		load := wire.GroupLoad{Group: station, Leading: true, Sealed: w.Second() + 1, Cells: cells}
		w.forge(station, wire.Heartbeat{Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{load}}})
	}
	return w.view().Groups[home].Destinations
}

// claimSlotsOfAStoppingLog is claimSlots while the home's members say that its log has stopped.
func claimSlotsOfAStoppingLog(t *testing.T) []city.StationID {
	w, foreign := stolenStation(t, 5)
	for _, id := range w.view().Groups[foreign].Members {
		w.hosts[id.Name()].role.editLoad = func(load *wire.GroupLoad) {
			if load.Group == foreign && load.Epoch == 0 {
				*load = wire.GroupLoad{Group: foreign, Stopped: true}
			}
		}
	}
	return w.claimSlots(5, foreign)
}

func TestAGroupsClaimToTheSlotsOfOneThatWorksDoesNotCount(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	if got := w.claimSlots(5, foreign); len(got) > 0 {
		t.Errorf("a group that works has the destinations %v", got)
	}
}

func TestOneStationCannotNameItsGroupAsAnothersDestination(t *testing.T) {
	if got := claimSlotsOfAStoppingLog(t); len(got) > 0 {
		t.Errorf("a group that never transferred a slot has the destinations %v", got)
	}
}

func TestARowNamesTheStationsThatHaveLeftItsGroup(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	stranger := city.StationID(0)
	for slices.Contains(w.view().Groups[5].Stations(), stranger) {
		stranger++
	}
	before := w.view().Groups[5]
	row := view.Group{Members: []city.StationID{5, before.Members[1], stranger}, Epoch: 5, First: w.view().Cluster.First + 5}
	row.InitialMembers = row.Members
	w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: map[city.StationID]view.Group{5: row}})
	if got := w.view().Groups[5].Formers; !slices.Equal(got, before.Members[2:]) {
		t.Errorf("after %v were followed by %v, the former members are %v", before.Members, row.Members, got)
	}
}

func TestOneWitnessCannotSayWhichCoordinatorsWereInSync(t *testing.T) {
	w, result := NewWitnesses(nil, testCity(t, 5)), make(chan wire.WitnessReply, 1)
	w.notary = notary.Of("coordinator-0")
	w.begin(&wire.WitnessRequest{}, result)
	recorded := wire.InSyncSet{Generation: 3, Number: 1, Runs: map[string]uint64{"a": 1, "b": 1}}
	invented := wire.InSyncSet{Generation: 3, Number: 2, Runs: map[string]uint64{"b": 1, "c": 1}}
	signatures := wire.WitnessSignatures{InSync: w.notary.Sign(statementOfSet(recorded))}
	for i, set := range []wire.InSyncSet{invented, recorded, recorded, recorded, recorded} {
		w.observe(city.StationID(i).Name(), &wire.WitnessReply{Granted: true, Record: wire.WitnessRecord{InSync: set}, Signatures: signatures})
	}
	if got := (<-result).Record.InSync; got.Number != recorded.Number {
		t.Errorf("one witness of five has made it %+v", got)
	}
}

func TestOneStationsRevisionDoesNotHoldUpTwoCoordinators(t *testing.T) {
	w := NewWitnesses(nil, testCity(t, 3))
	w.notary = notary.Of("coordinator-0")
	if w.observe("station-0", &wire.Heartbeat{SavedRevision: 1 << 60}); w.NewestRevision() == 1<<60 {
		t.Error("two coordinators would wait for a third whose log reaches that revision")
	}
}

func TestOneWitnessIsBelievedIfItsRecordIsSignedOrNoneIs(t *testing.T) {
	reply := func(number uint64, signer notary.Of) wire.WitnessReply {
		r := wire.WitnessReply{Record: wire.WitnessRecord{Promise: wire.Promise{Generation: number}, InSync: wire.InSyncSet{Number: number}}}
		if signer != "" {
			r.Signatures = wire.WitnessSignatures{Promise: signer.Sign(statementOfPromise(r.Record.Promise)), InSync: signer.Sign(statementOfSet(r.Record.InSync))}
		}
		return r
	}
	w := &Witnesses{notary: notary.Of("coordinator-0")}
	for name, c := range map[string]struct {
		replies []wire.WitnessReply
		want    uint64
	}{
		"signed by a coordinator": {[]wire.WitnessReply{reply(1, "coordinator-0"), reply(2, "coordinator-1")}, 2},
		"signed by a station":     {[]wire.WitnessReply{reply(1, "coordinator-0"), reply(2, "station-1")}, 1},
		"unsigned":                {[]wire.WitnessReply{reply(1, "coordinator-0"), reply(2, "")}, 1},
		"unsigned, from two":      {[]wire.WitnessReply{reply(1, "coordinator-0"), reply(2, ""), reply(2, "")}, 2},
		"none is signed":          {[]wire.WitnessReply{reply(1, ""), reply(2, "")}, 2},
	} {
		if got := w.credible("", c.replies); got.Promise.Generation != c.want || got.InSync.Number != c.want {
			t.Errorf("%s: got %+v, want %d", name, got, c.want)
		}
	}
}

func TestOneWitnessCannotRepeatASignedSetOfAnEarlierCluster(t *testing.T) {
	for cluster, want := range map[string]uint64{"earlier": 1, "this": 2, "": 2} {
		w, result := NewWitnesses(nil, testCity(t, 3)), make(chan wire.WitnessReply, 1)
		w.notary = notary.Of("coordinator-0")
		w.begin(&wire.WitnessRequest{Cluster: "this"}, result)
		for i, set := range []wire.InSyncSet{{Number: 2, Cluster: cluster}, {Number: 1, Cluster: "this"}} {
			signatures := wire.WitnessSignatures{InSync: w.notary.Sign(statementOfSet(set))}
			w.observe(city.StationID(i).Name(), &wire.WitnessReply{Granted: true, Record: wire.WitnessRecord{InSync: set}, Signatures: signatures})
		}
		if got := (<-result).Record.InSync; got.Number != want {
			t.Errorf("with a later set of the cluster %q, the record is %+v", cluster, got)
		}
	}
}

func TestWithoutTLSOneStationsRevisionCounts(t *testing.T) {
	w := NewWitnesses(nil, testCity(t, 3))
	if w.observe("station-0", &wire.Heartbeat{SavedRevision: 90}); w.NewestRevision() != 90 {
		t.Error("two coordinators on old disks would go on beside a station that knows better")
	}
}

func TestARevisionCountsFromTwoStationsOrAnotherRoleOrWhileSetsHaveNoIndex(t *testing.T) {
	w := NewWitnesses(nil, testCity(t, 3))
	w.notary = notary.Of("coordinator-0")
	var got []int64
	report := func(from string, revision int64) {
		w.observe(from, &wire.Heartbeat{Revision: revision})
		got = append(got, w.NewestRevision())
	}
	report("station-0", 90)
	report("station-0", 80)
	report("station-1", 10)
	report("merger-0", 20)
	for _, index := range []uint64{0, 7} {
		w.begin(&wire.WitnessRequest{}, make(chan wire.WitnessReply, 1))
		for _, name := range w.First() {
			w.observe(name, &wire.WitnessReply{Granted: true, Record: wire.WitnessRecord{InSync: wire.InSyncSet{Number: 1, Index: index}}})
		}
		got = append(got, w.NewestRevision())
	}
	if want := []int64{0, 0, 10, 20, 90, 20}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOneWitnessCanNeitherVetoARequestNorExhaustTheGenerations(t *testing.T) {
	at := func(generation uint64, granted bool) wire.WitnessReply {
		return wire.WitnessReply{Granted: granted, Record: wire.WitnessRecord{Promise: wire.Promise{Generation: generation}}}
	}
	const huge = 1<<32 - 7
	for name, c := range map[string]struct {
		replies []wire.WitnessReply
		want    string
	}{
		"most grant after one has refused": {[]wire.WitnessReply{at(9, false), at(6, true), at(6, true)}, "true 6"},
		"a huge generation is refused":     {[]wire.WitnessReply{at(huge, false), at(6, true)}, "none"},
		"a huge generation is granted":     {[]wire.WitnessReply{at(1<<64-1, true), at(6, true), at(6, true)}, "true 6"},
		"one refuses and one is down":      {[]wire.WitnessReply{at(9, false), at(6, true)}, "false 9"},
		"two agree on a distant one":       {[]wire.WitnessReply{at(1e6, false), at(1e6, false)}, "false 1000000"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, result := NewWitnesses(nil, testCity(t, 3)), make(chan wire.WitnessReply, 1)
			w.begin(&wire.WitnessRequest{Promise: &wire.Promise{Generation: 6}}, result)
			for i, reply := range c.replies {
				w.observe(city.StationID(i).Name(), &reply)
			}
			got := "none"
			select {
			case r := <-result:
				got = fmt.Sprint(r.Granted, r.Record.Promise.Generation)
			case <-time.After(time.Minute):
			}
			if got != c.want {
				t.Errorf("%s: got %s, want %s", name, got, c.want)
			}
		})
	}
}

// signingCluster has a leader that signs, as with TLS.
func signingCluster(t *testing.T) *simCluster {
	w := bootstrappedCluster(t, 6)
	w.signWith(notary.Of("coordinator-1"))
	return w
}

// signWith starts a leader that has a new notary.
func (w *simCluster) signWith(n trust.Notary) {
	w.notary = n
	w.kill("coordinator-1")
	w.startCoordinator("coordinator-1", w.city)
	w.elect("coordinator-1")
	w.Run(10 * time.Second)
}

func TestOneStationProvesItsRevisionToCoordinatorsThatHaveNoLeader(t *testing.T) {
	w := signingCluster(t)
	var last wire.Heartbeat
	w.Tap = func(from, _ string, m wire.Message) {
		if h, ok := m.(*wire.Heartbeat); ok && from == "station-0" {
			last = *h
		}
	}
	cluster := w.view().Cluster.ID
	w.kill("coordinator-1")
	w.Run(10 * time.Second)
	counted := func(cluster string, h wire.Heartbeat) int64 {
		witnesses := NewWitnesses(nil, w.city)
		witnesses.notary = w.notary
		witnesses.observe("station-0", &h)
		witnesses.begin(&wire.WitnessRequest{Cluster: cluster}, nil)
		return witnesses.NewestRevision()
	}
	if got := counted(cluster, last); got == 0 || got != last.Revision {
		t.Fatalf("two coordinators on old disks would go on from %d beside a station that has seen %d", got, last.Revision)
	}
	if got := counted("a later cluster", last); got != 0 {
		t.Errorf("the revision of an earlier cluster counts: %d", got)
	}
	last.Signed = &view.SignedRevision{Revision: 1 << 60, Signature: last.Signed.Signature}
	if got := counted(cluster, last); got != 0 {
		t.Errorf("an invented revision counts: %d", got)
	}
}

func TestOneStationGivesBackTheDestinationsOfAnyGroupIfTheyAreSigned(t *testing.T) {
	for name, c := range map[string]struct{ tls, invented bool }{"signed": {true, false}, "invented": {true, true}, "without TLS": {}} {
		w := bootstrappedCluster(t, 6)
		if c.tls {
			w = signingCluster(t)
		}
		home := city.StationID(0)
		for slices.Contains(w.view().Groups[home].Stations(), 5) {
			home++
		}
		row := w.view().Groups[home]
		row.Destinations = []city.StationID{5}
		var lost state.Batch
		state.Put(&lost.Groups, home, row)
		if !c.invented {
			w.leader.coordinator.leader.signRows(&lost)
		}
		w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: lost.Groups.Put})
		if got := w.view().Groups[home].Destinations; slices.Contains(got, 5) == c.invented {
			t.Errorf("%s: the home's next log would wait for %v", name, got)
		}
	}
}

// Stations are sent a row's progress at different times.
func TestTwoStationsGiveBackALostRowAlthoughOneHasSeenItsLogGetFurther(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	row := w.view().Groups[foreign]
	row.Epoch, row.First = 5, w.view().Cluster.First+5
	lost, strangers := w.view().Revision+1000, 0
	for id := city.StationID(0); strangers < 2; id++ {
		if !slices.Contains(row.Stations(), id) {
			strangers++
			row.Committed, row.Sealed = row.Committed+10, row.Sealed+1
			w.forge(id, wire.Heartbeat{SavedRevision: lost, Groups: map[city.StationID]view.Group{foreign: row}})
		}
	}
	if got := w.view().Groups[foreign].Epoch; got != row.Epoch {
		t.Errorf("the group goes on with epoch %d", got)
	}
}

func TestAStationThatHasLeftAGroupGivesBackItsRowOnlyIfItProvesALoss(t *testing.T) {
	for _, signed := range []bool{false, true} {
		w := signingCluster(t)
		recall := func(row view.Group, signed bool) view.Group {
			var lost state.Batch
			if state.Put(&lost.Groups, 5, row); signed {
				w.leader.coordinator.leader.signRows(&lost)
			}
			w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: lost.Groups.Put})
			return w.view().Groups[5]
		}
		first := w.view().Cluster.First
		others, withIt := []city.StationID{0, 1, 2}, []city.StationID{5, 1, 2}
		if recall(view.Group{Members: others, InitialMembers: withIt, Epoch: 5, First: first + 5}, true).MayVote(5) {
			t.Fatal("it has not left")
		}
		w.kill("station-5")
		w.Run(recallGap)
		if got := recall(view.Group{Members: withIt, InitialMembers: withIt, Epoch: 6, First: first + 6}, signed); (got.Epoch == 6) != signed {
			t.Errorf("signed %v: the group goes on with epoch %d", signed, got.Epoch)
		}
	}
}
