package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Random faults meet these cases in one seed of hundreds. Each scenario aims at one, and most have a bug in mutants_test.go that shows that they hit.
var directedScenarios = map[string]func(*cluster){
	"a-leader-wakes-after-the-end":    (*cluster).leaderWakesAfterTheEnd,
	"a-member-is-started-elsewhere":   (*cluster).splitMember,
	"two-members-miss-the-stop":       (*cluster).twoMembersMissTheStop,
	"only-the-dead-member-has-it-all": (*cluster).onlyTheDeadMemberHasItAll,
	"a-destination-is-not-told":       (*cluster).destinationIsNotTold,
	"a-replaced-log-has-a-lease":      (*cluster).replacedLogHasALease,
	"grantors-are-started-elsewhere":  (*cluster).grantorsAreStartedElsewhere,
	"grantors-are-forgotten":          (*cluster).grantorsAreForgotten,
	"grantors-join":                   (*cluster).grantorsJoin,
	"members-are-started-elsewhere":   (*cluster).membersAreStartedElsewhere,
	"the-operator-is-wrong":           (*cluster).operatorIsWrong,
	"a-deposed-leader-wakes":          (*cluster).leaderWakesBesideAReplacedLog,
	"a-machine-is-copied":             (*cluster).machineIsCopied,
	"two-folders-are-moved":           (*cluster).twoFoldersAreMoved,
	"the-city-reboots-but-one":        (*cluster).cityRebootsButOneStation,
}

func TestThePromisesHoldInRareCases(t *testing.T) {
	long.Only(t, "each case takes some seeds")
	t.Parallel()
	for name, scenario := range directedScenarios {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 8, func(c *cluster) {
				// An epoch that has had several members moved is followed only after its autonomy, and its last seconds stay in doubt.
				if pairs() && (name == "members-are-started-elsewhere" || name == "two-folders-are-moved") {
					c.city.AutonomyS, c.disksLost = 20, true
				}
				c.runScenario(scenario)
			}, nil)
		})
	}
}

// settle waits for a healthy cluster that has saved some readings.
func (c *cluster) settle() {
	c.Run(2 * s)
	c.steady()
	c.Run(c.Between(s, 3*s))
}

// leaderWakesAfterTheEnd pauses a leader until its successor's first second is due to be sealed. It wakes with nobody to tell it so,
// and with a lease that still holds, so it appends a seal of that second to the old log. Then the others hear from it again.
func (c *cluster) leaderWakesAfterTheEnd() {
	c.settle()
	id := pick(c, c.city.Stations...).ID
	old := c.view.Groups[id]
	leader := c.machine(id.Name())
	peers := slices.DeleteFunc(slices.Clone(old.Members), func(member city.StationID) bool { return member == id })
	c.announce("%s is paused and cut off", leader.Name)
	leader.Pause()
	reconnect := c.Impair(sim.Around(leader.Name), sim.Conditions{Cut: true})
	crash(c, c.machine(pick(c, peers...).Name()))()
	if c.await(resumeLimit, func() bool { return c.view.Groups[id].Epoch != old.Epoch }) {
		sealAt := (int64(c.view.Groups[id].First)+1)*1000 + int64(c.city.GraceMS)
		c.Run(time.Duration(sealAt-c.Millis())*ms + 50*ms)
	}
	c.logf("%s resumes", leader.Name)
	leader.Resume()
	c.Run(c.Between(100*ms, s))
	reconnect()
}

// twoMembersMissTheStop has the absent member return just as its log is to be stopped. It and the
// restarted member are cut off together before they hear of that, so they go on saving readings.
func (c *cluster) twoMembersMissTheStop() {
	c.settle()
	members := c.someMembers()
	absent, restarted := members[0], members[1]
	comeBack := cutOff(c, absent)
	crash(c, restarted)()
	var reconnect func()
	stops := updatesView(func(u *view.Update) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(u.Groups.Put)), func(g view.Group) bool { return g.Stopping })
	})
	c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
		if stops(m) {
			c.announce("%v are cut off together", names(absent, restarted))
			reconnect = c.Impair(sim.Around(absent.Name, restarted.Name), sim.Conditions{Cut: true})
		}
		return stops(m)
	})
	c.await(resumeLimit, func() bool { return reconnect != nil })
	c.triggers = nil
	if comeBack(); reconnect != nil {
		c.Run(c.Between(8*s, 12*s))
		reconnect()
	}
}

// onlyTheDeadMemberHasItAll lets one member fall behind. Then another loses data, and the third dies.
func (c *cluster) onlyTheDeadMemberHasItAll() {
	c.settle()
	members := c.someMembers()
	reconnect := cutOff(c, members[0])
	c.Run(c.Between(2*s, 3*s))
	comeBack := powerLoss(c, members[2])
	lossyDisk(c, members[1])()
	reconnect()
	c.Run(c.Between(12*s, 16*s))
	comeBack()
}

// destinationIsNotTold has a group start a successor while the groups that have slots of its cells hear nothing from the coordinators.
func (c *cluster) destinationIsNotTold() {
	c.settle()
	c.inject(overload, nil, 25*s)
	if !c.await(10*s, func() bool { return len(c.destinations) > 0 }) {
		return
	}
	c.Run(c.Between(s, 3*s))
	members := c.view.Groups[c.city.Home(slices.Min(slices.Collect(maps.Keys(c.destinations))))].Members
	others := names(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(members, m.self.Station) })...)
	c.announce("%v are cut off from the coordinators", others)
	reconnect := c.Impair(c.linksToCoordinators(others), sim.Conditions{Cut: true})
	comeBack := powerLoss(c, c.machine(members[2].Name()))
	crash(c, c.machine(members[1].Name()))()
	c.Run(c.Between(10*s, 14*s))
	reconnect()
	comeBack()
}

// replacedLogHasALease has an operator replace a group whose members reach all but the coordinators, so that other stations renew its lease.
func (c *cluster) replacedLogHasALease() {
	for len(c.all(view.Station)) <= 2*city.GroupSize {
		c.start(c.add(view.Station))
	}
	c.settle()
	side := names(c.someMembers()...)
	c.announce("%v are cut off from the coordinators", side)
	c.replaceBeyond(c.linksToCoordinators(side), side)
}
