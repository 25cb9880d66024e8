package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios nobody marks the old copies as restored, and the mergers that know better later restart, or stay away for long.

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
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkLoss(t, 3, func(c *cluster) {
		startCoordinators := c.startOnOldCopies(5*s, func() {})
		c.Run(20 * s)
		c.restartStationsAndMergersBefore(startCoordinators)
	})
}

func TestALossThatAMergerHasShownLateOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkLoss(t, 3, func(c *cluster) { c.restartStationsAndMergersBefore(c.oldCopiesBesidePausedMergers(5 * s)) })
}

func TestAPausedMergerShowsOldCopiesThatLackNoSeal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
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
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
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

func TestLostSecondsThatWereNotYetSealedAreIncompleteWithoutAMarkToo(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkLossOfOpenSeconds(t, func(...*machine) {})
}

func TestNoAnswerIsWrongFromUnmarkedCopiesThatLackNoRecordedSeal(t *testing.T) {
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkCopiesThatLackNoRecordedSeal(t, func(...*machine) {})
}

func TestNoAnswerIsWrongWhenTwoMembersReturnOnUnmarkedCopiesAfterATakeover(t *testing.T) {
	known.Bug(t, "old-copies-beside-nodes-that-knew-better")
	checkCounts(t, 8, restoredAfterATakeover(func(*machine) {}))
}
