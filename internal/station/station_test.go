package station

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestEveryReadingIsSavedOnceAndEveryFrameIsPrompt(t *testing.T) {
	for _, grace := range []int{500, 250, 3000} {
		t.Run(fmt.Sprint(grace), func(t *testing.T) {
			c := newCluster(t, 1, func(f *city.File) { f.GraceMS = grace })
			c.drive(c.nodes...)
			c.Run(15 * sec)
			c.finish(time.Duration(grace+25) * ms)
			for at, f := range c.frames {
				if at.second >= c.first && missedOf(f) > 0 {
					t.Fatalf("%+v misses %v of its traffic", at, missedOf(f))
				}
			}
		})
	}
}

var phases = []time.Duration{0, 252 * ms, 270 * ms, 449 * ms, 480 * ms, 501 * ms, 503 * ms, 505 * ms, 760 * ms}

func TestKillingAStationAtAnyMomentLosesNoReadingAndDelaysLittle(t *testing.T) {
	for _, phase := range phases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			c := newCluster(t, uint64(phase))
			victim := c.nodes[0] // a writer, a backup and a spare
			c.drive(c.others(victim)...)
			c.Run(3*sec + phase)
			victim.kill()
			c.Run(3 * sec)
			victim.start()
			c.Run(12 * sec)
			c.awaitHealth(20 * sec)
			c.finish(sec)
			if victim.findGroup(0).newestWriter() == nil {
				t.Error("the station does not write its own group again")
			}
		})
	}
}

func TestASilentStationIsReplacedBeforeItsReadingsAreGivenUp(t *testing.T) {
	for _, phase := range phases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			c := newCluster(t, uint64(phase))
			victim := c.nodes[0]
			c.drive(c.others(victim)...)
			c.Run(3*sec + phase)
			heal := c.Impair(sim.Around(victim.Name), sim.Conditions{Cut: true})
			c.Run(5 * sec)
			heal()
			c.Run(10 * sec)
			c.awaitHealth(40 * sec)
			c.finish(1200 * ms)
		})
	}
}

func TestASwitchNeedsNoCoordinator(t *testing.T) {
	c := newCluster(t, 1)
	c.drive(c.others(c.nodes[0])...)
	c.Host(coordinatorName).Kill()
	c.Run(2 * sec)
	c.nodes[0].kill()
	c.Run(4 * sec)
	c.startCoordinator()
	c.Run(3 * sec)
	c.finish(sec)
}

func TestAllThatWasSavedOutlivesAPowerLossEverywhere(t *testing.T) {
	for _, phase := range phases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			c := newCluster(t, uint64(phase))
			c.drive(c.nodes...)
			c.Run(14*sec + phase)
			for _, n := range c.nodes {
				n.powerOff()
			}
			c.Run(2 * sec)
			for _, n := range c.nodes {
				n.start()
			}
			c.awaitHealth(20 * sec)
			c.Run(3 * sec)
			c.audit(c.stop())
		})
	}
}

func TestAQuickCloseCallsNoReadingLateBeforeItsGraceHasEnded(t *testing.T) {
	c := newCluster(t, 1)
	pair, other := c.members(0)[:2], c.members(0)[2]
	cell := c.city.CellsOf(0)[0]
	for _, n := range pair {
		n.kill()
		n.start()
	}
	for range 80 {
		r := c.reading(cell, c.Millis())
		other.Do(func(now node.Now) {
			other.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
				if early := c.city.Schedule.SealTime(reading.SecondOf(r.Time)) - c.Millis(); statuses[0] == reading.Late && early > 0 {
					t.Errorf("a reading was called late %d ms before the end of its grace", early)
				}
			})
		})
		c.Run(100 * ms)
	}
	if !slices.ContainsFunc(c.row(0).Epochs, func(e epoch.Epoch) bool { return e.Fenced && e.Closed }) {
		t.Error("no epoch was closed")
	}
}

func TestAGroupThatLosesBothOfItsPairIsInDoubtUntilTheyReturn(t *testing.T) {
	c := newCluster(t, 1)
	pair := c.members(0)[:2]
	c.drive(c.others(pair...)...)
	c.Run(3*sec + 300*ms)
	doubtful := []reading.Reading{c.reading(0, c.Millis())}
	for _, n := range pair {
		n.powerOff()
	}
	sender := c.others(pair...)[0]
	c.Run(30 * sec)
	sender.want([]reading.Reading{c.reading(0, c.Millis())}, reading.Saved)
	sender.want(doubtful, reading.Unknown)
	for _, n := range pair {
		n.start()
	}
	c.awaitHealth(20 * sec)
	sender.want(doubtful, reading.Late)
	c.Run(5 * sec)
	c.audit(c.stop())
}

func TestAResendIsLookedUpWhoeverHasItsSecondNow(t *testing.T) {
	changes := map[string]func(*cluster){
		"nothing":           func(*cluster) {},
		"a dead writer":     func(c *cluster) { c.members(0)[0].kill() },
		"a silent writer":   func(c *cluster) { c.members(0)[0].powerOff() },
		"a dead backup":     func(c *cluster) { c.members(0)[1].kill() },
		"a drained writer":  func(c *cluster) { c.ask(control.Request{Drain: &c.members(0)[0].Name}) },
		"an emptied writer": func(c *cluster) { n := c.members(0)[0]; n.kill(); n.disk.Wipe(); n.start() },
		"a restart of all": func(c *cluster) {
			for _, n := range c.nodes {
				n.kill()
				n.start()
			}
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			sender := c.others(c.members(0)...)[0]
			c.drive(sender)
			c.Run(7 * sec)
			readings := []reading.Reading{c.reading(0, c.Millis()), c.reading(0, c.Millis())}
			sender.want(readings[:1], reading.Saved)
			c.Run(3 * sec)
			change(c)
			c.Run(25 * sec)
			got := sender.offer(readings...)
			c.Run(3 * sec)
			if name == "a silent writer" && slices.Contains(*got, reading.Unknown) {
				t.Error("one silent station keeps a resend from its answer")
			}
			sender.want(readings, reading.Saved, reading.Late)
			c.Run(30 * sec)
			sender.want(readings, reading.Expired, reading.Expired)
		})
	}
}

func TestTheLogIsCutAfterTheHorizonButNotBeforeTwoArchivesHaveItsFrames(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
	c.drive(c.nodes...)
	members := c.members(0)
	age := func() reading.Second { return c.Second() - members[0].findGroup(0).seats[0].Oldest() }
	c.Run(25 * sec)
	if age() < 10 || age() > 16 {
		t.Errorf("the log has %d seconds", age())
	}
	for _, n := range members[1:] {
		n.Do(func(now node.Now) { n.syncAt = now.Mono + 25*sec })
	}
	c.Run(24 * sec)
	if age() < 20 {
		t.Errorf("the log has %d seconds, while only one archive is synced", age())
	}
	c.Run(10 * sec)
	if age() > 16 {
		t.Errorf("the log still has %d seconds", age())
	}
}

func TestAMemberThatWasDroppedKeepsNoVehicleIDsPastTheHorizon(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
	c.drive(c.nodes...)
	c.Run(2 * sec)
	backup := c.members(0)[1]
	seat := backup.findGroup(0).seats[0]
	backup.Pause()
	c.Run(sec)
	backup.Resume()
	c.Run(30 * sec)
	if seat.Role() != epoch.Spare {
		t.Fatalf("it is %v", seat.Role())
	}
	for at := seat.First(); at <= seat.Mark(); at++ {
		if seat.Has(at) {
			t.Errorf("it still has entries of %d s ago", c.Second()-at)
		}
	}
}

func TestAnEmptiedOrDamagedStationGetsItsFramesBack(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"emptied": func(n *testNode) { n.disk.Wipe() },
		"damaged": func(n *testNode) {
			for range 8 {
				n.disk.FlipBit()
			}
			n.disk.LoseFile()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
			c.drive(c.others(c.nodes[0])...)
			c.Run(70 * sec)
			c.nodes[0].kill()
			harm(c.nodes[0])
			c.nodes[0].start()
			c.Run(sec)
			c.awaitHealth(30 * sec)
			c.fetch() // which finds the damage
			c.Run(5 * sec)
			c.finish(sec)
		})
	}
}

func TestADrainedStationIsNeededUntilOthersHaveItsFramesAndItsResendsHaveExpired(t *testing.T) {
	c := newCluster(t, 1)
	leaving := c.nodes[0]
	c.drive(c.others(leaving)...)
	c.Run(8 * sec)
	c.ask(control.Request{Drain: &leaving.Name})
	c.Run(55 * sec)
	if c.state.View.Nodes[leaving.Name].Drained {
		t.Error("it is called drained while its log can answer resends")
	}
	c.await(30*sec, "the drain", func() bool { return c.state.View.Nodes[leaving.Name].Drained })
	leaving.kill()
	c.Run(3 * sec)
	c.finish(600 * ms)
}

func TestAClockThatIsAnHourOffChangesNothingButHealth(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newCluster(t, 1)
			c.drive(c.nodes...)
			c.Run(1300 * ms)
			c.nodes[0].Skew = skew
			c.Run(10 * sec)
			if err := c.nodes[0].health(); err == nil || !strings.Contains(err.Error(), "clock") {
				t.Errorf("its health is %v", err)
			}
			c.finish(800 * ms)
		})
	}
}

func TestAStationThatStartsWithAWrongClockCallsNoFreshReadingExpiredOrEarly(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, 8 * sec, -8 * sec, -time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newCluster(t, 1)
			n := c.nodes[0]
			n.kill()
			n.Skew = skew
			n.start()
			for range 200 {
				n.offer(c.reading(0, c.Millis()), c.reading(9, c.Millis()))
				c.Run(50 * ms)
				if n.health() == nil {
					t.Fatal("it says that it is healthy")
				}
			}
			if c.told[reading.Early]+c.told[reading.Expired]+c.told[reading.Late] > 0 {
				t.Errorf("senders were told %v", c.told)
			}
			n.want([]reading.Reading{c.reading(9, c.Millis()), c.reading(9, c.Millis()-100_000), c.reading(9, c.Millis()+4_000_000)}, reading.Saved, reading.Expired, reading.Early)
		})
	}
}
