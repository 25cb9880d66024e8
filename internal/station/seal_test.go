package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// drivePromptly starts traffic of which nothing is still on its way in the last round before a seal.
func (c *cluster) drivePromptly(receiver int) {
	c.Every(47*ms, func() {
		if !c.stopped {
			c.nodes[receiver].offer(c.newVehicle(0, c.Millis()), c.newVehicle(9, c.Millis()))
		}
	})
}

func TestFramesDoNotWaitForDisksWhenReadingsArePrompt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for _, s := range c.nodes {
		s.WorkTime = 90 * ms
	}
	c.drivePromptly(3)
	sent := c.countMessages()
	c.Run(6 * sec)
	c.finish(503 * ms)
	if sent["*wire.ConfirmFrame"] == 0 {
		t.Error("no speculative frame was confirmed")
	}
}

func TestASealWaitsForASilentRouterButNotForOneWhoseTrafficHasEnded(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		c, ended := newRing(t, 1), false
		c.Every(10*ms, func() {
			if !ended {
				c.nodes[4].offer(c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis()))
			}
		})
		c.Run(5 * sec)
		c.runTo(995 * ms)
		ended = true
		empty := c.Second() + 1
		c.Run(sec)
		if cutOff {
			c.Impair(sim.Across("station-0", "station-4"), sim.Conditions{Loses: 1})
		}
		c.Run(555 * ms)
		if _, delivered := c.deliveredAt[groupSecond{0, empty}]; delivered == cutOff {
			t.Errorf("with the router cut off %v, the frame is delivered %v after 550 ms", cutOff, delivered)
		}
	}
}

func TestAFrameWaitsForASilentBackupsSwitchButNotForASilentSpare(t *testing.T) {
	t.Parallel()
	checkSilentMembers(t, 2*sec)
}

func TestAFrameDoesNotWaitForASilentBackup(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-frame-waits-for-the-backup")
	checkSilentMembers(t, 503*ms)
}

func checkSilentMembers(t *testing.T, withoutTheBackup time.Duration) {
	for silent, within := range map[string]time.Duration{"station-1": withoutTheBackup, "station-2": 503 * ms} {
		c := newRing(t, 1)
		for _, s := range c.nodes {
			s.WorkTime = 90 * ms
		}
		c.drivePromptly(3)
		c.Run(2*sec + 440*ms)
		last := c.Second() - 1
		c.Impair(sim.Across("station-0", silent), sim.Conditions{Loses: 1})
		c.Run(within - 440*ms)
		if c.deliveredAt[groupSecond{0, last}] == 0 {
			t.Errorf("with %s silent, the frame takes over %v", silent, within)
		}
	}
}

func TestFramesDoNotWaitForADiskAtTheSealWhenSomeReadingsAreSlow(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for _, s := range c.nodes {
		s.WorkTime = 20 * ms
	}
	c.Every(20*ms, func() {
		if !c.stopped {
			c.nodes[3].offer(c.newVehicle(0, max(c.first.Millis(), c.Millis()-440)))
		}
	})
	c.Run(6 * sec)
	c.finish(505 * ms)
}

func TestOneSyncServesTheClosingCommitsOfAStationAndOfTheWriterThatItBacks(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for _, s := range c.nodes {
		s.WorkTime = 20 * ms
	}
	c.Every(20*ms, func() {
		for i, n := range c.nodes {
			if !c.stopped {
				n.offer(c.newVehicle(grid.Cell(3*i), max(c.first.Millis(), c.Millis()-440)))
			}
		}
	})
	c.Run(2 * sec) // They learn in the first second that there are closing commits.
	from := c.Second() - 1
	c.Run(4 * sec)
	last := c.stop()
	c.mustHaveSavedAll()
	c.audit(last)
	c.first = from
	c.mustBePrompt(last, 505*ms)
}

func TestAReadingThatComesAfterTheSpeculativeFrameIsInTheFrame(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{300 * ms, 455 * ms, 490 * ms} {
		c := newRing(t, 1)
		c.drivePromptly(3)
		c.Run(2*sec + phase)
		own, forwarded := c.nodes[0].offer(c.newVehicle(0, c.Millis()-1000)), c.nodes[0].offer(c.newVehicle(9, c.Millis()-1000))
		c.Run(sec)
		expect(t, own, reading.Saved)
		expect(t, forwarded, reading.Saved)
		c.audit(c.stop())
	}
}

func TestAChangeOfWriterAfterTheSpeculativeFrameMakesNoReadingLate(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*cluster, time.Duration){
		"deposed": func(c *cluster, phase time.Duration) { c.depose(phase) },
		"killed":  func(c *cluster, phase time.Duration) { c.Run(2*sec + phase); c.nodes[0].kill() },
		"silent":  func(c *cluster, phase time.Duration) { c.Run(2*sec + phase); c.nodes[0].isolate() },
	}
	for name, lose := range losses {
		for _, phase := range []time.Duration{280 * ms, 350 * ms, 440 * ms} {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				c := newRing(t, 1)
				c.drivePromptly(3)
				lose(c, phase)
				atMember, elsewhere := c.nodes[1].offer(c.newVehicle(0, c.Millis()-1000)), c.nodes[3].offer(c.newVehicle(0, c.Millis()-1000))
				c.Run(2 * sec)
				c.nodes[0].rejoin()
				expect(t, atMember, reading.Saved)
				expect(t, elsewhere, reading.Saved)
				c.audit(c.stop())
			})
		}
	}
}

func TestFramesDoNotWaitForDisksOverSlowLinks(t *testing.T) {
	t.Parallel()
	checkSlowLinks(t, 593*ms) // the seal takes a round trip, and the merger is 30 ms away
}

func checkSlowLinks(t *testing.T, within time.Duration) {
	c := newRing(t, 1)
	for _, s := range c.nodes {
		s.WorkTime = 60 * ms
	}
	c.Impair(sim.Everywhere, sim.Conditions{Delay: 30 * ms})
	c.Run(6 * sec)
	c.mustHaveBeenPrompt(within)
}

func TestAChangeOfWriterInTheLastRoundLosesNoSlowReading(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Every(20*ms, func() { c.nodes[3].offer(c.newVehicle(0, c.Millis()-400)) })
	c.Run(2*sec + 280*ms)
	c.nodes[0].kill()
	c.Run(100 * ms)
	got := c.nodes[1].offer(c.newVehicle(0, c.Millis()-1000))
	c.Run(sec)
	expect(t, got, reading.Saved)
}

// A group with no readings has touched no second, and could transfer its slots from one that is about to be sealed.
func TestALoanJustBeforeTheSealMakesNoReadingLate(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Impair(sim.Everywhere, sim.Conditions{Delay: 10 * ms})
	c.Run(2*sec + 420*ms)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.Run(25 * ms)
	got := c.nodes[0].offer(c.newVehicle(0, c.Millis()-1000))
	c.Run(2 * sec)
	expect(t, got, reading.Saved)
	c.audit(c.stop())
}

// depose replaces the writer of group 0 at an offset into a second. The old one cannot know.
func (c *cluster) depose(phase time.Duration) (old *testNode) {
	c.Run(2*sec + phase)
	old = c.nodes[0]
	old.isolate()
	for _, n := range c.nodes[1:] {
		n.Do(func(now node.Now) { n.Lost(now, old.Name) })
	}
	c.Run(25 * ms)
	if old.findGroup(0).newestWriter() == nil || c.nodes[1].findGroup(0).newestWriter() == nil {
		c.Fatal("there are not two writers")
	}
	return old
}

// The merger fails the test if a second gets two frames, and the audit if a frame does not fit the statuses or the loans.
func TestANewWriterChangesNoFrameThatWasDelivered(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*cluster){
		"by a reading": func(c *cluster) { c.nodes[1].offer(c.newVehicle(0, c.Millis()-1000)) },
		"by lending":   func(c *cluster) { c.lend(0, view.Transfer{To: 3, Slots: 0xffff}) },
		"by borrowing": func(c *cluster) { c.lend(9, view.Transfer{To: 0, Slots: 0xffff}) },
	} {
		for _, phase := range []time.Duration{280 * ms, 460 * ms, 501 * ms, 502 * ms, 504 * ms} {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				c := newRing(t, 1)
				c.drivePromptly(3)
				old := c.depose(phase)
				change(c)
				c.Run(2 * sec)
				old.rejoin()
				c.audit(c.stop())
			})
		}
	}
}

func TestNoSealOvertakesAReadingThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(2 * sec)
	c.runTo(100 * ms)
	// The others fall silent, and readings of the next second fill what may be in flight.
	heal := c.Impair(sim.To(c.nodes[0].Name), sim.Conditions{Delay: 500 * ms})
	filling := make([]reading.Reading, 60_000)
	for i := range filling {
		filling[i] = c.newVehicle(c.city.CellsOf(0)[0], c.Millis())
	}
	c.nodes[0].offer(filling...)
	c.Run(ms)
	r := c.newVehicle(c.city.CellsOf(0)[0], c.Millis()-1000)
	told := c.nodes[0].offer(r)
	c.runTo(600 * ms)
	heal()
	c.Run(4 * sec)
	expect(t, told, reading.Saved)
}
