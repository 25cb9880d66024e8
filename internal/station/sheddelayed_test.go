package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// shedOf returns how many of a second's delayed readings a station's frames of group 0 say were shed.
func (n *testNode) shedOf(at reading.Second) (shed uint32) {
	for f := range n.storedFrames(at+1, n.cluster.Second()) {
		for _, aged := range f.ShedDelayed {
			for _, row := range aged.Refused {
				if f.Second-reading.Second(aged.Age) == at && row.IsShed() {
					shed += row.Readings
				}
			}
		}
	}
	return shed
}

// wantShedDelayed requires that of every member.
func (c *cluster) wantShedDelayed(at reading.Second, want uint32) {
	c.Helper()
	for _, n := range c.members(0) {
		if got := n.shedOf(at); got != want {
			c.Errorf("%s says that %d readings were shed, want %d", n.Name, got, want)
		}
	}
}

func TestAFrameSaysWhichDelayedReadingsWereShedAndNotSavedAfterAll(t *testing.T) {
	t.Parallel()
	shed := func(n *testNode, readings []reading.Reading) { n.Do(func(now node.Now) { n.Shed(now, readings) }) }
	for name, test := range map[string]struct {
		then func(c *cluster, readings []reading.Reading)
		want uint32
	}{
		"dropped":                {func(*cluster, []reading.Reading) {}, 100},
		"saved by another route": {func(c *cluster, readings []reading.Reading) { c.members(0)[1].offer(readings...) }, 0},
		"shed again": {func(c *cluster, readings []reading.Reading) {
			c.Run(10 * sec)
			shed(c.members(0)[0], readings)
		}, 100},
		"saved by the next writer": {func(c *cluster, readings []reading.Reading) {
			c.members(0)[0].kill()
			c.members(0)[1].offer(readings...)
			c.Run(5 * sec)
			c.nodes[0].start()
		}, 0},
		"the writer restarts": {func(c *cluster, _ []reading.Reading) {
			writer := c.members(0)[0]
			writer.kill()
			writer.start()
		}, 100},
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
	c.wantShedDelayed(at, 100)
	sender.offer(readings...)
	c.Run(100 * sec)
	c.wantShedDelayed(at, 100)
}

func TestABacklogThatIsShedAgainAndAgainAndThenSavedDoesNotCountAsShed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(f *city.File) { f.LateS = 300 })
	at, readings, sender := c.Second(), c.someReadings(100), c.members(0)[1]
	c.Run(100 * sec)
	for range 15 {
		sender.Do(func(now node.Now) { sender.Shed(now, readings) })
		c.Run(sec)
	}
	sender.offer(readings...)
	c.Run(20 * sec)
	c.wantShedDelayed(at, 0)
}

func TestWhatIsShedInALentCellCountsAtItsHome(t *testing.T) {
	t.Parallel()
	for _, resent := range []bool{false, true} {
		c := newRing(t, 1, withLate)
		c.lend(c.city.CellsOf(0)[0], view.Transfer{To: 3, Slots: 0xffff})
		c.Run(8 * sec)
		at, readings, sender := c.Second(), c.lot(200, c.Millis()), c.nodes[4]
		c.Run(10 * sec)
		sender.Do(func(now node.Now) { sender.Shed(now, readings) })
		c.Run(sec)
		if resent {
			sender.offer(readings...)
		}
		c.Run(100 * sec)
		if shed := c.members(0)[0].shedOf(at); resent && shed != 0 || !resent && shed != 200 {
			t.Errorf("resent: %v, and the home says that %d readings were shed", resent, shed)
		}
	}
}

// If each lot were logged, shedding would fill the uplink that it is to spare.
func TestASecondIsWrittenOffOnceIfAnUplinkHasNoRoomForItsLots(t *testing.T) {
	t.Parallel()
	for _, narrow := range []string{"router", "writer"} {
		c := newCluster(t, 1, withLate)
		c.Run(3 * sec)
		c.runTo(100 * ms)
		at, readings, writer, sender := c.Second(), c.someReadings(2000), c.members(0)[0], c.others(c.members(0)...)[0]
		map[string]*testNode{"router": sender, "writer": writer}[narrow].meter.Usage = func(node.Now) node.Usage { return node.Usage{UplinkLimit: 500} }
		c.Run(2 * sec)
		for some := range slices.Chunk(readings, 100) {
			sender.Do(func(now node.Now) { sender.Shed(now, some) })
			c.Run(sec / 2)
		}
		c.Run(20 * sec)
		writtenOff := 0
		for f := range writer.storedFrames(at+1, c.Second()) {
			for _, aged := range f.ShedDelayed {
				if f.Second-reading.Second(aged.Age) == at && aged.Share == reading.Whole {
					writtenOff++
				}
			}
		}
		if placed := writer.shedOf(at); writtenOff != 1 || placed == 0 || placed > 500 {
			t.Errorf("with a narrow %s the second is written off %d times, and %d readings are counted by cell", narrow, writtenOff, placed)
		}
	}
}

func TestOnFullCoresASecondIsWrittenOffOnlyIfManyOfItsReadingsAreShed(t *testing.T) {
	t.Parallel()
	for shed, want := range map[int]bool{100: false, 2000: true} {
		c := newCluster(t, 1, withLate)
		c.Run(3 * sec)
		at, readings, writer, sender := c.Second(), c.someReadings(shed), c.members(0)[0], c.others(c.members(0)...)[0]
		sender.admission.IdleTime = func() time.Duration { return 0 }
		c.Every(loadTick, func() { sender.Do(func(now node.Now) { sender.admission.NoteDelay(now, 100*ms) }) })
		c.Run(8 * sec)
		sender.Do(func(now node.Now) { sender.Shed(now, readings) })
		c.Run(20 * sec)
		writtenOff := false
		for f := range writer.storedFrames(at+1, c.Second()) {
			for _, aged := range f.ShedDelayed {
				writtenOff = writtenOff || f.Second-reading.Second(aged.Age) == at && aged.Share == reading.Whole
			}
		}
		if placed := writer.shedOf(at); writtenOff != want || !want && int(placed) != shed {
			t.Errorf("of %d readings %d are counted by cell, and the second is written off: %v", shed, placed, writtenOff)
		}
	}
}
