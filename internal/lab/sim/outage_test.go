package sim_test

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestASecondOfAnOutageIsObservedOnceAllItsReadingsAreSaved(t *testing.T) {
	t.Parallel()
	known.Bug(t, "observed-can-be-far-too-low")
	checkSeeds(t, 1, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.LaterGracesMS = []int{20_000 + f.GraceMS} })
		c.settle()
		c.observeOnlyViews()
		only, start := c.freshReading(), c.powerOff(c.all(view.Station)...)
		c.Run(2 * s)
		start()
		c.Run(10 * s)
		status := c.statusAt(c.firstMembers()[0], only)
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0), GraceMS: c.city.LaterGracesMS[0]}, only.Second()+1)
		c.Run(20 * s)
		for _, sub := range c.subscribers {
			for _, a := range sub.got[q] {
				if a.Observed < 1 {
					c.violation("the second's one reading is %v, and its answer is %s, but %v is observed", status, a.Status, a.Observed)
				}
			}
		}
	}, nil)
}
