package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station"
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
	checkSeeds(t, 12, noticesLoss(stations, scenario), nil)
}

func noticesLoss(stations int, scenario func(*cluster)) func(*cluster) {
	return func(c *cluster) {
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
	}
}

// admitAndLeave starts the coordinators just long enough for the nodes that are awake to start, and cuts their power again.
func (c *cluster) admitAndLeave() {
	coordinators := c.all(view.Coordinator)
	c.startAll(coordinators)
	waits := func(m *machine) bool { return !m.Running() || m.Awake() && !m.attached.Started() }
	c.await(10*s, func() bool { return !slices.ContainsFunc(c.all(view.Station), waits) })
	c.powerOff(coordinators...)
}

func TestTwoEmptiedMembersDoNotTrustAThirdThatWasBehind(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		members := c.someMembers()
		startCoordinators := c.stopCoordinators()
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

// No coordinator leads, and all other stations restart too.
func TestAMergerShowsThatAGroupsDisksAreOldCopies(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		members := c.someMembers()
		startCoordinators := c.stopCoordinators()
		c.Run(5 * s)
		putBack := c.copyDisks(members...)
		c.Run(3 * s)
		heal := c.powerOff(slices.Concat(members, without(c.all(view.Station), members...))...)
		putBack()
		heal()
		c.admitAndLeave()
		c.Run(20 * s)
		startCoordinators()
	})
}

func TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.stopCoordinators()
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

// The third member has heard the mergers before, and is as far behind as the copies. It was the writer, so its log ends with entries that no backup has.
func TestAWriterThatWasCutOffAndOutlastsTwoOldCopiesContradictsNothing(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		third := c.machine(c.city.Shard(0).Name())
		startCoordinators := c.stopCoordinators()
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

func TestNoMergerAnswersFromOldCopiesWhileAnotherKnowsBetter(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		mergers := c.all(view.Merger)
		startCoordinators := c.stopCoordinators()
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

// The coordinators lead from the start, but their record is older than the copies.
func TestOldCopiesCallNoSavedReadingLateWhileTheMergersArePaused(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.stopCoordinators()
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

func TestAPowerCutBesidePausedMergersLosesNothing(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			startCoordinators := c.stopCoordinators()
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

func TestOldCopiesDoNotWaitForAStationThatWasRetiredSince(t *testing.T) {
	long.Only(t, "it simulates minutes of a city")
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

// startBeforeTheCoordinators puts back the disks of all stations after a power cut. Only the coordinators know better, and they start last.
func (c *cluster) startBeforeTheCoordinators() (startCoordinators func()) {
	putBack := c.copyDisks(c.all(view.Station)...)
	c.Run(15 * s)
	startCoordinators = c.restartWithoutCoordinators(putBack)
	c.Run(15 * s)
	return startCoordinators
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

// demandLossShows saves a reading just before the stations start from old copies, and starts the coordinators only after some more has happened.
// From then on its second must be incomplete, and a resend must not be told that it was late.
func (c *cluster) demandLossShows(takeCopies func() (putBack func()), meanwhile func()) {
	c.backups = map[*machine]memdisk.Image{}
	c.Every(500*ms, c.watchDisks)
	c.settle()
	grace := time.Duration(c.city.GraceMS) * ms
	c.Run(grace)
	c.Tap = nil // Until the coordinators start, the stations contradict their earlier frames.
	putBack := takeCopies()
	c.Run(15 * s)
	lost := reading.Reading{Vehicle: 1, Time: c.Millis(), Position: c.pointIn(0), Speed: 1389}
	if status := c.statusAt(c.all(view.Station)[0], lost); status != reading.Saved {
		c.violation("the reading is %v", status)
	}
	startCoordinators := c.restartWithoutCoordinators(putBack)
	c.Run(15 * s)
	meanwhile()
	startCoordinators()
	c.Run(20*s + grace)
	c.steady()

	if status := c.statusAt(c.all(view.Station)[0], lost); status != reading.Expired && status != reading.Unknown {
		c.violation("a resend of the lost reading is %v", status)
	}
	c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, lost.Second()+1)
	if !c.await(time.Minute, func() bool { return c.tally["answers: incomplete"] > 0 }) {
		c.violation("the second of the lost reading is not incomplete")
	}
}

// With a long grace, some of the lost seconds are still open when the stations start again.
func TestLostSecondsThatWereNotYetSealedAreIncompleteToo(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, lossOfOpenSeconds(markAsRestored), nil)
}

func lossOfOpenSeconds(mark func(...*machine)) func(*cluster) {
	return func(c *cluster) {
		c.changeCity(func(f *city.File) { f.GraceMS, f.ResendHorizonS, f.RetentionS = 20_000, 80, 3600 })
		c.demandLossShows(func() func() {
			putBack := c.copyStations()
			return func() { putBack(); mark(c.all(view.Station)...) }
		}, func() {})
	}
}

func TestLostSecondsAreIncompleteEvenIfTheStationsRestartAgainBeforeTheCoordinators(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.city.ResendHorizonS, c.city.RetentionS = 8, 3600
		c.demandLossShows(c.copyStations, func() {
			c.Run(30 * s) // in which the logs are compacted
			c.powerOff(c.all(view.Station)...)()
			c.Run(15 * s)
		})
	}, nil)
}

func TestLostSecondsAreIncompleteEvenIfTheCopiesWereTakenAfterManyOutages(t *testing.T) {
	long.Only(t, "the city has ten outages first")
	t.Parallel()
	checkSeeds(t, 3, copiesAfterOutages(10, 2500*ms), nil)
}

func TestLostSecondsAreIncompleteEvenIfTheCopiesWereTakenAfterHundredsOfOutages(t *testing.T) {
	long.Only(t, "the city has an hour of outages first")
	t.Parallel()
	checkSeeds(t, 1, copiesAfterOutages(270, 12*s), nil)
}

// switchOften pauses the members of the first cell's home in turn.
func (c *cluster) switchOften() {
	members := c.firstMembers()
	for i := range 96 {
		c.inject(pause, members[i%len(members)], 2*s)
		c.Run(5 * s)
	}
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
		c.demandLossShows(func() (putBack func()) {
			startCoordinators := c.stopCoordinators()
			c.standStill(outages, length)
			putBack = c.copyStations()
			startCoordinators()
			c.Run(10 * s)
			return putBack
		}, func() {})
	}
}

func markAsRestored(stations ...*machine) {
	for _, m := range stations {
		folder, err := m.disk.Sub(station.LogFolder)
		must(err)
		must(disk.WriteFile(folder, folderid.RestoredFile, nil))
	}
}

// No other node has recorded anything since the copies were taken.
func TestASnapshotThatIsMarkedAsRestoredGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.stopCoordinators()
		putBack := c.copyStations()
		c.Run(5 * s)
		heal := c.powerOff(c.all(view.Station, view.Merger, view.Gateway)...)
		putBack()
		markAsRestored(c.all(view.Station)...)
		startCoordinators()
		heal()
		c.Run(s)
		c.steady()

		last := c.Second() // The mark counts only once, so the next power cut loses nothing.
		c.powerOff(c.all(view.Station)...)()
		c.Run(s)
		c.steady()
		c.demandComplete(last)
	})
}

// The copies are from the moment after the newest recorded seal, so only what was saved since shows that they are old.
func TestNoAnswerIsWrongFromMarkedCopiesThatLackNoRecordedSeal(t *testing.T) {
	checkCounts(t, 12, func(c *cluster) {
		copiesThatLackNoRecordedSeal(markAsRestored)(c)
		if !c.noticedLoss() {
			c.violation("the loss of a log is not reported")
		}
	})
}

func copiesThatLackNoRecordedSeal(mark func(...*machine)) func(*cluster) {
	return func(c *cluster) {
		c.settle()
		c.Run(time.Duration(epoch.RecordPeriod-c.Second()%epoch.RecordPeriod)*s + time.Duration(c.city.GraceMS+1000)*ms)
		putBack := c.copyStations()
		c.Run(620 * ms)
		start := c.restartWithoutCoordinators(func() { putBack(); mark(c.all(view.Station)...) })
		c.Run(15 * s)
		start()
		c.Run(20 * s)
	}
}

// oldCopiesBesideSilentMergers puts back all stations' disks while the mergers, which alone know better, are cut off but not given up.
func oldCopiesBesideSilentMergers(meanwhile func(c *cluster, startCoordinators func())) func(*cluster) {
	return oldCopiesBesideMergersGivenUpAfter(time.Hour, meanwhile)
}

func oldCopiesBesideMergersGivenUpAfter(replaceAfter time.Duration, meanwhile func(c *cluster, startCoordinators func())) func(*cluster) {
	return func(c *cluster) {
		c.replaceAfter = replaceAfter
		c.changeCity(func(f *city.File) { f.RetentionS = max(f.RetentionS, 3600) })
		c.settle()
		startCoordinators := c.stopCoordinators()
		c.Run(2 * s)
		putBack, lost := c.copyStations(), c.Second()+1
		c.Run(5 * s)
		heal := c.powerOff(c.all(view.Station)...)
		putBack()
		reconnect := c.cut(c.all(view.Merger)...)
		heal()
		c.admitAndLeave()
		c.Run(20 * s)
		meanwhile(c, func() { startCoordinators(); c.Run(10 * s) })
		reconnect()
		c.Run(30 * s)
		c.powerOff(c.all(view.Merger)...)() // or they would answer from memory
		c.Run(5 * s)
		c.askAboutEachSecond(lost-2, lost+6)
	}
}

func TestMergersThatWereSilentUntilTheyWereGivenUpStillShowOldCopies(t *testing.T) {
	checkCounts(t, 4, oldCopiesBesideMergersGivenUpAfter(30*s, func(c *cluster, startCoordinators func()) {
		c.observeOnlyViews() // Only the answers are judged.
		startCoordinators()
		c.Run(time.Minute)
	}))
}

func TestARestartedMergerShowsOldCopiesWhileTheOtherIsGivenUp(t *testing.T) {
	checkCounts(t, 4, withFolders(oldCopiesBesideOneCutOffMerger))
}

// The others have lost their folders.
func TestAMergerThatWasGivenUpShowsOldCopiesAfterAnotherHasVouchedForThem(t *testing.T) {
	checkCounts(t, 4, oldCopiesBesideOneCutOffMerger)
}

func oldCopiesBesideOneCutOffMerger(c *cluster) {
	c.changeCity(keepAnHour)
	c.settle()
	c.observeOnlyViews() // Only the answers are judged.
	startCoordinators, mergers := c.stopCoordinators(), c.all(view.Merger)
	c.Run(2 * s)
	putBack, lost := c.copyStations(), c.Second()+1
	c.Run(5 * s)
	heal := c.powerOff(append(c.all(view.Station), mergers[1:]...)...)
	putBack()
	reconnect := c.cut(mergers[0])
	heal()
	startCoordinators()
	c.Run(70 * s)
	reconnect()
	c.Run(30 * s)
	c.powerOff(mergers...)() // or they would answer from memory
	c.Run(5 * s)
	c.askAboutEachSecond(lost-2, lost+6)
}

func TestMergersThatWereSilentStillShowOldCopies(t *testing.T) {
	long.Only(t, "each case simulates several minutes")
	emptyAll := func(c *cluster) { c.emptyDisks(c.all(view.Station)...); c.Run(time.Minute) }
	checkCountsOfEach(t, 4, map[string]func(*cluster){
		"after a close": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			startCoordinators()
			c.forceAClose(c.firstMembers(), 30*s)
			c.Run(3 * time.Minute)
		}),
		"after all disks are emptied": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			startCoordinators()
			emptyAll(c)
		}),
		"after all are emptied before the coordinators return": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			c.emptyDisks(c.all(view.Station)...)
			startCoordinators()
			c.Run(50 * s)
		}),
		"after two are emptied": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			c.emptyDisks(c.firstMembers()[:2]...)
			startCoordinators()
			c.Run(50 * s)
		}),
		"after two are emptied in turn": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			startCoordinators()
			c.Run(90 * s)
			for _, member := range c.firstMembers()[:2] {
				c.emptyDisks(member)
				c.Run(30 * s)
			}
		}),
		"after all members are lost": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			if len(c.city.Stations) >= 6 {
				c.powerOff(c.firstMembers()...)
			}
			startCoordinators()
			c.runWithFailovers(2 * time.Minute)
		}),
		"after many switches": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			c.switchOften()
			startCoordinators()
			c.Run(20 * s)
			emptyAll(c)
		}),
		"after many outages": oldCopiesBesideSilentMergers(func(c *cluster, startCoordinators func()) {
			startCoordinators()
			c.standStill(33, 12*s)
			c.Run(30 * s)
			emptyAll(c)
		}),
	})
}

func TestNoAnswerIsWrongFromOldCopiesThatAreEmptiedBeforeTheyAreFoundOut(t *testing.T) {
	long.Only(t, "each case simulates several minutes")
	scenario := func(age time.Duration, coordinatorsSeeIt bool, then func(c *cluster, startStations, startCoordinators func())) func(*cluster) {
		return func(c *cluster) {
			c.replaceAfter = time.Hour
			c.changeCity(keepAnHour)
			c.settle()
			if !coordinatorsSeeIt {
				c.stopCoordinators()
				c.Run(s)
			}
			putBack, lost := c.copyStations(), c.Second()
			c.Run(age)
			startCoordinators, startStations := c.stopCoordinators(), c.powerOff(c.all(view.Station)...)
			putBack()
			then(c, startStations, startCoordinators)
			c.Run(30 * s)
			c.powerOff(c.all(view.Merger)...)()
			c.Run(5 * s)
			c.askAboutEachSecond(lost-2, lost+reading.Second(age/s)+2)
		}
	}
	emptyUnseen := func(c *cluster, startStations, startCoordinators func()) {
		startStations()
		c.admitAndLeave()
		c.Run(20 * s)
		c.emptyDisks(c.all(view.Station)...)
		startCoordinators()
	}
	checkCountsOfEach(t, 4, map[string]func(*cluster){
		"only the record knows better": scenario(40*s, true, func(c *cluster, startStations, startCoordinators func()) {
			c.powerOff(c.all(view.Merger)...)()
			emptyUnseen(c, startStations, startCoordinators)
		}),
		"only silent mergers know better": scenario(1500*ms, false, func(c *cluster, startStations, startCoordinators func()) {
			defer c.cut(c.all(view.Merger)...)()
			emptyUnseen(c, startStations, startCoordinators)
			c.Run(time.Minute)
		}),
		"and the copies restart twice": scenario(2500*ms, false, func(c *cluster, startStations, startCoordinators func()) {
			defer c.cut(c.all(view.Merger)...)()
			startCoordinators()
			startStations()
			c.Run(6 * s)
			c.powerOff(c.all(view.Station)...)
			c.Run(10 * s)
			startStations()
			c.Run(30 * s)
			c.emptyDisks(c.all(view.Station)...)
			c.Run(time.Minute)
		}),
	})
}

func TestMergersThatAreSilentThroughHundredsOfOutagesCostNoSecond(t *testing.T) {
	long.Only(t, "the city has an hour of outages")
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.RetentionS = 7200 })
		c.settle()
		startCoordinators := c.stopCoordinators()
		c.standStill(2, 12*s)
		c.Run(5 * s)
		r := c.awaitSaving(5 * s)
		restart := c.powerOff(c.all(view.Station)...)
		reconnect := c.cut(c.all(view.Merger)...)
		restart()
		c.admitAndLeave()
		c.Run(20 * s)
		c.standStill(270, 12*s)
		reconnect()
		c.Run(10 * s)
		startCoordinators()
		c.Run(20 * s)
		c.demandCounted(r)
	}, nil)
}

// No disk is old here, so every frame was right, and the mergers may go on answering from those that they have.
func TestWhatWasAnsweredStaysSoAfterAGroupsDisksAreEmptied(t *testing.T) {
	after := func(before func(*cluster) (then func()), emptied int) func(*cluster) {
		return func(c *cluster) {
			c.replaceAfter = time.Hour
			c.changeCity(keepAnHour)
			c.settle()
			c.subscribe()
			q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
			c.Run(7 * s)
			then := before(c)
			c.emptyDisks(c.firstMembers()[:emptied]...)
			then()
			c.Run(time.Minute)
			if !c.noticedLoss() {
				c.violation("the loss of a log is not reported")
			}
			if !c.completeAfter(c.Millis()-10_000, []*query{q}) || len(c.view.Groups[c.city.Shard(0)].Masks.Spans) > 0 {
				c.violation("answers are still incomplete, or seconds are masked")
			}
		}
	}
	seen := func(*cluster) func() { return func() {} }
	unseen := func(c *cluster) func() { defer c.Run(20 * s); return c.stopCoordinators() }
	checkCountsOfEach(t, 4, map[string]func(*cluster){
		"all":                         after(seen, 3),
		"two, without coordinators":   after(unseen, 2),
		"all, without coordinators":   after(unseen, 3),
		"all, as the leader restarts": after(func(c *cluster) func() { return c.powerOff(c.leader()) }, 3),
	})
}

func TestSlotsHaveAnOwnerAgainAfterAllOfABorrowersMembersForgetTheirLoan(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.settle()
		c.Every(trafficTick, c.drive)
		c.subscribe()
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
		var putBack func()
		c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
			if loans, is := m.(*wire.Loans); is && len(loans.Loans) > 0 {
				putBack = c.copyDisks(c.membersOf(loans.To)...)
			}
			return putBack != nil
		})
		calm := overload(c, nil)
		if !c.await(30*s, func() bool { return putBack != nil }) {
			return
		}
		c.Run(200 * ms)
		c.observeOnlyViews()
		heal := c.powerOff(c.machines...)
		putBack()
		calm()
		heal()
		c.Run(time.Minute)
		if got := c.subscribers[0].got[q]; got[len(got)-1].Status == api.Incomplete {
			c.violation("groups %v are still missing", got[len(got)-1].Missing)
		}
	}, []string{"slot transfers"})
}

// The only other member that has the newest readings is away, so the old disk and the third member must not settle their seconds.
func TestOneOldDiskLosesNothingWhileItsPartnerIsAway(t *testing.T) {
	scenario := func(behind, away int, leave, vanish fault) func(*cluster) {
		return func(c *cluster) {
			c.changeCity(keepAnHour)
			c.settle()
			members, from := c.firstMembers(), c.Second()
			putBack, rejoin := c.copyDisks(members[1]), leave(c, members[behind])
			c.feed(members[1], []city.StationID{c.city.Shard(0)})
			c.Run(3 * s)
			comeBack, start := vanish(c, members[away]), c.powerOff(members[1])
			putBack()
			start()
			rejoin()
			c.Run(10 * s)
			comeBack()
			c.Run(8 * s)
			c.powerOff(c.all(view.Merger)...)()
			for second := from; second < from+8; second++ {
				c.demandComplete(second)
			}
		}
	}
	asleep := func(c *cluster, m *machine) func() {
		reconnect, resume := cutOff(c, m), pause(c, m)
		return func() { reconnect(); resume() }
	}
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"beside a spare that lacks them":    scenario(2, 0, cutOff, powerLoss),
		"beside a writer that was replaced": scenario(0, 2, asleep, cutOff),
	})
}
