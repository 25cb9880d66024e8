package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// restartWithoutCoordinators cuts the power of everything, and starts all but the coordinators. Damage is done meanwhile.
// It returns a function that starts the coordinators too.
func (c *cluster) restartWithoutCoordinators(damage func()) (startCoordinators func()) {
	c.announce("everything loses power, and the coordinators stay down")
	startCoordinators = c.powerOff(c.all(view.Coordinator)...)
	startOthers := c.powerOff(c.all(view.Station, view.Merger, view.Gateway)...)
	damage()
	c.Run(c.Between(0, 4*s))
	startOthers()
	return startCoordinators
}

// offlineCity demands that a city which restarts without coordinators recovers, though one station's disk may be an old copy.
func (c *cluster) offlineCity() {
	c.Run(2 * s)
	c.steady()
	c.Run(3 * s)
	standing := slices.Clone(c.queries)
	stale := pick(c, c.all(view.Station)...)
	old := stale.disk.Snapshot()
	c.Run(c.Between(s, 15*s))
	startCoordinators := c.restartWithoutCoordinators(func() {
		if c.Chance(0.5) {
			c.lostData = stale
			stale.disk.Rollback(old)
		}
	})
	c.Run(12 * s)
	c.steady()
	from := c.Millis()
	if !c.await(30*s, func() bool { return c.completeAfter(from, standing) }) {
		c.violation("a standing query gets no complete answer without the coordinators")
	}
	startCoordinators()
	c.Run(s)
}

// offlineWithoutAView demands the same when a station has an empty disk, or has joined successor logs that its saved view lacks.
func (c *cluster) offlineWithoutAView() {
	c.settle()
	standing := slices.Clone(c.queries)
	members := c.someMembers()
	damage := c.emptyFolder(members[0])
	if c.Chance(0.5) {
		damage = c.outdateView(members)
	}
	c.demandServiceWithoutCoordinators(standing, damage)
}

func (c *cluster) emptyFolder(m *machine) (damage func()) {
	return func() {
		c.lostData = m
		m.disk.Wipe()
		m.cluster = ""
	}
}

// outdateView has a group begin a successor log, and returns a function that puts back its first member's view from before that.
func (c *cluster) outdateView(members []*machine) (damage func()) {
	old := members[0].disk.Snapshot()
	comeBack := powerLoss(c, members[0])
	crash(c, members[1])()
	c.demandProgress(members[0])
	comeBack()
	c.Run(s)
	c.steady()
	return func() {
		image := members[0].disk.Snapshot()
		image[node.Folder+"/"] = old[node.Folder+"/"]
		members[0].disk.Rollback(image)
	}
}

func (c *cluster) demandServiceWithoutCoordinators(standing []*query, damage func()) {
	c.Run(5 * s)
	startCoordinators := c.restartWithoutCoordinators(damage)
	from := c.Millis()
	if !c.await(time.Minute, func() bool { return c.completeAfter(from+20_000, standing) }) {
		c.violation("a standing query gets no complete answer without the coordinators")
	}
	startCoordinators()
	c.Run(s)
}

func TestASuccessorOfTwoVotersGoesOnWithoutCoordinatorsOnceItsThirdMemberIsBack(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.settle()
			standing, members := slices.Clone(c.queries), c.someMembers()
			comeBack := powerLoss(c, members[0])
			crash(c, members[1])()
			c.demandProgress(members[0])
			c.demandServiceWithoutCoordinators(standing, comeBack)
		})
	}, nil)
}

func TestAStationWhosePartialViewIsOutOfDateBorrowsTheNewerRows(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.usePartialViews()
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			c.settle()
			standing, members := slices.Clone(c.queries), c.someMembers()
			c.demandServiceWithoutCoordinators(standing, c.outdateView(members))
		})
	}, nil)
}

func TestAnEmptyStationStartsWithoutCoordinatorsWhereViewsArePartial(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.usePartialViews()
		c.runScenario(func(c *cluster) {
			c.settle()
			c.demandServiceWithoutCoordinators(slices.Clone(c.queries), c.emptyFolder(c.someMembers()[0]))
		})
	}, nil)
}

func TestAStationWhoseViewIsMissingOrOutOfDateBorrowsOne(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario((*cluster).offlineWithoutAView)
	}, nil)
}

func TestAQueryThatNoSavedViewHasGetsEachWindowOnceACoordinatorLeads(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			old := map[*machine]memdisk.Image{}
			for _, m := range c.all(view.Merger, view.Gateway) {
				old[m] = m.viewDisk.Snapshot()
			}
			q := c.create(c.drawQuery(), 0)
			c.await(10*s, func() bool { return q.acked != nil })
			startCoordinators := c.restartWithoutCoordinators(func() {
				for m, image := range old {
					m.viewDisk.Rollback(image)
				}
			})
			c.Run(40 * s)
			startCoordinators()
			c.Run(s)
		})
	}, nil)
}

// completeAfter reports whether each of the queries has had a complete answer for a window that ends after a time.
func (c *cluster) completeAfter(millis int64, queries []*query) bool {
	complete := func(a api.Answer) bool { return a.EndMS > millis && a.Status != api.Incomplete && a.Status != api.Gap }
	return !slices.ContainsFunc(queries, func(q *query) bool {
		return !slices.ContainsFunc(c.subscribers, func(sub *subscriber) bool { return slices.ContainsFunc(sub.got[q], complete) })
	})
}

// offlineWithOldDisks puts back copies of all of a group's disks, views included. Only other stations can tell.
func (c *cluster) offlineWithOldDisks() {
	c.Run(2 * s)
	c.steady()
	c.Run(3 * s)
	copies := map[*machine]memdisk.Image{}
	for _, id := range c.view.Groups[pick(c, c.city.Stations...).ID].Members {
		copies[c.machine(id.Name())] = c.machine(id.Name()).disk.Snapshot()
	}
	c.Run(16 * s)
	startCoordinators := c.restartWithoutCoordinators(func() {
		for m, image := range copies {
			m.disk.Rollback(image)
		}
		c.disksLost = true
		c.completeFrom = c.Second() + 1
	})
	c.Run(25 * s)
	if !slices.ContainsFunc(c.all(view.Station), func(m *machine) bool { return m.attached.Started() }) {
		c.violation("no station started from its saved view")
	}
	startCoordinators()
	c.Run(s)
	c.steady()
}

func TestACityRestartsWithoutCoordinators(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){"one bad disk": (*cluster).offlineCity, "a group's old disks": (*cluster).offlineWithOldDisks} {
		for i := range seeds(3, 12) {
			seed := *firstSeed + i
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(seed)
				if name != "one bad disk" && len(c.city.Stations) == 3 {
					t.Skip("there is no other station to ask")
				}
				c.runScenario(scenario)
				if c.violated != "" {
					t.Errorf("%s\n%s", c.violated, strings.Join(c.lines, "\n"))
				}
			})
		}
	}
}
