package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/view"
)

// restartWithoutCoordinators cuts the power of everything, and starts all but the coordinators. Damage is done meanwhile.
// It returns a function that starts the coordinators too.
func (c *cluster) restartWithoutCoordinators(damage func()) (startCoordinators func()) {
	c.announce("everything loses power, and the coordinators stay down")
	startAgain := c.powerOff(c.all(view.Coordinator)...)
	others := c.all(view.Station, view.Merger, view.Gateway)
	startOthers := c.powerOff(others...)
	damage()
	c.Run(c.Between(0, 4*s))
	startOthers()
	return func() {
		for _, m := range others {
			if m.Running() && m.attached.Started() {
				c.violation("%s has started without a coordinator", m.Name)
			}
		}
		startAgain()
	}
}

// demandServiceOnceCoordinatorsLead has the city wait for them after a power cut, and then answer its standing queries in full.
func (c *cluster) demandServiceOnceCoordinatorsLead(damage func()) {
	standing := slices.Clone(c.queries)
	c.Run(5 * s)
	startCoordinators := c.restartWithoutCoordinators(damage)
	c.Run(c.Between(10*s, 40*s))
	startCoordinators()
	from := c.Millis()
	if !c.await(time.Minute, func() bool { return c.completeAfter(from+20_000, standing) }) {
		c.violation("a standing query gets no complete answer")
	}
}

// completeAfter reports whether each of the queries has had a complete answer for a window that ends after a time.
func (c *cluster) completeAfter(millis int64, queries []*query) bool {
	complete := func(a api.Answer) bool { return a.EndMS > millis && a.Status != api.Incomplete && a.Status != api.Gap }
	return !slices.ContainsFunc(queries, func(q *query) bool {
		return !slices.ContainsFunc(c.subscribers, func(sub *subscriber) bool { return slices.ContainsFunc(sub.got[q], complete) })
	})
}

func (c *cluster) goOnWithoutAMember(members []*machine) (comeBack func()) {
	comeBack = powerLoss(c, members[0])
	crash(c, members[1])()
	c.demandProgress(members[0])
	return comeBack
}

func TestACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *cluster, members []*machine) (damage func()){
		"an old disk": func(c *cluster, members []*machine) func() {
			old := members[0].disk.Snapshot()
			c.Run(c.Between(s, 15*s))
			return func() { c.lostData = members[0]; members[0].disk.Rollback(old) }
		},
		"an empty disk": func(c *cluster, members []*machine) func() {
			return func() { c.lostData, members[0].cluster = members[0], ""; members[0].disk.Wipe() }
		},
		"a member that the group went on without returns": (*cluster).goOnWithoutAMember,
		"that member has lately returned": func(c *cluster, members []*machine) func() {
			c.goOnWithoutAMember(members)()
			c.Run(s)
			c.steady()
			return func() {}
		},
		"a query is new": func(c *cluster, _ []*machine) func() {
			q := c.create(c.drawQuery(), 0)
			c.await(10*s, func() bool { return q.acked != nil })
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSeeds(t, 24, func(c *cluster) {
				c.replaceAfter = time.Minute
				if c.seed%2 == 0 {
					c.usePartialViews()
				}
				c.runScenario(func(c *cluster) {
					c.settle()
					c.demandServiceOnceCoordinatorsLead(prepare(c, c.someMembers()))
				})
			}, nil)
		})
	}
}

func TestOldCopiesOfAGroupsDisksThatStartBeforeTheCoordinatorsAreFoundOut(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.Run(2 * s)
			c.steady()
			c.Run(3 * s)
			copies := map[*machine]memdisk.Image{}
			for _, id := range c.view.Groups[pick(c, c.city.Stations...).ID].Members {
				copies[c.machine(id.Name())] = c.machine(id.Name()).disk.Snapshot()
			}
			c.Run(16 * s)
			startCoordinators := c.restartWithoutCoordinators(func() {
				for m, image := range copies {
					m.disk.Rollback(image)
				}
				c.disksLost = true
			})
			c.Run(25 * s)
			c.completeFrom = c.Second() + 1
			startCoordinators()
			c.Run(s)
			c.steady()
		})
	}, nil)
}
