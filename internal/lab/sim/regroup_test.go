package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// regrouping is the simulation's part in moving shards.
type regrouping struct {
	regrouper    func(*view.View) *plan.Grouping // nil leaves that to the planner
	regroupAfter time.Duration
	mayRegroup   bool
	homes        map[shardSecond]city.GroupID // by the frames that were sent
}

type shardSecond struct {
	shard  city.ShardID
	second reading.Second
}

// observeHomes checks that no two groups ever call themselves a shard's home in one second.
func (c *cluster) observeHomes(from string, f *form.Frame) {
	if c.homes == nil {
		c.homes = map[shardSecond]city.GroupID{}
	}
	for _, shard := range f.Homes() {
		at := shardSecond{shard, f.Second}
		if other, known := c.homes[at]; known && other != f.Group {
			c.violation("%s makes group %d the home of shard %d in second %d, which is group %d", from, f.Group, shard, f.Second-sim.StartTime, other)
		}
		c.homes[at] = f.Group
	}
}

// standsFor reports whether an id that an answer misses may be a group's fault: it is the group's, or that of a shard which the group has had.
func (c *cluster) standsFor(missing int, group city.GroupID) bool {
	return missing == int(group) || slices.Contains(c.view.Homes.Ever(city.ShardID(missing)), group)
}

// movingShard returns -1 if there is none.
func (c *cluster) movingShard() city.ShardID {
	for _, shard := range slices.Sorted(maps.Keys(c.view.Homes)) {
		if c.view.Homes[shard].Moving() != nil {
			return shard
		}
	}
	return -1
}

// regroupAtRandom has the leader move some shards every few seconds, to old groups and new ones, while mayRegroup is set.
func (c *cluster) regroupAtRandom() {
	often := pick(c, 0.1, 0.3, 1)
	c.regrouper = func(v *view.View) *plan.Grouping {
		if !c.mayRegroup || !c.Chance(often) {
			return nil
		}
		wanted := plan.WantedGroup{ID: city.GroupID(c.Random.IntN(len(c.city.Stations) + 1)), Writer: pick(c, c.all(view.Station)...).self.Station}
		if wanted.ID == city.GroupID(len(c.city.Stations)) {
			wanted.ID += 50
		}
		wanted.New = len(v.Groups[wanted.ID].Members) == 0
		for range 1 + c.Random.IntN(len(c.city.Stations)) {
			wanted.Shards = city.Union(wanted.Shards, []city.ShardID{pick(c, c.city.Stations...).ID})
		}
		c.logf("shards %v are to move to group %d", wanted.Shards, wanted.ID)
		return &plan.Grouping{Groups: []plan.WantedGroup{wanted}, Placed: wanted.New || v.Groups[wanted.ID].Placed}
	}
}

// whileShardsMove runs a scenario beside such moves.
func whileShardsMove(scenario func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.mayRegroup = true
		scenario(c)
		c.mayRegroup = false
		c.countHomeless()
	}
}

func (c *cluster) countHomeless() {
	for shard, home := range c.view.Homes {
		for _, m := range home.Moves {
			if _, has := c.homes[shardSecond{shard, m.Released}]; m.Settled > m.Released && !has {
				c.tally["moves after which a second had no home"]++
			}
		}
	}
}

// calmly requires every window to be complete, prompt and fully observed while something is done.
func (c *cluster) calmly(do func()) {
	c.settle()
	c.Run(3 * s)
	c.mayBeIncomplete = func(*query) bool { return false }
	c.promptFrom, c.promptWithin = c.Millis(), normalDelay+200*ms // A new writer waits that long before its first seal.
	defer c.expectFullyObserved()()
	do()
	c.promptFrom = 0
}

func TestRegroupingMissesNoWindow(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.regroupAtRandom()
		c.runScenario(func(c *cluster) {
			c.calmly(func() {
				whileShardsMove(func(c *cluster) { c.Run(40 * s) })(c)
				c.await(time.Minute, func() bool { return c.movingShard() < 0 })
			})
		})
	}, []string{"coordinator: moved a shard", "coordinator: adding a group"})
}

// changesAMove reports whether a message tells a node of a move that passes a test.
func changesAMove(so func(*ownership.Move) bool) func(wire.Message) bool {
	return updatesView(func(u *view.Update) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(u.Homes.Put)), func(h ownership.Home) bool { return h.Moving() != nil && so(h.Moving()) })
	})
}

// releasesAShard is true of the row that hands a group over to an epoch without one of its shards.
var releasesAShard = updatesView(func(u *view.Update) bool {
	for _, g := range u.Groups.Put {
		if n := len(g.Epochs); n > 1 && g.Epochs[n-1].First == 0 && len(g.Epochs[n-1].Homes()) < len(g.Epochs[n-2].Homes()) {
			return true
		}
	}
	return false
})

func TestAMoveThatHasBegunEndsWithoutTheCoordinators(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.regroupAtRandom()
		c.runScenario(func(c *cluster) {
			c.calmly(func() {
				struck := false
				c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
					struck = releasesAShard(m)
					if struck {
						c.mayRegroup = false
						c.later(3*c.Delay+20*ms, func() { c.inject(killRole, c.leader(), 25*s) })
					}
					return struck
				})
				c.mayRegroup = true
				c.await(2*time.Minute, func() bool { return struck })
				c.Run(24 * s)
			})
		})
	}, []string{"coordinator: moved a shard"})
}

var stepsOfAMove = []func(wire.Message) bool{
	changesAMove(func(m *ownership.Move) bool { return !m.Due }),
	changesAMove(func(m *ownership.Move) bool { return m.Due && m.Released == 0 }),
	changesAMove(func(m *ownership.Move) bool { return m.Released != 0 }),
	releasesAShard, releasesAShard, is[*wire.Released], is[*wire.Released],
}

// faultsAtMoves strikes the nodes that a move depends on, at its delicate steps.
func (c *cluster) faultsAtMoves() {
	c.impatient = true
	for end := c.Elapsed() + 50*s; c.Elapsed() < end && c.violated == ""; c.Run(c.Between(s, 6*s)) {
		if c.Chance(0.2) {
			c.inject(overload, nil, c.Between(8*s, 20*s))
		}
		step := pick(c, stepsOfAMove...)
		c.triggers = append(c.triggers[:min(len(c.triggers), 2)], func(from, to string, m wire.Message) bool {
			if !step(m) {
				return false
			}
			for range 1 + c.Random.IntN(3) {
				c.later(c.Between(0, pick(c, 4*ms+3*c.Delay, 300*ms, 3*s)), func() {
					victim := pick(c, c.machine(from), c.machine(to), c.victim(), c.leader())
					c.inject(pick(c, crash, powerLoss, pause, cutOff, dropIncoming, cutFromPeers, lossyDisk, cutFromCoordinators, cutFromCoordinators, killRole, tornCommit), victim, c.Between(0, 12*s))
				})
			}
			return true
		})
	}
	c.triggers = nil
}

// cutFromCoordinators leaves a node with a stale view.
func cutFromCoordinators(c *cluster, m *machine) func() {
	c.announce("%s hears no coordinator", m.Name)
	coordinators := names(c.all(view.Coordinator)...)
	return c.Impair(func(from, to string) bool { return to == m.Name && slices.Contains(coordinators, from) }, c.oneWay())
}

func tornCommit(c *cluster, _ *machine) func() {
	if c.term.Holds() {
		c.announce("%s is about to write a part of a commit", c.leader().Name)
		c.term.Tear(c.Random.IntN(5))
	}
	return func() {}
}

func (c *cluster) runWhileShardsMove() {
	c.regroupAtRandom()
	c.runScenario(whileShardsMove(pick(c, (*cluster).overlappingFaults, (*cluster).faultsAtMoves)))
}

func TestThePromisesHoldWhileShardsMove(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 60, (*cluster).runWhileShardsMove, []string{"coordinator: moved a shard", "slot transfers", "moves after which a second had no home"})
}

// A group retires only after it has had no shard for longer than the retention, so the moves pause for that long, and the faults go on.
func TestThePromisesHoldWhileGroupsRetire(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.RetentionS, f.ResendHorizonS = 30, 15 })
		c.regroupAtRandom()
		faults := pick(c, (*cluster).overlappingFaults, (*cluster).faultsAtMoves)
		c.runScenario(func(c *cluster) {
			whileShardsMove(faults)(c)
			for end := c.Elapsed() + 3*time.Minute; c.Elapsed() < end && c.violated == ""; {
				c.overlappingFaults()
			}
			whileShardsMove(faults)(c)
		})
	}, []string{"coordinator: moved a shard", "coordinator: retiring a group"})
}

// In this seed an epoch is closed by its last seal while its close waits for a member, which has the only copy of some seconds.
func TestAnEmptiedStationCopiesALogFromAMemberThatACloseOnceAwaited(t *testing.T) {
	t.Parallel()
	if c := simulateWith(5100062, (*cluster).runWhileShardsMove); c.violated != "" {
		t.Error(c.violated)
	}
}

func TestLateReadingsCountOnceWhileShardsMove(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 30, func(c *cluster) {
		c.useLate(pick(c, 5, 12, 25))
		c.runWhileShardsMove()
	}, []string{"coordinator: moved a shard"})
}

func TestLateSIsRaisedWhileShardsMove(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 20, func(c *cluster) {
		c.useLate(pick(c, 0, 0, 2))
		c.raiseLate([]int{5}, 3*s)
		c.raiseLate([]int{12, 25}, 15*s)
		c.runWhileShardsMove()
	}, []string{"coordinator: moved a shard", "raises of late_s"})
}

func TestShardsMoveWithPartialViews(t *testing.T) {
	long.Only(t, "its cities are large")
	t.Parallel()
	checkSeeds(t, 10, func(c *cluster) {
		c.usePartialViews()
		c.runWhileShardsMove()
	}, []string{"coordinator: moved a shard"})
}

func TestHistoryIsRightWhileShardsMove(t *testing.T) {
	long.Only(t, "it adds little to the other tests of moves")
	t.Parallel()
	checkSeeds(t, 10, func(c *cluster) {
		c.useStore()
		c.Every(3*s, c.disturbHistory)
		c.runWhileShardsMove()
	}, []string{"coordinator: moved a shard"})
}

// useHubs makes the city large enough for hubs, and the planner impatient.
func (c *cluster) useHubs() {
	c.usePartialViewsWith(26 - len(c.city.Stations))
	file := c.city.File
	file.UplinkMbit = 1000
	wide, err := city.New(file)
	must(err)
	c.city, c.neighbourhood, c.regroupAfter = wide, pick(c, 0, 1), 6*s
}

func TestThePromisesHoldOnHubs(t *testing.T) {
	long.Only(t, "its cities are large")
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){"any faults": (*cluster).overlappingFaults, "a district's outage": func(c *cluster) { c.darken(3) }} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 12, func(c *cluster) {
				c.useHubs()
				c.runScenario(scenario)
				if len(c.view.Homes) > 0 {
					c.tally["cities with hubs"]++
				}
			}, []string{"cities with hubs"})
		})
	}
}
