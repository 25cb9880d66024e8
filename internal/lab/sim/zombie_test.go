package sim_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// zombieStation pauses a station, starts another process under its name, and resumes the first. The replacement's disk is empty or a
// copy, so it counts as the one disk that may lose data.
func zombieStation(c *cluster, m *machine) func() {
	m = cmp.Or(c.lostData, m)
	peers := c.groupPeers(m)
	if len(peers) < 2 || !m.healthy() || m.failing || m.Superseded() > 0 {
		return nil
	}
	c.lostData = m
	wake := m.Supersede(func(err error) {
		c.logf("the old %s stops: %v", m.Name, err)
		if !strings.Contains(err.Error(), "superseded") {
			c.violation("the old %s stops for another reason: %v", m.Name, err)
		}
	})
	replacement := memdisk.New(c.Random.Uint64())
	if c.Chance(0.5) {
		c.announce("%s is given up while paused, and replaced with an empty disk", m.Name)
		m.cluster = ""
	} else {
		c.announce("%s is given up while paused, and replaced with a copy of its disk", m.Name)
		replacement.Rollback(m.disk.Snapshot())
	}
	m.disk = replacement
	m.self.Machine += "'"
	c.start(m)
	if c.Chance(0.3) {
		return wake
	}
	c.later(c.Between(500*ms, 3*s), func() { c.exposeToZombie(wake, m, peers[0], peers[1]) })
	return func() {}
}

// exposeToZombie leaves a group's newest entries with the replacement and one peer, and takes both away. The old process then resumes
// beside the member that lacks those entries, and no coordinator can warn it.
func (c *cluster) exposeToZombie(wake func(), replacement, upToDate, lagging *machine) {
	behind := c.Between(s, 2*s)
	c.inject(cutOff, lagging, behind)
	c.later(behind, func() {
		alone := c.Between(2*s, 6*s)
		c.inject(crash, upToDate, alone)
		c.inject(crash, replacement, alone)
		for _, coordinator := range c.all(view.Coordinator) {
			c.later(alone, c.Impair(sim.Across(replacement.Name, coordinator.Name), sim.Conditions{Cut: true}))
		}
		c.logf("the old process of %s resumes", replacement.Name)
		wake()
	})
}

// groupPeers returns the other members of one of a station's groups, in any order.
func (c *cluster) groupPeers(m *machine) (peers []*machine) {
	var groups []view.Group
	for _, station := range c.city.Stations {
		if g := c.view.Groups[station.ID]; m.self.Role == view.Station && slices.Contains(g.Members, m.self.Station) {
			groups = append(groups, g)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	members := pick(c, groups...).Members
	for _, i := range c.Random.Perm(len(members)) {
		if members[i] != m.self.Station {
			peers = append(peers, c.machine(members[i].Name()))
		}
	}
	return peers
}

func (m *machine) healthy() (healthy bool) {
	if m.Awake() {
		m.Do(func(now node.Now) { healthy = m.station.Healthy(now) == nil })
	}
	return healthy
}

// A writer sleeps while it is replaced, and wakes when no coordinator can tell it so. Then its replacement and its backup are lost.
func TestASupersededWriterThatWakesWithoutCoordinatorsDoesNotHoldUpItsGroup(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		c.addSpares()
		c.settle()
		members := c.firstMembers()
		m, start := members[0], c.stopCoordinators()
		c.Run(15 * s)
		folder, rejoin := c.copyOfFolder(m), sim.Isolate(m.Host)
		m.Suspend()
		wake := m.Supersede(func(error) {})
		start()
		c.Run(5 * s)
		c.startOn(m, m.Name+"'", folder)
		c.settle()
		start = c.stopCoordinators()
		rejoin()
		wake()
		c.Run(10 * s)
		c.powerOff(members[:2]...)
		start()
		c.awaitSaving(takeoverLimit)
	})
}

// Its copy never reached the coordinators, so the original is still the member.
func TestAStationWhoseCopyBootedAndDiedWithoutCoordinatorsGoesOn(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.firstMembers()
		m, folder := members[0], c.copyOfFolder(members[0])
		start, rejoin := c.stopCoordinators(), sim.Isolate(m.Host)
		wake := m.Supersede(func(error) {})
		c.startOn(m, m.Name, folder)
		c.powerOff(members[1])()
		c.Run(20 * s)
		m.Kill()
		rejoin()
		wake()
		c.Run(5 * s)
		start()
		c.Run(20 * s)
		c.start(m)
		c.Run(10 * s)
		if m.Superseded() > 0 {
			c.violation("the original still runs beside a later process")
		}
		c.awaitSaving(10 * s)
	})
}
