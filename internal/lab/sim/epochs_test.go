package sim_test

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// noticedLoss reports whether the coordinators know that a log has lost saved readings, or may have.
func (c *cluster) noticedLoss() bool {
	for _, g := range c.view.Groups {
		for range g.Closing {
			return true
		}
	}
	return c.reported("never settled")
}

// observeEpochs notes where a group has begun again after it had stopped.
func (c *cluster) observeEpochs(id city.StationID, g view.Group) {
	switch closing := len(slices.Collect(g.Closing)); {
	case closing > 1:
		c.tally["seeds with two epochs of a group in doubt"] = 1
	case closing > 0 && len(g.Destinations) > 0:
		c.tally["seeds with an epoch in doubt that had lent slots"] = 1
	}
	for i := 1; i < len(g.Epochs); i++ {
		before, e := g.Epochs[i-1], g.Epochs[i]
		if e.First == 0 || before.Ending && !before.Fenced {
			continue
		}
		c.first[id] = max(c.first[id], e.First)
		if slices.Contains(c.offline, id) && e.First.Millis() > c.offlineFrom {
			c.offlineUntil = min(c.offlineUntil, e.First.Millis())
		}
	}
}

// unsettledEpoch describes an epoch that should have been closed, or not be needed, by now.
func (c *cluster) unsettledEpoch(g view.Group) string {
	for i := range g.Epochs {
		e := &g.Epochs[i]
		if last := i == len(g.Epochs)-1; last && (e.Frozen || e.First == 0) || !last && !e.Closed && c.causeOfDoubt(e) == "" {
			return fmt.Sprintf("epoch %v is still %s", e.ID, describeEpoch(e))
		}
	}
	return ""
}

func describeEpoch(e *epoch.Epoch) string {
	type plain struct {
		Members                []epoch.Process
		First, End, Record     reading.Second
		Ending, Frozen, Fenced bool
		Copy                   bool
	}
	return fmt.Sprintf("%+v", plain{e.Members, e.First, e.End, e.Record.Second, e.Ending, e.Frozen, e.Fenced, e.Copy != nil})
}

// takeoverLimit is how long a group that has one member left may save nothing.
const takeoverLimit = 30 * s

// awaitTakeovers requires every group to go on without the stations that are lost for good. An operator is needed only for one
// that has lost every member, and starts an empty station on one of their machines.
func (c *cluster) awaitTakeovers() {
	if len(c.lostMachines()) == 0 {
		return
	}
	c.Run(4 * s)
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		for _, e := range c.view.Groups[id].Epochs {
			fences := func(p epoch.Process) bool {
				m := c.machine(p.Station.Name())
				return !m.lost && c.hardwareOf(m) == p.Machine.Hardware
			}
			i := slices.IndexFunc(e.Members, func(p epoch.Process) bool { return c.machine(p.Station.Name()).lost })
			if e.Closed || e.End != 0 || i < 0 || slices.ContainsFunc(e.Members, fences) {
				continue
			}
			m := c.machine(e.Members[i].Station.Name())
			c.announce("%s is started empty, since group %d has no member left", m.Name, id)
			c.startLostStationEmpty(m)
		}
	}
	if !c.await(takeoverLimit-4*s, func() bool { return len(c.lostGroups()) == 0 }) {
		c.violation("groups %v have no writer", c.lostGroups())
	}
	// A run with several rounds of faults can leave fewer stations than a group has seats. No node can then restore three copies.
	for _, m := range c.lostMachines() {
		left := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return m.lost })
		if m.self.Role == view.Station && len(left) < city.GroupSize {
			c.announce("%s is started empty, since only %d stations are left", m.Name, len(left))
			c.startLostStationEmpty(m)
		}
	}
}

func (c *cluster) startLostStationEmpty(m *machine) {
	m.disk.Wipe()
	m.lost, m.lostRuns, m.cluster = false, m.self.Run, ""
	c.start(m)
}
