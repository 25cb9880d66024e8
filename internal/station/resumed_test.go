package station

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
)

func withLongGrace(f *city.File) { f.GraceMS = 40_000 }

// Each lot is first sent after the stops, but for one that was saved before them.
func TestNoStopEndsALongFirstGrace(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*cluster){
		"a power cut":         func(c *cluster) { c.powerCut() },
		"with a disk emptied": func(c *cluster) { c.powerCut(c.nodes[c.Random.IntN(3)]) },
		"twice":               func(c *cluster) { c.powerCut(); c.Run(c.Between(0, 10*sec)); c.powerCut() },
		"during a hand-over": func(c *cluster) {
			c.nodes[2].kill()
			c.nodes[2].start()
			c.Run(c.Between(2*sec, 10*sec))
			c.powerCut()
		},
		"of the pair, whose seconds are in doubt for a while": func(c *cluster) {
			c.nodes[0].powerOff()
			c.nodes[1].powerOff()
			c.Run(22 * sec)
			c.nodes[0].start()
			c.nodes[1].start()
		},
	} {
		for seed := range long.Choose[uint64](2, 20) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := newRing(t, seed, withLongGrace)
				c.Run(c.Between(0, 50*sec))
				saved, from := c.someReadings(1), c.Millis()
				c.nodes[0].want(saved, reading.Saved)
				stop(c)
				c.Run(12 * sec)
				for at := from; at < c.Millis(); at += 1000 {
					saved = append(saved, c.newVehicle(0, at))
				}
				c.nodes[3].wantSaved(saved)
				c.awaitHealth(45 * sec)
				c.Run(45 * sec)
				c.auditSaved(0, saved[len(saved)-1].Second())
				c.nodes[4].wantSaved(saved[len(saved)-5:])
			})
		}
	}
}

func TestTheSecondsOfAStopAreUnobservedThoughTheyStayOpen(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLongGrace)
	stopped := c.Second()
	c.stopAll(2 * sec)
	c.Run(45 * sec)
	c.mustNotHaveObserved(0, stopped, stopped+2)
}

func TestAResendIsSettledAfterDisksAreEmptiedInTurnBesideAResumedEpoch(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		c := newRing(t, 1, withLongGrace, func(f *city.File) { f.ResendHorizonS = 200 })
		saved := c.someReadings(1)
		c.nodes[0].want(saved, reading.Saved)
		c.Run(45 * sec)
		c.powerCut(c.nodes[first])
		c.awaitHealth(20 * sec)
		for _, next := range []int{(first + 1) % 3, (first + 2) % 3} {
			c.nodes[next].startEmpty()
			c.awaitHealth(90 * sec)
		}
		c.nodes[3].wantSaved(saved)
		c.auditSaved(0, saved[0].Second())
	}
}

func TestAMemberThatRestartsBesideAResumedEpochIsHealthyAfterOneGrace(t *testing.T) {
	t.Parallel()
	for restarted := range 3 {
		c := newRing(t, 1, withLongGrace)
		c.powerCut()
		c.awaitHealth(20 * sec)
		c.Run(3 * sec)
		saved := c.someReadings(1)
		c.nodes[0].want(saved, reading.Saved)
		c.nodes[restarted].startEmpty()
		c.awaitHealth(50 * sec)
		c.nodes[3].wantSaved(saved)
		c.auditSaved(0, saved[0].Second())
	}
}

// The writer goes on raising its mark alone. Its log is then no evidence, and yet the newest.
func TestNoSecondIsInTwoEpochsAfterAWriterOutlivesItsPartnersAndIsRestored(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := newRing(t, seed, withLongGrace)
		c.Run(c.Between(5*sec, 6*sec))
		for _, n := range c.nodes[1:] {
			n.kill()
		}
		c.Run(3 * sec)
		c.nodes[0].kill()
		c.nodes[0].markRestored()
		c.nodes[0].start()
		c.Run(6 * sec)
		for _, n := range c.nodes[1:] {
			n.start()
		}
		first := c.awaitEpoch(0, 2)
		c.Run(5 * sec)
		var saved []reading.Reading
		for at := first; at < first+3; at++ {
			for _, n := range c.nodes {
				saved = append(saved, c.newVehicle(0, at.Millis()))
				n.wantSaved(saved[len(saved)-1:])
			}
		}
		c.Run(45 * sec)
		c.auditSaved(0, saved[len(saved)-1].Second())
	}
}

func TestAReadingWhoseLongFirstGraceABanHasEndedIsCalledLate(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLongGrace)
	waiting := c.someReadings(1)
	c.nodes[2].powerOff()
	c.ask(control.Request{Ban: &control.Ban{Node: c.nodes[2].Name}})
	c.Run(15 * sec)
	c.nodes[3].want(waiting, reading.Unknown)
	c.Run(30 * sec) // to the end of its grace
	c.nodes[3].want(waiting, reading.Late)
	c.nodes[3].wantSaved(c.someReadings(1))
}

func TestAQuickRestartShortensALaterGraceByThreeSecondsAtMost(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.LateS = 10 })
	c.Run(15 * sec)
	c.powerCut()
	c.awaitEpoch(0, 2)
	fourSecondsLeft := c.newVehicle(0, c.Millis()-6500)
	c.nodes[0].want([]reading.Reading{fourSecondsLeft}, savedDelayed)
}

func (n *testNode) wantSaved(readings []reading.Reading) {
	n.cluster.Helper()
	n.want(readings, slices.Repeat([]reading.Status{reading.Saved}, len(readings))...)
}

// An epoch that was resumed after the first ban would be left with one disk.
func TestTwoBansInALongFirstGraceLoseNoSavedReading(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLongGrace)
	saved := c.someReadings(1)
	c.nodes[3].wantSaved(saved)
	for _, n := range []*testNode{c.nodes[2], c.nodes[1]} {
		n.powerOff()
		c.ask(control.Request{Ban: &control.Ban{Node: n.Name}})
		c.Run(9 * sec)
	}
	c.Run(60 * sec)
	c.auditSaved(0, saved[len(saved)-1].Second())
}

func TestABanDoesNotEndALongFirstGrace(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-close-without-resumption-ends-a-grace")
	c := newRing(t, 1, withLongGrace)
	waiting := c.someReadings(1)
	c.nodes[2].powerOff()
	c.ask(control.Request{Ban: &control.Ban{Node: c.nodes[2].Name}})
	c.Run(15 * sec)
	c.nodes[3].wantSaved(waiting)
}

func TestAQuickRestartDoesNotShortenALaterGrace(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-close-without-resumption-ends-a-grace")
	c := newRing(t, 1, func(f *city.File) { f.LateS = 10 })
	c.Run(15 * sec)
	c.powerCut()
	c.awaitEpoch(0, 2)
	aSecondLeft := c.newVehicle(0, c.Millis()-9500)
	c.nodes[0].want([]reading.Reading{aSecondLeft}, savedDelayed)
}
