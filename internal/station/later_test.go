package station

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

func withLaterGraces(f *city.File) { f.LaterGracesMS, f.ResendHorizonS = []int{3500, 40_500}, 30 }

// timesOnDisk counts the stations whose files have a vehicle's id.
func (c *cluster) timesOnDisk(vehicle uint64) (stations int) {
	for _, n := range c.nodes {
		found := false
		for _, files := range n.disk.Snapshot() {
			for _, b := range files {
				found = found || bytes.Contains(b, binary.LittleEndian.AppendUint64(nil, vehicle))
			}
		}
		if found {
			stations++
		}
	}
	return stations
}

// laterSpeeds returns those in a station's frame of a later grace of group 0, and false if it has none.
func (n *testNode) laterSpeeds(at, delay reading.Second) (speeds []reading.Speed, ok bool) {
	read := n.frames.Read(wire.Series{Delay: delay}, at+delay, at+delay)
	defer read.Finish()
	frames := read.Run()
	for _, encoded := range frames {
		for _, share := range frame.Reopen(encoded).Shares {
			speeds = append(speeds, share.Speeds...)
		}
	}
	return speeds, len(frames) == 1
}

func (c *cluster) wantLater(at, delay reading.Second, want ...reading.Speed) {
	c.Helper()
	for _, n := range c.members(0) {
		if got, ok := n.laterSpeeds(at, delay); !ok || !slices.Equal(got, want) {
			c.Errorf("%s has %v in the grace of %d s (a frame: %v), want %v", n.Name, got, delay, ok, want)
		}
	}
}

// someReadings returns readings of the present second, whose speeds count from 0.
func (c *cluster) someReadings(n int) (readings []reading.Reading) {
	for speed := range reading.Speed(n) {
		r := c.reading(0, c.Millis())
		r.Speed = speed
		readings = append(readings, r)
	}
	return readings
}

func TestTheEarliestCopyStandsThoughEveryDiskIsEmptiedBetweenTheGraces(t *testing.T) {
	c := newCluster(t, 1, withLaterGraces)
	members, at, readings := c.members(0), c.Second(), c.someReadings(4)
	sender := c.others(members...)[0]
	sender.want(readings[:1], reading.Saved)
	c.Run(2 * sec)
	sender.want(readings[:2], reading.SavedLater(0), reading.SavedLater(0))
	c.Run(3 * sec)
	sender.want(readings[2:3], reading.SavedLater(1))
	for _, n := range members {
		n.kill()
		n.disk.Wipe()
		n.start()
		c.awaitHealth(15 * sec)
	}
	faster := readings[2]
	faster.Speed = 99
	sender.want([]reading.Reading{readings[0], readings[1], faster}, reading.SavedLater(1), reading.SavedLater(1), reading.SavedLater(1))
	c.Run(time.Duration(at+44-c.Second()) * sec)
	sender.want(readings, reading.Saved, reading.SavedLater(0), reading.SavedLater(1), reading.Late)
	c.wantLater(at, 3, 1)
	c.wantLater(at, 40, 2)
}

func TestAStationThatWasCutOffHandsOnWhatNobodySendsAgain(t *testing.T) {
	c := newCluster(t, 1, withLaterGraces)
	home, at, readings := c.nodes[0], c.Second(), c.someReadings(300)
	heal := c.Impair(sim.Around(home.Name), sim.Conditions{Cut: true})
	for range 3 {
		home.want(readings, slices.Repeat([]reading.Status{reading.Unknown}, len(readings))...)
	}
	if kept := home.router.Kept(); kept != len(readings) {
		t.Errorf("it keeps %d readings", kept)
	}
	heal()
	c.Run(time.Duration(at+44-c.Second()) * sec)
	if speeds, _ := home.laterSpeeds(at, 40); len(speeds) != len(readings) || home.router.Kept() > 0 {
		t.Errorf("%d readings are saved, and %d still kept", len(speeds), home.router.Kept())
	}
}

func TestVehiclesLeaveTheDisksAndSecondsLeaveMemoryAfterTheHorizon(t *testing.T) {
	c := newCluster(t, 1, withLaterGraces)
	readings := c.someReadings(2)
	readings[0].Vehicle, readings[1].Vehicle = 0x1122334455667788, 0x2233445566778899
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings[1:], reading.SavedLater(1))
	for _, want := range []struct {
		after    time.Duration
		stations int
	}{{55 * sec, 3}, {2 * time.Minute, 0}} {
		c.Run(want.after)
		for i, r := range readings {
			if got := c.timesOnDisk(r.Vehicle); got != want.stations {
				t.Errorf("at %v, %d stations have vehicle %d", c.Elapsed(), got, i)
			}
		}
	}
	if held, most := len(c.nodes[0].findGroup(0).past.seconds), int(c.city.Schedule.Horizon())+2*arrivalsMargin; held > most {
		t.Errorf("the writer knows %d seconds", held)
	}
}

func TestSavedReadingsGetTheirFrameAfterAStopThatOutlastsTheHorizon(t *testing.T) {
	c := newCluster(t, 1, withLaterGraces)
	at, readings := c.Second(), c.someReadings(2)
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings, reading.SavedLater(1), reading.SavedLater(1))
	pair := c.members(0)[:2]
	for _, n := range pair {
		n.powerOff()
	}
	c.Run(6 * time.Minute)
	for _, n := range pair {
		n.start()
	}
	c.awaitHealth(time.Minute)
	c.Run(30 * sec)
	c.wantLater(at, 40, 1)
}

func TestAWriterNapsButNeverAcrossACommitOrASeal(t *testing.T) {
	c := newCluster(t, 1, withLaterGraces)
	members := c.members(0)
	writer, supplier := members[0], c.others(members...)[0]
	naps := 0
	writer.Nap = func(until time.Duration) {
		if until > 0 {
			naps++
		}
		if until > min(writer.schedule.CommitAt, writer.schedule.SealAt) {
			t.Errorf("at %v it naps across a step of the schedule", c.Elapsed())
		}
	}
	c.Every(40*ms, func() {
		for _, n := range []*testNode{supplier, members[1]} {
			n.offer(c.reading(0, c.Millis()-5000), c.reading(0, c.Millis()-300))
		}
	})
	if c.Run(10 * sec); naps < 20 || c.told[reading.Unknown] > 0 {
		t.Errorf("it napped %d times, and senders were told %v", naps, c.told)
	}
}

func TestOnlyTheSpareIsSentArrivalsAndAllMembersHaveThem(t *testing.T) {
	c := newRing(t, 1, withLaterGraces)
	members, sentTo := c.members(0), map[string]bool{}
	c.Tap = func(_, to string, m wire.Message) {
		if f, is := m.(*wire.SealedFrame); is && f.Epoch.Group == 0 && len(f.Arrivals) > 0 {
			sentTo[to] = true
		}
	}
	c.drive(c.nodes...)
	c.Run(5 * sec)
	for i, n := range members {
		if has := n.arrivals.Has(wire.Series{Delay: wire.ArrivalsDelay}, c.Second()-2); !has || sentTo[n.Name] != (i == 2) {
			t.Errorf("member %d was sent arrivals: %v, and has them: %v", i, sentTo[n.Name], has)
		}
	}
}
