package epochs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// In these tests clocks, reports or the leader's own past suggest something that is not so.

// stall leaves group 0 without a pair: its first member is dead, and its second restarts.
func (c *cluster) stall() {
	members := c.membersOf(0)
	powerOff(members[0])
	members[1].start()
}

// wantNearEpochs fails if an epoch after the first begins before a second, or far ahead.
func (c *cluster) wantNearEpochs(from reading.Second) {
	c.Helper()
	for _, g := range c.state.View.Groups {
		for _, e := range g.Epochs[2:] {
			if e.First != 0 && (e.First < from || e.First > c.Second()+10) {
				c.Fatalf("epoch %v begins %d s from now", e.ID, e.First-c.Second())
			}
		}
	}
}

func TestADeposedLeaderThatWakesGrantsNothingNew(t *testing.T) {
	for name, asleep := range map[string]struct{ leadersClockStands, station, itsClockStands, restarts bool }{
		"its wall clock went on":            {},
		"both its clocks stood still":       {leadersClockStands: true},
		"a station has restarted meanwhile": {leadersClockStands: true, restarts: true},
		"a station slept too":               {leadersClockStands: true, station: true},
		"that station's clocks stood still": {station: true, itsClockStands: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 6)
			leader, st := c.Host(leaderName), c.stations[0]
			leader.Suspend()
			if asleep.station {
				st.Suspend()
			}
			_, rows := c.store.Elect()
			stored, _ := state.Load(rows)
			c.Run(time.Minute)
			if asleep.restarts {
				st.start()
			}
			if asleep.leadersClockStands {
				leader.Skew = -time.Minute
			}
			if asleep.itsClockStands {
				st.Skew = -time.Minute
			}
			c.Tap = func(_, _ string, m wire.Message) {
				if g, is := m.(*wire.Grant); is && (g.Ceilings.Short > stored.Progress.Ceilings.Short || g.Ceilings.Long > stored.Progress.Ceilings.Long) {
					t.Errorf("it grants %v, and %v is committed", g.Ceilings, stored.Progress.Ceilings)
				}
			}
			leader.WorkTime = 5 * s // so that it is slow to learn that it is deposed
			leader.Resume()
			st.Resume()
			c.Run(10 * s)
		})
	}
}

func TestANewLeaderGrantsSecondsWhileMostStationsAreAwayOrEachCommitIsSlow(t *testing.T) {
	for name, commitTime := range map[string]time.Duration{"quick commits": 2 * time.Millisecond, "slow ones": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 6)
			for _, st := range c.stations {
				if !slices.Contains(c.membersOf(0)[:2], st) { // Without its third member, the group depends on grants.
					st.Pause()
				}
			}
			c.Run(5 * s)
			c.elect()
			c.Host(leaderName).WorkTime = commitTime
			for c.Run(10 * s); c.Elapsed() < time.Minute; c.Run(s) {
				if !c.saves(0) {
					t.Fatalf("at %v, the group saves nothing", c.Elapsed())
				}
			}
		})
	}
}

func TestALoneStationsWrongClockPutsNoEpochInThePastOrTheFuture(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := newCluster(t, 3)
		from := c.Second()
		powerOff(c.stations[0], c.stations[2])
		c.Run(5 * s)
		c.stations[1].Skew = skew
		c.Run(30 * s)
		c.wantNearEpochs(from)
		start(c.stations[0], c.stations[2])
		c.await(15*s, "saving", c.allSave)
		c.wantNearEpochs(from)
	}
}

func TestNoEpochIsDatedByOneOfTwoClocksWhoseMachineHasTheWholeCentre(t *testing.T) {
	for _, skew := range []time.Duration{-time.Minute, time.Hour} {
		c := newCluster(t, 3)
		from, oneMachine := c.Second(), []string{c.membersOf(0)[1].Name, leaderName, "merger-0"}
		set := func(skew time.Duration) {
			for _, name := range oneMachine {
				c.Host(name).Skew = skew
			}
		}
		set(skew)
		c.stall()
		c.Run(20 * s)
		c.wantNearEpochs(from)
		set(0)
		c.await(15*s, "saving", c.allSave)
		c.wantNearEpochs(from)
	}
}

func TestOtherStationsTellWhichOfTwoClocksIsRight(t *testing.T) {
	for _, skew := range []time.Duration{-time.Minute, time.Hour} {
		c := newCluster(t, 4)
		from := c.Second()
		c.membersOf(0)[1].Skew = skew
		c.stall()
		c.Run(4 * s)
		c.await(11*s, "saving", c.allSave)
		c.wantNearEpochs(from)
	}
}

func TestTheRecordIsBelievedHoweverFarAllClocksAreBehind(t *testing.T) {
	c := newCluster(t, 6)
	c.Run(20 * s)
	members, sealed := c.membersOf(0), c.newest[0]
	powerOff(members...)
	c.setClocks(-24 * time.Hour)
	for _, st := range members {
		st.disk.Wipe()
	}
	start(members...)
	c.Run(15 * s)
	c.wantNearEpochs(sealed + 1)
}

// The harness fails the test if a second that was sealed is called empty, or is sealed again.
func TestAStolenMemberCannotEndAnEpochLongAgoOrFarAhead(t *testing.T) {
	for _, off := range []reading.Second{-50, -sim.StartTime, 24 * 3600} {
		for name, end := range map[string]func(*cluster){"a close": (*cluster).stall, "a hand-over": func(c *cluster) { c.membersOf(0)[1].start() }} {
			t.Run(fmt.Sprint(name, " ", off), func(t *testing.T) {
				c := newCluster(t, 6)
				c.Run(time.Minute)
				thief, from := c.membersOf(0)[2], c.Second()
				thief.lie = func(status *epoch.Status) {
					for i := range status.Reports {
						status.Reports[i].End = from + off
					}
				}
				end(c)
				c.Run(15 * s)
				c.wantNearEpochs(from)
				if !c.allSave() {
					t.Error("a group saves nothing")
				}
			})
		}
	}
}

func TestStationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut(t *testing.T) {
	for name, empty := range map[string]bool{"with copies": false, "with empty folders": true} {
		for moved := 1; moved <= city.GroupSize; moved++ {
			t.Run(fmt.Sprint(moved, " ", name), func(t *testing.T) {
				c := newCluster(t, 3, func(f *city.File) { f.AutonomyS = 40 })
				members := c.membersOf(0)
				var beyond []*sim.Host
				for _, st := range members[:max(moved, 2)] {
					beyond = append(beyond, st.Host)
				}
				sim.Isolate(beyond...)
				for _, st := range members[:moved] {
					st.Supersede(func(error) {})()
					elsewhere := &station{Host: st.Host, cluster: c, id: st.id, disk: memdisk.New(9), hardware: st.hardware + 100}
					if !empty {
						elsewhere.disk.Rollback(st.disk.Snapshot())
					}
					elsewhere.start()
				}
				c.await(time.Minute, "a new epoch's seals", func() bool { return c.saves(0) && c.sealedBy[groupSecond{0, c.newest[0]}] > 1 })
				c.Run(20 * s) // The harness fails the test if both epochs seal one second.
			})
		}
	}
}

func TestAStationThatCanOnlySendGetsItsSeatsBackOnceItHearsAgain(t *testing.T) {
	c := newCluster(t, 6)
	st := c.stations[0]
	heal := c.Impair(sim.To(st.Name), sim.Conditions{Loses: 1})
	st.Pause()
	c.Run(replaceAfter + 10*s)
	st.Resume()
	for range 30 {
		c.Run(s)
		if slices.Contains(c.row(0).Members, st.id) {
			t.Fatal("it has its seat, and has not even heard that it had lost it")
		}
	}
	heal()
	c.await(30*s, "its return", func() bool { return atHome(c) })
}

// A node that gets no reply tries one coordinator after another, so the leader hears it for a few seconds at a time.
func TestAStationThatCanOnlySendLosesItsSeatsThoughItIsHeardNowAndThen(t *testing.T) {
	c := newCluster(t, 6)
	st := c.stations[0]
	c.Impair(sim.To(st.Name), sim.Conditions{Loses: 1})
	for range 2 {
		heal := c.Impair(sim.From(st.Name), sim.Conditions{Loses: 1})
		c.Run(replaceAfter / 2)
		heal()
		c.Run(8 * s)
	}
	if slices.Contains(c.row(0).Members, st.id) {
		t.Error("it still has its seat")
	}
}

// failOverBesideAWrongClock leaves a city of three with one right clock, and has it go without a leader for some time.
func failOverBesideAWrongClock(t *testing.T, skew, outage time.Duration) {
	c := newCluster(t, 3)
	c.stations[1].Skew = skew
	c.Run(5 * s)
	powerOff(c.stations[2])
	c.Run(5 * s)
	c.Host(leaderName).Kill()
	c.Run(outage)
	c.elect()
	c.Run(time.Minute)
	if !c.allSave() {
		t.Errorf("with a clock that is %v off, a group saves nothing", skew)
	}
	if c.newest[0] > c.Second() {
		t.Errorf("with a clock that is %v off, a second is sealed early", skew)
	}
}

func TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAFailover(t *testing.T) {
	for _, skew := range []time.Duration{30 * s, -30 * s, time.Hour} {
		failOverBesideAWrongClock(t, skew, 3*s)
	}
}

func TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAMinuteWithoutALeader(t *testing.T) {
	failOverBesideAWrongClock(t, -30*s, time.Minute)
}

func TestASlightlySlowClockOfTwoDoesNotStopTheSavingAfterAFailover(t *testing.T) {
	failOverBesideAWrongClock(t, -4*s, 6*s)
}

func TestANewLeaderDoesNotGoByAFastClockThatItSharesWithOneOfTwoStations(t *testing.T) {
	c := newCluster(t, 3)
	powerOff(c.stations[2])
	c.Run(5 * s)
	for _, name := range []string{c.stations[1].Name, leaderName, "merger-0", "merger-1"} {
		c.Host(name).Skew = 30 * s
	}
	c.elect()
	c.Run(time.Minute)
	if c.state.Progress.Ceilings.Short > c.Second()+15 {
		t.Error("the ceilings follow the fast clock")
	}
}

func TestAGroupSoonSavesElsewhereOnceOneStationHasAnOldMachinesID(t *testing.T) {
	c := newCluster(t, 3)
	powerOff(c.stations...)
	for _, st := range c.stations {
		elsewhere := &station{Host: st.Host, cluster: c, id: st.id, disk: memdisk.New(9), hardware: st.hardware + 100}
		elsewhere.start()
	}
	c.Run(time.Minute)
	if c.saves(0) {
		t.Fatal("it saves, though the old members may too")
	}
	old := c.stations[0]
	(&station{Host: old.Host, cluster: c, id: old.id, disk: memdisk.New(9), hardware: old.hardware}).start()
	c.await(20*s, "saving", c.allSave)
}

func TestSavingGoesOnOnceTheTimeHasCaughtUpWithALeapOfAllClocks(t *testing.T) {
	c := newCluster(t, 3)
	c.setAllClocks(time.Hour)
	c.Run(20 * s)
	c.setAllClocks(0)
	c.Run(time.Hour + 90*s)
	if c.sealedBy[groupSecond{0, c.Second() - 3}] == 0 || c.newest[0] > c.Second() {
		t.Errorf("the group has sealed up to %d s ahead, and saves nothing until then", c.newest[0]-c.Second())
	}
}

func TestAGroupSavesOnWhileItsOwnClocksLeapAndComeBack(t *testing.T) {
	for _, leap := range []time.Duration{10 * s, 30 * time.Minute, 24 * time.Hour} {
		c := newCluster(t, 7)
		for _, skew := range []time.Duration{leap, 0} {
			for _, st := range c.membersOf(0) {
				st.Skew = skew
			}
			c.Run(20 * s)
			if !c.allSave() || c.newest[0] > c.Second() {
				t.Fatalf("with a leap of %v and clocks %v ahead, the newest seal is %d s from now", leap, skew, c.newest[0]-c.Second())
			}
		}
	}
}

func TestTheNotesOfAFewStationsThatAreHeardFirstHoldUpNoOtherGroup(t *testing.T) {
	c := newCluster(t, 9)
	members := c.membersOf(0)
	thief := c.stations[slices.IndexFunc(c.stations, func(st *station) bool { return !slices.Contains(members, st) })]
	thief.lie = func(status *epoch.Status) { status.Note = c.Second() + 3000 }
	powerOff(c.stations...)
	c.elect()
	start(thief, members[0])
	c.Run(10 * s)
	for _, st := range c.stations {
		if !st.Running() && st != members[2] {
			st.start()
		}
	}
	c.await(30*s, "saving", func() bool { return c.saves(0) })
}
