package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

const moves = "coordinator: moving territories"

// unevenLoad runs a scenario on two pairs of mergers, which are so slow that the simulation's few queries are worth moving.
func unevenLoad(scenario func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.workScale = 1500
		for len(c.all(view.Merger)) < 4 {
			m := c.add(view.Merger)
			c.After(0, func() { c.start(m) })
		}
		c.runScenario(func(c *cluster) {
			c.await(time.Minute, func() bool { return len(c.view.Layouts) == 1 && len(c.newestLayout().Territories) == 2 })
			c.steady()
			scenario(c)
		})
	}
}

func (c *cluster) newestLayout() view.Layout {
	return c.view.Layouts[slices.Max(slices.Collect(maps.Keys(c.view.Layouts)))]
}

// crowd registers small queries around each station of the largest territory.
func (c *cluster) crowd() (queries []*query) {
	largest := slices.MaxFunc(c.newestLayout().Territories, func(a, b view.Territory) int { return len(a.Homes) - len(b.Homes) })
	for i := range 24 {
		at := c.city.Stations[largest.Homes[i%len(largest.Homes)]]
		q := c.drawQuery()
		q.Area = api.Box(at.Lon-side/200, at.Lat-side/200, at.Lon+side/200, at.Lat+side/200)
		queries = append(queries, c.create(q, 0))
	}
	return queries
}

func (c *cluster) deleteAll(queries []*query) {
	for _, q := range queries {
		c.delete(q, func() {})
	}
}

func (c *cluster) awaitMove(limit time.Duration) bool {
	before := c.tally[moves]
	return c.await(limit, func() bool { return c.tally[moves] > before })
}

func TestTerritoriesFollowTheLoadWithoutALateWindow(t *testing.T) {
	checkSeeds(t, 8, unevenLoad(func(c *cluster) {
		c.mayBeIncomplete = func(*query) bool { return false }
		first := c.crowd()
		c.Run(3 * s)
		c.promptFrom = c.Millis()
		c.promptWithin = normalDelay
		c.awaitMove(50 * s)
		c.Run(20 * s)
		c.deleteAll(first)
		c.crowd()
		c.awaitMove(80 * s)
		if c.awaitMove(150*s) && c.tally[moves] > 2 {
			c.violation("the territories move although the load does not")
		}
	}), []string{moves})
}

func TestAMoveOfTerritoriesSurvivesAFaultWithoutAMissedWindow(t *testing.T) {
	checkSeeds(t, 16, unevenLoad(func(c *cluster) {
		c.mayBeIncomplete = func(*query) bool { return false }
		c.crowd()
		c.awaitMove(50 * s)
		c.Run(c.Between(0, 13*s))
		c.inject(pick[fault](c, crash, pause, cutOff), pick(c, c.leader(), c.victim(), pick(c, c.all(view.Merger)...)), c.Between(s, 8*s))
	}), []string{moves})
}
