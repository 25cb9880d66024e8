package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// transferCell gives all of cell 0 to group 3, and lists that as the coordinators would.
func (w *testCluster) transferCell() {
	w.setDestinations(3)
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(3 * time.Second)
}

// loseCoordinators leaves some stations with the views and the leases that they have.
func (w *testCluster) loseCoordinators(stations ...*testNode) {
	since, second := w.Elapsed(), w.Second()
	for _, s := range stations {
		s.stale = true
		s.station.LeaseAge = func(node.Now) time.Duration { return w.Elapsed() - since }
		s.station.HomeTime = func(city.StationID) reading.Second { return second }
	}
}

func (w *testCluster) findCoordinators(stations ...*testNode) {
	for _, s := range stations {
		s.stale, s.station.LeaseAge, s.station.HomeTime = false, nil, w.homeTime
		s.updateView()
	}
}

// homeTime is the second that a new lease names.
func (w *testCluster) homeTime(city.StationID) reading.Second { return w.Second() }

func (w *testCluster) cutOffStaleStations() (reconnect func()) {
	return w.Impair(func(from, to string) bool {
		return from != merger && to != merger && w.node(from).stale != w.node(to).stale
	}, sim.Conditions{Loses: 1})
}

// cutOffDestination parts group 3's members, whose views are stale, from all other stations.
func (w *testCluster) cutOffDestination() (heal func()) {
	reconnect := w.cutOffStaleStations()
	return func() {
		reconnect()
		w.findCoordinators(w.nodes[3:6]...)
	}
}

// savedAtDestination offers a reading of cell 0 to group 3's leader four times a second. It returns the seconds of those that were saved, and of the rest.
func (w *testCluster) savedAtDestination(span time.Duration) (saved, unsaved []reading.Second) {
	var seconds []reading.Second
	var statuses []*[]reading.Status
	for end := w.Elapsed() + span; w.Elapsed() < end; w.Run(250 * ms) {
		seconds, statuses = append(seconds, w.Second()), append(statuses, w.nodes[3].offer(w.reading(0, w.Millis())))
	}
	w.Run(2 * time.Second)
	for i, second := range seconds {
		if slices.Equal(*statuses[i], []reading.Status{reading.Saved}) {
			saved = append(saved, second)
		} else {
			unsaved = append(unsaved, second)
		}
	}
	return saved, unsaved
}

func TestAForgottenDestinationSavesNothingInANewLogsSeconds(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 150 * ms {
		w := newTestCluster(t, 1)
		w.transferCell()
		w.loseCoordinators(w.nodes[3:6]...)
		w.Run(5*time.Second + phase)
		w.cutOffDestination()
		w.plan(0)
		members, first := w.view.Groups[0].Members, w.Second()+limits.EpochLead
		w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
		saved, _ := w.savedAtDestination(10 * time.Second)
		if home := w.nodes[0].station.leaderOf(0).ledger; home.Beginning() != first || len(saved) == 0 || slices.Max(saved) >= first {
			t.Errorf("the new log begins at %d, and the destination has saved readings of %v", home.Beginning(), saved)
		}
	}
}

func TestADestinationGoesOnSavingWithEitherItsHomeOrTheCoordinators(t *testing.T) {
	for name, fault := range map[string]func(*testCluster){
		"without the coordinators": func(w *testCluster) { w.loseCoordinators(w.nodes...) },
		"without the home":         func(w *testCluster) { w.nodes[0].kill(); w.nodes[1].kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.transferCell()
			fault(w)
			if _, unsaved := w.savedAtDestination(18 * time.Second); len(unsaved) > 0 {
				t.Errorf("readings of %v are not saved", unsaved)
			}
			if open := w.nodes[3].station.leaderOf(3).ledger.Transfers(0); len(open) != 1 || !open[0].Open() {
				t.Errorf("the transfers are %+v", open)
			}
		})
	}
}

// Its coordinators have lost the new log, or lead beyond a cut, and go on giving it leases.
func TestADestinationStopsWithoutItsHomeWhateverItsCoordinatorsSay(t *testing.T) {
	w := newTestCluster(t, 1)
	w.transferCell()
	for _, s := range w.nodes[3:6] {
		s.stale = true
	}
	w.cutOffDestination()
	first := w.succeed(0)
	saved, _ := w.savedAtDestination(40 * time.Second)
	if home := w.nodes[0].station.leaderOf(0).ledger; home.Begun() || len(saved) == 0 || slices.Max(saved) > first+limits.MaxBeyondGrant {
		t.Errorf("the new log starts at %d and begins at %d, and the destination has saved readings of %v", first, home.Beginning(), saved)
	}
}

// setDestinations changes whom group 0's row lists.
func (w *testCluster) setDestinations(groups ...city.StationID) {
	row := w.view.Groups[0]
	row.Destinations = groups
	w.regroup(0, row)
}

func TestEverySlotIsInOneFrameAfterANewLogHasBegunWithoutACutOffDestination(t *testing.T) {
	w := newTestCluster(t, 1)
	w.transferCell()
	w.loseCoordinators(w.nodes[3:6]...)
	heal := w.cutOffDestination()
	w.setDestinations()
	w.plan(0)
	w.Run(4 * time.Second) // Coordinators that have forgotten it start no log within its lease.
	first := w.succeed(0)
	w.handOver(0, 0)
	w.drive(everywhere...)
	w.Run(40 * time.Second)
	begun := w.nodes[0].station.leaderOf(0).ledger.Beginning()
	if begun != first {
		t.Fatalf("the log starts at %d, and owns its cells from %d", first, begun)
	}
	w.handOver(0, begun)
	heal()
	w.Run(10 * time.Second)
	last := w.stop()
	w.fetch()
	w.audit(firstSecond, last)
}

func TestEverySlotIsInOneFrameAfterANewLogHasWaitedBeyondADestinationsLease(t *testing.T) {
	w := newTestCluster(t, 1)
	w.transferCell()
	w.loseCoordinators(w.nodes[3:6]...)
	heal := w.cutOffDestination()
	w.succeed(0)
	w.handOver(0, 0)
	w.drive(everywhere...)
	w.Run(40 * time.Second)
	home := w.nodes[0].station.leaderOf(0).ledger
	if home.Begun() {
		t.Fatal("the new log has begun without the destination")
	}
	heal()
	if w.Run(2 * time.Second); !home.Begun() {
		t.Fatal("the new log still waits")
	}
	w.handOver(0, home.Beginning())
	w.Run(10 * time.Second)
	last := w.stop()
	w.fetch()
	w.audit(firstSecond, last)
}

// forgetDestination gives group 0 a new log that knows of no transfer, beyond a cut. It fails if the destination saves in that log's seconds.
func (w *testCluster) forgetDestination(destinationsClock time.Duration) {
	w.Tap = nil // The frames overlap too, which would end the test first.
	w.cutOffDestination()
	w.plan(0)
	members, first := w.view.Groups[0].Members, w.Second()+limits.EpochLead
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
	w.Run(2 * time.Second)
	for range 10 {
		r := w.reading(0, w.Millis()+destinationsClock.Milliseconds())
		got := w.nodes[3].offer(r)
		if w.Run(time.Second); r.Second() >= first && slices.Contains(*got, reading.Saved) {
			w.t.Fatalf("the new log owns its cells from %d, and the destination has saved a reading of %d", first, r.Second())
		}
	}
}

// A leader that has not heard the home's members names no second in its leases.
func TestAForgottenDestinationSavesNothingInANewLogsSecondsBesideALeaderOfTwo(t *testing.T) {
	w := newTestCluster(t, 1)
	w.transferCell()
	for _, s := range w.nodes[3:6] {
		s.stale = true
		s.station.HomeTime = func(city.StationID) reading.Second { return 0 }
	}
	if _, unsaved := w.savedAtDestination(8 * time.Second); len(unsaved) > 0 {
		t.Errorf("on the home's grants, readings of %v are not saved", unsaved)
	}
	w.forgetDestination(0)
}

// The leader on the destination's side remembers the transfer. The other leads old copies of the coordinators' folders.
func TestAForgottenDestinationSavesNothingInANewLogsSecondsWhileTwoCoordinatorsLead(t *testing.T) {
	known.Bug(t, "a-forgotten-transfer-is-not-waited-for")
	w := newTestCluster(t, 1)
	w.transferCell()
	for _, s := range w.nodes[3:6] {
		s.stale = true
	}
	w.forgetDestination(0)
}

func TestAForgottenDestinationWhoseClocksAreAheadSavesNothingInANewLogsSeconds(t *testing.T) {
	const ahead = 10 * time.Second
	w := newTestCluster(t, 1)
	w.transferCell()
	for _, s := range w.nodes[3:6] {
		s.Skew = ahead
	}
	w.Run(5 * time.Second)
	w.loseCoordinators(w.nodes[3:6]...)
	w.forgetDestination(ahead)
}

// loseHomeWhileClocksAreBehind gives group 0 a new log by wrong clocks. It fails if that claims a second in which the destination has saved.
func (w *testCluster) loseHomeWhileClocksAreBehind(behind, silence time.Duration) {
	w.transferCell()
	w.Run(behind)
	w.Tap = nil // The two logs of the home overlap too.
	for _, s := range w.nodes[:3] {
		s.kill()
	}
	saved, _ := w.savedAtDestination(15 * time.Second)
	row, first := w.view.Groups[0], reading.SecondOf(w.Millis()-behind.Milliseconds())+limits.EpochLead
	w.regroup(0, view.Group{Members: row.Members, InitialMembers: row.Members, Destinations: row.Destinations, Epoch: 1, First: first})
	for _, s := range w.nodes[:3] {
		s.Skew = -behind
		s.start()
	}
	if silence > 0 {
		w.loseCoordinators(w.nodes[3:6]...)
		heal := w.cutOffDestination()
		w.Run(silence)
		heal()
	}
	w.Run(behind)
	if home := w.nodes[0].station.leaderOf(0).ledger; !home.Begun() || home.Beginning() <= slices.Max(saved) {
		w.t.Errorf("the new log owns its cells from %d, and the destination has saved readings of %v", home.Beginning(), slices.Compact(saved))
	}
}

func TestANewLogWhoseClocksAreBehindWaitsForTheSecondThatADestinationNames(t *testing.T) {
	newTestCluster(t, 1).loseHomeWhileClocksAreBehind(55*time.Second, 0)
}

// The destination replies, but the second that it names is as far ahead as a thief's might be.
func TestANewLogWhoseClocksAreFarBehindClaimsNoSecondInWhichADestinationHasSaved(t *testing.T) {
	newTestCluster(t, 1).loseHomeWhileClocksAreBehind(2*time.Minute, 0)
}

func TestANewLogWhoseClocksAreBehindClaimsNoSecondInWhichASilentDestinationHasSaved(t *testing.T) {
	newTestCluster(t, 1).loseHomeWhileClocksAreBehind(40*time.Second, 90*time.Second)
}

func TestADestinationThatHasMissedAWholeLogClaimsNoneOfItsSeconds(t *testing.T) {
	for name, viewIsLate := range map[string]bool{"its view comes first": false, "the next log's offer comes first": true} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.transferCell()
			w.loseCoordinators(w.nodes[3:]...)
			reconnect := w.cutOffStaleStations()
			w.plan(0)
			w.Run(10 * time.Second)
			w.setDestinations()
			end := w.succeed(0)
			w.Run(40 * time.Second)
			r := w.reading(0, w.Millis())
			got := w.nodes[0].offer(r)
			w.Run(2 * time.Second)
			expect(t, got, reading.Saved)

			first := w.view.Groups[0].Predecessors[0]
			w.setDestinations(3)
			w.succeed(0)
			row := w.view.Groups[0]
			row.Predecessors[0].Predecessors = nil
			row.Predecessors = []view.Group{first, row.Predecessors[0]}
			w.regroup(0, row)
			w.Run(5 * time.Second)
			if reconnect(); viewIsLate {
				w.Run(3 * time.Second)
			}
			w.findCoordinators(w.nodes[3:6]...)
			w.Run(3 * time.Second)

			got = w.nodes[6].offer(r) // This station's plan still has the transfer.
			if w.Run(3 * time.Second); slices.Contains(*got, reading.Late) {
				t.Error("a saved reading is called late")
			}
			if destination := w.nodes[3].station.leaderOf(3).ledger; destination.Owned(0, end-1) == 0 || destination.Owned(0, end) != 0 {
				t.Errorf("the first log ended at %d, and the destination's transfers are %+v", end, destination.Transfers(0))
			}
		})
	}
}

// Until its first grace is over, a log has no seal that says how far its time has got.
func TestAYoungLogWithALongGraceGrantsNoFurtherAheadThanAnyOther(t *testing.T) {
	for name, destinationsClock := range map[string]time.Duration{"right clocks": 0, "the destination's are ahead": time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = schedule.MaxFirstMS })
			w.transferCell()
			for _, s := range w.nodes[3:6] {
				s.Skew = destinationsClock
			}
			w.loseCoordinators(w.nodes...)
			w.Run(3 * time.Second)
			for _, s := range w.nodes {
				s.station.Leased = func(_ node.Now, group city.StationID, _ uint32) bool { return group != 0 }
			}
			limit := w.Second() + limits.EpochLead + limits.MaxBeyondGrant
			w.Run(time.Minute)
			if lease := w.nodes[3].station.leaderOf(3).ledger.Leases()[0]; lease.Through > limit {
				t.Errorf("the destination has the slots through %d, and should stop by %d", lease.Through, limit)
			}
		})
	}
}
