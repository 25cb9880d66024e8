package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

var delicateSteps = []func(wire.Message) bool{
	is[*wire.Pair], is[*wire.Loans], is[*wire.SpeculativeFrame], is[*wire.Acks], is[*wire.Lookup], is[*wire.ChainReply],
	changesAnEpoch(func(e *epoch.Epoch) bool { return e.First == 0 }),
	changesAnEpoch(func(e *epoch.Epoch) bool { return e.Fenced }),
	changesAnEpoch(func(e *epoch.Epoch) bool { return e.Copy != nil }),
	reportsAnEpoch(func(r epoch.Report) bool { return r.End != 0 }),
	reportsAnEpoch(func(r epoch.Report) bool { return r.Evidence != nil }),
	reportsAnEpoch(func(r epoch.Report) bool { return r.Evidence != nil && r.Evidence.Attempt != 0 }),
}

// lendersInTurmoil keeps a hot cell's home and its borrowers switching, handing over and closing. Each fault is timed by a
// step of those. One station has a bad disk throughout, which goes back by a moment or by long, and one has a wrong clock.
func (c *cluster) lendersInTurmoil() {
	c.impatient = true
	c.Run(2 * s)
	c.steady()
	c.inject(overload, nil, 50*s)
	c.inject(overload, nil, c.Between(10*s, 50*s))
	c.await(10*s, func() bool { return len(c.destinations) > 0 })
	members := c.someMembers()
	bad := members[0]
	copies := []memdisk.Image{bad.disk.Snapshot()}
	c.lostData = bad
	c.unhealed++ // or another disk could go bad
	defer func() { c.unhealed-- }()
	c.Every(200*ms, func() {
		if !c.healed {
			copies = append(copies, bad.disk.Snapshot())
		}
	})
	goesBack := func(c *cluster, _ *machine) func() {
		age := min(c.Random.IntN(pick(c, 3, 10, 100)), len(copies)-1)
		c.announce("the disk of %s goes back by %v", bad.Name, time.Duration(age)*200*ms)
		heal := c.powerOff(bad)
		bad.disk.Rollback(copies[len(copies)-1-age])
		return heal
	}
	groupLosesPower := func(c *cluster, _ *machine) func() {
		victims := members[c.Random.IntN(2):]
		c.announce("%v lose power", names(victims...))
		return c.powerOff(victims...)
	}
	cutFromCoordinators := func(c *cluster, m *machine) func() {
		side := names(m, pick(c, members...))
		c.announce("%v are cut off from the coordinators", side)
		coordinators := names(c.all(view.Coordinator)...)
		return c.Impair(func(from, to string) bool {
			return slices.Contains(side, from) && slices.Contains(coordinators, to) || slices.Contains(side, to) && slices.Contains(coordinators, from)
		}, sim.Conditions{Cut: true})
	}
	cutApart := func(c *cluster, m *machine) func() {
		other := pick(c, members...)
		c.announce("%s cannot send to %s", m.Name, other.Name)
		return c.Impair(func(from, to string) bool { return from == m.Name && to == other.Name }, c.oneWay())
	}
	tornCommit := func(c *cluster, _ *machine) func() {
		c.announce("the next commit is torn")
		if c.term.Holds() {
			c.term.Tear(c.Random.IntN(4))
		}
		return func() {}
	}
	leaderFails := func(c *cluster, _ *machine) func() { return pick(c, crash, pause, cutOff)(c, c.leader()) }
	coordinatorsFail := func(c *cluster, _ *machine) func() {
		heal := killRole(c, c.leader())
		return func() { c.later(c.Between(0, 25*s), heal) }
	}
	staysAway := func(c *cluster, m *machine) func() {
		heal := pick(c, powerLoss, cutOff)(c, m)
		return func() { c.later(c.Between(5*s, 25*s), heal) }
	}
	isCopied := func(c *cluster, _ *machine) func() {
		if !bad.Awake() || !bad.attached.Started() || bad.failing || bad.Superseded() > 0 {
			return nil
		}
		c.announce("%s is copied to another machine, and its original runs on", bad.Name)
		folder := memdisk.New(c.Random.Uint64())
		folder.Rollback(copies[len(copies)-1])
		bad.Supersede(func(error) {})()
		bad.disk = folder
		c.start(bad)
		return bad.KillSuperseded
	}
	kinds := []fault{
		coordinatorsFail, staysAway, staysAway, isCopied,
		crash, powerLoss, pause, pause, cutOff, cutApart, cutApart, cutFromPeers, slowDisk, badDisk, wrongClock, drain,
		goesBack, goesBack, lossyDisk, groupLosesPower, cutFromCoordinators, tornCommit, leaderFails,
	}
	var faults []fault
	for range 2 + c.Random.IntN(6) {
		faults = append(faults, pick(c, kinds...))
	}
	gap := pick(c, 500*ms, s, 3*s)
	for end := c.Elapsed() + 35*s; c.Elapsed() < end && c.violated == ""; c.Run(c.Between(0, gap)) {
		step := pick(c, delicateSteps...)
		c.triggers = append(c.triggers, func(from, to string, m wire.Message) bool {
			involved := slices.ContainsFunc(members, func(m *machine) bool { return m.Name == from || m.Name == to })
			if !involved || !step(m) {
				return false
			}
			c.later(c.Between(0, 4*ms+3*c.Delay), func() {
				c.inject(pick(c, faults...), pick(c, members...), c.Between(0, pick(c, 400*ms, s, 6*s)))
			})
			return true
		})
	}
	c.triggers = nil
}

func TestThePromisesHoldWhileLendersAndBorrowersAreInTurmoil(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 40, func(c *cluster) {
		if c.seed%5 == 4 {
			c.usePartialViews()
		}
		c.runScenario((*cluster).lendersInTurmoil)
	}, nil)
}

// Whichever stations vanish, and at whichever step, the others take over without an operator once the autonomy has passed.
func TestEveryGroupGoesOnAfterItsAutonomyWhoeverVanishes(t *testing.T) {
	checkAimed(t, func(f *city.File) { f.AutonomyS = 20 }, func(c *cluster) {
		members := c.machinesOf(c.newestEpoch())
		for range 1 + c.Random.IntN(3) {
			c.After(c.Between(0, 6*s), func() { c.inject(pick(c, crash, pause, cutOff, drain), pick(c, members...), c.Between(0, 8*s)) })
		}
		for range 3 {
			step := pick(c, delicateSteps[6:]...)
			c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
				if !step(m) {
					return false
				}
				c.After(c.Between(0, pick(c, 0, 5*c.Delay, 3*s)), func() {
					for _, m := range pick(c, members, c.machinesOf(c.newestEpoch())) {
						if c.Chance(0.7) && len(c.lostMachines()) < len(c.all(view.Station))-3 {
							c.announce("%s is lost for good", m.Name)
							c.abandon(m)
							c.powerOff(m)
						}
					}
				})
				return true
			})
		}
		c.Run(30 * s)
		c.triggers = nil
		c.Run(time.Minute)
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			r := c.freshReading()
			r.Position = c.pointIn(cell)
			if c.statusOf(r) != reading.Saved {
				c.violation("group %d saves nothing", c.city.Shard(cell))
			}
		}
	})
}
