package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica"
)

// copyDisks copies the disks of some stations, and returns a function that puts the copies back.
func (c *cluster) copyDisks(stations ...*machine) (putBack func()) {
	var copies []memdisk.Image
	for _, m := range stations {
		copies = append(copies, m.disk.Snapshot())
	}
	return func() {
		c.announce("the disks of %v are put back from copies", names(stations...))
		for i, m := range stations {
			m.disk.Rollback(copies[i])
		}
		c.expectLoss()
	}
}

func (c *cluster) copyStations() (putBack func()) { return c.copyDisks(c.all(view.Station)...) }

// expectLoss allows the past to be incomplete, though never wrong.
func (c *cluster) expectLoss() {
	c.disksLost = true
	c.completeFrom = c.Second() + 1
}

// checkLoss runs a scenario in which saved readings are lost, and demands that this is noticed. It leaves out cities that are too small.
func checkLoss(t *testing.T, stations int, scenario func(*cluster)) {
	checkSeeds(t, 12, func(c *cluster) {
		if len(c.city.Stations) < stations {
			return
		}
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.settle()
			scenario(c)
			c.Run(s)
			c.steady()
		})
		if !c.noticedLoss() {
			c.violation("the loss of a log is not reported")
		}
	}, nil)
}

func TestTwoEmptiedMembersDoNotTrustAThirdThatWasBehind(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		members := c.someMembers()
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		startThird := c.powerOff(members[2])
		c.Run(4 * s)
		startOthers := c.powerOff(slices.Concat(members[:2], c.all(view.Merger))...)
		members[0].disk.Rollback(nil)
		members[1].disk.Rollback(nil)
		c.expectLoss()
		startCoordinators()
		startThird()
		startOthers()
	})
}

// oldCopiesBesideWitnesses puts back a group's disks while no coordinator leads. Some other machines restart with the members, and so forget.
func (c *cluster) oldCopiesBesideWitnesses(members, forgetful []*machine) {
	startCoordinators := c.powerOff(c.all(view.Coordinator)...)
	c.Run(5 * s)
	putBack := c.copyDisks(members...)
	c.Run(3 * s)
	heal := c.powerOff(slices.Concat(members, forgetful)...)
	putBack()
	heal()
	c.admitAndLeave()
	c.Run(20 * s)
	startCoordinators()
}

func TestAMergerShowsThatAGroupsDisksAreOldCopies(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		members := c.someMembers()
		c.oldCopiesBesideWitnesses(members, slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(members, m) }))
	})
}

func TestGrantorsShowThatAGroupsDisksAreOldCopies(t *testing.T) {
	t.Parallel()
	checkLoss(t, 4, func(c *cluster) { c.oldCopiesBesideWitnesses(c.someMembers(), c.all(view.Merger)) })
}

func TestMembersThatAMergerHasShownToBeOldCopiesRememberThat(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		putBack := c.copyDisks(c.all(view.Station)...)
		c.Run(5 * s)
		heal := c.powerOff(c.all(view.Station)...)
		putBack()
		heal()
		c.admitAndLeave()
		c.Run(20 * s)
		c.powerOff(c.all(view.Station, view.Merger)...)()
		c.Run(20 * s)
		startCoordinators()
	})
}

func TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		putBack := c.copyDisks(c.all(view.Station)...)
		c.Run(5 * s)
		heal := c.powerOff(c.all(view.Station)...)
		putBack()
		for _, m := range c.all(view.Merger) {
			c.inject(pause, m, 15*s)
		}
		heal()
		c.admitAndLeave()
		c.Run(30 * s)
		startCoordinators()
	})
}

// oldCopiesBesidePausedMergers puts back the disks of all stations while no coordinator leads, and the mergers are paused as they start.
func (c *cluster) oldCopiesBesidePausedMergers(age time.Duration) (startCoordinators func()) {
	startCoordinators = c.powerOff(c.all(view.Coordinator)...)
	putBack := c.copyStations()
	c.Run(age)
	heal := c.powerOff(c.all(view.Station)...)
	putBack()
	for _, m := range c.all(view.Merger) {
		c.inject(pause, m, 15*s)
	}
	heal()
	c.admitAndLeave()
	c.Run(25 * s)
	return startCoordinators
}

func TestALossThatAMergerHasShownLateOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.oldCopiesBesidePausedMergers(5 * s)
		c.powerOff(c.all(view.Station, view.Merger)...)()
		c.Run(20 * s)
		startCoordinators()
	})
}

func TestAPausedMergerShowsOldCopiesThatLackNoSeal(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.city.GraceMS, c.city.CommitMS = 500, 250
		c.city.Schedule = schedule.New(500, c.city.ResendHorizonS, c.city.RetentionS)
		c.runScenario(func(c *cluster) {
			c.settle()
			c.Run(time.Duration(1850-c.Millis()%1000) * ms)
			c.oldCopiesBesidePausedMergers(620 * ms)()
			c.Run(s)
			c.steady()
		})
		if !c.noticedLoss() {
			c.violation("the loss of a log is not reported")
		}
	}, nil)
}

// The third member has heard the mergers before, and is as far behind as the copies. It led, so its log ends with entries that were never committed.
func TestALeaderThatWasCutOffAndOutlastsTwoOldCopiesContradictsNothing(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		third := c.machine(c.city.Home(0).Name())
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		reconnect := c.Impair(sim.Around(third.Name), sim.Conditions{Cut: true})
		others := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return m == third })
		putBack := c.copyDisks(others...)
		c.Run(5 * s)
		heal := c.powerOff(others...)
		putBack()
		for _, m := range c.all(view.Merger) {
			c.inject(pause, m, 20*s)
		}
		reconnect()
		heal()
		c.admitAndLeave()
		c.Run(35 * s)
		startCoordinators()
	})
}

// oldCopiesBesideSilentMergers demands that the lost seconds become void once the mergers, which alone know better, are heard again.
func (c *cluster) oldCopiesBesideSilentMergers(meanwhile func()) {
	c.oldCopiesBesideSilentMergersAnd(func(startCoordinators func()) {
		startCoordinators()
		c.Run(10 * s)
		meanwhile()
	})
}

func (c *cluster) oldCopiesBesideSilentMergersAnd(meanwhile func(startCoordinators func())) {
	c.settle()
	startCoordinators := c.powerOff(c.all(view.Coordinator)...)
	c.Run(2 * s)
	putBack, lost := c.copyStations(), c.Second()+1
	knowsBetter := map[string]bool{}
	c.Tap = func(from, to string, m wire.Message) { // Frames are not judged, since the stations contradict their earlier ones.
		switch m := m.(type) {
		case *wire.CommitNote:
			if m.Group == c.city.Home(0) && m.Sealed >= lost && m.Sealed < lost+5 && c.machine(to).self.Role == view.Merger {
				knowsBetter[to] = true
			}
		case *wire.CommitReply: // Members send a merger frames once it has replied.
			if m.Group == c.city.Home(0) && knowsBetter[from] && m.Committed == 0 && !c.machine(from).attached.View().Groups[m.Group].IsVoid(lost) {
				c.violation("%s tells %s that it knows nothing", from, to)
			}
		}
	}
	c.Run(5 * s)
	heal := c.powerOff(c.all(view.Station)...)
	putBack()
	reconnect := c.Impair(sim.Around(names(c.all(view.Merger)...)...), sim.Conditions{Cut: true})
	heal()
	c.admitAndLeave()
	c.Run(20 * s)
	meanwhile(startCoordinators)
	reconnect()
	c.Run(30 * s)
	if g := c.all(view.Merger)[0].attached.View().Groups[c.city.Home(0)]; !g.IsVoid(lost) {
		c.violation("second %d is lost, and the group is %+v", lost, g)
	}
}

func TestMergersThatAreSilentForOverAnHourStillShowOldCopies(t *testing.T) {
	long.Only(t, "the mergers are silent for an hour")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.city.RetentionS = 600
		c.oldCopiesBesideSilentMergers(func() { c.Run(61 * time.Minute) })
	}, nil)
}

func TestMergersThatAreSilentUntilTheLogIsReplacedStillShowOldCopies(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		if len(c.city.Stations) < 4 {
			return
		}
		c.city.ResendHorizonS, c.replaceAfter = 8, time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			members := c.all(view.Gateway)[0].attached.View().Groups[c.city.Home(0)].Members
			comeBack := c.powerOff(c.machine(members[1].Name()))
			c.powerOff(c.machine(members[2].Name()))()
			c.Run(30 * s)
			comeBack()
			c.Run(3 * time.Minute)
		})
	}, nil)
}

func TestMergersThatAreSilentUntilTheLogIsLostStillShowOldCopies(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.emptyStations()
			c.Run(time.Minute)
		})
	}, nil)
}

func (c *cluster) emptyStations() { c.emptyDisks(c.all(view.Station)...) }

func (c *cluster) emptyDisks(stations ...*machine) {
	heal := c.powerOff(stations...)
	for _, m := range stations {
		m.disk.Rollback(nil)
	}
	heal()
}

// firstRow returns the row of the first cell's home, as a gateway has it.
func (c *cluster) firstRow() view.Group {
	return c.all(view.Gateway)[0].attached.View().Groups[c.city.Home(0)]
}

func (c *cluster) firstMembers() (members []*machine) {
	for _, id := range c.firstRow().Members {
		members = append(members, c.machine(id.Name()))
	}
	return members
}

func (c *cluster) changeLeadersOften() {
	members := c.firstMembers()
	for i := range 3 * view.KeptJumps {
		c.inject(pause, members[i%len(members)], 2*s)
		c.Run(5 * s)
	}
}

func TestSilentMergersShowOldCopiesAfterManyElectionsWithoutCoordinators(t *testing.T) {
	long.Only(t, "there are minutes of elections")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergersAnd(func(startCoordinators func()) {
			c.changeLeadersOften()
			startCoordinators()
			c.Run(30 * s)
			c.emptyStations()
			c.Run(time.Minute)
		})
	}, nil)
}

func TestARowKeepsJumpsForSilentMergersAndNoLonger(t *testing.T) {
	long.Only(t, "there are minutes of outages")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.standStill(view.KeptJumps+1, 12*s)
			c.Run(30 * s)
			c.emptyStations()
			c.Run(time.Minute)
		})
		if n := len(c.firstRow().Jumps); n > view.KeptJumps {
			c.violation("all witnesses have been heard, and the row has %d jumps", n)
		}
	}, nil)
}

func TestSilentMergersShowOldCopiesOfWhichOnlyOneMemberIsLeft(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		if len(c.city.Stations) < 3 {
			return
		}
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergersAnd(func(startCoordinators func()) {
			c.emptyDisks(c.firstMembers()[:2]...)
			startCoordinators()
			c.Run(time.Minute)
		})
	}, nil)
}

// The copies are so recent that their jump is as short as an election's, and the members that knew the difference restart before the row is written.
func TestSilentMergersShowRecentCopiesThatRestartTwice(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.Run(s)
		putBack, lost := c.copyStations(), c.Second()
		c.Run(2500 * ms)
		heal := c.powerOff(c.all(view.Station)...)
		c.Tap = nil
		putBack()
		reconnect := c.Impair(sim.Around(names(c.all(view.Merger)...)...), sim.Conditions{Cut: true})
		startCoordinators()
		heal()
		c.Run(6 * s)
		heal = c.powerOff(c.all(view.Station)...)
		c.Run(10 * s)
		heal()
		c.Run(30 * s)
		c.emptyStations()
		c.Run(time.Minute)
		reconnect()
		c.Run(30 * s)
		if g := c.firstRow(); !g.IsVoid(lost) {
			c.violation("second %d is lost, and the group is %+v", lost, g)
		}
	}, nil)
}

func TestSilentMergersShowOldCopiesWhoseMembersAreReplacedBeforeTheyReport(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkSeeds(t, 4, func(c *cluster) {
		if len(c.city.Stations) < 6 {
			return
		}
		c.oldCopiesBesideSilentMergersAnd(func(startCoordinators func()) {
			c.powerOff(c.firstMembers()...)
			startCoordinators()
			c.keepReplacing([]control.GroupRef{{Group: c.city.Home(0)}}, 2*time.Minute, true)
		})
	}, nil)
}

func TestAllSecondsAreVoidSinceCopiesThatAreOlderThanTheRecordOfALostLog(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		putBack, lost := c.copyStations(), c.Second()+1
		c.Run(40 * s)
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		heal := c.powerOff(c.all(view.Station, view.Merger)...)
		c.Tap = nil
		putBack()
		heal()
		c.admitAndLeave()
		c.Run(20 * s)
		c.emptyStations()
		startCoordinators()
		c.Run(30 * s)
		if g := c.firstRow(); !g.IsVoid(lost) {
			c.violation("second %d was sealed again, and the group is %+v", lost, g)
		}
	}, nil)
}

func TestNothingIsVoidIfALostLogWasSeenToItsEnd(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*cluster){
		"by the coordinators": func(c *cluster) { c.emptyDisks(c.firstMembers()...) },
		"by a member": func(c *cluster) {
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			c.Run(20 * s)
			c.emptyDisks(c.firstMembers()[:2]...)
			startCoordinators()
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				if len(c.city.Stations) < 3 {
					return
				}
				c.replaceAfter = time.Hour
				c.settle()
				c.Run(7 * s)
				c.expectLoss()
				lose(c)
				c.Run(time.Minute)
				if g := c.firstRow(); g.LostAt == 0 || len(g.Void) > 0 {
					c.violation("the group is %+v", g)
				}
			}, nil)
		})
	}
}

// There are no old copies here, so every frame that the log made is right, and so is the history that was recorded from them.
func TestNothingIsVoidIfALostLogWasSeenOnlyByItsWitnesses(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*cluster){
		"in an outage of the coordinators": func(c *cluster) {
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			c.Run(20 * s)
			c.emptyDisks(c.firstMembers()...)
			startCoordinators()
		},
		"as their leader restarts": func(c *cluster) {
			c.awaitRecord()
			c.Run(7 * s)
			c.emptyDisks(c.firstMembers()...)
			c.powerOff(c.leader())()
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				c.replaceAfter = time.Hour
				c.settle()
				c.expectLoss()
				lose(c)
				c.Run(time.Minute)
				if g := c.firstRow(); g.LostAt == 0 || len(g.Void) > 0 {
					c.violation("the group is %+v", g)
				}
			}, nil)
		})
	}
}

// awaitRecord returns just after the coordinators have recorded how far the first group's log has got.
func (c *cluster) awaitRecord() {
	before := c.firstRow().Sealed
	if !c.await(30*s, func() bool { return c.firstRow().Sealed > before }) {
		c.violation("the log is not recorded")
	}
}

// The mergers' notes are hardly newer than the record, as they would be if the log had ended with the power cut.
func TestSilentMergersShowOldCopiesOfALostLogThatTheyLastSawJustAfterItsRecord(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.awaitRecord()
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		putBack, lost := c.copyStations(), c.Second()
		c.Run(1500 * ms)
		heal := c.powerOff(c.all(view.Station)...)
		c.Tap = nil
		putBack()
		reconnect := c.Impair(sim.Around(names(c.all(view.Merger)...)...), sim.Conditions{Cut: true})
		heal()
		c.admitAndLeave()
		c.Run(20 * s)
		c.emptyStations()
		startCoordinators()
		c.Run(time.Minute)
		reconnect()
		c.Run(30 * s)
		if g := c.firstRow(); !g.IsVoid(lost) {
			c.violation("second %d was sealed again, and the group is %+v", lost, g)
		}
	}, nil)
}

func TestSilentMergersShowOldCopiesWhoseLogIsLostBeforeTheCoordinatorsReturn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-lost-log-took-its-jump-with-it")
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergersAnd(func(startCoordinators func()) {
			c.emptyStations()
			startCoordinators()
			c.Run(time.Minute)
		})
	}, nil)
}

func TestMergersThatAreSilentThroughManyElectionsAndAnHourStillShowOldCopies(t *testing.T) {
	long.Only(t, "the mergers are silent for an hour")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.city.RetentionS, c.replaceAfter = 600, time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.changeLeadersOften()
			c.Run(time.Hour)
		})
	}, nil)
}

func TestMergersThatAreSilentThroughManyOutagesAndAnHourStillShowOldCopies(t *testing.T) {
	long.Only(t, "the mergers are silent for an hour")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.city.RetentionS, c.replaceAfter = 600, time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.standStill(view.KeptJumps+1, 12*s)
			c.Run(time.Hour)
		})
	}, nil)
}

func TestNoMergerAnswersFromOldCopiesWhileAnotherKnowsBetter(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkLoss(t, 3, func(c *cluster) {
		mergers := c.all(view.Merger)
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		putBack := c.copyStations()
		c.Run(5 * s)
		heal := c.powerOff(append(c.all(view.Station), mergers[1])...)
		putBack()
		c.Tap = func(from, to string, m wire.Message) { // Only the answers are judged, and not the frames.
			if !slices.Contains(names(mergers...), to) {
				c.observe(from, to, m)
			}
		}
		for _, m := range slices.Concat(mergers[:1], mergers[2:]) {
			c.inject(pause, m, 25*s)
		}
		heal()
		c.admitAndLeave()
		c.Run(35 * s)
		startCoordinators()
	})
}

func TestGrantorsThatAreCutOffWhileOldCopiesStartShowWhatTheyAreLater(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		if len(c.city.Stations) < 4 {
			return
		}
		c.settle()
		group := c.city.Stations[0].ID
		var members []*machine
		for _, id := range c.view.Groups[group].Members {
			members = append(members, c.machine(id.Name()))
		}
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.Run(5 * s)
		putBack, lost := c.copyDisks(members...), c.Second()+1
		c.Run(5 * s)
		heal := c.powerOff(slices.Concat(members, c.all(view.Merger))...)
		putBack()
		// The members need the coordinators in order to start, so the cut begins when two have started.
		var reconnect func()
		c.Tap = func(from, to string, m wire.Message) {
			if _, is := m.(*wire.Raft); is && reconnect == nil && slices.Contains(names(members...), from) && slices.Contains(names(members...), to) {
				reconnect = c.Impair(sim.Around(names(members...)...), sim.Conditions{Cut: true})
			}
		}
		heal()
		c.admitAndLeave()
		c.Run(30 * s)
		reconnect()
		c.Run(20 * s)
		startCoordinators()
		c.Run(20 * s)
		if g := c.all(view.Merger)[0].attached.View().Groups[group]; g.LostAt <= lost {
			c.violation("second %d is lost, and the group is %+v", lost, g)
		}
	}, nil)
}

// The coordinators lead from the start, but their record is older than the copies.
func TestOldCopiesCallNoSavedReadingLateWhileTheMergersArePaused(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.Run(s)
		putBack := c.copyStations()
		c.Run(5 * s)
		heal := c.powerOff(c.all(view.Station)...)
		putBack()
		for _, m := range c.all(view.Merger) {
			c.inject(pause, m, 15*s)
		}
		startCoordinators()
		heal()
		c.Run(30 * s)
	})
}

func TestOldCopiesCallNoSavedReadingLateWhileAGrantorIsPausedForLong(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-silent-grantor-is-waited-for-only-briefly")
	checkSeeds(t, 4, func(c *cluster) {
		if len(c.city.Stations) < 6 {
			return
		}
		c.city.ResendHorizonS, c.replaceAfter = 60, time.Minute
		c.settle()
		grantor := c.machine(slices.Max(node.CommitWitnesses(&c.view, c.city.Home(0))))
		others := slices.DeleteFunc(c.all(allRoles...), func(m *machine) bool { return m == grantor })
		c.powerOff(c.all(view.Coordinator)...)
		c.Run(5 * s)
		var members []*machine
		for _, id := range c.view.Groups[c.city.Home(0)].Members {
			members = append(members, c.machine(id.Name()))
		}
		putBack := c.copyDisks(members...)
		c.Run(s)
		lost := reading.Reading{Vehicle: 1, Time: c.Millis(), Position: c.pointIn(0)}
		saved := c.offer(lost)
		c.Run(3 * s)
		c.Tap = nil
		grantor.Pause()
		heal := c.powerOff(others...)
		putBack()
		heal()
		c.Run(30 * s)
		if status := c.offer(lost); saved == reading.Saved && status == reading.Late {
			c.violation("a resend of a saved reading is late")
		}
	}, nil)
}

func TestAPowerCutBesidePausedMergersLosesNothing(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			c.Run(5 * s)
			c.powerOff(c.all(view.Station)...)()
			for _, m := range c.all(view.Merger) {
				c.inject(pause, m, 15*s)
			}
			c.admitAndLeave()
			c.Run(25 * s)
			startCoordinators()
		})
	}, nil)
}

func TestAStolenGrantorCannotMakeARestartEndInANewLog(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			group := c.city.Stations[0].ID
			members := c.view.Groups[group].Members
			for _, thief := range c.all(view.Station) {
				if !slices.Contains(members, thief.self.Station) {
					thief.Do(func(now node.Now) {
						thief.attached.Receive(now, members[0].Name(), &wire.CommitNote{Group: group, Committed: 1 << 40})
					})
					break
				}
			}
			c.powerOff(c.machine(members[0].Name()), c.machine(members[1].Name()))()
			c.Run(s)
			c.steady()
		})
	}, nil)
}

func TestAStolenStationCannotMakeAStartWithoutCoordinatorsEndInANewLog(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 2, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			group := c.city.Stations[0].ID
			members := c.view.Groups[group].Members
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			c.Run(s)
			for _, thief := range c.all(view.Station) {
				if row := thief.attached.View().Groups[group]; !slices.Contains(members, thief.self.Station) {
					row.Committed = 1 << 40
					thief.attached.View().Groups[group] = row
					break
				}
			}
			c.powerOff(c.machine(members[0].Name()), c.machine(members[1].Name()))()
			c.Run(15 * s)
			startCoordinators()
			c.Run(s)
			c.steady()
		})
	}, nil)
}

func TestOldCopiesDoNotWaitForAStationThatWasRetiredSince(t *testing.T) {
	t.Parallel()
	checkLoss(t, 5, func(c *cluster) {
		group := c.city.Stations[0].ID
		putBack := c.copyDisks(c.all(view.Station)...)
		retired := c.machine(c.view.Groups[group].Members[2].Name())
		c.call(control.Request{Drain: &retired.Name}, func(*control.Reply) { c.retire(retired) })
		if !c.await(2*time.Minute, func() bool { return retired.retired }) {
			c.violation("%s is never drained", retired.Name)
		}
		c.Run(10 * s)
		heal := c.powerOff(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return m == retired })...)
		putBack()
		heal()
	})
}

// restoreSnapshot puts back the disks of all stations, from a time since which no other node has recorded anything.
func (c *cluster) restoreSnapshot(prepare func(*machine)) {
	startCoordinators := c.powerOff(c.all(view.Coordinator)...)
	putBack := c.copyDisks(c.all(view.Station)...)
	c.Run(5 * s)
	heal := c.powerOff(c.all(view.Station, view.Merger, view.Gateway)...)
	putBack()
	for _, m := range c.all(view.Station) {
		prepare(m)
	}
	startCoordinators()
	heal()
}

func TestASnapshotThatIsMarkedAsRestoredGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		c.restoreSnapshot(func(m *machine) {
			logs, err := m.disk.Sub(logFolder())
			must(err)
			must(disk.WriteFile(logs, replica.RestoredFile, nil))
		})
		c.Run(s)
		c.steady()
		if pairs() {
			return // Whether a log is lost shows in the rows, which checkLoss looks at.
		}
		losses := c.tally["coordinator: "+lossReport]
		c.powerOff(c.all(view.Station)...)()
		c.Run(s)
		if c.steady(); losses == 0 || c.tally["coordinator: "+lossReport] > losses {
			c.violation("%d logs are lost with the snapshot, and more at the next power cut", losses)
		}
	})
}

func TestASnapshotThatIsNotMarkedAsRestoredGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	known.Bug(t, "snapshot-looks-like-a-power-cut")
	checkLoss(t, 3, func(c *cluster) { c.restoreSnapshot(func(*machine) {}) })
}

// startBeforeTheCoordinators puts back the disks of all stations after a power cut. Only the coordinators know better, and they start last.
func (c *cluster) startBeforeTheCoordinators() (startCoordinators func()) {
	putBack := c.copyDisks(c.all(view.Station)...)
	c.Run(15 * s)
	startCoordinators = c.restartWithoutCoordinators(putBack)
	c.Run(15 * s)
	return startCoordinators
}

func TestCoordinatorsThatStartLateNoticeCopiesThatLackNoSealOfTheirRecord(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.city.CommitMS = 150
		c.settle()
		group := c.city.Home(0)
		leader := c.machine(group.Name())
		copies, indexes := map[reading.Second]func(){}, map[reading.Second]uint64{} // each from just after the seal of a second
		for c.Run(s); copies[c.view.Groups[group].Sealed] == nil; c.Run(50 * ms) {
			leader.Do(func(now node.Now) {
				r := reading.Reading{Vehicle: 1, Time: c.Millis(), Position: c.pointIn(0)}
				leader.station.Offer(now, []reading.Reading{r}, func([]reading.Status) {})
				var h wire.Heartbeat
				leader.station.FillHeartbeat(now, &h)
				for _, g := range h.Station.Groups {
					if g.Group == group && copies[g.Sealed] == nil {
						copies[g.Sealed], indexes[g.Sealed] = c.copyStations(), g.Committed
					}
				}
			})
		}
		record := c.view.Groups[group]
		if record.Committed <= indexes[record.Sealed]+1 { // The copies may have the next entry, uncommitted.
			return
		}
		c.Tap = nil
		startCoordinators := c.restartWithoutCoordinators(copies[record.Sealed])
		c.Run(15 * s)
		startCoordinators()
		c.Run(20 * s)
		if g := c.all(view.Merger)[0].attached.View().Groups[group]; g.LostAt == 0 {
			c.violation("the record was %+v, and the group is %+v", record, g)
		}
	}, nil)
}

// demandVoid saves a reading just before the stations start from old copies, and starts the coordinators only after some more has happened.
// From then on its second must be incomplete, and a resend must not be told that it was late.
func (c *cluster) demandVoid(takeCopies func() (putBack func()), meanwhile func()) {
	c.backups = map[*machine]memdisk.Image{}
	c.Every(500*ms, c.watchDisks)
	c.settle()
	grace := time.Duration(c.city.GraceMS) * ms
	c.Run(grace)
	c.Tap = nil // Until the coordinators start, the stations contradict their earlier frames.
	putBack := takeCopies()
	c.Run(15 * s)
	lost := reading.Reading{Vehicle: 1, Time: c.Millis(), Position: c.pointIn(0), Speed: 1389}
	if status := c.offer(lost); status != reading.Saved {
		c.violation("the reading is %v", status)
	}
	startCoordinators := c.restartWithoutCoordinators(putBack)
	c.Run(15 * s)
	meanwhile()
	startCoordinators()
	c.Run(20*s + grace)
	c.steady()

	if status := c.offer(lost); status != reading.Expired {
		c.violation("a resend of the lost reading is %v", status)
	}
	c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, lost.Second()+1)
	if !c.await(time.Minute, func() bool { return c.tally["answers: incomplete"] > 0 }) {
		c.violation("the second of the lost reading is not incomplete")
	}
}

// offer sends a reading once, and waits for its status.
func (c *cluster) offer(r reading.Reading) reading.Status {
	var statuses []reading.Status
	to := c.all(view.Station)[0]
	to.Do(func(now node.Now) {
		to.station.Offer(now, []reading.Reading{r}, func(got []reading.Status) { statuses = slices.Clone(got) })
	})
	if !c.await(replyTimeout, func() bool { return statuses != nil }) {
		return reading.Unknown
	}
	return statuses[0]
}

// With a long grace, some of the lost seconds are still open when the stations start again.
func TestLostSecondsThatWereNotYetSealedAreVoidToo(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.city.GraceMS, c.city.ResendHorizonS, c.city.RetentionS = 20_000, 80, 3600
		c.city.Schedule = schedule.New(20_000, 80, 3600)
		c.demandVoid(c.copyStations, func() {})
	}, nil)
}

func TestSecondsAreVoidEvenIfTheStationsRestartAgainBeforeTheCoordinators(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.city.ResendHorizonS, c.city.RetentionS = 8, 3600
		c.demandVoid(c.copyStations, func() {
			c.Run(30 * s) // in which the logs are compacted
			c.powerOff(c.all(view.Station)...)()
			c.Run(15 * s)
		})
	}, nil)
}

func TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterManyOutages(t *testing.T) {
	long.Only(t, "the city has ten outages first")
	t.Parallel()
	checkSeeds(t, 3, copiesAfterOutages(10, 2500*ms), nil)
}

func TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterHundredsOfOutages(t *testing.T) {
	long.Only(t, "the city has an hour of outages first")
	t.Parallel()
	checkSeeds(t, 1, copiesAfterOutages(270, 12*s), nil)
}

func TestMergersThatAreSilentThroughHundredsOfOutagesVoidNothing(t *testing.T) {
	long.Only(t, "the city has an hour of outages")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.settle()
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.standStill(2, 12*s)
		c.Run(5 * s)
		restart := c.powerOff(c.all(view.Station)...)
		reconnect := c.Impair(sim.Around(names(c.all(view.Merger)...)...), sim.Conditions{Cut: true})
		restart()
		c.admitAndLeave()
		c.Run(20 * s)
		c.standStill(270, 12*s)
		reconnect()
		c.Run(10 * s)
		startCoordinators()
		c.Run(20 * s)
		if g := c.all(view.Merger)[0].attached.View().Groups[c.city.Home(0)]; len(g.Void) > 0 {
			c.violation("nothing is lost, and %v is void", g.Void)
		}
	}, nil)
}

// standStill pauses all stations again and again.
func (c *cluster) standStill(outages int, length time.Duration) {
	for range outages {
		for _, m := range c.all(view.Station) {
			c.inject(pause, m, length)
		}
		c.Run(length + 2500*ms)
	}
}

// copiesAfterOutages pauses all stations again and again while no coordinator runs, and only then copies their disks.
func copiesAfterOutages(outages int, length time.Duration) func(*cluster) {
	return func(c *cluster) {
		c.demandVoid(func() (putBack func()) {
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			c.standStill(outages, length)
			putBack = c.copyStations()
			startCoordinators()
			c.Run(10 * s)
			return putBack
		}, func() {})
	}
}

func TestOldCopiesGiveNoWrongAnswerBeforeTheCoordinatorsStart(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			c.startBeforeTheCoordinators()()
		})
	}, nil)
}

func TestSlotsGetAnOwnerAgainAfterAllMembersForgetThatTheyAdoptedThem(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.settle()
		c.Every(trafficTick, c.drive)
		c.subscribe()
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
		var putBack func()
		c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
			if r, is := m.(*wire.TransferRequest); is && len(r.Offer.Releases) > 0 {
				var members []*machine
				for _, id := range c.view.Groups[r.Offer.To.Group].Members {
					members = append(members, c.machine(id.Name()))
				}
				putBack = c.copyDisks(members...)
			}
			return putBack != nil
		})
		calm := overload(c, nil)
		if !c.await(30*s, func() bool { return putBack != nil }) {
			return
		}
		c.Run(200 * ms)
		c.Tap = func(from, to string, m wire.Message) { // The stations may contradict their last frames, so only views are observed.
			if _, is := m.(*wire.ViewUpdate); is {
				c.observe(from, to, m)
			}
		}
		heal := c.powerOff(c.all(allRoles...)...)
		putBack()
		calm()
		heal()
		c.Run(time.Minute)
		if got := c.subscribers[0].got[q]; len(got) > 0 && got[len(got)-1].Status == api.Incomplete {
			c.violation("groups %v are still missing", got[len(got)-1].Missing)
		}
	}, nil)
}

func TestAStolenStationCannotSayThatAnotherGroupHasForgottenATransfer(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			note := wire.CommitNote{Group: c.city.Stations[0].ID, Committed: 1, Sealed: c.Second() + 1}
			c.powerOff(c.all(view.Station)...)
			c.Run(5 * s)
			c.startAll(c.all(view.Station))
			c.Run(s)
			c.steady()
			members := c.view.Groups[note.Group].Members
			node.SignNote(notary.Of("station-99"), &c.view, &note)
			for _, id := range members {
				m := c.machine(id.Name())
				m.Do(func(now node.Now) { m.attached.Receive(now, "station-98", (*wire.TransferNote)(&note)) })
			}
			c.Run(5 * s)
		})
	}, nil)
}

func TestEvenTheShortestRestartOfAWholeGroupIsNotFullyObserved(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			c.Run(time.Duration(1700-c.Millis()%1000) * ms)
			end := c.Second() + 1
			c.powerOff(c.all(view.Station)...)()
			c.Run(s)
			c.steady()
			q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(15.0)}, end)
			c.Run(10 * s)
			for _, sub := range c.subscribers {
				if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || got[0].Observed == 1) {
					c.violation("the second of the restart is called fully observed: %+v", got)
				}
			}
		})
	}, nil)
}

// runWithSeveralMessagesAtOnce has stations handle all the messages that have come before they advance, as a real process does, and as no other seeds do.
func (c *cluster) runWithSeveralMessagesAtOnce() {
	for _, m := range c.all(view.Station) {
		m.CPU = &sim.CPU{PerTurn: pick(c, ms, 3*ms)}
	}
	c.runScenario((*cluster).overlappingFaults)
}

func TestThePromisesHoldWhenStationsTakeSeveralMessagesAtOnce(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 48, (*cluster).runWithSeveralMessagesAtOnce, nil)
}

func TestAHealthyRouterIsNotTakenToBeHeldUp(t *testing.T) {
	if c := simulateWith(27010017, (*cluster).runWithSeveralMessagesAtOnce); c.violated != "" {
		t.Error(c.violated)
	}
}
