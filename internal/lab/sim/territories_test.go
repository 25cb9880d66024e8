package sim_test

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
)

func TestANewLayoutSurvivesAFaultWithoutAMissedWindow(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 16, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.steady()
			c.mayBeIncomplete = func(*query) bool { return false }
			for range 2 {
				c.start(c.add(view.Merger))
			}
			if !c.await(20*s, func() bool { return len(c.view.Layouts) == 2 }) {
				c.violation("a new pair of mergers got no territory")
			}
			c.Run(c.Between(0, 13*s))
			c.inject(pick[fault](c, crash, pause, cutOff), pick(c, c.leader(), c.victim(), pick(c, c.all(view.Merger)...)), c.Between(s, 8*s))
		})
	}, nil)
}
