package sim_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// resumeLimit is how soon a group must save readings again, once two of its members and the coordinators run.
const resumeLimit = 15 * s

func TestThePromisesHoldWhileAMemberIsDead(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 60, func(c *cluster) {
		c.runScenario(pick(c, (*cluster).deadMember, (*cluster).deadMember, (*cluster).deadMemberInTurmoil,
			(*cluster).deadMemberInTurmoil, (*cluster).failingStation, (*cluster).splitMember))
	}, []string{
		"coordinator: starting a successor log", "coordinator: a stopped log has settled its last seconds",
		"seeds with a successor of a successor", "seeds with a predecessor that had transferred slots",
	})
}

func TestThePromisesHoldWhileAMemberIsDeadAndAnothersUplinkIsFull(t *testing.T) {
	checkSeeds(t, 30, func(c *cluster) { c.runScenario(func(c *cluster) { c.deadMemberBesideFullUplink(1) }) }, nil)
}

func TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink(t *testing.T) {
	checkSeeds(t, 90, func(c *cluster) { c.runScenario(func(c *cluster) { c.deadMemberBesideFullUplink(2) }) }, nil)
}

func TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink(t *testing.T) {
	long.Only(t, "about one seed in 600 shows it")
	t.Parallel()
	known.Bug(t, "a-full-uplink-beside-a-dead-member")
	simulateAll(*firstSeed, seeds(1000, 1000), (*cluster).deadMemberBesideFloodedUplink, func(seed uint64, c *cluster) bool {
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		return !t.Failed()
	})
}

// A station that took readings while its other voter waited would miss the limit in about a quarter of the seeds.
// With leaders that take any burst, or step down at a short silence, one seed in 25 would.
func TestAFloodedUplinkRarelyDelaysASuccessor(t *testing.T) {
	long.Only(t, "it needs many seeds")
	t.Parallel()
	const count, allowed = 300, 4
	missed := 0
	simulateAll(0, count, (*cluster).deadMemberBesideFloodedUplink, func(seed uint64, c *cluster) bool {
		if strings.Contains(c.violated, "save nothing") {
			missed++
		} else if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		return true
	})
	if missed > allowed {
		t.Errorf("%d of %d seeds miss the limit", missed, count)
	}
}

// deadMemberBesideFloodedUplink has an uplink that is wide enough for the usual traffic, and is offered eight times its width.
func (c *cluster) deadMemberBesideFloodedUplink() {
	c.Every(trafficTick, c.drive)
	c.Run(2 * s)
	c.steady()
	hot := &surge{grid.Cell(c.Random.IntN(c.city.Grid.Cells())), 60}
	id := c.city.Home(hot.cell)
	c.machine(id.Name()).SetUplink(hot.narrowUplink() / 4)
	c.surges = append(c.surges, hot, hot)
	c.Run(3 * s)

	peers := slices.DeleteFunc(slices.Clone(c.view.Groups[id].Members), func(member city.StationID) bool { return member == id })
	dead := c.machine(peers[0].Name())
	powerLoss(c, dead)
	powerLoss(c, c.machine(peers[1].Name()))()
	c.demandProgress(dead)
}

// deadMemberBesideFullUplink kills one peer of a station that has some surges, of which one fills its uplink, and restarts the other.
func (c *cluster) deadMemberBesideFullUplink(surges int) {
	c.Run(2 * s)
	c.steady()
	hot := &surge{grid.Cell(c.Random.IntN(c.city.Grid.Cells())), pick(c, 60, 120)}
	id := c.city.Home(hot.cell)
	home := c.machine(id.Name())
	home.SetUplink(hot.narrowUplink())
	for range surges {
		c.surges = append(c.surges, &surge{hot.cell, hot.perTick})
	}
	c.Run(c.Between(s, 6*s))

	peers := slices.DeleteFunc(slices.Clone(c.view.Groups[id].Members), func(member city.StationID) bool { return member == id })
	dead := c.machine(peers[0].Name())
	comeBack := powerLoss(c, dead)
	powerLoss(c, c.machine(peers[1].Name()))()
	c.demandProgress(dead)
	c.surges = nil
	home.SetUplink(0)
	comeBack()
}

func TestThePromisesHoldWhenAReplacedGroupsNewLogIsStoppedBeforeItBegins(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).newLogStoppedAtOnce) }, []string{"logs stopped before they began"})
}

// newLogStoppedAtOnce has one member of a replaced group's new log die, and another restart, around the moment at which it would begin.
func (c *cluster) newLogStoppedAtOnce() {
	c.warmUp()
	c.addSpares()
	lost := c.someMembers()[:2]
	comeBack := c.powerOff(lost...)
	groups := c.groupsBeyond(names(lost...))
	row := func() view.Group { return c.view.Groups[groups[0].Group] }
	for i := 0; i < 5000 && row().Epoch == groups[0].Epoch; i++ {
		for _, ref := range groups {
			if i%100 == 0 {
				c.call(control.Request{ReplaceGroup: &ref, EarlierStopped: true}, func(*control.Reply) {})
			}
		}
		c.Run(10 * ms)
	}
	c.Run(c.Between(0, pick(c, 20*ms, 500*ms)))
	next, order := row(), c.Random.Perm(city.GroupSize)
	startAgain := powerLoss(c, c.machine(next.Members[order[0]].Name()))
	pick[fault](c, crash, powerLoss)(c, c.machine(next.Members[order[1]].Name()))()
	c.Run(c.Between(3*s, 25*s))
	if p, kept := row().Log(next.Epoch); kept && p.End != 0 && p.Bootstrapping {
		c.tally["logs stopped before they began"]++
	}
	if c.Chance(0.5) { // The group may transfer its first slots before that log is settled.
		for range 4 {
			c.inject(overload, nil, 8*s)
		}
		c.Run(8 * s)
	}
	startAgain()
	comeBack()
}

// someMembers returns the members of one group, in any order. It prefers a group that has transferred slots, or their destination.
func (c *cluster) someMembers() (members []*machine) {
	groups := []city.StationID{pick(c, c.city.Stations...).ID}
	for _, cell := range slices.Sorted(maps.Keys(c.destinations)) {
		groups = append(append(groups, c.city.Home(cell)), c.destinations[cell]...)
	}
	ids := c.view.Groups[pick(c, groups...)].Members
	for _, i := range c.Random.Perm(len(ids)) {
		members = append(members, c.machine(ids[i].Name()))
	}
	return members
}

// warmUp waits for a healthy cluster, often with slot transfers that are under way or in force.
func (c *cluster) warmUp() {
	c.Run(2 * s)
	c.steady()
	for range c.Random.IntN(3) {
		c.inject(overload, nil, c.Between(8*s, 30*s))
	}
	c.Run(c.Between(s, 6*s))
}

// deadMember takes one member away, and restarts another with any disk, or everything. The group must go on without the
// first. That one never returns, or returns much later, sometimes just as another member dies.
func (c *cluster) deadMember() {
	c.warmUp()
	members := c.someMembers()
	dead := members[0]
	c.announce("%s is dead", dead.Name)
	comeBack := pick[fault](c, powerLoss, powerLoss, pause, cutOff)(c, dead)
	if c.Chance(0.5) {
		c.Run(c.Between(0, 10*s))
	}
	for range 1 + c.Random.IntN(2) {
		if c.Chance(0.3) {
			c.announce("everything else is restarted")
			c.powerOff(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == dead })...)()
		} else {
			pick[fault](c, crash, powerLoss, lossyDisk)(c, members[1])()
		}
		c.demandProgress(dead)
	}
	c.Run(pick(c, 0, c.Between(0, 10*s), c.Between(30*s, 90*s)))
	switch {
	case len(c.city.Stations) > city.GroupSize && c.Chance(0.3):
		c.announce("%s never returns", dead.Name)
		c.powerOff(dead)
		c.abandon(dead)
	case c.Chance(0.3):
		c.announce("%s dies as %s returns", members[2].Name, dead.Name)
		next := c.powerOff(members[2])
		comeBack()
		c.demandProgress(members[2])
		next()
	default:
		comeBack()
	}
}

// demandProgress requires that every group soon seals new seconds of all its cells, though one station is away.
func (c *cluster) demandProgress(away *machine) {
	since, from := c.Elapsed(), c.Second()+2
	stalled := func() (groups []city.StationID) {
		for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
			if c.sealed[id] < from && c.mustProgress(id, away) {
				groups = append(groups, id)
			}
		}
		return groups
	}
	if !c.await(resumeLimit+time.Duration(c.city.GraceMS)*ms, func() bool { return len(stalled()) == 0 }) {
		c.violation("groups %v save nothing while only %s is away", stalled(), away.Name)
	}
	c.tally["groups go on within "+((c.Elapsed()-since)/s*s+s).String()]++
}

// mustProgress reports whether at most one of the stations that a group may need is away, and no process may be hidden with it.
func (c *cluster) mustProgress(id city.StationID, away ...*machine) bool {
	g := c.view.Groups[id]
	absent := slices.DeleteFunc(slices.Concat(g.Members, g.Leaving), func(s city.StationID) bool {
		return !slices.Contains(away, c.machine(s.Name()))
	})
	return len(absent) == 0 || len(absent) == 1 && len(g.Unfenced) == 0
}

// demandLeaders is called when all has healed but for stations that are lost. A group that has lost only one needs no operator.
func (c *cluster) demandLeaders() {
	stalled := func() []city.StationID {
		return slices.DeleteFunc(c.lostGroups(), func(id city.StationID) bool { return !c.mustProgress(id, c.lostMachines()...) })
	}
	if !c.await(recoveryLimit, func() bool { return len(stalled()) == 0 }) {
		c.violation("groups %v have a majority of their members, and no leader", stalled())
	}
}

// deadMemberInTurmoil does the same as deadMember while other faults strike, above all at the steps that start a successor.
func (c *cluster) deadMemberInTurmoil() {
	c.warmUp()
	c.impatient = true
	for range 1 + c.Random.IntN(3) {
		members := c.someMembers()
		c.inject(pick[fault](c, powerLoss, pause, pause, cutOff, cutFromPeers), members[0], c.Between(4*s, 25*s))
		c.Run(c.Between(0, 2*s))
		c.inject(pick[fault](c, crash, lossyDisk), members[1], c.Between(0, s))
		for range c.Random.IntN(4) {
			c.strikeAtSuccession(members)
		}
		for end := c.Elapsed() + c.Between(5*s, 20*s); c.Elapsed() < end; c.Run(c.Between(0, 8*s)) {
			c.inject(pick(c, overlappingKinds...), pick(c, pick(c, members...), c.victim()), c.Between(0, 6*s))
		}
	}
	c.triggers = nil
}

func (c *cluster) strikeAtSuccession(members []*machine) {
	changes := func(so func(view.Group) bool) func(wire.Message) bool {
		return updatesView(func(u *view.Update) bool { return slices.ContainsFunc(slices.Collect(maps.Values(u.Groups.Put)), so) })
	}
	step := pick(c,
		changes(func(g view.Group) bool { return g.Stopping }),
		changes(func(g view.Group) bool { return len(g.Predecessors) > 0 }),
		appendsEntries(func(s wire.RaftMessage) bool { return s.Ended && len(s.Entries) > 0 }))
	c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
		if step(m) {
			c.later(c.Between(0, pick(c, 20*ms, 1500*ms)), func() {
				c.inject(pick[fault](c, powerLoss, pause, cutOff, lossyDisk), pick(c, pick(c, members...), pick(c, members...), c.leader()), c.Between(0, 8*s))
			})
		}
		return step(m)
	})
}

// splitMember cuts two members off from everything else. They go on saving readings, while an operator starts one of them
// again on another machine. That process and the third member must not start a successor.
func (c *cluster) splitMember() {
	c.warmUp()
	members := c.someMembers()
	m, partner := members[0], members[1]
	c.announce("%s and %s are cut off together, and %[1]s is started again elsewhere", m.Name, partner.Name)
	c.lostData = m
	rejoin := sim.Isolate(m.Host, partner.Host)
	c.startElsewhere(m)
	c.Run(c.Between(15*s, 20*s))
	rejoin()
}

// failingStation has a station die every few seconds, or lose its links to all other stations. It must lose its seats.
func (c *cluster) failingStation() {
	c.warmUp()
	m := pick(c, c.all(view.Station)...)
	if len(c.city.Stations) == city.GroupSize {
		c.start(c.add(view.Station))
	}
	over := false
	heal := func() { over = true }
	if c.Chance(0.5) {
		c.announce("%s reaches no other station", m.Name)
		stations := names(c.all(view.Station)...)
		heal = c.Impair(func(from, to string) bool {
			return sim.Around(m.Name)(from, to) && slices.Contains(stations, from) && slices.Contains(stations, to)
		}, sim.Conditions{Cut: true})
	} else {
		c.announce("%s dies every few seconds", m.Name)
		c.Every(c.Between(s, 6*s), func() {
			if !over {
				m.Kill()
				c.After(c.Between(0, 500*ms), func() { c.start(m) })
			}
		})
	}
	seated := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.view.Groups)), func(g view.Group) bool { return slices.Contains(g.Members, m.self.Station) })
	}
	if !c.await(c.replaceAfter+20*s, func() bool { return !seated() }) {
		c.violation("%s keeps its seats", m.Name)
	}
	if c.await(c.Between(0, 30*s), seated) {
		c.violation("%s is given a seat again", m.Name)
	}
	heal()
	c.Run(s)
}

func (c *cluster) observePredecessors(g view.Group) {
	for _, p := range g.Predecessors {
		for _, station := range slices.Concat(p.Members, p.Leaving) {
			c.inDoubt[station] = max(c.inDoubt[station], p.End, p.Handover)
		}
		if len(g.Predecessors) > 1 {
			c.tally["seeds with a successor of a successor"] = 1
		}
		if len(g.Destinations) > 0 {
			c.tally["seeds with a predecessor that had transferred slots"] = 1
		}
	}
}

// giveUpSecondsInDoubt allows those seconds to stay incomplete that only a station that is lost for good could settle.
func (c *cluster) giveUpSecondsInDoubt() {
	for _, m := range c.lostMachines() {
		c.completeFrom = max(c.completeFrom, c.inDoubt[m.self.Station])
	}
}

// observeSeal notes how far each group's current log has sealed seconds in which it owned its cells.
func (c *cluster) observeSeal(g wire.GroupLoad) {
	if g.Leading && (g.Begun != 0 || pairs()) && g.Sealed >= g.Begun && !g.Stopped {
		c.sealed[g.Group] = max(c.sealed[g.Group], g.Sealed)
	}
}

// The successor's leader is slow to step down when its only other voter falls silent. That must not delay the next successor.
func TestSavingResumesInTimeWhenASuccessorsFollowerDiesAsTheDeadMemberReturns(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.settle()
			members := c.someMembers()
			comeBack := powerLoss(c, members[0])
			crash(c, members[1])()
			c.demandProgress(members[0])
			c.Run(c.Between(0, s))
			next := powerLoss(c, members[2])
			comeBack()
			c.demandProgress(members[2])
			next()
		})
	}, nil)
}
