package epochs_test

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
)

const week = 7 * 24 * time.Hour

func keepAWeek(f *city.File) { f.RetentionS = int(week.Seconds()) }

// crashLoop has some stations die and start again for a while, and returns by how many bytes the store's largest row grows.
func (c *cluster) crashLoop(total, up, down time.Duration, stations ...*station) (growth int) {
	largestRow := func() (size int) {
		for _, value := range c.store.Rows {
			size = max(size, len(value))
		}
		return size
	}
	before := largestRow()
	for end := c.Elapsed() + total; c.Elapsed() < end; c.Run(up) {
		powerOff(stations...)
		c.Run(down)
		start(stations...)
	}
	return largestRow() - before
}

func (c *cluster) countEpochs() (n int) {
	for _, st := range c.city.Stations {
		n += len(c.row(st.ID).Epochs)
	}
	return n
}

func TestAStationThatKeepsDyingStopsAddingEpochs(t *testing.T) {
	for _, loop := range []struct{ up, down time.Duration }{{2 * s, 0}, {20 * s, 6 * s}} {
		c := newCluster(t, 3, keepAWeek)
		from, st := c.Second(), c.stations[2]
		c.crashLoop(80*max(5*s, loop.up+loop.down), loop.up, loop.down, st)
		epochs := c.countEpochs()
		if growth := c.crashLoop(20*(loop.up+loop.down), loop.up, loop.down, st); growth > 100 {
			t.Errorf("with %v up and %v down, a row still grows by %d bytes", loop.up, loop.down, growth)
		}
		if added := c.countEpochs() - epochs; added > 0 {
			t.Errorf("with %v up and %v down, %d more epochs are added", loop.up, loop.down, added)
		}
		c.await(90*s-loop.up, "its return", c.settled)
		c.wantNoGap(from)
	}
}

func TestARowFitsTheStoreAfterAWeekOfRestarts(t *testing.T) {
	const rowBytes = 5 << 18 // in an outside etcd
	for _, loop := range []struct {
		stations int
		up       time.Duration
	}{{1, time.Minute}, {2, 10 * s}} {
		c := newCluster(t, 3, keepAWeek)
		c.crashLoop(70*loop.up, loop.up, 0, c.stations[:loop.stations]...)
		if size := c.crashLoop(10*loop.up, loop.up, 0, c.stations[:loop.stations]...) * int(week/loop.up/10); size > rowBytes {
			t.Errorf("if %d stations restart every %v, a row grows to %d bytes", loop.stations, loop.up, size)
		}
	}
}

func TestARowReachesANarrowUplinkAfterAWeekOfRestarts(t *testing.T) {
	known.Bug(t, "days-of-restarts-outgrow-a-row")
	const up, bytesPerSecond = 10 * s, 2_000_000 / 8
	c := newCluster(t, 3, keepAWeek)
	size := func() int { encoded, _ := cbor.Marshal(c.row(0)); return len(encoded) }
	before := size()
	c.crashLoop(10*up, up, 0, c.stations[:2]...)
	if sent := (size() - before) * int(week/up/10); sent > bytesPerSecond*int(up/s) {
		t.Errorf("each restart sends a station %d bytes", sent)
	}
}
