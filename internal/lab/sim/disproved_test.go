package sim_test

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// In these scenarios a merger that knows better returns after the close.

func TestALateMergerShowsOldCopiesOfAnEpochThatWasResumed(t *testing.T) {
	checkCounts(t, 4, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.GraceMS, f.ResendHorizonS = 90_000, 200 })
		c.changeCity(keepAnHour)
		c.settle()
		c.observeOnlyViews()
		c.Run(100 * s)
		oldCopiesBesideOneCutOffMerger(c)
		c.Run(100 * s)
		if !c.reported("resumed an epoch") {
			c.violation("no epoch was resumed")
		}
	})
}

func TestAnOperatorCanLiftTheMaskOfALateMerger(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.Every(250*ms, func() {
			for _, m := range c.all(view.Station) {
				c.offerOnce(m.Do, m.station, c.anyReading())
			}
		})
		oldCopiesBesideOneCutOffMerger(c)
		if len(c.view.Masked()) == 0 {
			c.violation("nothing is masked")
		}
		for _, station := range c.city.Stations {
			undo := control.Mask{Group: station.ID, Seconds: view.SecondRange{From: 1, Through: c.Second()}, Undo: true}
			c.leader().Do(func(node.Now) { c.leader().coordinator.Handle(&control.Request{Mask: &undo}, func(*control.Reply) {}) })
		}
		c.Run(10 * s)
		c.restartCoordinators()
		c.Run(20 * s)
		if len(c.view.Masked()) > 0 {
			c.violation("%v are masked again", c.view.Masked())
		}
	}, nil)
}
