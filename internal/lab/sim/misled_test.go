package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios the coordinators act on something that is not so: a store that has lost commits, a wrong clock, or members that seem dead.

func TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).storeGoesBack) }, []string{"coordinator: the store has gone back"})
}

func TestThePromisesHoldWhenTheCentresClockIsWrong(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) { c.runScenario((*cluster).wrongCentre) }, []string{"coordinator: opening an epoch"})
}

func TestThePromisesHoldWhenAGroupThatIsOnlyCutOffIsReplaced(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).replacedWhileCutOff) }, []string{"coordinator: opening an epoch"})
}

// storeGoesBack puts old copies in place of all the coordinators' folders, after queries were made and perhaps a log was succeeded.
// They must acknowledge nothing until their own are back.
func (c *cluster) storeGoesBack() {
	c.warmUp()
	backup := maps.Clone(c.store.Rows)
	for range 1 + c.Random.IntN(3) {
		c.create(c.drawQuery(), 0)
	}
	if members := c.someMembers(); c.Chance(0.7) {
		defer powerLoss(c, members[0])()
		crash(c, members[1])()
		c.demandProgress(members[0])
	}
	c.await(time.Minute, func() bool { return !slices.ContainsFunc(c.queries, func(q *query) bool { return q.acked == nil }) })
	c.Run(c.Between(3*s, 6*s))
	c.announce("the store loses its newest commits")
	own := c.swapStore(backup)
	c.Run(10 * s)
	q := c.create(c.drawQuery(), 0)
	c.inject(crash, c.leader(), s)
	c.Run(c.Between(5*s, 30*s))
	if q.acked != nil {
		c.violation("%s is acknowledged by a store that has gone back", q.row.ID)
	}
	c.swapStore(own)
}

// wrongCentre has an epoch closed while the clock of every node but the stations is wrong.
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

// replacedWhileCutOff has groups taken over whose members are alive beyond a cut, where senders still reach them.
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
	c.cutForATakeover(cut)
}

func (c *cluster) linksToCoordinators(side []string) sim.Links {
	centre := names(c.all(view.Coordinator)...)
	return func(from, to string) bool {
		return sim.Around(side...)(from, to) && (slices.Contains(centre, from) || slices.Contains(centre, to))
	}
}

// cutForATakeover cuts some links for about as long as the groups on the far side need to be taken over, or longer.
func (c *cluster) cutForATakeover(cut sim.Links) {
	heal := c.Impair(cut, sim.Conditions{Cut: true})
	c.runWithFailovers(c.Between(12*s, 40*s))
	heal()
}

// groupsBeyond returns the groups that have most of their members on one side of a cut.
func (c *cluster) groupsBeyond(side []string) (groups []city.StationID) {
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		g := c.view.Groups[id]
		if len(slices.DeleteFunc(slices.Clone(g.Members), func(s city.StationID) bool { return slices.Contains(side, s.Name()) })) < 2 {
			groups = append(groups, id)
		}
	}
	return groups
}

// runWithFailovers lets time pass, in which the leading coordinator crashes now and then.
func (c *cluster) runWithFailovers(span time.Duration) {
	for end := c.Elapsed() + span; c.Elapsed() < end; c.Run(s) {
		if c.Chance(0.03) {
			c.inject(crash, c.leader(), s)
		}
	}
}

// Some nodes hear of the loss late, and others restart, which makes them forget what they knew. Seconds may be incomplete from then on.
func TestNoAnswerIsWrongWhileAStoreStaysBehindEpochsThatItHadOpened(t *testing.T) {
	checkCounts(t, 24, func(c *cluster) {
		c.warmUp()
		c.subscribe()
		c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
		c.Run(2 * s)
		backup, members := maps.Clone(c.store.Rows), c.someMembers()
		comeBack := c.goOnWithoutAMember(members)
		if c.Chance(0.5) {
			comeBack()
			c.Run(c.Between(0, 30*s))
		}
		c.Run(c.Between(3*s, 6*s))
		for _, m := range c.all(view.Station, view.Merger, view.Gateway) {
			if m.Running() && c.Chance(0.3) {
				c.inject(pick[fault](c, pause, cutOff, crash), m, c.Between(s, 12*s))
			}
		}
		c.announce("the store loses its newest commits")
		own := c.swapStore(backup)
		c.Run(8 * s)
		if c.Chance(0.5) {
			c.powerOff(members[1:]...)()
		}
		c.Run(c.Between(0, 15*s))
		comeBack()
		c.swapStore(own)
		c.Run(20 * s)
	})
}

// swapStore restarts the coordinators on other rows, and returns those that they had.
func (c *cluster) swapStore(rows map[string][]byte) (before map[string][]byte) {
	defer c.stopCoordinators()()
	before, c.store.Rows = c.store.Rows, rows
	return before
}
