package station

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestLosingALeaderAtAnyMomentLosesNoReadingAndDelaysLittle(t *testing.T) {
	for _, phase := range []time.Duration{0, 100 * ms, 252 * ms, 449 * ms, 480 * ms, 501 * ms, 503 * ms, 505 * ms, 700 * ms} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := newTestCluster(t, uint64(phase))
			w.drive(1, 2, 3, 4, 5)
			w.Run(2*time.Second + phase)
			w.nodes[0].kill()
			w.Run(3 * time.Second)
			w.nodes[0].start()
			w.Run(6 * time.Second)
			w.audit(firstSecond, w.stop())
			w.mustHaveSavedAll()
			w.mustBePrompt(time.Second)
			if w.nodes[0].station.leaderOf(0) == nil {
				t.Error("the station does not lead its own group again")
			}
		})
	}
}

func TestALeaderThatIsCutOffSilentlyIsReplacedBeforeItsReadingsAreGivenUp(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * ms {
		w := newTestCluster(t, uint64(phase))
		w.drive(1, 2, 3, 4, 5)
		w.Run(2*time.Second + phase)
		w.nodes[0].isolated = true
		w.Run(5 * time.Second)
		w.nodes[0].isolated = false
		w.Run(3 * time.Second)
		w.audit(firstSecond, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(2 * time.Second)
	}
}

func TestAllThatWasSavedOutlivesAPowerLossEverywhere(t *testing.T) {
	for seed := range uint64(5) {
		w := newTestCluster(t, seed, func(f *city.File) { f.ResendHorizonS = 12 })
		w.drive(everywhere...)
		w.Run(25*time.Second + time.Duration(seed)*251*ms)
		for _, s := range w.nodes {
			s.kill()
		}
		w.Run(2 * time.Second)
		for _, s := range w.nodes {
			s.start()
		}
		w.Run(5 * time.Second)
		last := w.stop()
		clear(w.shares)
		clear(w.completeAt)
		w.fetch()
		w.audit(firstSecond, last)
		if m := w.nodes[0].station.members[0]; len(m.checkpoints.waiting) > 20 {
			t.Errorf("the log has not been compacted for %d seconds", len(m.checkpoints.waiting))
		}
	}
}

func TestAClockThatIsAnHourOffChangesNothing(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newTestCluster(t, 1)
		w.drive(everywhere...)
		w.Run(1300 * ms)
		w.nodes[0].Skew = skew
		w.Run(5 * time.Second)
		w.audit(firstSecond, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(800 * ms)
	}
}

func TestAStationThatStartsWithAWrongClockCallsNoFreshReadingExpiredOrEarly(t *testing.T) {
	for skew, atOnce := range map[time.Duration]reading.Status{time.Hour: reading.Saved, -time.Hour: reading.Unknown} {
		w := newTestCluster(t, 1)
		w.Run(time.Second)
		w.nodes[0].kill()
		w.nodes[0].Skew = skew
		w.nodes[0].start()
		got := w.nodes[0].offer(w.reading(9, w.Millis()))
		w.Run(time.Second)
		expect(t, got, atOnce)
		got = w.nodes[0].offer(w.reading(9, w.Millis()), w.reading(9, w.Millis()-100_000))
		w.Run(time.Second)
		expect(t, got, reading.Saved, reading.Expired)
	}
}

func TestASealThatFallsBehindCatchesUpWithoutWaitingForARound(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.CommitMS = 1000 })
	w.Delay = 20 * ms // so the others' clocks seem a little short in every round
	for _, skew := range []time.Duration{-2 * time.Second, 0} {
		for _, s := range w.nodes {
			s.Skew = skew
		}
		w.Run(5 * time.Second)
	}
	clear(w.completeAt)
	w.Run(3 * time.Second)
	w.mustBePrompt(700 * ms)
}

func TestSlotsAreTransferredOutOnAndBackWithoutLosingTime(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 90 * ms {
		w := newTestCluster(t, uint64(phase))
		w.drive(everywhere...)
		w.Run(time.Second + phase)
		for _, transfers := range [][]view.Transfer{
			{{To: 3, Slots: 0xffff_ffff}, {To: citySize, Slots: 0xffff << 32}},
			{{To: 4, Slots: 0xffff}, {To: 3, Slots: 0xffff_ffff << 16}},
			nil,
		} {
			w.plan(0, transfers...)
			w.Run(600 * ms)
			for _, transfer := range transfers {
				if got := w.nodes[transfer.To].station.leaderOf(transfer.To).ledger.Owned(0, w.Second()+2); got != transfer.Slots {
					t.Fatalf("group %d owns %x, want %x", transfer.To, got, transfer.Slots)
				}
			}
			w.Run(2400 * ms)
		}
		w.audit(firstSecond, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(520 * ms)
	}
}

func TestARouterWithAStalePlanLearnsFromTheOwners(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[5].stale = true
	w.drive(5)
	w.Run(time.Second)
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(4 * time.Second)
	w.plan(0)
	w.Run(4 * time.Second)
	w.audit(firstSecond, w.stop())
	w.mustHaveSavedAll()
}

func TestAReplacedGroupIsCompleteAgainWithItsTransfersInBothDirections(t *testing.T) {
	w := newTestCluster(t, 1)
	adopted := w.view.City.CellsOf(3)[0]
	w.regroup(5, view.Group{Members: []city.StationID{5, 3, 4}, InitialMembers: w.view.Groups[5].InitialMembers, First: firstSecond})
	w.regroup(1, view.Group{Members: []city.StationID{2, 3, 4}, InitialMembers: w.view.Groups[1].InitialMembers, First: firstSecond})
	w.regroup(citySize, view.Group{Members: []city.StationID{citySize, 3, 4}, InitialMembers: w.view.Groups[citySize].InitialMembers, First: firstSecond})
	w.plan(0, view.Transfer{To: 3, Slots: 0xffff_ffff})
	w.plan(adopted, view.Transfer{To: 0, Slots: 0xffff_ffff})
	w.drive(2, 3, 4, 5)
	w.Run(10 * time.Second)
	w.nodes[0].kill()
	w.nodes[1].kill()
	w.Run(3 * time.Second)

	first := w.Second() + 3
	members := []city.StationID{2, 4, 5}
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
	w.Run(8 * time.Second)
	w.audit(first, w.stop())
	if got := w.nodes[3].station.leaderOf(3).ledger.Owned(0, w.Second()); got != 0xffff_ffff {
		t.Errorf("the destination owns %x of the new epoch's cell", got)
	}
}

func TestCountsStayExactThroughRandomFaultsAndPlans(t *testing.T) {
	seeds := long.Choose[uint64](4, 40)
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newTestCluster(t, seed, func(f *city.File) { f.ResendHorizonS = 25 })
			w.drive(everywhere...)
			for range 25 {
				w.plan(grid.Cell(3*w.Random.IntN(3)), view.Transfer{To: city.StationID(w.Random.IntN(citySize + 1)), Slots: reading.Slots(w.Random.Uint64())})
				// The steps of a slot transfer are milliseconds apart.
				w.Run(time.Duration(w.Random.IntN(40)) * ms)
				heal := w.nodes[w.Random.IntN(len(w.nodes))].injectFault()
				w.Run(time.Duration(w.Random.IntN(2500)) * ms)
				heal()
				w.Run(time.Duration(w.Random.IntN(1000)) * ms)
			}
			w.Run(5 * time.Second)
			last := w.stop()
			w.fetch()
			w.audit(firstSecond, last)
		})
	}
}

// injectFault injects a random fault into a station, and returns what undoes it.
func (s *testNode) injectFault() (heal func()) {
	switch s.Random.IntN(6) {
	case 0:
		s.isolated = true
	case 1:
		s.stale = true
	case 2:
		return s.Impair(func(_, to string) bool { return to != merger }, sim.Conditions{Loses: 0.2})
	case 3:
		s.WorkTime = 400 * ms
	default:
		s.kill()
		return s.start
	}
	return func() {
		s.isolated = false
		s.stale = false
		s.WorkTime = 2 * ms
		s.updateView()
	}
}

// A member that restarts waits for both of its peers. If one is gone for good, any empty disk can take its place.
func TestAnEmptyStationInADeadOnesNameFreesItsGroupsAndLosesNothing(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 20 })
	w.drive(3, 4, 5)
	w.Run(35 * time.Second)
	w.nodes[0].kill()
	w.Run(2 * time.Second)
	w.nodes[1].kill()
	w.nodes[1].start()
	w.Run(5 * time.Second)
	if err := w.nodes[1].station.Healthy(node.Now{}); err == nil || !strings.Contains(err.Error(), "station-0") {
		t.Errorf("the station that waits says %v, which does not name station-0", err)
	}
	w.nodes[0].disk.Wipe()
	w.nodes[0].start()
	w.Run(5 * time.Second)
	last := w.stop()
	clear(w.shares)
	clear(w.completeAt)
	w.fetch()
	w.audit(firstSecond, last)
}

// A deposed coordinator may send a station that has just started a view from before the group was replaced.
func TestALogIsNotAppliedByTheViewOfAnEarlierEpoch(t *testing.T) {
	w := newTestCluster(t, 1)
	old := w.view
	old.Groups = maps.Clone(old.Groups)
	w.drive(3, 4, 5)
	w.Run(2 * time.Second)
	w.nodes[0].isolated, w.nodes[1].isolated = true, true
	w.Run(3 * time.Second)
	first := w.Second() + 3
	members := []city.StationID{2, 4, 5}
	w.nodes[0].isolated, w.nodes[1].isolated = false, false
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
	w.Run(8 * time.Second)

	w.nodes[2].kill()
	current := w.view
	w.view = old
	w.nodes[2].start()
	w.view = current
	w.Run(time.Second)
	w.nodes[2].updateView()
	w.nodes[2].subscribe()
	w.Run(8 * time.Second)
	last := w.stop()
	w.fetch()
	w.audit(first+2, last)
	if w.nodes[2].station.leaderOf(0) == nil {
		t.Error("the station does not lead the new epoch again")
	}
}

func TestAnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther(t *testing.T) {
	for _, retention := range []int{3600, 30} {
		w := newTestCluster(t, 1, func(f *city.File) { f.RetentionS = retention })
		w.drive(everywhere...)
		w.Run(3 * time.Second)
		w.stop()
		w.nodes[0].offer(w.reading(0, w.Millis()))
		w.Run(300 * ms)
		for _, s := range w.nodes {
			s.kill()
		}
		w.Run(200 * time.Second)
		for _, s := range w.nodes {
			s.start()
		}
		w.Run(2 * time.Second)
		w.stopped = false
		w.Run(3 * time.Second)
		last := w.stop()
		w.fetch()
		w.audit(max(firstSecond, last-reading.Second(retention)), last)
	}
}
