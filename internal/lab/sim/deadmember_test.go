package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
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
		"coordinator: opening an epoch", "coordinator: closed an epoch",
		"seeds with two epochs of a group in doubt", "seeds with an epoch in doubt that had lent slots",
	})
}

func TestThePromisesHoldWhileAMemberIsDeadAndAnothersUplinkIsFull(t *testing.T) {
	checkSeeds(t, 30, func(c *cluster) { c.runScenario(func(c *cluster) { c.deadMemberBesideFullUplink(1) }) }, nil)
}

func TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink(t *testing.T) {
	checkSeeds(t, 90, func(c *cluster) { c.runScenario(func(c *cluster) { c.deadMemberBesideFullUplink(2) }) }, nil)
}

func TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink(t *testing.T) {
	long.Only(t, "a delay may show in only one seed of hundreds")
	t.Parallel()
	simulateAll(*firstSeed, seeds(1000, 1000), (*cluster).deadMemberBesideFloodedUplink, func(seed uint64, c *cluster) bool {
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		return !t.Failed()
	})
}

// deadMemberBesideFloodedUplink has an uplink that is wide enough for the usual traffic, and is offered eight times its width.
func (c *cluster) deadMemberBesideFloodedUplink() {
	c.Every(trafficTick, c.drive)
	c.Run(2 * s)
	c.steady()
	hot := &surge{grid.Cell(c.Random.IntN(c.city.Grid.Cells())), 60}
	id := c.city.Shard(hot.cell)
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
	id := c.city.Shard(hot.cell)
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

func TestThePromisesHoldWhenANewEpochLosesMembersAsItBegins(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) { c.runScenario((*cluster).newEpochStoppedAtOnce) }, []string{"epochs struck before their first second"})
}

// newEpochStoppedAtOnce has one member of the epoch that takes a group over die, and another restart, around the moment at which it would begin.
func (c *cluster) newEpochStoppedAtOnce() {
	c.warmUp()
	c.addSpares()
	lost := c.someMembers()[:2]
	comeBack := c.powerOff(lost...)
	group := c.groupsBeyond(names(lost...))[0]
	old := c.newestEpochOf(group)
	for i := 0; i < 5000 && (c.newestEpochOf(group).ID == old.ID || c.newestEpochOf(group).First == 0); i++ {
		c.Run(10 * ms)
	}
	c.Run(c.Between(0, pick(c, 20*ms, 500*ms)))
	next := c.newestEpochOf(group)
	if next.First > c.Second() {
		c.tally["epochs struck before their first second"]++
	}
	members, order := c.machinesOf(next), c.Random.Perm(city.GroupSize)
	startAgain := powerLoss(c, members[order[0]])
	pick[fault](c, crash, powerLoss)(c, members[order[1]])()
	c.Run(c.Between(3*s, 25*s))
	if c.Chance(0.5) { // The group may lend its first slots before that epoch is closed.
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
		groups = append(append(groups, c.city.Shard(cell)), c.destinations[cell]...)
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

// mustProgress reports whether at most one of the stations that a group may need is away.
func (c *cluster) mustProgress(id city.StationID, away ...*machine) bool {
	g := c.view.Groups[id]
	absent := slices.DeleteFunc(slices.Concat(g.Members, g.Leaving), func(s city.StationID) bool {
		return !slices.Contains(away, c.machine(s.Name()))
	})
	return len(absent) <= 1
}

// deadMemberInTurmoil does the same as deadMember while other faults strike, above all at the steps of a close.
func (c *cluster) deadMemberInTurmoil() {
	c.warmUp()
	c.impatient = true
	for range 1 + c.Random.IntN(3) {
		members := c.someMembers()
		c.inject(pick[fault](c, powerLoss, pause, pause, cutOff, cutFromPeers), members[0], c.Between(4*s, 25*s))
		c.Run(c.Between(0, 2*s))
		c.inject(pick[fault](c, crash, lossyDisk), members[1], c.Between(0, s))
		for range c.Random.IntN(4) {
			c.strikeAtAClose(members)
		}
		for end := c.Elapsed() + c.Between(5*s, 20*s); c.Elapsed() < end; c.Run(c.Between(0, 8*s)) {
			c.inject(pick(c, overlappingKinds...), pick(c, pick(c, members...), c.victim()), c.Between(0, 6*s))
		}
	}
	c.triggers = nil
}

func (c *cluster) strikeAtAClose(members []*machine) {
	step := pick(c, fencesAnEpoch,
		changesAnEpoch(func(e *epoch.Epoch) bool { return e.Fenced && e.End != 0 }),
		changesAnEpoch(func(e *epoch.Epoch) bool { return e.Copy != nil }))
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
// again on another machine. That process and the third member must not take over their seconds.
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

func TestSavingResumesInTimeWhenAnotherMemberDiesAsTheDeadMemberReturns(t *testing.T) {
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

func TestSavingResumesInTimeAfterARebootBesideADeadMember(t *testing.T) {
	t.Parallel()
	checkRebootBesideADeadMember(t, func(c *cluster) { c.Run(5 * s) })
}

func TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember(t *testing.T) {
	t.Parallel()
	checkRebootBesideADeadMember(t, func(c *cluster) { c.Run(0) })
}

func TestSavingResumesInTimeAfterARebootBesideADeadMemberUnderANewLeader(t *testing.T) {
	t.Parallel()
	checkRebootBesideADeadMember(t, func(c *cluster) {
		old := c.leader()
		old.Kill()
		c.await(resumeLimit, func() bool { return c.leader() != old })
		c.start(old)
	})
}

func checkRebootBesideADeadMember(t *testing.T, whileItBoots func(*cluster)) {
	checkSeeds(t, 12, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.settle()
			members := c.someMembers()
			crash(c, members[1])()
			c.settle()
			c.Run(15 * s)
			comeBack := powerLoss(c, members[0])
			c.Run(c.Between(0, 3*s))
			boot := powerLoss(c, members[1])
			whileItBoots(c)
			boot()
			c.demandProgress(members[0])
			comeBack()
		})
	}, nil)
}

func TestSavingResumesInTimeWhenAMemberLosesItsDiskDuringItsDrainBesideADeadOne(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.addSpares()
			members := c.someMembers()
			undrain := drain(c, members[0])
			c.Run(c.Between(0, 8*s))
			comeBack := powerLoss(c, members[1])
			lossyDisk(c, members[0])()
			c.demandProgress(members[1])
			comeBack()
			undrain()
		})
	}, nil)
}

// Just before, the writer's last entries have missed its backup.
func TestNothingIsLostWhenAllMembersLosePowerAndOneItsDiskDuringAHandOver(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.addSpares()
			members, old := c.firstMembers(), c.newestEpoch().ID
			undrain := drain(c, members[2])
			if !c.await(time.Minute, func() bool { return c.newestEpoch().ID != old }) {
				c.violation("no hand-over begins")
			}
			c.Run(c.Between(0, 5*s))
			heal := c.Impair(sim.Across(members[0].Name, members[1].Name), sim.Conditions{Cut: true})
			c.Run(s)
			start := c.powerOff(members...)
			members[0].disk.Wipe()
			c.lostData, members[0].cluster = members[0], ""
			heal()
			start()
			c.demandProgress(members[0])
			undrain()
		})
	}, nil)
}

func TestAMemberThatHasRestartedBesideADeadOneStopsForItsReplacement(t *testing.T) {
	long.Only(t, "it simulates minutes of a city")
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.runScenario(func(c *cluster) {
			c.settle()
			members := c.firstMembers()
			m, comeBack := members[1], crash(c, members[2])
			crash(c, m)()
			c.Run(time.Minute)
			c.lostData = m
			c.startElsewhere(m)
			c.Run(2 * s)
			if m.Superseded() > 0 {
				c.violation("the earlier process of %s still runs", m.Name)
			}
			comeBack()
		})
	}, nil)
}

func TestAStationThatReturnsDuringAHandOverToItsStandInKeepsItsSeats(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.replaceAfter = 8 * s
		c.changeCity(func(f *city.File) { f.GraceMS = 3000 })
		for len(c.all(view.Station)) < 5 {
			c.start(c.add(view.Station))
		}
		c.settle()
		c.Run(10 * s)
		m := c.firstMembers()[0]
		start := crash(c, m)
		c.Run(c.Between(5*s, 7*s))
		start()
		c.Run(20 * s)
		if !slices.Contains(c.firstMembers(), m) || c.reported("changing a group") {
			c.violation("%s has lost a seat", m.Name)
		}
	}, nil)
}
