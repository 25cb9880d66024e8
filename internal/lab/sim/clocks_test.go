package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios most clocks are wrong.

// stepBack sets back the clocks of all machines but some, until it is undone.
func (c *cluster) stepBack(but ...*machine) (undo func()) {
	return c.stepBy(pick(c, -15*s, -30*s), but...)
}

func (c *cluster) stepBy(skew time.Duration, but ...*machine) (undo func()) {
	set := func(skew time.Duration) {
		for _, m := range c.machines {
			if !slices.Contains(but, m) {
				m.Skew = skew
			}
		}
	}
	c.announce("all clocks but those of %v step by %v", names(but...), skew)
	set(skew)
	return func() { set(0) }
}

// runWithSpares returns the members of some group, once there are enough other stations to replace them.
func (c *cluster) runWithSpares() []*machine {
	c.settle()
	c.addSpares()
	c.Run(c.Between(30*s, 40*s))
	return c.someMembers()
}

func (c *cluster) takeOverWhileClocksAreBehind(side []*machine, meanwhile func()) (heal func()) {
	heal = c.cut(side...)
	undo := c.stepBack(side...)
	meanwhile()
	c.runWithFailovers(30 * s)
	undo()
	c.Run(20 * s)
	return heal
}

func TestNoAnswerIsWrongWhenAGroupIsTakenOverWhileClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"the leader stays":   func(c *cluster) { c.takeOverWhileClocksAreBehind(c.runWithSpares()[:2], func() {}) },
		"the leader changes": func(c *cluster) { c.takeOverWhileClocksAreBehind(c.runWithSpares()[:2], c.restartCoordinators) },
		"no member is left to ask": func(c *cluster) {
			members := c.runWithSpares()
			c.takeOverWhileClocksAreBehind(members[:2], func() { c.powerOff(append(c.all(view.Coordinator), members[2])...)() })
		},
		"the record is old": func(c *cluster) {
			members := c.runWithSpares()
			startAgain := c.powerOff(c.all(view.Coordinator)...)
			c.Run(30 * s)
			c.takeOverWhileClocksAreBehind(members[:2], startAgain)
		},
	} {
		t.Run(name, func(t *testing.T) { checkCounts(t, 8, scenario) })
	}
}

func (c *cluster) restartEmpty(machines ...*machine) {
	for _, m := range machines {
		m.Kill()
		m.disk.Wipe()
	}
	c.startAll(machines)
}

func TestNoAnswerIsWrongWhenALogIsLostWhileClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){"the leader stays": func(*cluster) {}, "the leader changes": (*cluster).restartCoordinators} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, 8, func(c *cluster) {
				members := c.runWithSpares()
				undo := c.stepBack()
				c.restartEmpty(members...)
				meanwhile(c)
				c.Run(20 * s)
				undo()
				c.Run(20 * s)
			})
		})
	}
}

// succeedWhileClocksAreBehind lets two members go on without the third and the coordinators. Then the first loses power, and the other clocks step back.
func succeedWhileClocksAreBehind(meanwhile func(c *cluster, members []*machine)) func(*cluster) {
	return func(c *cluster) {
		members := c.runWithSpares()
		heal := c.cut(members[2])
		reconnect := c.Impair(c.linksToCoordinators(names(members[:2]...)), sim.Conditions{Cut: true})
		c.Run(12 * s)
		c.powerOff(members[0])
		undo := c.stepBack(members[0])
		meanwhile(c, members)
		heal()
		reconnect()
		c.Run(20 * s)
		undo()
		c.Run(10 * s)
	}
}

func TestNoAnswerIsWrongWhenMembersRebootBesideADeadOneWhileClocksAreBehind(t *testing.T) {
	checkCounts(t, 8, succeedWhileClocksAreBehind(func(c *cluster, members []*machine) {
		c.powerOff(append(c.all(view.Coordinator), members[1:]...)...)()
	}))
}

// leaveNoTrace has all but the first member forget how far the group got.
func leaveNoTrace(c *cluster, members []*machine) {
	c.restartEmpty(members[1])
	crash(c, members[2])()
	c.restartCoordinators()
}

func TestNoAnswerIsWrongWhenADiskIsLostBesideADeadMemberWhileClocksAreBehind(t *testing.T) {
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"the leader stays":             succeedWhileClocksAreBehind(func(c *cluster, members []*machine) { c.restartEmpty(members[1]) }),
		"only the absent member knows": succeedWhileClocksAreBehind(leaveNoTrace),
	})
}

func TestNoAnswerIsWrongWhenTheOnlyMemberThatKnowsThatClocksWereBehindReturns(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		succeedWhileClocksAreBehind(leaveNoTrace)(c)
		c.startAll(c.all(view.Station))
		c.Run(10 * s)
	})
}

// takeOverAnUntracedLog restarts one member with an empty disk, and has the two others away, after an outage of the coordinators.
// The other nodes of some roles restart too.
func (c *cluster) takeOverAnUntracedLog(restarting ...view.Role) (heal func()) {
	members := c.runWithSpares()
	startCoordinators := c.stopCoordinators()
	c.Run(40 * s)
	return c.takeOverWhileClocksAreBehind(members[:2], func() {
		c.restartEmpty(members[2])
		c.powerOff(without(c.all(restarting...), members...)...)()
		startCoordinators()
	})
}

func TestNoAnswerIsWrongWhenClocksAreBehindALogThatWentOnWithoutCoordinators(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	checkCountsOfEach(t, 16, map[string]func(*cluster){
		"no other node restarts": func(c *cluster) { c.takeOverAnUntracedLog() },
		"the stations restart":   func(c *cluster) { c.takeOverAnUntracedLog(view.Station) },
	})
}

// Only the answers and statuses are judged here and in the next test, and not the frames.
func TestNoAnswerIsWrongWhenOnlyOtherStationsShowThatClocksAreBehind(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		c.observeOnlyViews()
		c.takeOverAnUntracedLog(view.Merger)
	})
}

func TestNoAnswerIsWrongOnceALogThatClocksEndedTooEarlyIsHeard(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		c.observeOnlyViews()
		c.takeOverAnUntracedLog(view.Station, view.Merger)()
		c.Run(5 * s)
	})
}

// rebootWithClocksBehind lets a group go on without the coordinators and its spare. Then all lose power,
// and all but the writer start with clocks that are behind. The backup's disk is old or empty.
func rebootWithClocksBehind(by time.Duration) func(*cluster) {
	return func(c *cluster) {
		members := c.runWithSpares()
		bad := pick(c, members[1].disk.Snapshot(), nil)
		c.stopCoordinators()
		heal := c.cut(members[2])
		c.Run(12 * s)
		c.powerOff(c.machines...)
		members[1].disk.Rollback(bad)
		undo := c.stepBy(-by)
		heal()
		c.startAll(without(c.machines, members[0]))
		c.Run(25 * s)
		undo()
		c.Run(15 * s)
	}
}

func TestNoAnswerIsWrongBesideABadDiskAndADeadMemberWhenTheStoreShowsThatClocksAreBehind(t *testing.T) {
	checkCounts(t, 8, rebootWithClocksBehind(30*s))
}

func TestNoAnswerIsWrongBesideABadDiskAndADeadMemberWhenNothingShowsThatClocksAreBehind(t *testing.T) {
	checkCounts(t, 8, rebootWithClocksBehind(13*s))
}

// The group has passed its short ceiling by its notes, and the only member that returns has lost its own.
func TestNoAnswerIsWrongWhenOnlyTheMergersShowThatClocksAreBehind(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		members := c.runWithSpares()
		startCoordinators := c.stopCoordinators()
		c.Run(45 * s)
		c.powerOff(members...)
		undo := c.stepBy(-35 * s)
		c.restartEmpty(members[1])
		startCoordinators()
		c.Run(50 * s)
		undo()
		c.Run(15 * s)
	})
}

// Everything loses power after the groups have passed their short ceilings, and the only member that returns has a bad disk.
func TestNoAnswerIsWrongWhenOnlyDisksShowThatClocksAreBehind(t *testing.T) {
	scenario := func(part func(c *cluster, members []*machine) (justAfter func())) func(*cluster) {
		return func(c *cluster) {
			members := c.runWithSpares()
			c.observeOnlyViews()
			bad := pick(c, members[1].disk.Snapshot(), nil)
			justAfter := part(c, members)
			c.Run(60 * s)
			c.powerOff(c.machines...)
			members[1].disk.Rollback(bad)
			undo := c.stepBy(-35 * s)
			justAfter()
			c.startAll(without(c.machines, members[0], members[2]))
			c.Run(50 * s)
			undo()
			c.Run(15 * s)
		}
	}
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"the other stations'": scenario(func(c *cluster, _ []*machine) func() {
			c.stopCoordinators()
			return func() {}
		}),
		"the coordinators'": scenario(func(c *cluster, members []*machine) func() {
			return c.Impair(c.linksToCoordinators(names(members...)), sim.Conditions{Cut: true})
		}),
		"the mergers'": withFolders(scenario(func(c *cluster, members []*machine) func() {
			c.stopCoordinators()
			return func() {
				for _, m := range without(c.all(view.Station), members...) {
					m.disk.Wipe()
				}
			}
		})),
	})
}

func TestNoAnswerIsWrongWhenALogWithALongGraceIsLostWhileClocksAreBehind(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.GraceMS, f.ResendHorizonS, f.RetentionS = 30_000, 90, 3600 })
		c.Run(40 * s)
		members := c.runWithSpares()
		c.powerOff(members...)
		c.powerOff(c.all(view.Merger)...)() // or their seals would show it
		lost, undo := c.Second(), c.stepBy(-25*s)
		c.Run(4 * s)
		c.restartEmpty(members[1])
		c.start(members[2])
		c.Run(40 * s)
		undo()
		c.Run(40 * s)
		for _, g := range c.view.Groups { // Other groups' seconds in doubt would hide this from the answers.
			for _, e := range g.Epochs {
				if e.Fenced && e.End != 0 && e.End < lost {
					c.violation("epoch %v ends among the seconds that it has saved", e.ID)
				}
			}
		}
	})
}

func TestAnEmptyMemberCatchesUpOnceTheClocksAreNoLongerHoursBehind(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		c.settle()
		c.Run(60 * s)
		members := c.firstMembers()
		c.skewStations(-5 * time.Hour)
		c.emptyDisks(members[2])
		c.Run(15 * s)
		c.skewStations(0)
		c.Run(15 * s)
		c.powerOff(members[0])
		c.Run(5 * s)
		c.demandSaving(members[2])
	})
}

func TestAGroupWhoseClocksLeapAndComeBackSavesThroughout(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		c.runWithSpares()
		members := c.firstMembers()
		for _, skew := range []time.Duration{time.Hour, 0} {
			for _, m := range members {
				m.Skew = skew
			}
			c.Run(15 * s)
			saved := false
			c.offerOnce(members[0].Do, members[0].station, c.freshReading(), func() { saved = true })
			if !c.await(2*s, func() bool { return saved }) {
				c.violation("a reading is not saved")
			}
		}
	})
}

// On waking, the wall clocks seem to have leapt.
func TestTheSecondsInWhichAGroupWasSuspendedAreNotObserved(t *testing.T) {
	sleep := func(who func(*cluster) []*machine) func(*cluster) {
		return func(c *cluster) {
			c.runWithSpares()
			asleep, from := who(c), c.Second()+1
			for _, m := range asleep {
				m.Suspend()
			}
			c.Run(pick(c, 6*s, 20*s))
			for _, m := range asleep {
				m.Resume()
			}
			c.Run(20 * s)
			for second := from; second < from+4; second++ {
				if a := c.answerAbout(second, second+1, 5*s); a.Observed == 1 {
					c.violation("second %.0f is %s, and fully observed", at(second.Millis()), a.Status)
				}
			}
		}
	}
	checkCountsOfEach(t, 4, map[string]func(*cluster){
		"a group":           sleep((*cluster).firstMembers),
		"the whole cluster": sleep(func(c *cluster) []*machine { return c.machines }),
		"a group, with no leader": sleep(func(c *cluster) []*machine {
			c.After(24*s, c.stopCoordinators())
			return c.firstMembers()
		}),
	})
}

func TestNoArchivedSecondIsSavedIntoAfterAllClocksHaveLeaptAndComeBack(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.ArchiveDays, f.RetentionS = 1, 3600 })
		c.useStore()
		c.settle()
		c.skewAll(200 * s)
		c.Run(70 * s)
		c.skewAll(0)
		c.Run(10 * s)
		archived := c.view.Cluster.Archive.Before
		if archived <= c.Second() {
			c.violation("the archive has not followed the leap")
		}
		if r := c.awaitSaving(220 * s); r.Time < archived.Millis() {
			c.violation("a reading is saved in a second that had been archived")
		}
	}, nil)
}

// skewAll puts every clock off the true time by the same amount.
func (c *cluster) skewAll(skew time.Duration) {
	c.observeOnlyViews()
	for _, m := range c.machines {
		m.Skew = skew
	}
}

// The first member must get the frames although they look far ahead to it.
func TestASavedReadingOutlivesTwoDisksInTurnWhileAllClocksAreHoursOff(t *testing.T) {
	t.Parallel()
	inTurn := func(skews ...time.Duration) func(*cluster, []*machine) {
		return func(c *cluster, members []*machine) {
			for _, skew := range skews {
				c.skewAll(skew)
				c.Run(6 * s)
			}
			for _, m := range members[:2] {
				c.emptyDisks(m)
				c.Run(15 * s)
			}
			c.skewAll(0)
			c.Run(30 * s)
		}
	}
	for name, run := range map[string]struct {
		seeds    uint64
		scenario func(c *cluster, members []*machine)
	}{
		"behind":          {4, inTurn(-5 * time.Hour)},
		"ahead, and back": {4, inTurn(5*time.Hour, 0)},
		"behind, with no coordinator": {60, func(c *cluster, members []*machine) {
			c.Run(2 * s)
			c.skewAll(-5 * time.Hour)
			c.emptyDisks(members[0])
			c.Run(2 * s)
			heal := c.stopCoordinators()
			c.Run(15 * s)
			c.emptyDisks(members[1])
			c.skewAll(0)
			heal()
			c.Run(30 * s)
		}},
		"ahead, and back with no coordinator": {4, func(c *cluster, members []*machine) {
			c.skewAll(5 * time.Hour)
			c.Run(4 * s)
			heal := c.stopCoordinators()
			c.skewAll(0)
			c.emptyDisks(members[0])
			c.Run(15 * s)
			c.emptyDisks(members[1])
			heal()
			c.Run(30 * s)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, run.seeds, func(c *cluster) {
				c.changeCity(func(f *city.File) { f.RetentionS = 6 * 3600 })
				c.settle()
				r := c.awaitSaving(10 * s)
				c.Run(10 * s) // Until it is sealed, only two disks have it.
				run.scenario(c, c.firstMembers())
				if strings.HasPrefix(name, "ahead") { // The city waits for the true time to catch up.
					c.skewAll(5 * time.Hour)
					c.Run(30 * s)
				}
				c.powerOff(c.all(view.Merger)...)()
				c.Run(5 * s)
				c.demandCounted(r)
				c.steady() // so the emptied members have caught up
			}, nil)
		})
	}
}

// Half of the clocks are a day ahead, but only the writer's in this group.
func TestAGroupGoesOnAfterItsWriterWasOfferedAReadingThatIsFarAhead(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 21, 40, func(c *cluster) {
		if len(c.city.Stations) != 4 {
			return
		}
		c.settle()
		members := c.firstMembers()
		c.observeOnlyViews()
		for _, m := range without(c.all(view.Station), members[1:]...) {
			m.Skew = 24 * time.Hour
		}
		c.Run(5 * s)
		ahead := c.freshReading()
		ahead.Time += members[0].Skew.Milliseconds()
		c.offerOnce(members[0].Do, members[0].station, ahead)
		c.Run(5 * s)
		c.demandSaving(members[1])
	}, nil)
}
