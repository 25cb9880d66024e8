package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/framestore"
)

// At any moment at which all stations are healthy, a power cut together with one lost disk in each group loses nothing.
// An operator goes on at the first such moment, so most blows fall then. In the end all of the past is read back.

func TestHealthyStationsSurviveAPowerCutWithALostDiskInEachGroup(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 24, func(c *cluster) {
		c.changeCity(keepAnHour)
		if c.seed%4 == 3 {
			c.raiseLate(c.drawLate(), 3*s)
		}
		c.runScenario((*cluster).strikeWhenHealthy)
	}, nil)
}

func TestHealthyStationsSurviveThatWhileTheArchiveIsBehind(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.RetentionS = 30 })
		c.city.ArchiveDays = 1
		c.useStore()
		c.runScenario(func(c *cluster) {
			c.Run(15 * s)
			c.tally["stores failed"]++
			c.failing = true
			c.Run((30 + framestore.Margin) * s)
			c.strikeWhenHealthy()
			c.failing = false
		})
	}, nil)
}

func TestHealthyStationsKeepSecondsInDoubtThroughNewDisks(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		if len(c.city.Stations) == city.GroupSize { // None can take the dead one's seat, so the others are never healthy.
			return
		}
		c.changeCity(keepAnHour)
		if c.seed%4 == 3 {
			c.raiseLate(c.drawLate(), 3*s)
		}
		c.runScenario((*cluster).changeDisksBesideADeadMember)
	}, nil)
}

// changeDisksBesideADeadMember leaves a member down after a power cut. The other two get new disks, each as soon as all that run are healthy.
func (c *cluster) changeDisksBesideADeadMember() {
	c.settle()
	c.Run(c.Between(0, 20*s))
	c.awaitFirstHealthyMoment()
	members := c.someMembers()
	c.announce("the power is cut, and %s stays down", members[2].Name)
	comeBack := c.powerOff(members[2])
	c.powerOff(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return m == members[2] })...)()
	for turn := range 3 {
		c.awaitFirstHealthyMoment()
		c.announce("%s gets a new disk", members[turn%2].Name)
		c.emptyDisks(members[turn%2])
	}
	c.awaitFirstHealthyMoment()
	comeBack()
}

// strikeWhenHealthy goes round the members of one group, and takes each one's disk as soon as all are healthy.
func (c *cluster) strikeWhenHealthy() {
	c.settle()
	c.Run(c.Between(0, 20*s))
	members := c.someMembers()
	for turn := range 8 {
		c.awaitFirstHealthyMoment()
		switch m := members[turn%len(members)]; {
		case c.violated != "":
			return
		case turn%3 == 2 || c.Chance(0.3):
			c.cutPowerAndLoseDisks(m)
		case c.Chance(0.3):
			c.lostData = nil
			c.inject(lossyDisk, m, c.Between(0, 6*s))
		default:
			c.announce("%s gets a new disk", m.Name)
			c.emptyDisks(m)
			if c.Chance(0.3) {
				c.announce("%s starts with an old clock", m.Name)
				m.Skew = -time.Hour
				c.later(c.Between(s, 3*s), func() { m.Skew = 0 })
			}
		}
		if c.Chance(0.2) {
			c.Run(c.Between(0, 15*s))
		}
	}
}

func (c *cluster) awaitFirstHealthyMoment() {
	for end := c.Elapsed() + time.Minute; c.violated == "" && (c.unhealed > 0 || c.unhealthy() != nil); c.Run(10 * ms) {
		if c.Elapsed() > end {
			c.violation("the stations do not recover: %v", c.unhealthy())
		}
	}
}

// cutPowerAndLoseDisks empties one station's disk, and those of as many others as share no group with each other.
func (c *cluster) cutPowerAndLoseDisks(first *machine) {
	var lost []*machine
	var spared []city.StationID
	for _, m := range append([]*machine{first}, c.all(view.Station)...) {
		if slices.Contains(spared, m.self.Station) {
			continue
		}
		lost = append(lost, m)
		for _, g := range c.view.Groups {
			if stations := g.Stations(); slices.Contains(stations, m.self.Station) {
				spared = append(spared, stations...)
			}
		}
	}
	c.announce("the power is cut, and %v lose their disks", names(lost...))
	heal := c.powerOff(pick(c, c.all(view.Station), c.machines)...)
	for _, m := range lost {
		m.disk.Wipe()
	}
	heal()
}
