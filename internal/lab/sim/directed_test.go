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
	"a-writer-wakes-after-the-end":     (*cluster).writerWakesAfterTheEnd,
	"a-member-is-started-elsewhere":    (*cluster).splitMember,
	"two-members-miss-the-fence":       (*cluster).twoMembersMissTheFence,
	"only-the-dead-member-has-it-all":  (*cluster).onlyTheDeadMemberHasItAll,
	"a-destination-is-not-told":        (*cluster).destinationIsNotTold,
	"members-reach-no-coordinator":     (*cluster).membersReachNoCoordinator,
	"bystanders-are-started-elsewhere": (*cluster).bystandersAreStartedElsewhere,
	"bystanders-are-forgotten":         (*cluster).bystandersAreForgotten,
	"bystanders-join":                  (*cluster).bystandersJoin,
	"members-are-started-elsewhere":    (*cluster).membersAreStartedElsewhere,
	"members-seem-as-dead-as-others":   (*cluster).membersSeemAsDeadAsOthers,
	"a-deposed-leader-wakes":           (*cluster).leaderWakesBesideAReplacedEpoch,
	"a-machine-is-copied":              (*cluster).machineIsCopied,
	"two-folders-are-moved":            (*cluster).twoFoldersAreMoved,
	"the-city-reboots-but-one":         (*cluster).cityRebootsButOneStation,
}

func TestThePromisesHoldInRareCases(t *testing.T) {
	long.Only(t, "each case takes some seeds")
	t.Parallel()
	for name, scenario := range directedScenarios {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 8, func(c *cluster) {
				// An epoch that has had several members moved is followed only after its autonomy, and its last seconds stay in doubt.
				if name == "members-are-started-elsewhere" || name == "two-folders-are-moved" {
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

// writerWakesAfterTheEnd pauses a writer until the next epoch's first second is due to be sealed. It wakes with nobody to tell it so.
// Then the others hear from it again.
func (c *cluster) writerWakesAfterTheEnd() {
	c.settle()
	id := pick(c, c.city.Stations...).ID
	old := c.newestEpochOf(id)
	members := c.machinesOf(old)
	writer := members[0]
	c.announce("%s is paused and cut off", writer.Name)
	writer.Pause()
	reconnect := c.Impair(sim.Around(writer.Name), sim.Conditions{Cut: true})
	crash(c, pick(c, members[1:]...))()
	if !c.await(resumeLimit, func() bool { return c.newestEpochOf(id).First > old.First }) {
		c.violation("no epoch follows %v", old.ID)
	}
	next := c.newestEpochOf(id)
	c.Run(time.Duration(next.SealTime(next.First)-c.Millis())*ms + 50*ms)
	c.logf("%s resumes", writer.Name)
	writer.Resume()
	c.Run(c.Between(100*ms, s))
	reconnect()
}

// twoMembersMissTheFence has the absent member return just as its epoch is fenced. It and the
// restarted member are cut off together before they hear of that, so they go on saving readings.
func (c *cluster) twoMembersMissTheFence() {
	c.settle()
	members := c.someMembers()
	absent, restarted := members[0], members[1]
	comeBack := cutOff(c, absent)
	crash(c, restarted)()
	var reconnect func()
	c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
		if fencesAnEpoch(m) {
			c.announce("%v are cut off together", names(absent, restarted))
			reconnect = c.Impair(sim.Around(absent.Name, restarted.Name), sim.Conditions{Cut: true})
		}
		return fencesAnEpoch(m)
	})
	c.await(resumeLimit, func() bool { return reconnect != nil })
	c.triggers = nil
	comeBack()
	if reconnect != nil {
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

// destinationIsNotTold has a group begin a new epoch while the groups that have slots of its cells hear nothing from the coordinators.
func (c *cluster) destinationIsNotTold() {
	c.settle()
	c.inject(overload, nil, 25*s)
	if !c.await(10*s, func() bool { return len(c.destinations) > 0 }) {
		return
	}
	c.Run(c.Between(s, 3*s))
	members := c.view.Groups[c.city.Shard(slices.Min(slices.Collect(maps.Keys(c.destinations))))].Members
	others := names(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(members, m.self.Station) })...)
	c.announce("%v are cut off from the coordinators", others)
	reconnect := c.Impair(c.linksToCoordinators(others), sim.Conditions{Cut: true})
	comeBack := powerLoss(c, c.machine(members[2].Name()))
	crash(c, c.machine(members[1].Name()))()
	c.Run(c.Between(10*s, 14*s))
	reconnect()
	comeBack()
}

// membersReachNoCoordinator has a group go on whose members reach all other nodes.
func (c *cluster) membersReachNoCoordinator() {
	for len(c.all(view.Station)) <= 2*city.GroupSize {
		c.start(c.add(view.Station))
	}
	c.settle()
	side := names(c.someMembers()...)
	c.announce("%v are cut off from the coordinators", side)
	c.cutForATakeover(c.linksToCoordinators(side))
}

// leaderWakesBesideAReplacedEpoch suspends a machine that has the leading coordinator and two members. It wakes before its network does.
func (c *cluster) leaderWakesBesideAReplacedEpoch() {
	c.addSpares()
	site := slices.Concat(c.someMembers()[:2], []*machine{c.leader()})
	c.announce("%v are suspended and cut off together", names(site...))
	for _, m := range site {
		m.Suspend()
	}
	heal := c.Impair(sim.Around(names(site...)...), sim.Conditions{Cut: true})
	c.runWithFailovers(35 * s)
	for _, m := range site {
		m.Resume()
	}
	c.Run(8 * s)
	heal()
}

// machineIsCopied cuts two members off together, and starts a copy of the machine of one, with the same name and address.
func (c *cluster) machineIsCopied() {
	c.settle()
	side := c.someMembers()[:2]
	original := side[1]
	crash(c, original)()
	c.settle()
	c.announce("%v are cut off together, and the machine of %s is copied", names(side...), original.Name)
	rejoin := sim.Isolate(hostsOf(side)...)
	c.Run(c.Between(0, 3*s))
	c.startBeside(original)
	c.Run(c.Between(20*s, 30*s))
	rejoin()
}

// twoFoldersAreMoved moves two members at once. Nothing tells them from copies, whose originals may still run.
func (c *cluster) twoFoldersAreMoved() {
	c.settle()
	pair := c.someMembers()[:2]
	c.announce("the folders of %v are moved", names(pair...))
	for _, m := range pair {
		m.Kill()
	}
	for _, m := range pair {
		c.startOn(m, m.Name+"'", m.disk)
	}
	c.Run(c.Between(5*s, 15*s))
	pair[0].Kill()
	c.start(pair[0])
}

// cityRebootsButOneStation cuts the power of all machines, and one station stays down. The others must go on.
func (c *cluster) cityRebootsButOneStation() {
	c.settle()
	c.powerOff(c.machines...)()
	c.settle()
	c.Run(5 * s)
	dead := pick(c, c.all(view.Station)...)
	c.announce("all machines lose power, and all but %s boot again", dead.Name)
	c.powerOff(c.machines...)
	for _, m := range c.machines {
		if m != dead {
			c.start(m)
		}
	}
	since := c.Elapsed()
	c.demandProgress(dead)
	c.Run(since + 30*s - c.Elapsed())
	c.start(dead)
}
