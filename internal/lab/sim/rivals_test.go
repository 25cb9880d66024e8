package sim_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// In these scenarios two coordinators lead, each with its own store, because resume-coordinators was given beyond a cut.

func TestNoAnswerLacksReadingsWhenALogIsReplacedBeyondTheReachOfAForcedLeader(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 24), (*cluster).replaceBesideARival)
}

// replaceBesideARival has a second leader hear half of the stations. It then keeps only two, whose logs the first leader replaces.
func (c *cluster) replaceBesideARival() {
	c.settle()
	if c.Run(60 * s); len(c.city.Stations) != 6 {
		return
	}
	members := c.someMembers()
	groups := c.groupsBeyond(names(members[:2]...))
	rival := c.someFollower()
	heal := c.Impair(sim.Around(append(names(members...), rival.Name)...), sim.Conditions{Cut: true})
	c.Tap = nil // The two leaders' views contradict each other.
	c.moveCoordinator(rival)
	term, rows := (&memstore.Store{Rows: maps.Clone(c.store.Rows), Forced: true}).Elect()
	stored, err := state.Load(rows)
	must(err)
	rival.Do(func(now node.Now) { rival.coordinator.Lead(now, term, stored) })
	c.Run(15 * s)
	c.Impair(sim.Around(append(names(members[:2]...), rival.Name)...), sim.Conditions{Cut: true})
	heal()
	c.keepReplacing(groups, 50*s, false)
	rival.Kill() // so that no question is put to it
}

// The leader beyond the cut may take the members over at any time, and give them leases.
func TestAForcedLeaderReplacesNoLogWithoutTheOperatorsWordOnceACoordinatorHasMoved(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		if len(c.city.Stations) < 5 {
			return // Two members are half of the grantors.
		}
		c.runScenario(func(c *cluster) {
			c.settle()
			c.store.Forced = true
			c.powerOff(c.leader())()
			c.Run(10 * s)
			c.moveCoordinator(c.someFollower())
			c.Run(30 * s)
			c.steady() // on leases from the grantors
			side := names(c.someMembers()[:2]...)
			groups := c.groupsBeyond(side)
			heal := c.Impair(sim.Around(side...), sim.Conditions{Cut: true})
			c.keepReplacing(groups, 30*s, false)
			for _, ref := range groups {
				if g := c.view.Groups[ref.Group]; g.GivenUp || g.LostAt != 0 {
					c.violation("the log of group %d is given up", ref.Group)
				}
			}
			heal()
		})
	}, nil)
}

func TestALogThatIsLostUnderAForcedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 12), func(c *cluster) {
		c.settle()
		c.store.Forced = true
		c.Run(20 * s)
		members := c.someMembers()
		groups := c.groupsBeyond(names(members...))
		startAgain := c.powerOff(members...)
		for _, m := range members {
			m.disk.Wipe()
		}
		startAgain()
		c.Run(45 * s)
		for _, ref := range groups {
			if c.sealed[ref.Group] < c.Second()-5 {
				t.Errorf("seed %d: group %d saves nothing", c.seed, ref.Group)
			}
		}
	})
}

// It starts after any lease that another leader can have given on transferred slots.
func TestASuccessorUnderAForcedLeaderIsOnlyLate(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.store.Forced = true
			c.warmUp()
			members := c.someMembers()
			groups := c.groupsBeyond(names(members[:2]...))
			comeBack := powerLoss(c, members[0])
			crash(c, members[1])()
			c.Run(limits.MaxBeyondGrant * s)
			c.demandProgress(members[0])
			for _, ref := range groups {
				if c.view.Groups[ref.Group].Epoch > ref.Epoch {
					c.tally["successors"]++
				}
			}
			c.store.Forced = false
			comeBack()
		})
	}, []string{"successors"})
}

func (c *cluster) someFollower() *machine {
	return pick(c, slices.DeleteFunc(c.all(view.Coordinator), func(m *machine) bool { return m == c.leader() })...)
}

func (c *cluster) moveCoordinator(m *machine) {
	m.Kill()
	m.self.Machine += "'"
	c.start(m)
}
