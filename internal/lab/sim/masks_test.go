package sim_test

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestAMaskHoldsWhileAMergerIsCutOffFromTheCoordinators(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = 60 * s
		c.changeCity(keepAnHour)
		c.settle()
		c.Run(10 * s)
		c.observeOnlyViews()
		about := func(area api.Geometry) *query {
			return c.create(api.Query{Area: area, Quantiles: []float64{0.5}, WindowS: 20, RefreshS: 1, PatienceS: new(2.0)}, c.Second()+15)
		}
		elsewhere := grid.Cell(0)
		for c.city.Shard(elsewhere) == c.city.Shard(0) {
			elsewhere++
		}
		far := c.city.Grid.Bounds(elsewhere).Degrees()
		masked, unaffected := about(everywhere), about(api.Box(far[0]+1e-4, far[1]+1e-4, far[0]+2e-4, far[1]+2e-4))
		c.Run(2 * s)
		c.Impair(c.linksToCoordinators([]string{"merger-0"}), sim.Conditions{Cut: true})
		mask := control.Mask{Group: c.city.Shard(0), Seconds: view.SecondRange{From: c.Second() - 2, Through: c.Second()}}
		c.leader().Do(func(node.Now) { c.leader().coordinator.Handle(&control.Request{Mask: &mask}, func(*control.Reply) {}) })
		c.Run(30 * s)
		seen := 0
		for _, sub := range c.subscribers {
			for _, a := range sub.got[masked] {
				seen++
				if a.Status != api.Incomplete {
					c.violation("the masked window is %s", a.Status)
				}
			}
			for _, a := range sub.got[unaffected] {
				seen++
				if a.Status == api.Incomplete || a.Status == api.Gap {
					c.violation("another group's window is %s", a.Status)
				}
			}
		}
		if seen < 2 {
			c.violation("%d windows came", seen)
		}
	}, nil)
}
