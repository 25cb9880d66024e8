package station

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// wantShedLater requires a share of every member's later frame of group 0.
func (c *cluster) wantShedLater(at, delay reading.Second, want reading.Share) {
	c.Helper()
	for _, n := range c.members(0) {
		read := n.frames.Read(wire.Series{Delay: delay}, at+delay, at+delay)
		if frames := read.Run(); len(frames) != 1 {
			c.Errorf("%s has no frame of the grace of %d s", n.Name, delay)
		} else if got := frame.Reopen(frames[0]).Shed; got != want {
			c.Errorf("%s says that %.3f was shed in the grace of %d s, want %.3f", n.Name, got.Fraction(), delay, want.Fraction())
		}
		read.Finish()
	}
}

func TestALaterFrameSaysWhatWasShedAndNotSavedAfterAll(t *testing.T) {
	t.Parallel()
	shed := func(n *testNode, readings []reading.Reading) { n.Do(func(now node.Now) { n.Shed(now, readings) }) }
	for name, test := range map[string]struct {
		then func(c *cluster, readings []reading.Reading)
		want reading.Share
	}{
		"dropped":                {func(*cluster, []reading.Reading) {}, reading.ShareOf(1, 4)},
		"saved by another route": {func(c *cluster, readings []reading.Reading) { c.members(0)[1].offer(readings...) }, 0},
		"shed again in the next grace": {func(c *cluster, readings []reading.Reading) {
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
			c := newCluster(t, 1, withLaterGraces)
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
			c.wantShedLater(at, 3, test.want)
			c.wantShedLater(at, 40, 0)
			for second := at; second < at+20 && name == "dropped"; second++ {
				if second != at+1 && c.missedBy(0, second) > 0 { // Readings that have just missed their seal count against the next second too.
					t.Errorf("the first frame of second %d is not fully observed", second-at)
				}
			}
		})
	}
}

// The first later frame is made before the readings come again, and is true of the answers whose cut-off is its own.
func TestWhatIsShedInOneGraceAndSavedInTheNextCountsAgainstTheFirstAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withLaterGraces)
	c.Run(3 * sec)
	c.runTo(100 * ms)
	at, readings, sender := c.Second(), c.someReadings(100), c.members(0)[0]
	c.Run(2 * sec)
	sender.Do(func(now node.Now) { sender.Shed(now, readings) })
	c.Run(10 * sec)
	sender.offer(readings...)
	c.Run(100 * sec)
	c.wantShedLater(at, 3, reading.ShareOf(1, 1))
	c.wantShedLater(at, 40, 0)
}

// The home cannot see what a borrower has saved. So what it calls shed is at least what was lost, and observed is a floor.
func TestWhatIsShedInALentCellIsNeverUnderstated(t *testing.T) {
	t.Parallel()
	for _, resent := range []bool{false, true} {
		c := newRing(t, 1, withLaterGraces)
		c.lend(c.city.CellsOf(0)[0], view.Transfer{To: 3, Slots: 0xffff})
		c.Run(8 * sec)
		at, readings, sender := c.Second(), c.lot(200, c.Millis()), c.nodes[4]
		c.Run(10 * sec)
		sender.Do(func(now node.Now) { sender.Shed(now, readings) })
		if c.Run(sec); resent {
			sender.offer(readings...)
		}
		c.Run(100 * sec)
		read := c.members(0)[0].frames.Read(wire.Series{Delay: 40}, at+40, at+40)
		if shed := frame.Reopen(read.Run()[0]).Shed; (shed == reading.Whole) == resent {
			t.Errorf("resent: %v, and the home says that %.3f was shed", resent, shed.Fraction())
		}
		read.Finish()
	}
}
