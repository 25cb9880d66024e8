package station

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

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
			w := newTown(t, uint64(phase))
			w.drive(1, 2, 3, 4, 5)
			w.Run(2*time.Second + phase)
			w.sites[0].kill()
			w.Run(3 * time.Second)
			w.sites[0].start()
			w.Run(6 * time.Second)
			w.audit(founded, w.stop())
			w.mustHaveSavedAll()
			w.mustBePrompt(time.Second)
			if w.sites[0].station.leaderOf(0) == nil {
				t.Error("the station does not lead its own group again")
			}
		})
	}
}

func TestALeaderThatIsCutOffSilentlyIsReplacedBeforeItsReadingsAreGivenUp(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * ms {
		w := newTown(t, uint64(phase))
		w.drive(1, 2, 3, 4, 5)
		w.Run(2*time.Second + phase)
		w.sites[0].cut = true
		w.Run(5 * time.Second)
		w.sites[0].cut = false
		w.Run(3 * time.Second)
		w.audit(founded, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(2 * time.Second)
	}
}

func TestAllThatWasSavedOutlivesAPowerLossEverywhere(t *testing.T) {
	for seed := range uint64(5) {
		w := newTown(t, seed, func(f *city.File) { f.ResendHorizonS = 12 })
		w.drive(everywhere...)
		w.Run(25*time.Second + time.Duration(seed)*251*ms)
		for _, s := range w.sites {
			s.kill()
		}
		w.Run(2 * time.Second)
		for _, s := range w.sites {
			s.start()
		}
		w.Run(5 * time.Second)
		last := w.stop()
		clear(w.shares)
		clear(w.wholeAt)
		w.fetch()
		w.audit(founded, last)
		if m := w.sites[0].station.members[0]; len(m.checkpoints.waiting) > 20 {
			t.Errorf("the log has not been cut for %d seconds", len(m.checkpoints.waiting))
		}
	}
}

func TestAClockThatIsAnHourOffChangesNothing(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newTown(t, 1)
		w.drive(everywhere...)
		w.Run(1300 * ms)
		w.sites[0].Skew = skew
		w.Run(5 * time.Second)
		w.audit(founded, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(800 * ms)
	}
}

func TestAStationThatStartsWithAWrongClockCallsNoFreshReadingExpiredOrEarly(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newTown(t, 1)
		w.Run(time.Second)
		w.sites[0].kill()
		w.sites[0].Skew = skew
		w.sites[0].start()
		got := w.sites[0].offer(w.reading(9, w.Millis()))
		w.Run(time.Second)
		expect(t, got, reading.Unknown)
		got = w.sites[0].offer(w.reading(9, w.Millis()), w.reading(9, w.Millis()-100_000))
		w.Run(time.Second)
		expect(t, got, reading.Saved, reading.Expired)
	}
}

func TestASealThatFallsBehindCatchesUpWithoutWaitingForARound(t *testing.T) {
	w := newTown(t, 1, func(f *city.File) { f.CommitMS = 1000 })
	w.Delay = 20 * ms // so the others' clocks seem a little short in every round
	for _, skew := range []time.Duration{-2 * time.Second, 0} {
		for _, s := range w.sites {
			s.Skew = skew
		}
		w.Run(5 * time.Second)
	}
	clear(w.wholeAt)
	w.Run(3 * time.Second)
	w.mustBePrompt(700 * ms)
}

func TestSlotsAreLentMovedAndGivenBackWithoutLosingTime(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 90 * ms {
		w := newTown(t, uint64(phase))
		w.drive(everywhere...)
		w.Run(time.Second + phase)
		for _, loans := range [][]view.Transfer{
			{{To: 3, Slots: 0xffff_ffff}, {To: townSize, Slots: 0xffff << 32}},
			{{To: 4, Slots: 0xffff}, {To: 3, Slots: 0xffff_ffff << 16}},
			nil,
		} {
			w.plan(0, loans...)
			w.Run(600 * ms)
			for _, loan := range loans {
				if got := w.sites[loan.To].station.leaderOf(loan.To).ledger.Owned(0, w.Second()+2); got != loan.Slots {
					t.Fatalf("group %d owns %x, want %x", loan.To, got, loan.Slots)
				}
			}
			w.Run(2400 * ms)
		}
		w.audit(founded, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(520 * ms)
	}
}

func TestAHearerWithAStalePlanLearnsFromTheOwners(t *testing.T) {
	w := newTown(t, 1)
	w.sites[5].stale = true
	w.drive(5)
	w.Run(time.Second)
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(4 * time.Second)
	w.plan(0)
	w.Run(4 * time.Second)
	w.audit(founded, w.stop())
	w.mustHaveSavedAll()
}

func TestAReplacedGroupIsWholeAgainWithItsLoansInBothDirections(t *testing.T) {
	w := newTown(t, 1)
	borrowed := w.view.City.CellsOf(3)[0]
	w.regroup(5, view.Group{Members: []city.StationID{5, 3, 4}, InitialMembers: w.view.Groups[5].InitialMembers, First: founded})
	w.regroup(1, view.Group{Members: []city.StationID{2, 3, 4}, InitialMembers: w.view.Groups[1].InitialMembers, First: founded})
	w.regroup(townSize, view.Group{Members: []city.StationID{townSize, 3, 4}, InitialMembers: w.view.Groups[townSize].InitialMembers, First: founded})
	w.plan(0, view.Transfer{To: 3, Slots: 0xffff_ffff})
	w.plan(borrowed, view.Transfer{To: 0, Slots: 0xffff_ffff})
	w.drive(2, 3, 4, 5)
	w.Run(10 * time.Second)
	w.sites[0].kill()
	w.sites[1].kill()
	w.Run(3 * time.Second)

	first, members := w.Second()+3, []city.StationID{2, 4, 5}
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
	w.Run(8 * time.Second)
	w.audit(first, w.stop())
	if got := w.sites[3].station.leaderOf(3).ledger.Owned(0, w.Second()); got != 0xffff_ffff {
		t.Errorf("the borrower owns %x of the new epoch's cell", got)
	}
}

func TestCountsStayExactThroughRandomFaultsAndPlans(t *testing.T) {
	seeds := uint64(40)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newTown(t, seed, func(f *city.File) { f.ResendHorizonS = 25 })
			w.drive(everywhere...)
			for range 25 {
				w.plan(grid.Cell(3*w.Random.IntN(3)), view.Transfer{To: city.StationID(w.Random.IntN(townSize + 1)), Slots: reading.Slots(w.Random.Uint64())})
				// The steps of a hand-over are milliseconds apart.
				w.Run(time.Duration(w.Random.IntN(40)) * ms)
				heal := w.sites[w.Random.IntN(len(w.sites))].harm()
				w.Run(time.Duration(w.Random.IntN(2500)) * ms)
				heal()
				w.Run(time.Duration(w.Random.IntN(1000)) * ms)
			}
			w.Run(5 * time.Second)
			last := w.stop()
			w.fetch()
			w.audit(founded, last)
		})
	}
}

// harm does something to a station, and returns what undoes it.
func (s *site) harm() (heal func()) {
	switch s.Random.IntN(6) {
	case 0:
		s.cut = true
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
		s.cut, s.stale, s.WorkTime = false, false, 2*ms
		s.brief()
	}
}

// A member that restarts waits for both of its fellows. If one is gone for good, any empty disk can stand for it.
func TestAnEmptyStationInADeadOnesNameFreesItsGroupsAndLosesNothing(t *testing.T) {
	w := newTown(t, 1, func(f *city.File) { f.ResendHorizonS = 20 })
	w.drive(3, 4, 5)
	w.Run(35 * time.Second)
	w.sites[0].kill()
	w.Run(2 * time.Second)
	w.sites[1].kill()
	w.sites[1].start()
	w.Run(5 * time.Second)
	if err := w.sites[1].station.Healthy(node.Now{}); err == nil || !strings.Contains(err.Error(), "station-0") {
		t.Errorf("the station that waits says %v, which does not name station-0", err)
	}
	w.sites[0].disk.Wipe()
	w.sites[0].start()
	w.Run(5 * time.Second)
	last := w.stop()
	clear(w.shares)
	clear(w.wholeAt)
	w.fetch()
	w.audit(founded, last)
}

// A deposed coordinator may brief a station that has just started with a view from before the group was replaced.
func TestALogIsNotAppliedByTheViewOfAnEarlierEpoch(t *testing.T) {
	w := newTown(t, 1)
	old := w.view
	old.Groups = maps.Clone(old.Groups)
	w.drive(3, 4, 5)
	w.Run(2 * time.Second)
	w.sites[0].cut, w.sites[1].cut = true, true
	w.Run(3 * time.Second)
	first, members := w.Second()+3, []city.StationID{2, 4, 5}
	w.sites[0].cut, w.sites[1].cut = false, false
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first})
	w.Run(8 * time.Second)

	w.sites[2].kill()
	current := w.view
	w.view = old
	w.sites[2].start()
	w.view = current
	w.Run(time.Second)
	w.sites[2].brief()
	w.sites[2].follow()
	w.Run(8 * time.Second)
	last := w.stop()
	w.fetch()
	w.audit(first+2, last)
	if w.sites[2].station.leaderOf(0) == nil {
		t.Error("the station does not lead the new epoch again")
	}
}

func TestAnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther(t *testing.T) {
	for _, retention := range []int{3600, 30} {
		w := newTown(t, 1, func(f *city.File) { f.RetentionS = retention })
		w.drive(everywhere...)
		w.Run(3 * time.Second)
		w.stop()
		w.sites[0].offer(w.reading(0, w.Millis()))
		w.Run(300 * ms)
		for _, s := range w.sites {
			s.kill()
		}
		w.Run(200 * time.Second)
		for _, s := range w.sites {
			s.start()
		}
		w.Run(2 * time.Second)
		w.quiet = false
		w.Run(3 * time.Second)
		last := w.stop()
		w.fetch()
		w.audit(max(founded, last-reading.Second(retention)), last)
	}
}
