package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// These scenarios aim at the places where the parts of the replication meet, which its model does not reach.

// checkAimed runs a scenario that makes its own demands, in a city of at least six stations with the given changes to its file.
func checkAimed(t *testing.T, change func(*city.File), scenario func(*cluster)) {
	t.Parallel()
	simulateAll(*firstSeed, seeds(1, 6), func(c *cluster) {
		for len(c.all(view.Station)) < 6 {
			m := c.add(view.Station)
			c.After(0, func() { c.start(m) })
		}
		c.changeCity(keepAnHour)
		c.changeCity(change)
		c.Run(15 * s)
		scenario(c)
	}, func(seed uint64, c *cluster) bool {
		if c.violated != "" || *seedCount == 1 {
			t.Log("\n" + strings.Join(c.lines, "\n"))
		}
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		return true
	})
}

func asItIs(*city.File) {}

// newestEpoch is that of the first cell's home.
func (c *cluster) newestEpoch() epoch.Epoch { return c.newestEpochOf(c.city.Shard(0)) }

func (c *cluster) newestEpochOf(group city.StationID) epoch.Epoch {
	epochs := c.view.Groups[group].Epochs
	return epochs[len(epochs)-1]
}

func (c *cluster) machinesOf(e epoch.Epoch) (machines []*machine) {
	for _, p := range e.Members {
		machines = append(machines, c.machine(p.Station.Name()))
	}
	return machines
}

// statusOf offers a reading to the last station that runs.
func (c *cluster) statusOf(r reading.Reading) reading.Status {
	running := slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return !m.Awake() })
	if len(running) == 0 {
		return reading.Unknown
	}
	return c.statusAt(running[len(running)-1], r)
}

func (c *cluster) statusAt(to *machine, r reading.Reading) reading.Status {
	status, answered := reading.Unknown, false
	to.Do(func(now node.Now) {
		to.station.Offer(now, []reading.Reading{r}, func(got []reading.Status) { status, answered = got[0], true })
	})
	c.await(replyTimeout, func() bool { return answered })
	return status
}

func (c *cluster) freshReading() reading.Reading {
	return reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis(), Position: c.pointIn(0)}
}

// awaitSaving requires the first cell's home to save a reading within a limit, and returns that.
func (c *cluster) awaitSaving(limit time.Duration) (r reading.Reading) {
	var status reading.Status
	if !c.await(limit, func() bool { r = c.freshReading(); status = c.statusOf(r); return status == reading.Saved }) {
		e := c.newestEpoch()
		c.violation("after %v a fresh reading is still %v; the newest epoch is %s", limit, status, describeEpoch(&e))
	}
	return r
}

// demandCounted requires a complete answer that counts a reading, which is the only one of its second.
func (c *cluster) demandCounted(r reading.Reading) {
	if a := c.answerAbout(r.Second(), r.Second()+1, 15*s); a.Status != api.OK || a.Count != 1 {
		c.violation("second %.0f, with one saved reading, is %s with a count of %d, and misses %v", at(r.Time), a.Status, a.Count, a.Missing)
	}
}

func TestAGroupGoesOnAfterItsAutonomyIfAllItsMembersVanishDuringAHandOver(t *testing.T) {
	checkAimed(t, func(f *city.File) { f.AutonomyS = 30 }, func(c *cluster) {
		id, old := c.city.Shard(0), c.machinesOf(c.newestEpoch())
		c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
			pending := changesAnEpoch(func(e *epoch.Epoch) bool { return e.Group == id && e.First == 0 })(m)
			if pending {
				c.announce("%v lose power for good", names(old...))
				c.powerOff(old...)
			}
			return pending
		})
		c.call(control.Request{Drain: &old[2].Name}, func(*control.Reply) {})
		if !c.await(2*time.Minute, func() bool { return !old[0].Running() }) {
			c.violation("no hand-over begins")
		}
		c.awaitSaving(3 * time.Minute)
	})
}

// skewStations also stops the observer from checking frames, since those are sealed by the wrong clocks.
func (c *cluster) skewStations(skew time.Duration) {
	c.observeOnlyViews()
	for _, m := range c.all(view.Station) {
		m.Skew = skew
	}
}

func TestSecondsInDoubtOutliveClocksThatLeapAhead(t *testing.T) { leapWhileSecondsAreInDoubt(t) }

func TestSecondsInDoubtOutliveALeapThatMostOfTheCentreMakesToo(t *testing.T) {
	leapWhileSecondsAreInDoubt(t, view.Merger, view.Gateway)
}

// leapWhileSecondsAreInDoubt has the clocks of the stations leap and come back, with those of some other roles.
func leapWhileSecondsAreInDoubt(t *testing.T, others ...view.Role) {
	checkAimed(t, func(f *city.File) { f.RetentionS = 300 }, func(c *cluster) {
		doubted := c.newestEpoch()
		comeBack := c.powerOff(c.machinesOf(doubted)[:2]...)
		c.awaitSaving(40 * s)
		c.announce("the stations' clocks are ten minutes ahead")
		for _, skew := range []time.Duration{10 * time.Minute, 0} {
			c.skewStations(skew)
			for _, role := range others {
				setClocks(c.all(role), skew)
			}
			c.Run(10 * s)
		}
		comeBack()
		c.Run(20 * s)
		if e := c.view.Groups[doubted.Group].Epochs; !slices.ContainsFunc(e, func(e epoch.Epoch) bool { return e.ID == doubted.ID && e.Closed }) {
			c.violation("epoch %v is within the retention, and its members are back, but it is not closed", doubted.ID)
		}
	})
}

// The clocks leap in the same way when a sleeping machine wakes, or is told the time after a power cut.
func TestGroupsMakeNoFramesForTheHoursThatAllClocksSkip(t *testing.T) {
	checkAimed(t, asItIs, func(c *cluster) {
		const leap = 2 * time.Hour
		skipped := c.Second() + reading.Second(leap/s) - 600
		for _, m := range c.machines {
			m.Skew = leap
		}
		c.skewStations(leap)
		c.Run(30 * s)
		r := c.freshReading()
		r.Time += leap.Milliseconds()
		if c.statusOf(r) != reading.Saved {
			c.violation("30 s after the clocks were set, nothing is saved")
		}
		if !c.view.Groups[c.city.Shard(0)].IsEmpty(skipped) {
			c.violation("the group has sealed the skipped seconds one by one")
		}
	})
}

func TestAPowerCutIsSettledThoughAMergerNeverReturns(t *testing.T) {
	checkAimed(t, asItIs, func(c *cluster) {
		r := c.awaitSaving(10 * s)
		comeBack := c.powerOff(c.machines...)
		c.all(view.Merger)[0].lost = true
		comeBack()
		c.awaitSaving(30 * s)
		c.Run(c.replaceAfter + 40*s)
		c.demandCounted(r)
	})
}

func TestAGroupWithTheLongestGraceSavesAndRecovers(t *testing.T) {
	checkAimed(t, func(f *city.File) { f.GraceMS, f.ResendHorizonS = 120_000, 180 }, func(c *cluster) {
		c.Run(130 * s)
		r := c.awaitSaving(10 * s)
		crash(c, c.machinesOf(c.newestEpoch())[0])()
		c.Run(15 * s)
		comeBack := c.powerOff(c.machinesOf(c.newestEpoch())[:2]...)
		c.awaitSaving(30 * s)
		comeBack()
		c.Run(130 * s)
		c.demandCounted(r)
	})
}

// An operator may change the next disk as soon as the last station is healthy. Copying takes a while here, as it does with real loads.
func TestAStationWithANewDiskIsHealthyOnlyOnceItHasTheFrames(t *testing.T) {
	checkHealthOfANewDisk(t, 120*ms)
}

// Only over a link as slow as this does the copying outlast everything else that health waits for.
func TestAStationWithANewDiskAndASlowLinkIsHealthyOnlyOnceItHasTheFrames(t *testing.T) {
	checkHealthOfANewDisk(t, 360*ms)
}

// checkHealthOfANewDisk empties a station whose messages from the other stations take delay.
func checkHealthOfANewDisk(t *testing.T, delay time.Duration) {
	long.Only(t, "it simulates minutes of a city")
	checkAimed(t, asItIs, func(c *cluster) {
		c.Run(20 * time.Minute)
		m, stations := c.machinesOf(c.newestEpoch())[2], names(c.all(view.Station)...)
		c.Impair(sim.Around(names(c.all(view.Coordinator)...)...), sim.Conditions{Delay: 40 * ms})
		c.After(s, func() {
			c.Impair(func(from, to string) bool { return to == m.Name && slices.Contains(stations, from) }, sim.Conditions{Delay: delay})
		})
		c.announce("%s gets an empty disk", m.Name)
		m.Kill()
		m.disk.Wipe()
		m.cluster = ""
		c.start(m)
		if !c.await(3*time.Minute, func() (healthy bool) {
			m.Do(func(now node.Now) { healthy = m.station.Healthy(now) == nil })
			return healthy
		}) {
			c.violation("%s does not become healthy", m.Name)
		}
		c.triggers = append(c.triggers, func(_, to string, message wire.Message) bool {
			if reply, is := message.(*wire.RepairReply); is && to == m.Name && len(reply.Frames) > 0 && reply.Through < c.Second()-300 {
				c.violation("%s is healthy, and still copies frames of second %.0f", m.Name, at(reply.Through.Millis()))
			}
			return false
		})
		c.Run(40 * s)
	})
}

// A parked vehicle's readings differ only in their times, which a frame lacks. So a dropped writer's log can lead to the right frame with the wrong readings.
func TestADroppedWriterDoesNotTakeOneReadingForAnotherThatLooksAlike(t *testing.T) {
	checkAimed(t, func(f *city.File) { f.GraceMS, f.CommitMS, f.ResendHorizonS = 1200, 250, 60 }, func(c *cluster) {
		home := c.city.Shard(0).Name()
		c.call(control.Request{Drain: &home}, func(*control.Reply) {})
		c.Run(90*s - c.Elapsed()%s + 950*ms)
		members := c.machinesOf(c.newestEpoch())
		writer, backup := members[0], members[1]
		heal := c.Impair(sim.Around(writer.Name), sim.Conditions{Loses: 1})
		lost := c.freshReading()
		kept, status := lost, reading.Unknown
		kept.Time++
		writer.Do(func(now node.Now) { writer.station.Offer(now, []reading.Reading{lost}, func([]reading.Status) {}) })
		backup.Do(func(now node.Now) {
			backup.station.Offer(now, []reading.Reading{kept}, func(got []reading.Status) { status = got[0] })
		})
		c.Run(500 * ms)
		restart := crash(c, writer)
		c.Run(s)
		heal()
		restart()
		c.Run(s)
		if status != reading.Saved {
			c.violation("the reading is %v", status)
		}
		for range 40 {
			c.Run(700 * ms)
			if c.statusOf(kept) == reading.Late {
				c.violation("a reading was saved, and is now late; its twin, which was not counted, is %v", c.statusOf(lost))
			}
			if c.Elapsed() > 120*s && backup.Running() {
				crash(c, backup)
			}
		}
	})
}

func TestResendsKeepTheirStatusesThroughEachKindOfRecovery(t *testing.T) {
	restart := func(c *cluster, machines ...*machine) { c.powerOff(machines...)() }
	for name, fault := range map[string]func(c *cluster, members []*machine){
		"the writer dies": func(c *cluster, members []*machine) { c.powerOff(members[0]) },
		"the pair is replaced": func(c *cluster, members []*machine) {
			c.inject(pause, members[0], 2*s)
			c.After(3*s, func() { c.inject(pause, members[1], 2*s) })
		},
		"the pair restarts": func(c *cluster, members []*machine) { restart(c, members[:2]...) },
		"the city restarts": func(c *cluster, _ []*machine) { restart(c, c.machines...) },
		"the city restarts twice": func(c *cluster, _ []*machine) {
			restart(c, c.machines...)
			c.After(8*s, func() { restart(c, c.machines...) })
		},
		"the city restarts, and the writer has lost its disk": func(c *cluster, members []*machine) {
			restart(c, c.machines...)
			members[0].disk.Wipe()
		},
		"all are drained": func(c *cluster, members []*machine) {
			for _, m := range members {
				c.call(control.Request{Drain: &m.Name}, func(*control.Reply) {})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkAimed(t, func(f *city.File) { f.ResendHorizonS = 90 }, func(c *cluster) {
				var saved []reading.Reading
				for range 8 {
					saved = append(saved, c.awaitSaving(10*s))
				}
				fault(c, c.machinesOf(c.newestEpoch()))
				c.Run(25 * s)
				for _, r := range saved {
					never := r
					never.Vehicle++
					var got [2]reading.Status
					if !c.await(8*s, func() bool {
						got = [2]reading.Status{c.statusOf(r), c.statusOf(never)}
						return !slices.Contains(got[:], reading.Unknown)
					}) || got != [2]reading.Status{reading.Saved, reading.Late} {
						c.violation("a saved reading of %.3f and a new one are %v", at(r.Time), got)
					}
				}
			})
		})
	}
}
