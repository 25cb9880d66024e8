package sim_test

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/view"
)

// mergerOutage takes away every merger, or all of one pair, for up to two minutes. A query whose
// patience outlasts that must get every window complete, and all must be prompt again soon afterwards.
func (c *cluster) mergerOutage() {
	c.Run(2 * s)
	c.steady()
	lasting := c.Between(5*s, 120*s)
	if c.city.RetentionS < 200 { // the windows' readings must still be there afterwards
		lasting = 5 * s
	}
	for range 5 {
		q := c.drawQuery()
		q.PatienceS = new(pick(c, 30.0, 90, 240, 3600))
		q.RefreshS = pick(c, q.RefreshS, q.RefreshS, 45)
		c.After(c.Between(0, pick(c, s, lasting)), func() { c.create(q, 0) })
	}
	c.Run(c.Between(3*s, 40*s))
	c.mayBeIncomplete = func(q *query) bool { return q.row.Patience < (lasting + recoveryLimit).Milliseconds() }
	mergers := c.all(view.Merger)
	if c.Chance(0.5) {
		territories := c.view.Layouts[slices.Max(slices.Collect(maps.Keys(c.view.Layouts)))].Territories
		pair := pick(c, territories...).Mergers
		mergers = slices.DeleteFunc(mergers, func(m *machine) bool { return !slices.Contains(pair, m.Name) })
	}
	for _, m := range mergers {
		c.inject(pick(c, crash, crash, powerLoss, pause, cutOff), m, lasting)
	}
	for _, m := range c.all(view.Gateway) {
		if c.Chance(0.3) {
			c.later(c.Between(0, lasting), func() { c.inject(crash, m, c.Between(0, 3*s)) })
		}
	}
}

// missedDeletion deletes a query, and may make another under its id, while a gateway
// cannot learn of it. Subscribers meanwhile move back and forth between that gateway and the other.
func missedDeletion(c *cluster, _ *machine) func() {
	standing := c.standing()
	if len(standing) < 3 {
		return nil
	}
	q := pick(c, standing...)
	behind := pick(c, c.all(view.Gateway)...)
	c.announce("%s is about to miss the deletion of %s", behind.Name, q.row.ID)
	var restores []func()
	for _, m := range c.all(view.Coordinator) {
		restores = append(restores, c.Impair(sim.Across(behind.Name, m.Name), sim.Conditions{Cut: true}))
	}
	c.delete(q, func() {
		if c.Chance(0.5) {
			c.tally["queries made again under their ids"]++
			c.createAs(q.row.ID, c.drawQuery(), 0)
		}
	})
	for _, sub := range c.subscribers {
		for range 4 {
			c.After(c.Between(0, 12*s), func() { c.connect(sub) })
		}
	}
	return func() {
		for _, restore := range restores {
			c.later(10*s, restore) // by when it has given gaps for the old query
		}
	}
}
