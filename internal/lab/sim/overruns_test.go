package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// replaceOnAFalseWord cuts off two members and half of the grantors, so that the log keeps its lease, and has an operator say that they have stopped.
func (c *cluster) replaceOnAFalseWord(span time.Duration) (side []*machine, heal func()) {
	c.addSpares()
	members := c.someMembers()
	side = members[:2:2]
	grantors := c.all(view.Station)[:len(c.city.Stations)]
	near := slices.DeleteFunc(slices.Clone(grantors), func(m *machine) bool { return slices.Contains(side, m) })
	for len(near) > len(grantors)/2 {
		side, near = append(side, near[0]), near[1:]
	}
	c.announce("%v are cut off together, and an operator says that they have stopped", names(side...))
	heal = c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
	c.keepReplacing(c.groupsBeyond(names(side...)), span, true)
	return side, heal
}

// checkCounts runs a scenario in which two logs save the same seconds, and then asks about each of the last minute.
// The usual checks cannot hold. This one only requires that no answer with a count lacks a reading that was saved.
func checkCounts(t *testing.T, scenario func(*cluster)) { checkCountsOfSeeds(t, seeds(1, 8), scenario) }

func checkCountsOfSeeds(t *testing.T, count uint64, scenario func(*cluster)) {
	simulateAll(*firstSeed, count, func(c *cluster) {
		saved := map[reading.Second]uint64{}
		c.Every(250*ms, func() {
			for _, m := range c.all(view.Station) {
				r := reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis(), Position: c.pointIn(grid.Cell(c.Random.IntN(c.city.Grid.Cells())))}
				m.Do(func(now node.Now) {
					m.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
						if statuses[0] == reading.Saved {
							saved[r.Second()]++
						}
					})
				})
			}
		})
		scenario(c)
		for end := c.Second() - 5; end > c.Second()-65; end-- {
			c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(2.0)}, end)
		}
		c.Run(10 * s)
		for _, sub := range c.subscribers {
			for q, answers := range sub.got {
				c.tally["questions answered"]++
				if a, want := answers[0], saved[q.row.FirstEnd-1]; (a.Status == api.OK || a.Status == api.Empty) && uint64(a.Count) < want {
					t.Errorf("seed %d: the second ending %.0f is %s with %d of %d readings", c.seed, at(a.EndMS), a.Status, a.Count, want)
				}
			}
		}
	}, func(seed uint64, c *cluster) bool {
		if c.tally["questions answered"] == 0 {
			t.Errorf("seed %d: no question was answered: %s", seed, c.violated)
		}
		return true
	})
}

func TestTheSecondsThatTwoLogsHaveUsedAreIncompleteOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		_, heal := c.replaceOnAFalseWord(60 * s)
		heal()
		c.Run(10 * s)
	})
}

func TestTheSecondsThatTwoLogsHaveUsedAreIncompleteOnceTheOldMembersRestart(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		side, heal := c.replaceOnAFalseWord(60 * s)
		startAgain := c.powerOff(side...)
		heal()
		startAgain()
		c.Run(10 * s)
	})
}

// Frames reach the disk long after the log does.
func TestTheSecondsThatTwoLogsHaveUsedAreIncompleteIfTheOldMembersLosePowerAtOnce(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		side, heal := c.replaceOnAFalseWord(0)
		groups := c.groupsBeyond(names(side...))
		for range 60 {
			if c.keepReplacing(groups, s, true); c.view.Groups[groups[0].Group].Epoch > groups[0].Epoch {
				break
			}
		}
		c.Run(time.Duration(c.view.Groups[groups[0].Group].First.Millis()-c.Millis())*ms + c.Between(0, 3*s))
		startAgain := c.powerOff(side...)
		heal()
		startAgain()
		c.Run(30 * s)
	})
}

// The old members hear from their peers that the log is over, and drop it, while they cannot tell the coordinators how far it had got.
func TestTheSecondsThatTwoLogsHaveUsedAreIncompleteIfTheOldMembersRestartBeforeTheyReport(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		side, heal := c.replaceOnAFalseWord(60 * s)
		reconnect := c.Impair(sim.Around(names(c.all(view.Coordinator)...)...), sim.Conditions{Cut: true})
		heal()
		c.Run(5 * s)
		c.powerOff(side...)()
		reconnect()
		c.Run(20 * s)
	})
}

func TestNoAnswerLacksReadingsWhileALogGoesOnAfterAFalseWord(t *testing.T) {
	known.Bug(t, "a-false-word-leaves-two-logs")
	checkCounts(t, func(c *cluster) { c.replaceOnAFalseWord(60 * s) })
}

// The members are cut off with one grantor too few for a lease. They must not get it from one that has forgotten that their log was replaced.
func TestNoAnswerLacksReadingsWhenAGrantorIsPutBackBeyondACut(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) { c.putGrantorsBackBeyondACut(1) })
}

func TestNoAnswerLacksReadingsWhenTwoGrantorsArePutBackBeyondACut(t *testing.T) {
	long.Only(t, "about one seed in twelve shows it")
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 24), func(c *cluster) { c.putGrantorsBackBeyondACut(2) })
}

// Four of five stations start beyond a cut without coordinators, just as in a city that has restarted with one station dead.
func TestNoAnswerLacksReadingsWhenAllButOneOfTheRefusingGrantorsArePutBack(t *testing.T) {
	long.Only(t, "it needs a city of five")
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 24), func(c *cluster) {
		c.settle()
		if c.Run(time.Minute); len(c.city.Stations) != 5 {
			return
		}
		members := c.someMembers()
		outsiders := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(members, m) })
		side := append(members[:3:3], outsiders[0])
		old := []*memdisk.Disk{c.copyOfFolder(side[2]), c.copyOfFolder(side[3])}
		heal := c.Impair(sim.Around(names(side[:2]...)...), sim.Conditions{Cut: true})
		groups := c.groupsBeyond(names(side[:2]...))
		for range 9 { // for the new logs
			c.start(c.add(view.Station))
		}
		c.keepReplacing(groups, 40*s, false)
		for _, m := range side[2:] { // so that no group on this side misses them
			c.call(control.Request{Drain: &m.Name}, func(*control.Reply) {})
		}
		c.Run(time.Minute)
		startAgain := c.powerOff(side...)
		side[2].disk, side[3].disk = old[0], old[1]
		c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
		heal()
		startAgain()
		c.Run(40 * s)
	})
}

// The leader's copy is from before most of the grantors joined. They refuse, and all those that it knows of are beyond the cut with it.
func TestNoAnswerLacksReadingsWhenALeadersOldCopyHasForgottenMostGrantors(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 12), func(c *cluster) {
		c.settle()
		if c.Run(time.Minute); len(c.city.Stations)%2 == 0 {
			return // Those that join are only half.
		}
		joining := c.drainHalf()
		join := c.powerOff(joining...)
		c.forget(joining)
		c.Run(10 * s)
		side := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(joining, m) })
		leader := c.machine(c.view.Groups[0].Members[0].Name())
		old := c.copyOfFolder(leader)
		join()
		c.Run(3 * s)
		for _, m := range joining { // so that they get no seats
			c.call(control.Request{Drain: &m.Name}, func(*control.Reply) {})
		}
		c.Run(15 * s)
		c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
		groups := c.groupsBeyond(names(side...))
		c.addSpares()
		c.keepReplacing(groups, 40*s, false)
		leader.Kill()
		c.startOn(leader, leader.Name, old)
		c.Run(40 * s)
	})
}

func (c *cluster) putGrantorsBackBeyondACut(count int) {
	c.settle()
	if c.Run(time.Minute); len(c.city.Stations) < 5 {
		return // Two members are half of the grantors.
	}
	side := c.someMembers()[:2:2]
	near := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return slices.Contains(side, m) })
	for 2*(len(side)+1) < len(c.city.Stations) {
		side, near = append(side, near[0]), near[1:]
	}
	grantors := near[:count]
	var old []*memdisk.Disk
	for _, m := range grantors {
		old = append(old, c.copyOfFolder(m))
	}
	heal := c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
	c.keepReplacing(c.groupsBeyond(names(side...)), 40*s, false)
	c.announce("%v are put back from copies, beyond the cut", names(grantors...))
	for _, m := range grantors {
		m.Kill()
	}
	c.Impair(sim.Around(names(slices.Concat(side, grantors)...)...), sim.Conditions{Cut: true})
	heal()
	for i, m := range grantors {
		c.startOn(m, m.Name, old[i])
	}
	c.Run(40 * s)
}

func TestNoAnswerLacksReadingsWhenEveryDiskIsEmptied(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(20 * s)
		c.Tap = nil // The new cluster contradicts the old one's frames.
		startAgain := c.powerOff(c.machines...)
		c.store.Rows, c.firstCluster = map[string][]byte{}, false
		for _, m := range c.machines {
			if m.disk != nil {
				m.disk.Wipe()
			}
			m.cluster = ""
		}
		startAgain()
		c.Run(20 * s)
	})
}

// The operator wrongly says that the new cluster is the first.
func TestNoAnswerLacksReadingsWhenEveryDiskButOneIsEmptied(t *testing.T) {
	t.Parallel()
	for name, callsAfter := range map[string]time.Duration{"it calls at once": 0, "it calls after the bootstrap": 20 * s} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, func(c *cluster) {
				c.settle()
				c.Run(20 * s)
				c.Tap = nil
				kept := c.all(view.Merger)[0]
				kept.failing = true // It is refused.
				startKept := c.powerOff(kept)
				others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == kept })
				startOthers := c.powerOff(others...)
				c.store.Rows, c.firstCluster = map[string][]byte{}, true
				for _, m := range others {
					if m.disk != nil {
						m.disk.Wipe()
					}
					m.cluster = ""
				}
				startOthers()
				c.Run(callsAfter)
				startKept()
				c.Run(30*s - callsAfter)
			})
		})
	}
}
