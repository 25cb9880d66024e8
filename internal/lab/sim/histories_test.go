package sim_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios the coordinators act on something that is not so: a store that has lost commits, a wrong clock, or an operator's word.

func TestThePromisesHoldWhenTheCoordinatorsLoseCommits(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).lostCommits) }, []string{
		"coordinator: starting a successor log", "coordinator: a node has a view that the store does not know",
	})
}

func TestQueriesOutlastAnOrderToResumeThatLosesThem(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) { c.runScenario((*cluster).forcedResume) }, []string{"coordinator: a node has a view that the store does not know"})
}

func TestThePromisesHoldWhenTheCentresClockIsWrong(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) { c.runScenario((*cluster).wrongCentre) }, []string{"coordinator: starting a successor log"})
}

func TestThePromisesHoldWhenAGroupThatIsOnlyCutOffIsReplaced(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).replacedWhileCutOff) }, []string{"coordinator: replacing a lost group"})
}

// The store loses a term, and a query with it. Another gets its id while the leader hears only a station that missed that term.
// About half of the time it has the smaller generation.
func TestAnotherQueryUnderALostOnesIDHasEachOfItsWindows(t *testing.T) {
	t.Parallel()
	checkAnotherQueryUnderALostOnesID(t, func(c *cluster) { c.Run(20 * s) })
}

func TestAnotherQueryLosesNoWindowToSubscribersThatMoveAmongGatewaysOfWhichOneHasTheLostOne(t *testing.T) {
	t.Parallel()
	checkAnotherQueryUnderALostOnesID(t, func(c *cluster) {
		heal := c.Impair(c.linksToCoordinators(names(c.all(view.Gateway)[0])), sim.Conditions{Cut: true})
		for _, sub := range c.subscribers[:2] {
			sub.byOffset = false // The id of an event of several queries names no generations.
		}
		for range 5 {
			for _, sub := range c.subscribers[:2] {
				c.connect(sub)
			}
			c.Run(15 * s)
		}
		heal()
		c.Run(20 * s)
	})
}

// checkAnotherQueryUnderALostOnesID calls goOn when the other query has been acknowledged, and all nodes can reach the coordinators again.
func checkAnotherQueryUnderALostOnesID(t *testing.T, goOn func(*cluster)) {
	simulateAll(*firstSeed, seeds(8, 24), func(c *cluster) {
		draw := func() api.Query {
			asked := c.drawQuery()
			asked.RefreshS = 1
			return asked
		}
		cutFromCoordinators := func(machines ...*machine) (heal func()) {
			return c.Impair(c.linksToCoordinators(names(machines...)), sim.Conditions{Cut: true})
		}
		c.Run(5 * s)
		c.subscribe()
		c.subscribe()
		ignorant, backup := c.all(view.Station)[0], maps.Clone(c.store.Rows)
		heal := cutFromCoordinators(ignorant)
		c.powerOff(c.leader())()
		c.createAs("x", draw(), 0).deleted = true
		c.Run(12 * s)

		startAgain := c.powerOff(c.all(view.Coordinator)...)
		c.store.Rows = backup
		heal()
		heal = cutFromCoordinators(slices.DeleteFunc(c.all(view.Station, view.Merger, view.Gateway), func(m *machine) bool { return m == ignorant })...)
		startAgain()
		q := c.createAs("x", draw(), 0)
		if !c.await(30*s, func() bool { return q.acked != nil }) {
			c.violation("the second query is not acknowledged")
			return
		}
		c.Run(c.Between(s, 5*s))
		heal()
		goOn(c)
		for _, sub := range c.subscribers[:2] {
			if got := sub.got[q]; len(got) == 0 || cmp.Or(got[0].FirstEndMS, got[0].EndMS) != q.row.FirstEnd.Millis() {
				c.violation("a subscriber lacks the window that ends at %.0f", at(q.row.FirstEnd.Millis()))
			}
			for i, got := 1, sub.got[q]; i < len(got); i++ {
				if next := got[i-1].EndMS + 1000; cmp.Or(got[i].FirstEndMS, got[i].EndMS) != next {
					c.violation("a subscriber lacks the window that ends at %.0f", at(next))
				}
			}
		}
	}, func(seed uint64, c *cluster) bool {
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		return true
	})
}

// lostCommits puts the store back to an earlier state, as resume-coordinators may. The queries that were made since are given up, and nothing else.
func (c *cluster) lostCommits() {
	c.warmUp()
	backup, kept := maps.Clone(c.store.Rows), len(c.queries)
	for range 1 + c.Random.IntN(3) {
		c.create(c.drawQuery(), 0)
	}
	members := c.someMembers()
	comeBack := func() {}
	if c.Chance(0.7) {
		comeBack = powerLoss(c, members[0])
		crash(c, members[1])()
		c.demandProgress(members[0])
	}
	if c.Chance(0.5) {
		comeBack()
		c.Run(c.Between(0, 30*s))
	}
	if c.Chance(0.4) {
		c.inject(crash, c.leader(), s)
	}
	c.Run(c.Between(3*s, 6*s))
	c.await(time.Minute, func() bool { return !slices.ContainsFunc(c.queries, func(q *query) bool { return q.acked == nil }) })

	// Some nodes hear of the loss late, or from a view on their disk.
	late := slices.DeleteFunc(c.all(view.Station, view.Merger, view.Gateway), func(m *machine) bool { return !m.Running() || c.Chance(0.7) })
	if c.Chance(0.2) {
		c.inject(func(c *cluster, _ *machine) func() {
			return c.powerOff(c.all(view.Station, view.Merger, view.Gateway)...)
		}, nil, c.Between(0, 8*s))
	} else {
		for _, m := range late {
			c.inject(pick[fault](c, pause, cutOff, crash), m, c.Between(s, 12*s))
		}
	}
	c.announce("the store loses its newest commits")
	heal := c.powerOff(c.all(view.Coordinator)...)
	c.store.Rows = backup
	for _, q := range c.queries[kept:] {
		q.deleted = true
	}
	heal()
	for range 8 {
		c.create(c.drawQuery(), 0)
		c.Run(c.Between(0, 2*s))
	}
	if c.Chance(0.5) {
		c.announce("%v are restarted", names(members[1:]...))
		c.powerOff(members[1:]...)()
		c.Run(c.Between(0, 15*s))
	}
	comeBack()
}

// forcedResume loses some queries from the store while the gateways still have them. Some nodes hear of that late.
func (c *cluster) forcedResume() {
	c.warmUp()
	backup := maps.Clone(c.store.Rows)
	for range 1 + c.Random.IntN(3) {
		c.create(c.drawQuery(), 0)
	}
	c.await(time.Minute, func() bool { return !slices.ContainsFunc(c.queries, func(q *query) bool { return q.acked == nil }) })
	c.Run(c.Between(3*s, 6*s))
	for _, m := range c.all(view.Merger, view.Gateway) {
		if c.Chance(0.5) {
			c.inject(pick[fault](c, pause, cutOff), m, c.Between(s, 12*s))
		}
	}
	c.announce("the store loses its newest commits")
	heal := c.powerOff(c.all(view.Coordinator)...)
	c.store.Rows = backup
	heal()
	for range 8 {
		c.create(c.drawQuery(), 0)
		c.Run(c.Between(0, 2*s))
	}
}

// wrongCentre has a log stopped for a successor while the clock of every node but the stations is wrong.
func (c *cluster) wrongCentre() {
	c.warmUp()
	skew := pick(c, time.Hour, 2*time.Hour, -time.Hour, -15*s)
	centre := c.all(view.Coordinator, view.Merger, view.Gateway)
	c.announce("the centre's clock is off by %v", skew)
	for _, m := range centre {
		m.Skew = skew
	}
	c.Run(c.Between(0, 5*s))
	members := c.someMembers()
	comeBack := powerLoss(c, members[0])
	pick[fault](c, crash, lossyDisk)(c, members[1])()
	if c.Chance(0.3) {
		c.inject(crash, c.leader(), s)
		c.Run(3 * s)
	}
	c.demandProgress(members[0])
	c.Run(c.Between(0, 5*s))
	for _, m := range centre {
		m.Skew = 0
	}
	comeBack()
}

// replacedWhileCutOff has an operator replace groups whose members are alive beyond a cut, where senders still reach them.
func (c *cluster) replacedWhileCutOff() {
	c.warmUp()
	members := c.someMembers()
	beyond := members[:pick(c, 2, 2, 3)]
	for _, m := range slices.Concat(c.all(view.Station), []*machine{c.leader()}, c.all(view.Merger)[:1]) {
		if !slices.Contains(members, m) && c.Chance(0.15) {
			beyond = append(slices.Clip(beyond), m)
		}
	}
	for range 2 * c.Random.IntN(2) {
		c.start(c.add(view.Station))
	}
	side := names(beyond...)
	cut := sim.Around(side...)
	if c.Chance(0.3) {
		cut = c.linksToCoordinators(side)
		c.announce("%v are cut off from the coordinators", side)
	} else {
		c.announce("%v are cut off together", side)
	}
	c.replaceBeyond(cut, side)
}

func (c *cluster) linksToCoordinators(side []string) sim.Links {
	centre := names(c.all(view.Coordinator)...)
	return func(from, to string) bool {
		return sim.Around(side...)(from, to) && (slices.Contains(centre, from) || slices.Contains(centre, to))
	}
}

// replaceBeyond cuts some links for a while, and keeps asking to replace the groups that have most of their members on the far side.
func (c *cluster) replaceBeyond(cut sim.Links, side []string) {
	heal := c.Impair(cut, sim.Conditions{Cut: true})
	groups := c.groupsBeyond(side)
	c.keepReplacing(groups, c.Between(12*s, 40*s), false)
	heal()
	c.awaitReplacement(groups)
}

// groupsBeyond returns the groups that have most of their members on one side of a cut.
func (c *cluster) groupsBeyond(side []string) (groups []control.GroupRef) {
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		g := c.view.Groups[id]
		if len(slices.DeleteFunc(slices.Clone(g.Members), func(s city.StationID) bool { return slices.Contains(side, s.Name()) })) < 2 {
			groups = append(groups, control.GroupRef{Group: id, Epoch: g.Epoch})
		}
	}
	return groups
}

func (c *cluster) keepReplacing(groups []control.GroupRef, span time.Duration, earlierStopped bool) {
	for end := c.Elapsed() + span; c.Elapsed() < end; c.Run(s) {
		for _, ref := range groups {
			c.call(control.Request{ReplaceGroup: &ref, EarlierStopped: earlierStopped}, func(*control.Reply) {})
		}
		if c.Chance(0.03) {
			c.inject(crash, c.leader(), s)
		}
	}
}

func (c *cluster) awaitReplacement(groups []control.GroupRef) {
	c.await(time.Minute, func() bool {
		return !slices.ContainsFunc(groups, func(ref control.GroupRef) bool { return c.view.Groups[ref.Group].GivenUp })
	})
}
