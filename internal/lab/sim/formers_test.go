package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTheLastCopiesAreHandedOffAndAnsweredFromAStationThatHasLeft(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.runScenario((*cluster).leaveWithLastCopies)
	}, nil)
}

// leaveWithLastCopies drains a member while it is down, and deletes the frames of the other members before it returns.
func (c *cluster) leaveWithLastCopies() {
	if len(c.city.Stations) <= city.GroupSize {
		return
	}
	c.settle()
	c.Run(2 * s)
	archived := c.newestSealed()
	c.Run(21 * s)
	group := pick(c, c.city.Stations...).ID
	former := c.machine(pick(c, c.view.Groups[group].Members...).Name())
	comeBack := crash(c, former)
	c.call(control.Request{Drain: &former.Name}, func(*control.Reply) {})
	if !c.await(2*time.Minute, func() bool { return !c.view.Groups[group].MayVote(former.self.Station) }) {
		c.violation("%s never leaves", former.Name)
	}
	c.Run(c.Between(0, 90*s))

	var members []*machine
	for _, id := range c.view.Groups[group].Members {
		members = append(members, c.machine(id.Name()))
	}
	c.announce("the frames of %v are deleted", names(members...))
	heal := c.powerOff(append(c.all(view.Merger), members...)...)
	for _, m := range members {
		m.disk.Rollback(withoutFolder(m.disk.Snapshot(), "frames"))
	}
	c.disksLost = true
	c.completeFrom = c.Second() + 1
	heal()
	comeBack()
	c.Run(s)
	c.steady()
	q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(15.0)}, archived)
	c.Run(20 * s)
	for _, sub := range c.subscribers {
		// Another group that had the same members has lost its frames for good.
		if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || slices.Contains(got[0].Missing, int(group)) || got[0].Status == api.Gap) {
			c.violation("a second that only %s had is not answered: %+v", former.Name, got)
		}
	}
}
