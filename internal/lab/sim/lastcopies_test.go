package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func checkLastCopies(t *testing.T, scenario func(*cluster)) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		if len(c.city.Stations) <= city.GroupSize {
			return
		}
		c.changeCity(keepAnHour)
		c.runScenario(scenario)
	}, nil)
}

func TestTheLastCopiesAreAnsweredFromAfterSlotsCameBackLate(t *testing.T) {
	long.Only(t, "it simulates minutes of a city")
	checkLastCopies(t, func(c *cluster) {
		c.settle()
		c.inject(overload, nil, 10*s)
		if !c.await(10*s, func() bool { return len(c.destinations) > 0 }) {
			return
		}
		home := c.city.Shard(slices.Min(slices.Collect(maps.Keys(c.destinations))))
		if !c.await(3*time.Minute, func() bool { return len(c.view.Plan) == 0 }) {
			return
		}
		from := c.newestSealed() - 2
		members := c.membersOf(home)
		heal := c.powerOff(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(members, m) })...)
		c.Run(8 * s)
		heal()
		c.Run(25 * s)
		through := c.newestSealed()
		c.Run(21 * s)
		c.steady()
		emptied, start := c.deleteMembersFrames(home)
		start()
		c.Run(s)
		c.steady()
		c.Run(40 * s)
		c.demandFramesOf(home, emptied, from, through)
	})
}

func TestTheLastCopiesAreAnsweredFromWhileAMemberIsCutOffFromTheOthers(t *testing.T) {
	long.Only(t, "it simulates minutes of a city")
	checkLastCopies(t, func(c *cluster) {
		c.settle()
		c.Run(2 * s)
		archived := c.newestSealed()
		c.Run(21 * s)
		group := pick(c, c.city.Stations...).ID
		emptied, start := c.deleteMembersFrames(group)
		members := names(c.membersOf(group)...)
		between := func(a, b string) bool { return a == members[2] && slices.Contains(members[:2], b) }
		reconnect := c.Impair(func(from, to string) bool { return between(from, to) || between(to, from) }, sim.Conditions{Cut: true})
		c.unhealed++
		start()
		c.Run(3 * time.Minute)
		c.logf("the members were %v, and are %v", members, c.view.Groups[group].Members)
		c.demandFramesOf(group, emptied, archived-1, archived)
		reconnect()
		c.unhealed--
	})
}

func (c *cluster) membersOf(group city.StationID) (members []*machine) {
	for _, id := range c.view.Groups[group].Members {
		members = append(members, c.machine(id.Name()))
	}
	return members
}

// deleteMembersFrames drains a member while it is down, and then stops the others and the mergers and deletes their frames.
func (c *cluster) deleteMembersFrames(group city.StationID) (emptied []city.StationID, start func()) {
	former := pick(c, c.membersOf(group)...)
	comeBack := crash(c, former)
	c.call(control.Request{Drain: &former.Name}, func(*control.Reply) {})
	if !c.await(2*time.Minute, func() bool { return !c.view.Groups[group].MayVote(former.self.Station) }) {
		c.violation("%s never leaves", former.Name)
	}
	c.Run(20 * s)
	members := c.membersOf(group)
	c.announce("the frames of %v are deleted", names(members...))
	heal := c.powerOff(append(c.all(view.Merger), members...)...)
	for _, m := range members {
		m.disk.Rollback(withoutFolder(m.disk.Snapshot(), "frames"))
	}
	c.disksLost = true
	c.completeFrom = c.Second() + 1
	return c.view.Groups[group].Members, func() { heal(); comeBack() }
}

func (c *cluster) demandFramesOf(group city.StationID, emptied []city.StationID, from, through reading.Second) {
	q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: int(through - from), RefreshS: 1, PatienceS: new(15.0)}, through)
	c.Run(20 * s)
	// Another group that had only these members has lost its frames for good.
	kept := func(id int) bool {
		return id == int(group) || slices.ContainsFunc(c.view.Groups[city.StationID(id)].InitialMembers, func(m city.StationID) bool { return !slices.Contains(emptied, m) })
	}
	for _, sub := range c.subscribers {
		if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || slices.ContainsFunc(got[0].Missing, kept) || got[0].Status == api.Gap) {
			c.violation("seconds that only a former member of group %d had are not answered: %+v", group, got)
		}
	}
}
