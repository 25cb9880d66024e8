package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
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

// To every node, these are a power cut at the moment of the copy. With marked copies no answer is wrong.
func TestNoSecondThatUnmarkedCopiesLackIsCalledFullyObserved(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"that lack no recorded seal": withFolders(copiesThatLackNoRecordedSeal(func(...*machine) {})),
		"after a takeover":           restoredAfterATakeover(func(*machine) {}),
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 8, func(c *cluster) {
				saved := map[reading.Second]uint64{}
				c.Every(250*ms, func() {
					for _, m := range c.all(view.Station) {
						r := c.anyReading()
						c.offerOnce(m.Do, m.station, r, func() { saved[reading.SecondOf(r.Time)]++ })
					}
				})
				scenario(c)
				if c.Elapsed() == 0 {
					return // The scenario does not suit the seed's city.
				}
				end := c.Second() - 5
				for second := end - 60; second < end; second++ {
					a := c.answerAbout(second, second+1, 2*s)
					if a.Status != api.Incomplete && a.Status != api.Gap && a.Count < saved[second] {
						c.tally["seconds that lack readings"]++
						if a.Observed == 1 {
							c.violation("second %.0f has %d of %d saved readings, and is called fully observed", at(second.Millis()), a.Count, saved[second])
						}
					}
				}
			}, []string{"seconds that lack readings"})
		})
	}
}
