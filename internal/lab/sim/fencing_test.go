package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios something false suggests that a log has stopped, or that it has not been replaced.

// leaderWakesBesideAReplacedLog suspends a machine that has the leading coordinator and two members. It wakes before its network does.
func (c *cluster) leaderWakesBesideAReplacedLog() {
	c.addSpares()
	site := slices.Concat(c.someMembers()[:2], []*machine{c.leader()})
	c.announce("%v are suspended and cut off together", names(site...))
	for _, m := range site {
		m.Suspend()
	}
	heal := c.Impair(sim.Around(names(site...)...), sim.Conditions{Cut: true})
	groups := c.groupsBeyond(names(site...))
	c.keepReplacing(groups, 35*s, false)
	for _, m := range site {
		m.Resume()
	}
	c.Run(8 * s)
	heal()
	c.awaitReplacement(groups)
}

// storeForgetsAReplacement puts the store back to before a log was replaced. At first only that log's members reach the coordinators.
func (c *cluster) storeForgetsAReplacement() { c.forgetAReplacement(false) }

// oneGrantorRemembersAReplacement is the same, but a station that has no part in the log reaches them too.
func (c *cluster) oneGrantorRemembersAReplacement() { c.forgetAReplacement(true) }

func (c *cluster) forgetAReplacement(withAGrantor bool) {
	c.addSpares()
	side, backup := names(c.someMembers()[:2]...), maps.Clone(c.store.Rows)
	c.announce("%v are cut off together", side)
	heal := c.Impair(sim.Around(side...), sim.Conditions{Cut: true})
	groups := c.groupsBeyond(side)
	outsiders := slices.DeleteFunc(c.all(view.Station)[:len(c.city.Stations)], func(m *machine) bool {
		return slices.Contains(c.view.Groups[groups[0].Group].Stations(), m.self.Station)
	})
	c.keepReplacing(groups, 35*s, false)
	if withAGrantor && len(outsiders) > 0 {
		side = append(slices.Clip(side), outsiders[0].Name)
	}

	c.announce("the store loses its newest commits, and the coordinators change sides")
	coordinators := c.all(view.Coordinator)
	startAgain := c.powerOff(coordinators...)
	c.store.Rows = backup
	healAgain := c.Impair(sim.Around(slices.Concat(side, names(coordinators...))...), sim.Conditions{Cut: true})
	heal()
	startAgain()
	c.Run(12 * s)
	healAgain()
	c.Run(5 * s)
	c.awaitReplacement(groups)
}

// machineIsCopied cuts two members off together, and starts a copy of the machine of one, with the same name and address.
func (c *cluster) machineIsCopied() {
	c.settle()
	side := c.someMembers()[:2]
	original := side[1]
	original.self.Socket = 1
	crash(c, original)()
	c.settle()
	c.announce("%v are cut off together, and the machine of %s is copied", names(side...), original.Name)
	rejoin := sim.Isolate(hostsOf(side)...)
	c.Run(c.Between(0, 3*s))
	original.self.Socket = 2
	c.startBeside(original)
	c.Run(c.Between(20*s, 30*s))
	rejoin()
}

func TestNoAnswerLacksReadingsWhenCopiesOfTwoCutOffMembersAreStarted(t *testing.T) {
	known.Bug(t, "copies-of-two-members-fork-a-log")
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		side := c.someMembers()[:2]
		c.announce("%v are cut off together, and copies of their folders are started elsewhere", names(side...))
		var copies []*memdisk.Disk
		for _, m := range side {
			copies = append(copies, memdisk.New(c.Random.Uint64()))
			copies[len(copies)-1].Rollback(m.disk.Snapshot())
		}
		sim.Isolate(hostsOf(side)...)
		c.Run(5 * s)
		for i, m := range side {
			m.Supersede(func(error) {})()
			m.disk = copies[i]
			m.self.Machine += "'"
			c.start(m)
		}
		c.Run(20 * s)
	})
}
