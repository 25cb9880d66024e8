package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/groups"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// countLeases counts, from now on, the leases that a coordinator gives.
func (w *simCluster) countLeases(coordinator string) *int {
	count := new(int)
	w.Tap = func(from, _ string, m wire.Message) {
		if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && from == coordinator {
			*count++
		}
	}
	return count
}

func TestALeaderWhoseMachineWasSuspendedGivesNoLeaseUntilItHasConfirmedItsTerm(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	deposed := w.leader
	deposed.Suspend()
	w.Run(time.Minute)
	w.elect("coordinator-1", deposed.Name)
	leases := w.countLeases(deposed.Name)
	deposed.Resume()
	if w.Run(5 * time.Second); *leases > 0 {
		t.Errorf("it has given %d", *leases)
	}
}

func TestALeaderWhoseClocksBothStoodStillGivesNoLeaseUntilItHasConfirmedItsTerm(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	deposed := w.leader
	deposed.Suspend()
	w.Run(time.Minute)
	w.elect("coordinator-1", deposed.Name)
	leases := w.countLeases(deposed.Name)
	deposed.Skew -= time.Minute
	deposed.WorkTime = 5 * time.Second // so that it is slow to learn that it is deposed
	deposed.Resume()
	if w.Run(5 * time.Second); *leases > 0 {
		t.Errorf("it has given %d", *leases)
	}
}

func TestALeaderWhoseClocksBothStoodStillGivesNoLeaseToAStationThatItHadNeverHeard(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	heal := w.Impair(sim.Around("station-0"), sim.Conditions{Loses: 1})
	w.elect("coordinator-2")
	w.Run(3500 * time.Millisecond)
	deposed := w.leader
	deposed.Suspend()
	w.Run(time.Minute)
	w.elect("coordinator-1", deposed.Name)
	w.Tap = func(from, to string, m wire.Message) {
		if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && from == deposed.Name && to == "station-0" {
			t.Error("it has given one")
		}
	}
	deposed.Skew -= time.Minute
	deposed.WorkTime = 5 * time.Second
	deposed.Resume()
	w.Impair(sim.Around("coordinator-0", "coordinator-1"), sim.Conditions{Loses: 1})
	heal()
	w.Run(5 * time.Second)
}

func TestALeaderThatWasSuspendedWithAStationGivesItNoLeaseIfEitherWallClockWentOn(t *testing.T) {
	for _, stoodStill := range []string{"coordinator-0", "station-0"} {
		w := bootstrappedCluster(t, 6)
		deposed, station := w.leader, w.hosts["station-0"]
		deposed.Suspend()
		station.Suspend()
		w.Run(time.Minute)
		w.elect("coordinator-1", deposed.Name)
		w.Tap = func(from, to string, m wire.Message) {
			if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && from == deposed.Name && to == station.Name {
				t.Errorf("it has given one, after both clocks of %s stood still", stoodStill)
			}
		}
		w.hosts[stoodStill].Skew -= time.Minute
		deposed.WorkTime = 5 * time.Second
		w.Impair(sim.Around("coordinator-1", "coordinator-2"), sim.Conditions{Loses: 1})
		deposed.Resume()
		station.Resume()
		w.Run(5 * time.Second)
	}
}

// Its original may be with the two lost members beyond a cut, and those three would keep their lease.
func TestAGrantorThatMayBeACopyDoesNotMakeUpAMajority(t *testing.T) {
	for _, bootsFirst := range []bool{true, false} {
		w := bootstrappedCluster(t, 6)
		members := w.view().Groups[0].Members
		grantor := w.city.Stations[slices.IndexFunc(w.city.Stations, func(s city.Station) bool { return !slices.Contains(members, s.ID) })].ID
		for range 2 {
			w.boot(grantor)
			w.Run(10 * time.Second)
		}
		w.kill(members[0].Name())
		w.kill(members[1].Name())
		var want *control.Failure
		if !bootsFirst {
			w.boot(grantor)
			want = control.ErrConflict
		}
		w.Run(groups.StuckAfter + 5*time.Second)
		w.expect(want, control.Request{ReplaceGroup: &control.GroupRef{Group: 0}})
	}
}

func TestANewLeaderGivesLeasesAndTakesQueriesWhileMostStationsAreAway(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	members := w.view().Groups[0].Members[:2]
	for _, s := range w.city.Stations {
		if s.ID != members[0] && s.ID != members[1] {
			w.hosts[s.ID.Name()].Pause()
		}
	}
	w.Run(5 * time.Second)
	w.elect("coordinator-1")
	leases := w.countLeases("coordinator-1")
	if w.Run(5 * time.Second); *leases == 0 {
		t.Error("it gives none")
	}
	commits := w.store.Commits
	if put := w.put(testQuery("a"))[0]; put.Failure != nil || w.store.Commits != commits+1 {
		t.Errorf("a query takes %d commits: %v", w.store.Commits-commits, put.Failure)
	}
}

func TestANewLeaderGivesLeasesThoughEachCommitTakesLongerThanAHeartbeat(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.elect("coordinator-2")
	w.leader.WorkTime = 1100 * time.Millisecond
	w.Run(10 * time.Second)
	leases := w.countLeases(w.leader.Name)
	if w.Run(5 * time.Second); *leases < 6 {
		t.Errorf("it has given %d to six stations", *leases)
	}
}

func TestALeaderWhoseClocksBothStoodStillGivesNoLeaseToAStationThatHadRestarted(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(3 * time.Minute) // The earlier process runs for longer than the leader will be suspended.
	w.elect("coordinator-2")
	deposed := w.leader
	deposed.WorkTime = 1100 * time.Millisecond
	w.Run(10 * time.Second)
	w.boot(0)
	w.Run(20 * time.Second)
	deposed.Suspend()
	w.Run(time.Minute)
	w.elect("coordinator-1", deposed.Name)
	leases := 0 // Those for the heartbeats that have waited since the suspension began are long over.
	w.Tap = func(from, _ string, m wire.Message) {
		if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && from == deposed.Name && w.Millis()-reply.Lease.From.Wall < limits.LogLease.Milliseconds() {
			leases++
		}
	}
	deposed.Skew -= time.Minute
	deposed.WorkTime = 5 * time.Second
	deposed.Resume()
	w.Impair(sim.Around("coordinator-0", "coordinator-1"), sim.Conditions{Loses: 1})
	if w.Run(5 * time.Second); leases > 0 {
		t.Errorf("it has given %d", leases)
	}
}

// listDestination has the leader list group 3 as a destination of group 0. It returns a member of that one, which is none of the home's.
func (w *simCluster) listDestination() *host {
	row := w.view().Groups[0]
	row.Destinations = []city.StationID{3}
	w.view().Groups[0] = row
	members := w.view().Groups[3].Members
	return w.hosts[members[slices.IndexFunc(members, func(s city.StationID) bool { return !row.MayVote(s) })].Name()]
}

func TestALeaseOnTransferredSlotsNamesTheEarlierOfTheHomesTimeAndTheClusters(t *testing.T) {
	for name, c := range map[string]struct {
		members    int // of the home, whose clocks are wrong
		skew, want time.Duration
		silent     bool
	}{
		"one is behind":             {members: 1, skew: -time.Minute},
		"two are behind":            {members: 2, skew: -time.Minute, want: -time.Minute},
		"all are behind and silent": {members: 3, skew: -time.Minute, want: -time.Minute, silent: true},
		"all are ahead":             {members: 3, skew: time.Minute},
	} {
		w := bootstrappedCluster(t, 9)
		destination := w.listDestination()
		for _, id := range w.view().Groups[0].Members[:c.members] {
			w.hosts[id.Name()].Skew = c.skew
		}
		if w.Run(3 * time.Second); c.silent {
			for _, id := range w.view().Groups[0].Members {
				w.kill(id.Name())
			}
		}
		w.Run(10 * time.Second)
		if age := w.Second() + reading.Second(c.want.Seconds()) - destination.attached.HomeTime(0); age < 0 || age > 3 {
			t.Errorf("%s: the second is %d s old", name, age)
		}
	}
}

func TestAStationKnowsHowOldItsLeaseIs(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	station := w.hosts["station-1"]
	var ages []time.Duration
	for range 50 {
		w.Run(100 * time.Millisecond)
		station.Do(func(now node.Now) { ages = append(ages, station.attached.LeaseAge(now)) })
	}
	if least := slices.Min(ages[25:]); least < 0 || least > 200*time.Millisecond {
		t.Errorf("its ages are %v", ages)
	}
}

func TestACoordinatorsLeaseLastsForThePromisedTenSeconds(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	station := w.hosts["station-1"]
	var renewed time.Duration
	w.Tap = func(_, to string, m wire.Message) {
		if reply, ok := m.(*wire.ViewUpdate); ok && reply.Lease != nil && to == station.Name {
			renewed = w.Elapsed()
		}
	}
	w.Run(5 * time.Second)
	w.Tap = nil
	w.Impair(sim.Around(station.Name), sim.Conditions{Cut: true})
	leasedAfter := func(d time.Duration) (leased bool) {
		w.Run(renewed + d - w.Elapsed())
		station.Do(func(now node.Now) { leased = station.attached.Leased(now, 1, 0) })
		return leased
	}
	if before, after := leasedAfter(9800*time.Millisecond), leasedAfter(10200*time.Millisecond); !before || after {
		t.Errorf("it holds just before: %v, and just after: %v", before, after)
	}
}
