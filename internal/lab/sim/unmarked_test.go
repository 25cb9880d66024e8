package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios nobody marks the old copies as restored, and the mergers that know better later restart, or stay away for long.

// withFolders runs a scenario in which mergers restart on their folders, as they do unless a disk is lost.
func withFolders(scenario func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.folders = true
		scenario(c)
	}
}

func checkLossWithFolders(t *testing.T, scenario func(*cluster)) {
	checkSeeds(t, 12, withFolders(noticesLoss(3, scenario)), nil)
}

// What a merger has kept must hold up no close, and no epoch, while the disks are true.
func TestThePromisesHoldWhileMergersKeepTheirFolders(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, withFolders((*cluster).runSeed), nil)
}

// oldCopiesBesidePausedMergers puts back the disks of all stations while no coordinator leads. The mergers are paused as they start.
func (c *cluster) oldCopiesBesidePausedMergers(age time.Duration) (startCoordinators func()) {
	startCoordinators = c.startOnOldCopies(age, func() {
		for _, m := range c.all(view.Merger) {
			c.inject(pause, m, 15*s)
		}
	})
	c.Run(25 * s)
	return startCoordinators
}

func (c *cluster) startOnOldCopies(age time.Duration, justBefore func()) (startCoordinators func()) {
	startCoordinators = c.stopCoordinators()
	putBack := c.copyStations()
	c.Run(age)
	heal := c.powerOff(c.all(view.Station)...)
	putBack()
	justBefore()
	heal()
	c.admitAndLeave()
	return startCoordinators
}

func (c *cluster) restartStationsAndMergersBefore(startCoordinators func()) {
	c.powerOff(c.all(view.Station, view.Merger)...)()
	c.Run(20 * s)
	startCoordinators()
}

func TestMembersThatAMergerHasShownToBeOldCopiesRememberThat(t *testing.T) {
	t.Parallel()
	checkLossWithFolders(t, func(c *cluster) {
		startCoordinators := c.startOnOldCopies(5*s, func() {})
		c.Run(20 * s)
		c.restartStationsAndMergersBefore(startCoordinators)
	})
}

func TestALossThatAMergerHasShownLateOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	checkLossWithFolders(t, func(c *cluster) { c.restartStationsAndMergersBefore(c.oldCopiesBesidePausedMergers(5 * s)) })
}

func TestAPausedMergerShowsOldCopiesThatLackNoSeal(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.GraceMS, f.CommitMS = 500, 250 })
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

// silentUntil judges only the answers, and only once the mergers have been heard again.
func silentUntil(replaceAfter time.Duration, meanwhile func(*cluster)) func(*cluster) {
	return oldCopiesBesideMergersGivenUpAfter(replaceAfter, func(c *cluster, startCoordinators func()) {
		c.observeOnlyViews()
		startCoordinators()
		meanwhile(c)
	})
}

func TestMergersThatWereForgottenBeyondACutStillShowOldCopies(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		silentUntil(c.replaceAfter, func(c *cluster) {
			mergers := c.all(view.Merger)
			for range mergers {
				c.start(c.add(view.Merger))
			}
			for range 18 {
				c.forget(mergers)
				c.Run(5 * s)
			}
		})(c)
	})
}

// The disks are true here. Until a merger beyond the cut speaks, the nodes of the last test know no more than these.
func TestAPowerCutIsSettledBesideNewMergers(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, withFolders(func(c *cluster) {
		c.changeCity(keepAnHour)
		c.settle()
		r, mergers := c.awaitSaving(10*s), c.all(view.Merger)
		c.powerOff(mergers...)
		c.powerOff(c.all(view.Station, view.Coordinator)...)()
		for range mergers {
			c.start(c.add(view.Merger))
		}
		for range 9 {
			c.forget(mergers)
			c.Run(5 * s)
		}
		c.demandCounted(r)
	}), nil)
}

func TestLostSecondsThatWereNotYetSealedAreIncompleteWithoutAMarkToo(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, withFolders(lossOfOpenSeconds(func(...*machine) {})), nil)
}

func TestNoAnswerIsWrongFromUnmarkedCopiesThatLackNoRecordedSeal(t *testing.T) {
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkCounts(t, 12, withFolders(copiesThatLackNoRecordedSeal(func(...*machine) {})))
}

func TestNoAnswerIsWrongWhenTwoMembersReturnOnUnmarkedCopiesAfterATakeover(t *testing.T) {
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkCounts(t, 8, restoredAfterATakeover(func(*machine) {}))
}
