package station

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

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
