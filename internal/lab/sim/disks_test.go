package sim_test

import (
	"cmp"
	"fmt"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func slowDisk(c *cluster, m *machine) func() {
	m.WorkTime = c.Between(20*ms, pick(c, 150*ms, 800*ms, 3*s)).Round(ms)
	c.announce("%s takes %v for a sync or other work", m.Name, m.WorkTime)
	return func() { m.WorkTime = 2 * ms }
}

// badDisk lets a station's disk stop it. It is started again with a disk that works, with or without a power loss in between.
func badDisk(c *cluster, m *machine) func() {
	if m.disk == nil || m.failing {
		return nil
	}
	m.failing = true
	switch c.Random.IntN(3) {
	case 0:
		c.announce("the disk of %s is full", m.Name)
		m.disk.SetFull(true)
	case 1:
		c.announce("the disk of %s fails a sync", m.Name)
		m.disk.FailSyncs(1 + c.Random.IntN(2))
	default:
		c.announce("the disk of %s stops in the middle of its work", m.Name)
		m.disk.CutAfter(c.Random.IntN(8))
	}
	return func() {
		m.disk.SetFull(false)
		m.disk.FailSyncs(0)
		m.disk.CutAfter(-1)
		// An error may be on its way from the background.
		c.later(m.WorkTime+3*s, func() { m.failing = false; c.start(m) })
		if !m.Running() && c.Chance(0.5) {
			m.disk.PowerLoss()
		}
		c.start(m)
	}
}

// stopped is told when a node has stopped itself.
func (c *cluster) stopped(m *machine, err error) {
	c.logf("%s stops: %v", m.Name, err)
	if !m.failing {
		c.violation("%s stops for no fault of its disk: %v", m.Name, err)
	}
}

// lossyDisk loses data that was synced. That may happen to only one station at a time.
func lossyDisk(c *cluster, m *machine) func() {
	if m.disk == nil || m.lost {
		return nil
	}
	m = cmp.Or(c.lostData, m)
	c.lostData = m
	heal := c.powerOff(m)
	switch c.Random.IntN(4) {
	case 0:
		c.announce("the disk of %s is emptied", m.Name)
		m.disk.Wipe()
		m.cluster = ""
	case 1:
		c.announce("the disk of %s is put back from a copy", m.Name)
		m.disk.Rollback(c.backups[m])
	case 2:
		c.announce("%s has flipped bits in %s and %s", m.Name, m.disk.FlipBit(), m.disk.FlipBit())
	default:
		c.announce("%s loses the file %s", m.Name, m.disk.LoseFile())
	}
	return heal
}

// loseNewestEntries leaves a group's newest entries with one member that is cut off and one whose disk has lost them. The third never
// had them, so it and the one that lost them must not go on by themselves.
func loseNewestEntries(c *cluster, _ *machine) func() {
	members := c.view.Groups[pick(c, c.city.Stations...).ID].Members
	if len(members) == 0 {
		return nil
	}
	order := c.Random.Perm(len(members))
	member := func(i int) *machine { return c.machine(members[order[i]].Name()) }
	c.announce("%s is to fall behind, and %s to forget", member(0).Name, member(1).Name)
	behind := c.Between(s, 3*s)
	c.inject(cutOff, member(0), behind)
	c.later(behind, func() {
		c.inject(lossyDisk, member(1), c.Between(0, 300*ms))
		c.inject(cutOff, member(2), c.Between(2*s, 5*s))
	})
	return func() {}
}

// watchDisks takes backups now and then, and notices when a disk that lost data has had time to be repaired.
func (c *cluster) watchDisks() {
	if m := pick(c, c.all(view.Station)...); c.backups[m] == nil || c.Chance(0.3) {
		c.backups[m] = m.disk.Snapshot()
	}
	if c.unhealed > 0 || c.unhealthy() != nil {
		c.healthySince = c.Elapsed()
	} else if c.Elapsed()-c.healthySince > 3*s {
		c.lostData = nil
		c.wrongClock = nil
	}
}

// unhealthy returns why some station is not serving all its groups.
func (c *cluster) unhealthy() (err error) {
	for _, m := range c.all(view.Station) {
		m.Do(func(now node.Now) {
			if why := m.station.Healthy(now); why != nil {
				err = fmt.Errorf("%s: %w", m.Name, why)
			}
		})
	}
	return err
}
