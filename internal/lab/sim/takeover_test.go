package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios other stations take a group over from members that may only be cut off.

// cutOffHalf cuts off two members of a group with so many other stations that at most half of the city's are left.
func (c *cluster) cutOffHalf(span time.Duration) (side []*machine, heal func()) {
	c.addSpares()
	side = c.someMembers()[:2:2]
	near := without(c.all(view.Station)[:len(c.city.Stations)], side...)
	for len(near) > len(c.city.Stations)/2 {
		side, near = append(side, near[0]), near[1:]
	}
	heal = c.cut(side...)
	c.runWithFailovers(span)
	return side, heal
}

func TestNoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	restart := func(c *cluster, side []*machine, heal func()) {
		startAgain := c.powerOff(side...)
		heal()
		startAgain()
	}
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"the cut lasts": func(c *cluster) { c.cutOffHalf(60 * s) },
		"it heals": func(c *cluster) {
			_, heal := c.cutOffHalf(60 * s)
			heal()
			c.Run(10 * s)
		},
		"they restart": func(c *cluster) {
			side, heal := c.cutOffHalf(60 * s)
			restart(c, side, heal)
			c.Run(10 * s)
		},
		"they lose power as the next epoch begins": func(c *cluster) {
			c.changeCity(func(f *city.File) { f.AutonomyS = 20 }) // The third member may be beyond the cut too.
			side, heal := c.cutOffHalf(0)
			old := c.newestEpochOf(c.groupsBeyond(names(side...))[0])
			if !c.await(time.Minute, func() bool { return c.newestEpochOf(old.Group).First > old.First }) {
				c.violation("no epoch follows %v", old.ID)
			}
			c.Run(time.Duration(c.newestEpochOf(old.Group).First.Millis()-c.Millis())*ms + c.Between(0, 3*s))
			restart(c, side, heal)
			c.Run(30 * s)
		},
		"they meet the others, and restart before they report": func(c *cluster) {
			side, heal := c.cutOffHalf(60 * s)
			reconnect := c.cut(c.all(view.Coordinator)...)
			heal()
			c.Run(5 * s)
			restart(c, side, reconnect)
			c.Run(20 * s)
		},
	})
}

func TestNoAnswerIsWrongWhenStationsArePutBackFromCopiesBeyondACut(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	checkCountsOfEach(t, 24, map[string]func(*cluster){
		"one": func(c *cluster) { c.putBackBeyondACut(1) },
		"two": func(c *cluster) { c.putBackBeyondACut(2) },
		"the third member and another": func(c *cluster) {
			if len(c.city.Stations) != 5 {
				return
			}
			c.settle()
			c.Run(time.Minute)
			members := c.someMembers()
			side := append(members[:3:3], without(c.all(view.Station), members...)[0])
			putBack := c.copyDisks(side[2:]...)
			heal := c.cut(side[:2]...)
			for range 9 {
				c.start(c.add(view.Station))
			}
			c.runWithFailovers(40 * s)
			c.drainAll(side[2:]) // so that no group on this side misses them
			c.Run(time.Minute)
			startAgain := c.powerOff(side...)
			putBack()
			c.cut(side...)
			heal()
			startAgain()
			c.Run(40 * s)
		},
		"a writer, from before most stations joined": func(c *cluster) {
			if len(c.city.Stations)%2 == 0 {
				return
			}
			c.settle()
			c.Run(time.Minute)
			joining := c.drainHalf()
			join := c.powerOff(joining...)
			c.forget(joining)
			c.Run(10 * s)
			side, writer := without(c.all(view.Station), joining...), c.membersOf(0)[0]
			putBack := c.copyDisks(writer)
			join()
			c.Run(3 * s)
			c.drainAll(joining) // so that they get no seats
			c.Run(15 * s)
			c.cut(side...)
			for range 6 {
				c.start(c.add(view.Station))
			}
			c.runWithFailovers(50 * s)
			writer.Kill()
			putBack()
			c.start(writer)
			c.Run(40 * s)
		},
	})
}

func (c *cluster) drainAll(machines []*machine) {
	for _, m := range machines {
		c.call(control.Request{Drain: &m.Name}, func(*control.Reply) {})
	}
}

// putBackBeyondACut cuts off just under half of the stations, among them two members. Others later join them, having forgotten the takeover.
func (c *cluster) putBackBeyondACut(count int) {
	if len(c.city.Stations) < 5 {
		return
	}
	c.settle()
	c.Run(time.Minute)
	side := c.someMembers()[:2:2]
	near := without(c.all(view.Station), side...)
	for 2*(len(side)+1) < len(c.city.Stations) {
		side, near = append(side, near[0]), near[1:]
	}
	putBack := c.copyDisks(near[:count]...)
	heal := c.cut(side...)
	c.runWithFailovers(40 * s)
	startAgain := c.powerOff(near[:count]...)
	putBack()
	c.cut(append(side, near[:count]...)...)
	heal()
	startAgain()
	c.Run(40 * s)
}

func TestSavedReadingsAreCountedWhenTwoMembersReturnAfterATakeover(t *testing.T) {
	cutOff := func(apart bool) func(*cluster) {
		return withTwoMembers(func(c *cluster, pair []*machine) {
			lastSaved := c.feed(pair[0], c.groupsBeyond(names(pair...)))
			c.Run(3 * s)
			heal, rejoin := c.cut(pair...), func() {}
			if apart {
				rejoin = c.cut(pair[0])
			}
			c.runWithFailovers(35 * s)
			last := slices.Min(lastSaved)
			rejoin()
			heal()
			c.Run(60 * s)
			c.demandComplete(last)
		})
	}
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"from a power cut": withTwoMembers(func(c *cluster, pair []*machine) {
			last := c.Second()
			c.Run(time.Duration((last+1).Millis()-c.Millis()) * ms)
			comeBack := c.powerOff(pair...)
			c.runWithFailovers(35 * s)
			comeBack()
			c.Run(60 * s)
			c.demandComplete(last)
		}),
		"from beyond one cut":  cutOff(false),
		"from beyond two cuts": cutOff(true),
	})
}

// withTwoMembers runs a scenario after a minute, in cities that have three more stations.
func withTwoMembers(scenario func(c *cluster, pair []*machine)) func(*cluster) {
	return func(c *cluster) {
		if len(c.city.Stations) >= 2+city.GroupSize {
			c.settle()
			c.Run(time.Minute)
			scenario(c, c.someMembers()[:2])
		}
	}
}

// feed keeps offering a station readings for some groups' cells. The result follows the newest second that each has saved.
func (c *cluster) feed(m *machine, groups []city.StationID) []reading.Second {
	lastSaved := make([]reading.Second, len(groups))
	c.Every(250*ms, func() {
		for i, group := range groups {
			for _, cell := range c.city.CellsOf(group) {
				r := reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis(), Position: c.pointIn(cell)}
				c.offerOnce(m.Do, m.station, r, func() { lastSaved[i] = max(lastSaved[i], r.Second()) })
			}
		}
	})
	return lastSaved
}

// The members save beyond a cut, and are then lost. Backups from the start of the cut hold what disks would that lost power then.
func restoredAfterATakeover(how func(*machine)) func(*cluster) {
	return withTwoMembers(func(c *cluster, pair []*machine) {
		heal, putBack := c.cut(pair...), c.copyDisks(pair...)
		c.runWithFailovers(35 * s)
		comeBack := c.powerOff(pair...)
		putBack()
		how(pair[0])
		how(pair[1])
		heal()
		comeBack()
		c.Run(20 * s)
	})
}

func TestNoAnswerIsWrongWhenTwoMembersReturnOnOldCopiesAfterATakeover(t *testing.T) {
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"marked as restored": restoredAfterATakeover(func(m *machine) { markAsRestored(m) }),
		"on other machines":  restoredAfterATakeover(func(m *machine) { m.self.Machine += "'" }),
	})
}
