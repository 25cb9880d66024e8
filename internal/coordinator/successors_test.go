package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// stall kills station 0, and has the other two report that their first logs wait for it, and have stopped if asked to.
func (w *simCluster) stall(end reading.Second) {
	w.kill("station-0")
	for _, name := range []string{"station-1", "station-2"} {
		r := w.hosts[name].role
		r.editLoad = func(load *wire.GroupLoad) {
			if load.Epoch == 0 {
				stopped := r.seen.Groups[load.Group].Stopping || end != 0
				*load = wire.GroupLoad{Group: load.Group, Awaited: []city.StationID{0}, Stopped: stopped, End: end}
			}
		}
	}
}

func TestALogThatWaitsForOneStationGetsASuccessorAndIsKept(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.stall(0)
	w.Run(8 * time.Second)
	g := w.view().Groups[1]
	if g.Epoch == 0 || len(g.InitialVoters()) != 2 || len(g.Predecessors) != 1 || g.Predecessors[0].End != g.First {
		t.Fatalf("%+v", g)
	}
	if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "until the return of station-0") {
		t.Error(said)
	}
}

func TestAStolenMemberCannotMakeTheSecondsOfASuccessorIncomplete(t *testing.T) {
	known.Bug(t, "a-new-log-began-by-clocks-that-were-behind")
	w := bootstrappedCluster(t, 3)
	w.stall(0)
	w.Run(2 * time.Minute)
	w.forge(0, wire.Heartbeat{Overruns: []wire.Overrun{{Group: 1, Through: w.Second()}}})
	w.Run(2 * time.Second)
	if g := w.view().Groups[1]; g.Disputed(w.Second() - 60) {
		t.Errorf("%+v", g.Vouched)
	}
}

func TestALogIsStoppedWhenOnlyAMemberThatIsLeavingWaits(t *testing.T) {
	w := bootstrappedCluster(t, 4)
	members := w.view().Groups[1].Members
	dead, leaving := members[0], members[2]
	w.expect(nil, control.Request{Drain: new(leaving.Name())})
	w.Run(20 * time.Second)
	if g := w.view().Groups[1]; !slices.Contains(g.Leaving, leaving) {
		t.Fatalf("%+v", g)
	}

	w.kill(dead.Name())
	for _, s := range w.city.Stations {
		w.hosts[s.ID.Name()].role.stuck = true
	}
	w.hosts[leaving.Name()].role.leaving = []wire.GroupLoad{{Group: 1, Awaited: []city.StationID{dead}}}
	w.Run(8 * time.Second)
	if g := w.view().Groups[1]; !g.Stopping {
		t.Fatalf("%+v", g)
	}
}

func TestAStationThatHasMovedCannotPromiseForItsEarlierProcess(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.kill("station-1")
	w.start(view.Node{Name: "station-1", Role: view.Station, Station: 1, Machine: "another"}, w.view().Cluster.ID)
	w.stall(0)
	w.Run(time.Minute)
	if g := w.view().Groups[1]; g.Epoch != 0 || g.Stopping {
		t.Fatalf("%+v", g)
	}
	if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "start an empty station") {
		t.Error(said)
	}
}

// boot starts a station again in its place, as its machine would after a boot, and as a copy of that machine would.
func (w *simCluster) boot(id city.StationID) {
	w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Socket: w.view().Nodes[id.Name()].Socket + 1}, w.view().Cluster.ID)
}

// stallAfterABoot is stall in a city of three stations whose second has just booted.
func stallAfterABoot(t *testing.T) *simCluster {
	w := bootstrappedCluster(t, 3)
	w.boot(1)
	w.Run(5 * time.Second)
	w.boot(1)
	w.stall(0)
	w.Run(time.Minute)
	if g := w.view().Groups[1]; g.Epoch != 0 {
		t.Fatalf("a successor has begun, although two stations may keep a lease beyond a cut: %+v", g)
	}
	return w
}

func TestAnOperatorsWordGivesASuccessorToALogWhoseMemberHasRebooted(t *testing.T) {
	w := stallAfterABoot(t)
	if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "--earlier-stopped") {
		t.Error(said)
	}
	replace := control.Request{ReplaceGroup: &control.GroupRef{Group: 1}}
	w.expect(control.ErrConflict, replace)
	replace.EarlierStopped = true
	if g := w.expect(nil, replace).Group; g.Epoch == 0 || g.LostAt != 0 || len(g.Predecessors) != 1 {
		t.Errorf("%+v", g)
	}
}

func TestAnOperatorsWordDoesNotLetAStolenMemberEndALogLongAgo(t *testing.T) {
	w := stallAfterABoot(t)
	thief := w.hosts["station-2"].role
	honest := thief.editLoad
	thief.editLoad = func(r *wire.GroupLoad) {
		honest(r)
		r.End = 1
	}
	w.Run(2 * time.Second)
	replace := control.Request{ReplaceGroup: &control.GroupRef{Group: 1}, EarlierStopped: true}
	refusal := w.expect(control.ErrConflict, replace).Failure.Error()
	for _, said := range []string{refusal, w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair} {
		if !strings.Contains(said, "Stop station-2") {
			t.Error(said)
		}
	}
	thief.editLoad = honest
	w.Run(2 * time.Second)
	if g := w.expect(nil, replace).Group; g.First < w.Second() || g.LostAt != 0 {
		t.Errorf("%+v", g)
	}
}

func TestAGroupCanBeReplacedOnceTheMemberWithAnUnlikelyEndIsStopped(t *testing.T) {
	w := stallAfterABoot(t)
	thief := w.hosts["station-2"].role
	honest := thief.editLoad
	thief.editLoad = func(r *wire.GroupLoad) {
		honest(r)
		r.End = 1
	}
	w.startStation(3)
	w.startStation(4)
	w.Run(2 * time.Second)
	w.kill("station-2")
	w.Run(15 * time.Second)
	w.expect(nil, control.Request{ReplaceGroup: &control.GroupRef{Group: 1}, EarlierStopped: true})
	w.Run(time.Minute)
	if g := w.view().Groups[1]; g.Epoch == 0 || g.First < w.Second()-60 {
		t.Errorf("%+v", g)
	}
}

func TestALogWhoseMembersHaveRebootedGoesOnWhenTheLastReturns(t *testing.T) {
	w := stallAfterABoot(t)
	w.boot(0)
	for _, s := range w.city.Stations {
		w.hosts[s.ID.Name()].role.editLoad = func(load *wire.GroupLoad) {
			*load = wire.GroupLoad{Group: load.Group, Epoch: load.Epoch, Stopped: load.Epoch == 0}
		}
	}
	if w.Run(3 * time.Second); w.view().Groups[1].Epoch == 0 {
		t.Errorf("%+v", w.view().Groups[1])
	}
}

func TestTwoMembersThatMayBeCopiesCannotSayThatALogHasStopped(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	moved := true
	for id := range city.StationID(3) {
		if id > 0 {
			w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Machine: "another"}, w.view().Cluster.ID)
		}
		w.hosts[id.Name()].role.editLoad = func(load *wire.GroupLoad) {
			*load = wire.GroupLoad{Group: load.Group, Epoch: load.Epoch, Stopped: load.Epoch == 0, Moved: moved && id > 0}
		}
	}
	if w.Run(time.Minute); w.view().Groups[1].Epoch != 0 {
		t.Fatalf("%+v", w.view().Groups[1])
	}
	if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "logs/moved") {
		t.Error(said)
	}
	moved = false
	if w.Run(3 * time.Second); w.view().Groups[1].Epoch == 0 {
		t.Errorf("%+v", w.view().Groups[1])
	}
}

func TestASuccessorBesideARebootedMemberBeginsWhenTheLeasesAreOver(t *testing.T) {
	w := bootstrappedCluster(t, 5)
	members := w.view().Groups[1].Members
	dead := members[0]
	w.boot(members[1])
	var leasedUntil int64 // for the dead member, or for the earlier process of the rebooted one
	w.Tap = func(_, to string, m wire.Message) {
		if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && (to == dead.Name() || to == members[1].Name()) {
			leasedUntil = w.Millis() + limits.LogLease.Milliseconds()
		}
	}
	w.Run(5 * time.Second)
	w.Tap = nil
	w.boot(members[1])
	w.kill(dead.Name())
	for _, id := range members[1:] {
		r := w.hosts[id.Name()].role
		r.editLoad = func(load *wire.GroupLoad) {
			if load.Group == 1 && load.Epoch == 0 {
				*load = wire.GroupLoad{Group: 1, Awaited: []city.StationID{dead}, Stopped: r.seen.Groups[1].Stopping}
			}
		}
	}
	if w.Run(time.Duration(leasedUntil-w.Millis()) * time.Millisecond); leasedUntil == 0 || w.view().Groups[1].Epoch != 0 {
		t.Fatal("it has begun while a lease may hold")
	}
	if w.Run(2 * time.Second); w.view().Groups[1].Epoch == 0 {
		t.Errorf("%+v", w.view().Groups[1])
	}
}

func TestAnEmptyStationInANewPlaceCannotPromiseForItsEarlierProcess(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.kill("station-1")
	w.start(view.Node{Name: "station-1", Role: view.Station, Station: 1, Machine: "another"}, "")
	w.stall(0)
	w.Run(time.Minute)
	if g := w.view().Groups[1]; g.Epoch != 0 || g.Stopping {
		t.Fatalf("%+v", g)
	}
	if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "waits for station-0 with its folder") {
		t.Error(said)
	}
}

func TestAStoreThatHasForgottenASuccessorGivesItTheSameFirstSecond(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	end := w.Second() - 1
	w.stall(end)
	w.Run(8 * time.Second)
	if g := w.view().Groups[1]; g.Epoch == 0 || g.First != end {
		t.Fatalf("%+v", g)
	}
}

func TestOneWrongClockDoesNotPutASuccessorInTheFuture(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.kill("station-0")
	w.kill("station-2")
	w.Run(5 * time.Second)
	alone := w.hosts["station-1"]
	alone.Skew = time.Hour
	alone.role.editLoad = func(load *wire.GroupLoad) { *load = wire.GroupLoad{Group: load.Group, Stopped: true} }
	w.Run(8 * time.Second)
	if g := w.view().Groups[1]; !g.Stopping && g.Epoch == 0 || g.First > w.Second()+10 {
		t.Fatalf("at second %d: %+v", w.Second(), g)
	}
}

func TestOneSlowClockDoesNotEndALogInThePast(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.kill("station-0")
	w.kill("station-2")
	w.Run(5 * time.Second)
	alone := w.hosts["station-1"]
	alone.Skew = -time.Hour
	alone.role.editLoad = func(load *wire.GroupLoad) { *load = wire.GroupLoad{Group: load.Group, Stopped: true} }
	w.Run(8 * time.Second)
	if g := w.view().Groups[1]; !g.Stopping || g.Epoch != 0 {
		t.Fatalf("%+v", g)
	}
}

func TestASuccessorWaitsWhileNothingTellsWhichOfTwoClocksIsRight(t *testing.T) {
	for _, skew := range []time.Duration{-time.Minute, time.Hour} {
		w := bootstrappedCluster(t, 3)
		oneMachine := []string{"station-1", "coordinator-0", "merger-0", "gateway-0"}
		for _, name := range oneMachine {
			w.hosts[name].Skew = skew
		}
		w.stall(0)
		w.Run(20 * time.Second)
		if g := w.view().Groups[1]; g.Epoch != 0 {
			t.Fatalf("with a clock that is off by %v, at second %d: %+v", skew, w.Second(), g)
		}
		if said := w.expect(nil, control.Request{Status: true}).Status.Groups[1].Repair; !strings.Contains(said, "clocks of the other two disagree") {
			t.Error(said)
		}
		mended := w.Second()
		for _, name := range oneMachine {
			w.hosts[name].Skew = 0
		}
		w.Run(5 * time.Second)
		if g := w.view().Groups[1]; g.First < mended || g.First > w.Second()+5 {
			t.Fatalf("at second %d: %+v", w.Second(), g)
		}
	}
}

func TestOtherStationsTellWhichOfTwoClocksIsRight(t *testing.T) {
	for _, skew := range []time.Duration{-time.Minute, time.Hour} {
		w := bootstrappedCluster(t, 3)
		w.startStation(3)
		w.hosts["station-1"].Skew = skew
		w.stall(0)
		stalled := w.Second()
		w.Run(8 * time.Second)
		if g := w.view().Groups[1]; g.First < stalled || g.First > w.Second()+5 {
			t.Fatalf("with a clock that is off by %v, at second %d: %+v", skew, w.Second(), g)
		}
	}
}

func TestADeadLeadersLastReportDoesNotShowThatAMemberHasLeft(t *testing.T) {
	w := bootstrappedCluster(t, 4)
	members := w.view().Groups[1].Members
	leader, leaving := members[0], members[2]
	spare := 0 + 1 + 2 + 3 - members[0] - members[1] - members[2]
	w.hosts[leader.Name()].role.editLoad = func(load *wire.GroupLoad) { load.Involved = []city.StationID{leader, members[1], spare} }
	w.Run(2 * time.Second)
	w.kill(leader.Name())
	for _, s := range w.city.Stations {
		w.hosts[s.ID.Name()].role.stuck = true
	}
	w.Run(1200 * time.Millisecond)
	w.expect(nil, control.Request{Drain: new(leaving.Name())})
	w.Run(5 * time.Second)
	if g := w.view().Groups[1]; slices.Contains(g.Members, leaving) || !slices.Contains(g.Leaving, leaving) {
		t.Fatalf("%+v", g)
	}
}

// leadAndWait has station 1 lead group 1, and report for some time that it waits for station 0. It returns whether the log is then being stopped.
func leadAndWait(t *testing.T, lasting time.Duration) bool {
	w := bootstrappedCluster(t, 3)
	w.kill("station-0")
	w.Run(5 * time.Second)
	leader := w.hosts["station-1"].role
	leader.editLoad = func(load *wire.GroupLoad) {
		if load.Group == 1 {
			load.Leading, load.Awaited = true, []city.StationID{0}
		}
	}
	w.Run(lasting)
	leader.editLoad = nil
	w.Run(5 * time.Second)
	return w.view().Groups[1].Stopping
}

func TestALogIsStoppedWhileItsLeaderWaitsForItsOnlyOtherVoter(t *testing.T) {
	if !leadAndWait(t, 4*time.Second) {
		t.Error("it has not been stopped")
	}
}

func TestALogIsNotStoppedForAShortWaitOfItsLeader(t *testing.T) {
	if leadAndWait(t, limits.MaxHeartbeatInterval) {
		t.Error("it has been stopped")
	}
}

// The other members would truly report that the stopped log has used all the seconds since a false end.
func TestAStolenMemberCannotEndALogLongAgoOrFarAhead(t *testing.T) {
	for _, off := range []reading.Second{-50, 24 * 3600} {
		w := bootstrappedCluster(t, 3)
		w.Run(time.Minute)
		w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Committed = 100 })
		end, recorded := w.Second()+off, w.view().Groups[0].Sealed
		w.stall(0)
		thief := w.hosts["station-2"].role
		honest := thief.editLoad
		thief.editLoad = func(r *wire.GroupLoad) {
			if honest(r); r.Epoch == 0 {
				r.End = end
			}
		}
		w.Run(10 * time.Second)
		if said := w.expect(nil, control.Request{Status: true}).Status.Groups[0].Repair; !strings.Contains(said, "an unlikely end") {
			t.Error(said)
		}
		thief.editLoad = honest
		w.Run(5 * time.Second)
		if g := w.view().Groups[0]; g.Epoch == 0 || g.First <= recorded || g.First > w.Second()+30 {
			t.Errorf("log %d begins at %d, after a record of %d", g.Epoch, g.First, recorded)
		}
	}
}

func TestOneMemberGivesBackAnEndThatFollowsTheRecord(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Committed = 100 })
	end := w.view().Groups[0].Sealed + 1
	w.stall(end)
	w.hosts["station-2"].role.editLoad = func(r *wire.GroupLoad) {
		if r.Epoch == 0 {
			*r = wire.GroupLoad{Group: r.Group, Awaited: []city.StationID{0}, Stopped: true}
		}
	}
	if w.Run(10 * time.Second); w.view().Groups[0].First != end {
		t.Errorf("the next log begins at %d, and not at %d", w.view().Groups[0].First, end)
	}
}
