package station

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAStationSaysNotYetOnlyOfALaterFrameThatItCanMake(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		c := newCluster(t, 1, withLaterGraces, func(f *city.File) { f.ArchiveDays = 1 })
		at, readings := c.Second(), c.someReadings(1)
		c.Run(10 * sec)
		c.nodes[0].want(readings, reading.SavedLater(1))
		for _, n := range c.nodes {
			if n.powerOff(); wiped {
				n.disk.Wipe()
			}
		}
		c.Run(60 * sec)
		for _, n := range c.nodes {
			n.start()
		}
		notYet, made := false, false
		c.Tap = func(_, _ string, m wire.Message) {
			if reply, ok := m.(*wire.FetchReply); ok {
				notYet = notYet || reply.NotYet
			}
		}
		for range 5000 {
			for _, n := range c.members(0) {
				if n.frames == nil { // It has no view yet.
					continue
				} else if _, has := n.laterSpeeds(at, 40); has {
					made = true
				} else {
					n.Do(func(now node.Now) { n.Receive(now, mergerName, &wire.FetchRequest{From: at, To: at, Delay: 40}) })
				}
			}
			c.Run(ms)
		}
		if notYet == wiped || made == wiped {
			t.Errorf("disks emptied: %v; not yet: %v; made: %v", wiped, notYet, made)
		}
	}
}

func TestStationsThatAreShortOfDiskShedNewReadingsAndKeepThoseThatAreNotArchived(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ArchiveDays, f.RetentionS = 1, 10 })
	at, n := c.Second(), c.nodes[0]
	n.want(c.someReadings(1), reading.Saved)
	setNearlyFull := func(is bool) {
		for _, n := range c.nodes {
			n.disk.SetNearlyFull(is)
		}
	}
	setNearlyFull(true)
	c.Run(5 * sec)
	n.want(c.someReadings(1), reading.Saved)
	c.Run(300 * sec)
	n.want(c.someReadings(1), reading.Shed)
	if !n.frames.Has(wire.Series{}, at) {
		t.Error("it has dropped a frame that is not archived")
	}
	setNearlyFull(false)
	c.Run(10 * sec)
	n.want(c.someReadings(1), reading.Saved)
}
