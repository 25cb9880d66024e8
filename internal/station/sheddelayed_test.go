package station

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// shedOf returns what a station's frames of group 0 say was shed of a second's delayed readings.
func (n *testNode) shedOf(at reading.Second) (shed reading.Share) {
	for f := range n.storedFrames(at+1, n.cluster.Second()) {
		for _, aged := range f.ShedDelayed {
			if f.Second-reading.Second(aged.Age) == at {
				shed += aged.Share
			}
		}
	}
	return shed
}

// wantShedDelayed requires that of every member.
func (c *cluster) wantShedDelayed(at reading.Second, want reading.Share) {
	c.Helper()
	for _, n := range c.members(0) {
		if got := n.shedOf(at); got != want {
			c.Errorf("%s says that %.3f was shed, want %.3f", n.Name, got.Fraction(), want.Fraction())
		}
	}
}

func TestAFrameSaysWhichDelayedReadingsWereShedAndNotSavedAfterAll(t *testing.T) {
	t.Parallel()
	shed := func(n *testNode, readings []reading.Reading) { n.Do(func(now node.Now) { n.Shed(now, readings) }) }
	for name, test := range map[string]struct {
		then func(c *cluster, readings []reading.Reading)
		want reading.Share
	}{
		"dropped":                {func(*cluster, []reading.Reading) {}, reading.ShareOf(1, 4)},
		"saved by another route": {func(c *cluster, readings []reading.Reading) { c.members(0)[1].offer(readings...) }, 0},
		"shed again": {func(c *cluster, readings []reading.Reading) {
			c.Run(10 * sec)
			shed(c.members(0)[0], readings)
		}, reading.ShareOf(1, 4)},
		"the writer restarts": {func(c *cluster, _ []reading.Reading) {
			writer := c.members(0)[0]
			writer.kill()
			writer.start()
		}, reading.ShareOf(1, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, withLate)
			c.Run(3 * sec)
			c.runTo(100 * ms)
			at, readings, sender := c.Second(), c.someReadings(400), c.others(c.members(0)...)[0]
			sender.offer(readings[:100]...)
			c.Run(2 * sec)
			sender.offer(slices.Concat(readings[:300], readings[200:300])...) // Repeats count once.
			shed(sender, readings[300:])
			c.Run(sec)
			test.then(c, readings[300:])
			c.Run(100 * sec)
			c.wantShedDelayed(at, test.want)
			for second := at; second < at+20 && name == "dropped"; second++ {
				if second != at+1 && c.missedBy(0, second) > 0 { // Readings that have just missed their seal count against the next second too.
					t.Errorf("the frame of second %d is not fully observed", second-at)
				}
			}
		})
	}
}

// The frame that says so is sealed before the readings come again, and is true of the answers whose cut-off is its own.
func TestWhatIsShedAndSavedMuchLaterStaysShed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withLate)
	c.Run(3 * sec)
	c.runTo(100 * ms)
	at, readings, sender := c.Second(), c.someReadings(100), c.members(0)[0]
	c.Run(2 * sec)
	sender.Do(func(now node.Now) { sender.Shed(now, readings) })
	c.Run(10 * sec)
	c.wantShedDelayed(at, reading.Whole)
	sender.offer(readings...)
	c.Run(100 * sec)
	c.wantShedDelayed(at, reading.Whole)
}

// The home does not count what a borrower has saved. So what it calls shed is at least what was lost, and observed is a floor.
func TestWhatIsShedInALentCellIsNeverUnderstated(t *testing.T) {
	t.Parallel()
	for _, resent := range []bool{false, true} {
		c := newRing(t, 1, withLate)
		c.lend(c.city.CellsOf(0)[0], view.Transfer{To: 3, Slots: 0xffff})
		c.Run(8 * sec)
		at, readings, sender := c.Second(), c.lot(200, c.Millis()), c.nodes[4]
		c.Run(10 * sec)
		sender.Do(func(now node.Now) { sender.Shed(now, readings) })
		if c.Run(sec); resent {
			sender.offer(readings...)
		}
		c.Run(100 * sec)
		if shed := c.members(0)[0].shedOf(at); (shed == reading.Whole) == resent {
			t.Errorf("resent: %v, and the home says that %.3f was shed", resent, shed.Fraction())
		}
	}
}
