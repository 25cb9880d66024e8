package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios a group gets a new log while every clock that the coordinators can read is behind those of the old one.

// stepBack sets back the clocks of all machines but some, until it is undone.
func (c *cluster) stepBack(but ...*machine) (undo func()) {
	set := func(skew time.Duration) {
		for _, m := range c.machines {
			if !slices.Contains(but, m) {
				m.Skew = skew
			}
		}
	}
	skew := pick(c, -15*s, -30*s)
	c.announce("all clocks but those of %v step by %v", names(but...), skew)
	set(skew)
	return func() { set(0) }
}

func (c *cluster) restartCoordinators() { c.powerOff(c.all(view.Coordinator)...)() }

// runWithSpares returns the members of some group, once there are enough other stations to replace them.
func (c *cluster) runWithSpares() []*machine {
	c.settle()
	c.addSpares()
	c.Run(c.Between(30*s, 40*s))
	return c.someMembers()
}

func (c *cluster) replaceWhileClocksAreBehind(side []*machine, meanwhile func()) (heal func()) {
	heal = c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
	undo := c.stepBack(side...)
	meanwhile()
	c.keepReplacing(c.groupsBeyond(names(side...)), 30*s, false)
	undo()
	c.Run(20 * s)
	return heal
}

func TestNoAnswerLacksReadingsWhenAGroupIsReplacedWhileClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"the leader stays":   func(c *cluster) { c.replaceWhileClocksAreBehind(c.runWithSpares()[:2], func() {}) },
		"the leader changes": func(c *cluster) { c.replaceWhileClocksAreBehind(c.runWithSpares()[:2], c.restartCoordinators) },
		"no member is left to ask": func(c *cluster) {
			members := c.runWithSpares()
			c.replaceWhileClocksAreBehind(members[:2], func() { c.powerOff(append(c.all(view.Coordinator), members[2])...)() })
		},
		"the record is old": func(c *cluster) {
			members := c.runWithSpares()
			startAgain := c.powerOff(c.all(view.Coordinator)...)
			c.Run(30 * s)
			c.replaceWhileClocksAreBehind(members[:2], startAgain)
		},
	} {
		t.Run(name, func(t *testing.T) { checkCounts(t, scenario) })
	}
}

// replaceAnUntracedLog restarts one member with an empty disk, and has the two others away, after an outage of the coordinators.
// Only the witnesses can then say how far the log got, but for those of the roles that restart too.
func (c *cluster) replaceAnUntracedLog(restarting ...view.Role) (heal func()) {
	members := c.runWithSpares()
	startAgain := c.powerOff(c.all(view.Coordinator)...)
	c.Run(40 * s)
	return c.replaceWhileClocksAreBehind(members[:2], func() {
		c.restartEmpty(members[2])
		if len(restarting) > 0 {
			c.powerOff(slices.DeleteFunc(c.all(restarting...), func(m *machine) bool { return slices.Contains(members, m) })...)()
		}
		startAgain()
	})
}

func (c *cluster) restartEmpty(machines ...*machine) {
	for _, m := range machines {
		m.Kill()
		m.disk.Wipe()
	}
	c.startAll(machines)
}

func TestNoAnswerLacksReadingsWhileOnlyWitnessesShowThatAllClocksAreBehindALog(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 16), func(c *cluster) { c.replaceAnUntracedLog() })
}

// Grantors have signed notes and mergers do not, and either kind must do without the other.
func TestNoAnswerLacksReadingsWhileOnlyMergersShowThatAllClocksAreBehindALog(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 16), func(c *cluster) { c.replaceAnUntracedLog(view.Station) })
}

func TestNoAnswerLacksReadingsWhileOnlyGrantorsShowThatAllClocksAreBehindALog(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		heal := c.replaceAnUntracedLog(view.Merger)
		if len(c.city.Stations) == city.GroupSize { // The cut may leave no group with a quorum, and so the new mergers without a seal to go by.
			heal()
			c.Run(5 * s)
		}
	})
}

func TestNoAnswerLacksReadingsWhileNothingShowsThatAllClocksAreBehindALog(t *testing.T) {
	long.Only(t, "about half of the seeds show it")
	t.Parallel()
	known.Bug(t, "a-new-log-began-by-clocks-that-were-behind")
	checkCountsOfSeeds(t, seeds(1, 16), func(c *cluster) { c.replaceAnUntracedLog(view.Station, view.Merger) })
}

func TestNoAnswerLacksReadingsWhenALogIsLostWhileClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){"the leader stays": func(*cluster) {}, "the leader changes": (*cluster).restartCoordinators} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, func(c *cluster) {
				members := c.runWithSpares()
				undo := c.stepBack()
				c.restartEmpty(members...)
				meanwhile(c)
				c.Run(20 * s)
				undo()
				c.Run(20 * s)
			})
		})
	}
}

// Two members go on without the third and the coordinators. Then one of them loses power, and the other its disk.
func (c *cluster) succeedWhileClocksAreBehind(members []*machine, meanwhile func()) (comeBack func()) {
	heal := c.Impair(sim.Around(members[2].Name), sim.Conditions{Cut: true})
	reconnect := c.Impair(c.linksToCoordinators(names(members[:2]...)), sim.Conditions{Cut: true})
	c.Run(12 * s)
	comeBack = c.powerOff(members[0])
	undo := c.stepBack(members[0])
	meanwhile()
	heal()
	reconnect()
	c.Run(20 * s)
	undo()
	c.Run(10 * s)
	return comeBack
}

func TestNoAnswerLacksReadingsWhenASuccessorBeginsWhileClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster, []*machine){
		"a disk is lost": func(c *cluster, members []*machine) {
			c.succeedWhileClocksAreBehind(members, func() { c.restartEmpty(members[1]) })
		},
		"all reboot": func(c *cluster, members []*machine) {
			c.succeedWhileClocksAreBehind(members, func() { c.powerOff(append(c.all(view.Coordinator), members[1:]...)...)() })
		},
		"only the absent member knows, and returns": func(c *cluster, members []*machine) {
			comeBack := c.succeedWhileClocksAreBehind(members, func() {
				c.restartEmpty(members[1])
				crash(c, members[2])()
				c.restartCoordinators()
			})
			comeBack()
			c.Run(10 * s)
		},
	} {
		t.Run(name, func(t *testing.T) { checkCounts(t, func(c *cluster) { scenario(c, c.runWithSpares()) }) })
	}
}

func TestTheSecondsOfALogThatClocksEndedTooEarlyAreIncompleteOnceItIsHeard(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.replaceAnUntracedLog(view.Station, view.Merger)()
		c.Run(5 * s)
	})
}
