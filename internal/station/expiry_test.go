package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestVehiclesLeaveTheDiskOfADrainedStation(t *testing.T) {
	long.Only(t, "it simulates over ten minutes")
	t.Parallel()
	c := newCluster(t, 1, withLate)
	readings := c.someReadings(1)
	readings[0].Vehicle = 0x1122334455667788
	c.nodes[0].want(readings, reading.Saved)
	c.Run(5 * sec)
	c.ask(control.Request{Drain: &c.members(0)[1].Name})
	c.Run(10 * time.Minute)
	if got := c.timesOnDisk(readings[0].Vehicle); got != 0 {
		t.Errorf("%d stations have the vehicle", got)
	}
}

func TestVehiclesLeaveTheDiskOfAGuestInAClusterThatIsOlderThanItsRetention(t *testing.T) {
	long.Only(t, "it simulates over ten minutes")
	t.Parallel()
	c := newCluster(t, 1, withLate, func(f *city.File) { f.RetentionS = 400 })
	c.Run(11 * time.Minute)
	away := c.members(0)[2]
	number := c.row(0).Epochs[len(c.row(0).Epochs)-1].Number
	away.kill()
	first := c.awaitEpoch(0, number+1)
	c.Run(time.Duration(first+1-c.Second()) * sec)
	readings := c.someReadings(1)
	readings[0].Vehicle = 0x1122334455667788
	c.nodes[0].want(readings, reading.Saved)
	away.start()
	c.Run(70*sec + 4*time.Minute)
	if got := c.timesOnDisk(readings[0].Vehicle); got != 0 {
		t.Errorf("%d stations have the vehicle", got)
	}
}

func TestSavedReadingsGetTheirFrameWhenADrainedPairReturnsAfterTheHorizon(t *testing.T) {
	long.Only(t, "it simulates over ten minutes")
	t.Parallel()
	for seed := range uint64(6) {
		c := newCluster(t, seed, func(f *city.File) { f.LaterGracesMS, f.ResendHorizonS = []int{5500}, 30 })
		at, readings := c.Second(), c.someReadings(1)
		c.Run(2 * sec)
		c.nodes[0].want(readings, savedDelayed)
		pair := c.members(0)[:2]
		for _, n := range pair {
			n.Pause()
		}
		c.Run(time.Minute)
		for _, n := range pair {
			c.ask(control.Request{Drain: &n.Name})
		}
		for _, n := range pair {
			c.Run(time.Minute)
			n.Resume()
		}
		c.Run(3 * time.Minute)
		c.wantDelayed(at, 0)
	}
}

func TestSavedReadingsGetTheirFrameThoughAllClocksLeapAheadForAWhile(t *testing.T) {
	long.Only(t, "it simulates over ten minutes")
	t.Parallel()
	c := newCluster(t, 1, withLate, func(f *city.File) { f.RetentionS = 400 })
	c.Run(10 * time.Minute)
	at, readings := c.Second(), c.someReadings(2)
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings, reading.Saved, savedDelayed)
	for _, skew := range []time.Duration{2 * time.Hour, 0} {
		c.Host(coordinatorName).Skew = skew
		for _, n := range c.nodes {
			n.powerOff()
			n.Skew = skew
			n.start()
		}
		c.Run(3 * time.Minute)
	}
	for _, n := range c.members(0) {
		if !n.frames.Has(n.findGroup(0).series(0), at) {
			t.Errorf("%s has lost the first frame", n.Name)
		}
	}
	c.wantDelayed(at, 1)
}

func TestSavedReadingsGetTheirFrameAfterAStopThatOutlastsTheRetention(t *testing.T) {
	c := newCluster(t, 1, withLate, func(f *city.File) { f.RetentionS = 120 })
	c.Run(time.Minute)
	at, readings := c.Second(), c.someReadings(2)
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings, reading.Saved, savedDelayed)
	for _, n := range c.nodes {
		n.powerOff()
	}
	c.Run(6 * time.Minute)
	for _, n := range c.nodes {
		n.start()
	}
	c.awaitHealth(time.Minute)
	c.Run(60 * sec)
	c.wantDelayed(at, 1)
}
