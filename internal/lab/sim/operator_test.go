package sim_test

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios an epoch goes on beyond a cut, and an operator who takes that side for dead changes the stations on this one.

func (c *cluster) bystandersAreStartedElsewhere() {
	idle := c.drainHalf()
	c.isolateWhile(slices.Concat(idle, c.someMembers()[:2]), func() {
		for _, m := range idle {
			c.startElsewhere(m)
		}
	})
}

func (c *cluster) bystandersAreForgotten() {
	idle := c.drainHalf()
	c.isolateWhile(slices.Concat(idle, c.someMembers()[:2]), func() { c.forget(idle) })
}

func (c *cluster) bystandersJoin() {
	idle := c.drainHalf()
	startAgain := c.powerOff(idle...)
	c.forget(idle)
	c.Run(5 * s)
	side := c.someMembers()[:2]
	for _, m := range c.all(view.Station)[len(idle):len(c.city.Stations)] {
		if !slices.Contains(side, m) {
			side = append(side, m)
		}
	}
	c.isolateWhile(side, startAgain)
}

// membersAreStartedElsewhere gives the names of two or three members to empty stations. In the end
// the operator does stop the old processes, which loses their disks.
func (c *cluster) membersAreStartedElsewhere() {
	c.addSpares()
	side := c.someMembers()[:pick(c, 2, 3)]
	c.announce("%v are cut off together", names(side...))
	sim.Isolate(hostsOf(side)...)
	c.disksLost = true
	for _, m := range side {
		c.Run(c.Between(0, 2*s))
		c.startElsewhere(m)
	}
	c.Run(c.Between(15*s, 25*s))
	c.announce("the old processes are stopped")
	for _, m := range side {
		m.KillSuperseded()
	}
	c.runWithFailovers(45 * s)
}

// membersSeemAsDeadAsOthers has a group's members reach all but the coordinators, while some other stations have stopped indeed.
func (c *cluster) membersSeemAsDeadAsOthers() {
	idle := c.drainHalf()
	startAgain := c.powerOff(idle[:(len(c.city.Stations)-1)/2]...)
	side := names(c.someMembers()...)
	c.announce("%v are cut off from the coordinators", side)
	heal := c.Impair(c.linksToCoordinators(side), sim.Conditions{Cut: true})
	c.runWithFailovers(40 * s)
	heal()
	startAgain()
}

// addSpares adds stations that are not in the city file.
func (c *cluster) addSpares() {
	for range 6 {
		c.start(c.add(view.Station))
	}
	c.settle()
	c.Run(5 * s)
}

// drainHalf leaves half of the city's stations running, with no part in any group.
func (c *cluster) drainHalf() (idle []*machine) {
	c.addSpares()
	idle = c.all(view.Station)[:(len(c.city.Stations)+1)/2]
	for _, m := range idle {
		c.call(control.Request{Drain: &m.Name}, func(*control.Reply) {})
	}
	c.await(2*time.Minute, func() bool {
		for _, g := range c.view.Groups {
			if slices.ContainsFunc(idle, func(m *machine) bool { return g.MayVote(m.self.Station) }) {
				return false
			}
		}
		return true
	})
	c.Run(10 * s)
	return idle
}

func (c *cluster) forget(machines []*machine) {
	c.Run(5 * s)
	c.announce("%v are forgotten", names(machines...))
	for _, m := range machines {
		c.call(control.Request{Forget: &m.Name}, func(*control.Reply) {})
	}
}

// isolateWhile cuts some stations off together, while the operator changes others.
func (c *cluster) isolateWhile(side []*machine, change func()) {
	c.announce("%v are cut off together", names(side...))
	rejoin := sim.Isolate(hostsOf(side)...)
	change()
	c.runWithFailovers(35 * s)
	rejoin()
}

// startElsewhere starts an empty station in the name of one that goes on running. Senders still reach both.
func (c *cluster) startElsewhere(m *machine) {
	c.announce("%s is started elsewhere with an empty folder", m.Name)
	m.self.Machine += "'"
	c.startBeside(m)
}

// startBeside starts an empty station as a machine now describes it, and leaves the machine's earlier process running.
func (c *cluster) startBeside(m *machine) {
	old := m.station
	m.Supersede(func(err error) { c.logf("the old %s stops: %v", m.Name, err) })()
	m.disk = memdisk.New(c.Random.Uint64())
	m.cluster = ""
	c.start(m)
	c.Every(trafficTick, func() { c.offerOnce(m.DoSuperseded, old, c.anyReading()) })
}

func hostsOf(machines []*machine) (hosts []*sim.Host) {
	for _, m := range machines {
		hosts = append(hosts, m.Host)
	}
	return hosts
}
