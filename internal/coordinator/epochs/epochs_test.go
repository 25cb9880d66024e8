package epochs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
)

func TestACalmClusterKeepsItsFirstEpochsAndWritesNoRow(t *testing.T) {
	c := newCluster(t, 7)
	revision := c.state.View.Revision
	c.Run(time.Minute)
	if !c.settled() || c.state.View.Revision != revision || len(c.row(0).Epochs) != 2 {
		t.Errorf("the revision went from %d to %d, and group 0 is %+v", revision, c.state.View.Revision, c.row(0))
	}
	c.elect()
	for _, r := range c.state.Progress.Records[0] {
		if r.Link.Second < c.Second()-15 {
			t.Errorf("the stored record of %v is %d s old", r.Epoch, c.Second()-r.Link.Second)
		}
	}
	if n := len(c.state.Progress.Records[0]); n != 7 {
		t.Errorf("%d records are stored", n)
	}
	c.Run(20 * s)
	if len(c.row(0).Epochs) != 2 {
		t.Errorf("a new leader has changed group 0 to %+v", c.row(0))
	}
	c.wantRepair(0, "")
}

func TestARestartedStationIsHandedItsGroupsAndNoSecondIsMissed(t *testing.T) {
	for _, stations := range []int{3, 7} {
		for _, down := range []time.Duration{0, 2 * s, 10 * s} {
			c := newCluster(t, stations)
			from, seats := c.Second(), c.row(0).Members
			c.stations[0].Kill()
			c.Run(down)
			c.stations[0].start()
			c.await(15*s, "the hand-over", c.settled)
			c.wantNoGap(from)
			if !slices.Equal(c.row(0).Members, seats) {
				t.Errorf("the seats went from %v to %v", seats, c.row(0).Members)
			}
		}
	}
}

func TestAHandOverIsNotReportedAsAStop(t *testing.T) {
	c := newCluster(t, 3)
	c.stations[0].Kill()
	c.stations[0].start()
	c.await(15*s, "the hand-over", func() bool {
		if repair := c.status().Groups[0].Repair; strings.Contains(repair, "saves again") {
			t.Fatalf("at %v, the status is %q", c.Elapsed(), repair)
		}
		return c.settled()
	})
}

func TestAGroupOutlivesOneMemberAfterAnother(t *testing.T) {
	c := newCluster(t, 9)
	from, members := c.Second(), c.membersOf(0)
	for _, st := range members {
		powerOff(st)
		c.Run(10 * s)
	}
	c.await(replaceAfter+10*s, "the substitution", c.settled)
	start(members...)
	c.await(30*s, "the return", func() bool { return c.settled() && atHome(c) })
	c.wantNoGap(from)
}

func TestTwoMembersThatReturnTogetherGetTheirSeatsBackTogether(t *testing.T) {
	for _, lost := range []int{2, 3} {
		c := newCluster(t, 9)
		members := c.membersOf(0)[:lost]
		for _, st := range members {
			powerOff(st)
			c.Run(10 * s)
		}
		c.Run(replaceAfter + 70*s)
		back := func() (n int) {
			g := c.state.View.Groups[0]
			return len(slices.DeleteFunc(slices.Clone(g.Members), func(id city.StationID) bool { return !slices.Contains(g.InitialMembers, id) }))
		}
		start(members...)
		c.await(20*s, "a return", func() bool { return back() > 3-lost })
		if got := back() - (3 - lost); got != 2 { // One seat must keep the frames.
			t.Errorf("of %d members, %d came back at first", lost, got)
		}
	}
}

func TestAStationThatFallsSilentBetweenTwoTicksIsNamedInNoEpoch(t *testing.T) {
	for after := s / 10; after < s; after += s / 10 {
		c := newCluster(t, 4)
		members := c.membersOf(1)
		guest := c.stations[slices.IndexFunc(c.stations, func(st *station) bool { return !slices.Contains(members, st) })]
		powerOff(members[2])
		c.Run(15*s + 3*after)
		members[1].start() // It is handed the group once it has sent its status.
		c.Run(after)
		guest.start()
		c.Run(2 * s)
		c.checkRows()
	}
}

func atHome(c *cluster) bool {
	for _, g := range c.state.View.Groups {
		if slices.ContainsFunc(g.Members, func(id city.StationID) bool { return !slices.Contains(g.InitialMembers, id) }) {
			return false
		}
	}
	return true
}

func TestADrainedStationLosesItsSeatsAndNoSecondIsMissed(t *testing.T) {
	c := newCluster(t, 6)
	from := c.Second()
	c.do(control.Request{Drain: new("station-2")})
	c.await(20*s, "the drain", func() bool { return c.state.View.Nodes["station-2"].Drained })
	c.stations[2].Kill()
	c.Run(5 * s)
	c.do(control.Request{Forget: new("station-2")})
	c.await(s, "the drain", c.settled)
	c.wantNoGap(from)
}

func TestANewStationGetsAGroup(t *testing.T) {
	c := newCluster(t, 4)
	c.addStation()
	c.await(12*s, "its first second", func() bool { return c.saves(4) })
	c.await(s, "its lead", c.settled)
}

func TestEveryGroupWithASurvivorSavesAgainWithinHalfAMinute(t *testing.T) {
	stations := long.Choose(48, 600)
	for _, share := range []int{3, 2} {
		for _, scattered := range []bool{false, true} {
			t.Run(fmt.Sprint("one in ", share, ", scattered: ", scattered), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, stations)
				dark := slices.Clone(c.stations)
				if scattered {
					c.Random.Shuffle(len(dark), func(i, j int) { dark[i], dark[j] = dark[j], dark[i] })
				}
				dark = dark[:stations/share]
				powerOff(dark...)
				var survivors []city.StationID
				for id := range city.StationID(stations) {
					if slices.ContainsFunc(c.membersOf(id), (*station).Running) {
						survivors = append(survivors, id)
					}
				}
				if !scattered && len(survivors) < stations {
					t.Errorf("only %d groups have a member outside the district", len(survivors))
				}
				c.Run(4 * s)
				c.await(26*s, "saving", func() bool {
					return !slices.ContainsFunc(survivors, func(id city.StationID) bool { return !c.saves(id) })
				})
				c.Run(40 * s)
				start(dark...)
				c.await(time.Minute, "the return", func() bool { return c.settled() && atHome(c) })
			})
		}
	}
}

func TestSecondsInDoubtAreSettledWhenAMemberReturns(t *testing.T) {
	c := newCluster(t, 6)
	gone := c.membersOf(0)[:2]
	powerOff(gone...)
	c.Run(30 * s)
	c.wantRepair(0, "incomplete until the return of "+gone[0].Name+" and "+gone[1].Name)
	c.elect()
	c.Run(5 * s)
	start(gone[1])
	c.Run(5 * s)
	c.wantRepair(0, "incomplete until the return of "+gone[0].Name) // The one disk may be an old copy.
	start(gone[0])
	c.await(5*s, "the close", func() bool { return c.row(0).Epochs[1].Closed })
}

func TestTheStatusSaysThatHistoryWaitsUntilTheMembersOfAnEpochInDoubtReturn(t *testing.T) {
	c := newCluster(t, 6)
	gone := c.membersOf(0)[:2]
	powerOff(gone...)
	c.Run(30 * s)
	if !c.status().HistoryWaits {
		t.Error("it does not wait for two members of a group")
	}
	start(gone...)
	c.await(10*s, "the end of the wait", func() bool { return !c.status().HistoryWaits })
}

func TestAfterAPowerCutAllGroupsGoOnAtOnce(t *testing.T) {
	c := newCluster(t, 9)
	powerOff(c.stations...)
	c.Host(leaderName).PowerOff()
	c.Run(20 * s)
	c.elect()
	start(c.stations...)
	c.await(6*s, "saving", c.allSave)
	c.await(3*s, "the close", c.settled)
}

func TestACloseFromDisksWaitsForBothMergers(t *testing.T) {
	c := newCluster(t, 3)
	c.Host("merger-1").Kill()
	powerOff(c.stations...)
	start(c.stations...)
	c.Run(10 * s)
	c.wantRepair(0, "until there is word from merger-1")
	c.startMerger("merger-1")
	c.await(4*s, "the close", c.settled)
}

func TestACloseDoesNotWaitForAMergerThatStaysAway(t *testing.T) {
	c := newCluster(t, 3)
	c.Host("merger-1").Kill()
	powerOff(c.stations...)
	start(c.stations...)
	c.await(replaceAfter+5*s, "the close", c.settled)
}

func (c *cluster) setClocks(skew time.Duration) {
	for _, name := range append(names(c.stations...), leaderName) {
		c.Host(name).Skew = skew
	}
}

func TestAfterALeapOfAllClocksTheSkippedSecondsAreEmptyAndNoRowIsForgotten(t *testing.T) {
	c := newCluster(t, 3)
	from := c.Second()
	c.setAllClocks(24 * time.Hour)
	c.await(15*s, "saving", func() bool { return c.newest[0] >= c.Second()+24*3600-2 })
	c.Run(10 * s)
	if !c.row(0).IsEmpty(from+3600) || c.row(0).Epochs[0].Number != 0 {
		t.Errorf("the row is %+v", c.row(0))
	}
}

func TestANewLeaderWithAWrongCentreGoesByTheStationsThatAreLeft(t *testing.T) {
	c := newCluster(t, 12)
	for _, name := range []string{leaderName, "merger-0", "merger-1"} {
		c.Host(name).Skew = 2 * time.Hour
	}
	powerOff(c.stations[:7]...)
	c.elect()
	c.await(30*s, "saving", c.allSave)
	if ahead := c.state.Progress.Ceilings.Short - c.Second(); ahead > 15 {
		t.Errorf("the short ceiling is %d s ahead", ahead)
	}
}

func TestMembersThatBootWithSlowClocksAreNotLeftToOutvoteTheRest(t *testing.T) {
	c := newCluster(t, 9)
	members := c.membersOf(0)
	powerOff(members...)
	for _, st := range members {
		st.Skew = -time.Minute
	}
	c.Run(5 * s)
	start(members...)
	c.await(6*s, "saving", c.allSave)
	for range 40 {
		c.Run(s)
		if !c.allSave() {
			t.Fatalf("at %v, a group saves nothing", c.Elapsed())
		}
	}
}

func TestAGroupThatHasLostAllItsMembersWaitsForItsAutonomy(t *testing.T) {
	c := newCluster(t, 9, func(f *city.File) { f.AutonomyS = 60 })
	members := c.membersOf(0)
	heal := c.Impair(sim.Around(names(members...)...), sim.Conditions{Cut: true})
	c.Run(50 * s)
	if !c.saves(0) || len(c.row(0).Epochs) != 2 {
		t.Errorf("beyond the cut, the group has sealed up to %d s ago, and its row is %+v", c.Second()-c.newest[0], c.row(0))
	}
	c.wantRepair(0, "when autonomy_s has passed")
	c.Run(20 * s)
	if !c.saves(0) || c.sealedBy[groupSecond{0, c.newest[0]}] < 2 {
		t.Errorf("no new epoch saves: %+v", c.row(0))
	}
	heal()
	c.await(40*s, "the return", func() bool { return c.settled() && atHome(c) })
}

func TestAPendingEpochDoesNotProlongThatWait(t *testing.T) {
	c := newCluster(t, 9, func(f *city.File) { f.AutonomyS = 40 })
	members := c.membersOf(0)
	for _, st := range members {
		c.Impair(sim.To(st.Name), sim.Conditions{Delay: 5 * s}) // so that they never see the row
	}
	c.do(control.Request{Drain: &members[2].Name})
	c.await(3*s, "the hand-over", func() bool { return len(c.row(0).Epochs) == 3 })
	powerOff(members...)
	c.Run(10 * s)
	c.await(45*s, "saving", func() bool { return c.saves(0) })
}

func TestAnEmptyStationOnAMembersMachineEndsThatWait(t *testing.T) {
	c := newCluster(t, 9)
	members := c.membersOf(0)
	powerOff(members...)
	members[0].hardware += 100
	members[0].start()
	c.Run(time.Minute)
	if c.saves(0) {
		t.Fatal("a station on another machine has ended the epoch")
	}
	c.wantRepair(0, "even with an empty folder")
	members[1].disk.Wipe()
	members[1].start()
	c.await(15*s, "saving", func() bool { return c.saves(0) })
}

func TestACutFromTheCoordinatorCostsNothing(t *testing.T) {
	c := newCluster(t, 9)
	from := c.Second()
	heal := c.Impair(sim.Around(leaderName), sim.Conditions{Cut: true})
	c.Run(2 * time.Minute)
	heal()
	c.Run(20 * s)
	c.wantNoGap(from)
	for id, g := range c.state.View.Groups {
		if len(g.Epochs) != 2 || g.Epochs[1].Frozen {
			t.Errorf("group %d is %+v", id, g)
		}
	}
}

func TestNoBriefCutFromTheCoordinatorFencesAnEpoch(t *testing.T) {
	c := newCluster(t, 9)
	for _, st := range c.stations { // so that their heartbeats are out of step
		c.Run(c.Between(0, s))
		st.start()
		c.await(15*s, "the hand-over", c.settled)
	}
	for range 60 {
		heal := c.Impair(sim.Around(leaderName), sim.Conditions{Cut: true})
		c.Run(c.Between(s, 9*s))
		heal()
		c.Run(c.Between(5*s, 6*s))
	}
	for id, g := range c.state.View.Groups {
		if slices.ContainsFunc(g.Epochs, func(e epoch.Epoch) bool { return e.Fenced }) {
			t.Errorf("an epoch of group %d was fenced", id)
		}
	}
}

func TestANewLeaderThatHearsOnlySparesAtFirstFencesNothing(t *testing.T) {
	c := newCluster(t, 4)
	c.Run(3 * time.Minute)
	for _, st := range c.membersOf(0)[:2] {
		c.After(2500*time.Millisecond, c.Impair(sim.Across(leaderName, st.Name), sim.Conditions{Cut: true}))
	}
	c.elect()
	c.Run(15 * s)
	if g := c.row(0); len(g.Epochs) != 2 || g.Epochs[1].Frozen {
		t.Errorf("the group is %+v", g)
	}
}

func TestWithoutACoordinatorAGroupThatLacksAMemberStopsAndThenGoesOn(t *testing.T) {
	c := newCluster(t, 6)
	c.Host(leaderName).Kill()
	powerOff(c.stations[0])
	c.Run(25 * s)
	if c.saves(0) || !c.saves(1) {
		t.Errorf("the group without a member saves: %v; another saves: %v", c.saves(0), c.saves(1))
	}
	c.elect()
	c.await(5*s, "saving", c.allSave)
}

func TestASlowStationIsTriedEverMoreRarelyAndGetsNoNewSeat(t *testing.T) {
	c := newCluster(t, 9)
	from := c.Second()
	slow := c.stations[0]
	slow.WorkTime = 2 * s
	c.Run(3 * time.Minute)
	inPair := 0
	for range 120 {
		c.Run(s)
		if slices.ContainsFunc(slow.pair.Status().Reports, func(r epoch.Report) bool { return r.Role == epoch.Writer || r.Role == epoch.Backup }) {
			inPair++
		}
	}
	if inPair > 12 {
		t.Errorf("it was in a pair for %d s of two minutes", inPair)
	}
	powerOff(c.stations[1], c.stations[2])
	c.Run(replaceAfter + 10*s)
	for id, g := range c.state.View.Groups {
		if slices.Contains(g.Members, slow.id) && !slices.Contains(g.InitialMembers, slow.id) {
			t.Errorf("it has a new seat in group %d", id)
		}
	}
	c.wantNoGap(from)
}

func TestAFailingStationIsBetterThanOneThatIsAway(t *testing.T) {
	c := newCluster(t, 4)
	others := slices.DeleteFunc(slices.Clone(c.stations), func(st *station) bool { return slices.Contains(c.membersOf(0), st) })
	others[0].WorkTime = 2 * s
	c.Run(time.Minute)
	powerOff(c.stations[0])
	c.await(6*s, "a guest", func() bool { return c.row(0).HasUnclosedEpochOn(others[0].id) })
	c.await(replaceAfter, "a substitute", func() bool { return slices.Contains(c.row(0).Members, others[0].id) })
}

func TestAStationThatKeepsRestartingLosesItsSeats(t *testing.T) {
	c := newCluster(t, 6)
	from := c.Second()
	for range 25 {
		c.stations[0].start()
		c.Run(2 * s)
	}
	if slices.Contains(c.row(0).Members, 0) {
		t.Errorf("the seats are %v", c.row(0).Members)
	}
	c.wantNoGap(from)
	c.await(time.Minute, "its return", c.settled)
}

func TestAStationThatReachesNoOtherLosesItsSeats(t *testing.T) {
	c := newCluster(t, 6)
	from := c.Second()
	for _, other := range c.stations[1:] {
		c.Impair(sim.Across("station-0", other.Name), sim.Conditions{Cut: true})
	}
	c.await(replaceAfter+15*s, "its replacement", func() bool { return !slices.Contains(c.row(0).Members, 0) })
	c.wantNoGap(from)
}

func TestAStolenStationsReportsChangeNoOtherGroupAndABanEndsTheirHarm(t *testing.T) {
	c := newCluster(t, 9)
	thief := c.stations[0]
	far := c.Second() + 3000
	thief.lie = func(status *epoch.Status) {
		status.Process.Folder += c.Random.Uint64N(2)
		status.Reports = nil
		for id, g := range c.state.View.Groups {
			for _, e := range g.Epochs {
				status.Reports = append(status.Reports, epoch.Report{
					ID: epoch.ID{Group: id, Number: e.Number}, Role: epoch.Writer, Term: 99, First: far, End: far, Sealed: far, Mark: far,
					Links:    []epoch.Link{{Second: c.Second() + 1}, {Second: c.Second() + 1}},
					Evidence: &epoch.Evidence{Position: epoch.Position{Term: 99}, Mark: far, Note: far},
				})
			}
		}
	}
	c.Run(time.Minute)
	if len(c.row(3).Epochs) > 20 || !c.allSave() {
		t.Errorf("one of its groups has had %d epochs, and all groups save: %v", len(c.row(3).Epochs), c.allSave())
	}
	// Its evidence can put off the next epoch of its own groups.
	mates := c.membersOf(0)[1:]
	start(mates...)
	c.Run(20 * s)
	for id, g := range c.state.View.Groups {
		if !slices.Contains(g.InitialMembers, thief.id) && len(g.Epochs) != 2 {
			t.Errorf("group %d is %+v", id, g)
		}
	}
	c.do(control.Request{Ban: &control.Ban{Node: thief.Name}})
	c.await(15*s, "saving", c.allSave)
}

func TestABannedStationIsRefusedAndItsGroupsAreClosedWithoutIt(t *testing.T) {
	c := newCluster(t, 6)
	thief := c.stations[0]
	c.Impair(sim.Across(thief.Name, leaderName), sim.Conditions{Loses: 1}) // It takes no notice.
	c.do(control.Request{Ban: &control.Ban{Node: thief.Name}})
	c.await(8*s, "the change", func() bool {
		for _, g := range c.state.View.Groups {
			if g.MayVote(thief.id) || g.HasUnclosedEpochOn(thief.id) {
				return false
			}
		}
		return c.allSave()
	})
	c.Run(5 * s)
	if c.ask(control.Request{Forget: &thief.Name}).Failure == nil {
		t.Error("the ban can be forgotten")
	}
}

func TestAStationCanStartAgainOnceItsBanIsLifted(t *testing.T) {
	c := newCluster(t, 6)
	st := c.stations[0]
	c.do(control.Request{Ban: &control.Ban{Node: st.Name}})
	c.Run(3 * s)
	st.start()
	c.Run(3 * s)
	if st.Running() {
		t.Fatal("it is not refused")
	}
	c.do(control.Request{Ban: &control.Ban{Node: st.Name, Undo: true}})
	st.start()
	c.await(20*s, "its return", c.settled)
}

func TestAMaskOutlastsEpochsAndLeadersUntilItIsUndone(t *testing.T) {
	c := newCluster(t, 3)
	mask := control.Mask{Group: 1, Seconds: view.SecondRange{From: sim.StartTime + 2, Through: sim.StartTime + 4}}
	c.do(control.Request{Mask: &mask})
	c.stations[1].start()
	c.Run(10 * s)
	c.elect()
	c.Run(2 * s)
	c.wantRepair(1, "from 2027-01-15T08:00:02Z to 2027-01-15T08:00:05Z are masked")
	mask.Undo = true
	c.do(control.Request{Mask: &mask})
	c.wantRepair(1, "")
}

func TestEpochsAreForgottenAfterTheRetention(t *testing.T) {
	c := newCluster(t, 6, func(f *city.File) { f.RetentionS = 100 })
	powerOff(c.membersOf(0)[:2]...)
	c.Run(100 * s)
	if e := c.row(0).Epochs; !slices.ContainsFunc(e, func(e epoch.Epoch) bool { return e.Number == 1 && !e.Closed }) {
		t.Errorf("within the retention, the epochs are %+v", e)
	}
	c.Run(2 * time.Minute)
	if g := c.row(0); len(g.Epochs) != 1 || len(g.Leaving) > 0 {
		t.Errorf("the row is %+v", g)
	}
}

// BenchmarkTheLeadersSecond measures the leader alone, in a calm city and just after half of it has gone dark.
func BenchmarkTheLeadersSecond(b *testing.B) {
	for _, stations := range []int{500, 2000, 8000} {
		b.Run(fmt.Sprint(stations), func(b *testing.B) {
			c := newCluster(b, stations)
			measure := func(name string, seconds int) {
				c.busy, c.longest, c.stored = 0, 0, 0
				c.Run(time.Duration(seconds) * s)
				b.ReportMetric(c.busy.Seconds()*1000/float64(seconds), name+"-ms/s")
				b.ReportMetric(c.longest.Seconds()*1000, name+"-longest-ms")
				b.ReportMetric(float64(c.stored)/1000/float64(seconds), name+"-stored-kB/s")
			}
			for b.Loop() {
				measure("calm", 10)
				powerOff(c.stations[:stations/2]...)
				measure("dark", 30)
				if !c.allSave() {
					b.Error("some groups save nothing")
				}
			}
		})
	}
}

func TestAStationCanBeBannedBeforeItHasJoined(t *testing.T) {
	c := newCluster(t, 6)
	thief := c.stations[5]
	c.do(control.Request{Drain: &thief.Name})
	c.Run(time.Minute)
	powerOff(thief)
	c.Run(time.Minute)
	c.do(control.Request{Forget: &thief.Name}) // The city file still has it.
	c.do(control.Request{Ban: &control.Ban{Node: thief.Name}})
	thief.start()
	c.elect()
	c.Run(time.Minute)
	if !c.allSave() || c.state.View.Nodes[thief.Name].Run != 0 {
		t.Fatalf("all save: %v; its row is %+v", c.allSave(), c.state.View.Nodes[thief.Name])
	}
	c.do(control.Request{Ban: &control.Ban{Node: thief.Name, Undo: true}})
	thief.start()
	c.await(time.Minute, "its joining", func() bool { return c.state.View.Nodes[thief.Name].Run != 0 && c.allSave() })
}

func TestHandOversInSuccessiveSecondsMakeNoStationLag(t *testing.T) {
	for _, gap := range []time.Duration{700 * time.Millisecond, s, 1500 * time.Millisecond, 2 * s} {
		c := newCluster(t, 7)
		for _, id := range []int{0, 3, 6, 2, 5, 1, 4} {
			c.stations[id].start()
			for range 10 {
				c.Run(gap / 10)
				for _, n := range c.status().Nodes {
					if strings.Contains(n.Repair, "not kept up") {
						t.Fatalf("at %v, with %v between restarts, of %s: %s", c.Elapsed(), gap, n.Name, n.Repair)
					}
				}
			}
		}
	}
}
