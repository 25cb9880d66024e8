package station

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func withLate(f *city.File) { f.LateS, f.ResendHorizonS = 40, 30 }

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

// storedFrames yields a station's frames of group 0, of some seconds.
func (n *testNode) storedFrames(from, through reading.Second) iter.Seq[frame.Frame] {
	return func(yield func(frame.Frame) bool) {
		for at := from; at <= through; at++ {
			read := n.frames.Read(wire.Series{}, at, at)
			frames := read.Run()
			more := len(frames) == 0 || yield(frame.Reopen(frames[0]))
			read.Finish()
			if !more {
				return
			}
		}
	}
}

// delayedOf returns the delayed readings of a second that a station's frames of group 0 have, as readingIn does.
func (n *testNode) delayedOf(at reading.Second) (readings []reading.Reading) {
	for f := range n.storedFrames(at+1, at+n.view.City.Schedule.Late()) {
		for _, share := range f.Delayed {
			for i := range share.Speeds {
				if r := n.cluster.readingIn(f.Second, &share, i); r.Second() == at {
					readings = append(readings, r)
				}
			}
		}
	}
	return readings
}

// delayedSpeeds returns their speeds, in order.
func (n *testNode) delayedSpeeds(at reading.Second) (speeds []reading.Speed) {
	for _, r := range n.delayedOf(at) {
		speeds = append(speeds, r.Speed)
	}
	slices.Sort(speeds)
	return speeds
}

// wantDelayed requires that every member has just these delayed readings of a second, each at the age that its sender was told.
func (c *cluster) wantDelayed(at reading.Second, want ...reading.Speed) {
	c.Helper()
	for _, n := range c.members(0) {
		if got := n.delayedSpeeds(at); !slices.Equal(got, want) {
			c.Errorf("%s has the delayed readings %v, want %v", n.Name, got, want)
		}
		counted := n.delayedOf(at)
		for r, status := range c.statuses {
			if r.Second() == at && status.Age() > 0 && slices.Contains(want, r.Speed) && !slices.Contains(counted, asCounted(r, status)) {
				c.Errorf("%s lacks %+v at the age of %d s", n.Name, r, status.Age())
			}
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

func TestTheEarliestCopyStandsThoughEveryDiskIsEmptiedBetweenTheCopies(t *testing.T) {
	c := newCluster(t, 1, withLate)
	members, at, readings := c.members(0), c.Second(), c.someReadings(4)
	sender := c.others(members...)[0]
	sender.want(readings[:1], reading.Saved)
	c.Run(2 * sec)
	sender.want(readings[:2], reading.Saved, savedDelayed)
	c.Run(3 * sec)
	sender.want(readings[2:3], savedDelayed)
	for _, n := range members {
		n.kill()
		n.disk.Wipe()
		n.start()
		c.awaitHealth(15 * sec)
	}
	faster := readings[2]
	faster.Speed = 99
	sender.want([]reading.Reading{readings[0], readings[1], faster}, reading.Saved, savedDelayed, c.statuses[readings[2]])
	c.Run(time.Duration(at+44-c.Second()) * sec)
	sender.want(readings, reading.Saved, savedDelayed, savedDelayed, reading.Late)
	c.wantDelayed(at, 1, 2)
}

func TestAStationThatWasCutOffHandsOnWhatNobodySendsAgain(t *testing.T) {
	c := newCluster(t, 1, withLate)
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
	if speeds := home.delayedSpeeds(at); len(speeds) != len(readings) || home.router.Kept() > 0 {
		t.Errorf("%d readings are saved, and %d still kept", len(speeds), home.router.Kept())
	}
}

func TestVehiclesLeaveTheDisksAndSecondsLeaveMemoryAfterTheHorizon(t *testing.T) {
	c := newCluster(t, 1, withLate)
	readings := c.someReadings(2)
	readings[0].Vehicle, readings[1].Vehicle = 0x1122334455667788, 0x2233445566778899
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings[1:], savedDelayed)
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
	if p := c.nodes[0].findGroup(0).past; p.index.Bytes() > 0 || p.delayed.has.Has(c.Second()-c.city.Schedule.Horizon()-10) {
		t.Errorf("the writer's index takes %d bytes, or covers seconds beyond the horizon", p.index.Bytes())
	}
}

func TestSavedReadingsGetTheirFrameAfterAStopThatOutlastsTheHorizon(t *testing.T) {
	c := newCluster(t, 1, withLate)
	at, readings := c.Second(), c.someReadings(2)
	c.nodes[0].want(readings[:1], reading.Saved)
	c.Run(10 * sec)
	c.nodes[0].want(readings, reading.Saved, savedDelayed)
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
	c.wantDelayed(at, 1)
}

func TestAWriterNapsButNeverAcrossACommitOrASeal(t *testing.T) {
	c := newCluster(t, 1, withLate)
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
	c.Run(10 * sec)
	if naps < 20 || c.told[reading.Unknown] > 0 {
		t.Errorf("it napped %d times, and senders were told %v", naps, c.told)
	}
}

func TestOnlyTheSpareIsSentArrivalsAndAllMembersHaveThem(t *testing.T) {
	c := newRing(t, 1, withLate)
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

// driveLate is drive for readings that are up to some time late. Each is sent two or three times, and until it has a final status.
// Half of them are first sent just as their second is sealed.
func (c *cluster) driveLate(most time.Duration) {
	var send func([]reading.Reading)
	send = func(readings []reading.Reading) {
		result := c.nodes[c.Random.IntN(citySize)].offer(readings...)
		c.After(3*sec, func() {
			if *result == nil || slices.Contains(*result, reading.Unknown) || slices.Contains(*result, reading.Shed) {
				send(readings)
			}
		})
	}
	c.Every(c.trafficTick, func() {
		if c.stopped {
			return
		}
		var readings []reading.Reading
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			readings = append(readings, c.reading(cell, c.Millis()))
		}
		if c.Chance(0.5) {
			c.After(c.Between(0, 1600*ms), func() { send(readings) })
		}
		c.After(c.Between(0, most), func() { send(readings[:len(readings)/2]) })
		c.After(c.Between(0, most), func() { send(readings) })
	})
}

func TestDelayedReadingsCountOnceAtTheAgeThatTheyAreToldThroughRandomFaults(t *testing.T) {
	for seed := range long.Choose[uint64](6, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := prepareCluster(t, seed, []func(*city.File){func(f *city.File) { f.LateS, f.ResendHorizonS = []int{3, 12, 300}[seed%3], 120 }})
			c.indexMemory = []int{0, 48 << 10}[seed%2]
			c.run(seed)
			c.driveLate(15 * sec)
			c.lendAndFailAtRandom(8)
			c.awaitHealth(30 * sec)
			last := c.stop()
			c.Run(45 * sec)
			c.audit(last)
			if c.told[savedDelayed] == 0 {
				t.Error("no reading was delayed")
			}
		})
	}
}

func TestASecondInDoubtMakesUnknownOnlyTheReadingsThatItMayHold(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.LateS, f.ResendHorizonS = 60, 300 })
	sender, tooOld := c.nodes[4], c.someReadings(1)
	c.Run(70 * sec)
	at, before := c.Second(), c.someReadings(3)
	sender.want(before[:1], reading.Saved)
	c.Run(3 * sec)
	sender.want(before[1:2], savedDelayed)
	c.Run(8 * sec)
	pair := c.members(0)[:2]
	pair[0].powerOff()
	pair[1].powerOff()
	opened := c.awaitEpoch(0, 2)
	c.Run(time.Duration(opened+1-c.Second()) * sec)
	after := c.someReadings(1)
	c.Run(5 * sec)
	sender.want(slices.Concat(tooOld, before, after), reading.Late, reading.Saved, savedDelayed, reading.Unknown, savedDelayed)
	if frames := c.frames; len(frames[groupSecond{0, c.Second() - 2}].Shares) == 0 {
		t.Error("a later frame is held up")
	}
	pair[0].start()
	pair[1].start()
	c.Run(15 * sec)
	c.wantDelayed(at, 1, 2) // The router has kept the one that was unknown.
}

func TestADelayedReadingOfALentSlotIsSavedByItsHomeUnlessTheBorrowerHasIt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLate)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.Run(8 * sec)
	at, readings, sender := c.Second(), c.someReadings(3), c.nodes[2]
	sender.want(readings[:1], reading.Saved)
	c.lend(0)
	c.Run(10 * sec)
	sender.want(readings[:2], reading.Saved, savedDelayed)
	borrowers := c.members(3)
	for _, n := range borrowers {
		n.isolate()
	}
	sender.want(readings, reading.Unknown, savedDelayed, reading.Unknown)
	for _, n := range borrowers {
		n.rejoin()
	}
	c.Run(15 * sec)
	sender.want(readings, reading.Saved, savedDelayed, savedDelayed)
	c.Run(3 * sec)
	c.wantDelayed(at, 1, 2)
}

func TestNoDelayedReadingIsAddedToAFrameThatWasSentAhead(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLate)
	c.Run(5 * sec)
	c.Every(7*ms, func() {
		if !c.stopped {
			c.nodes[c.Random.IntN(citySize)].offer(c.reading(0, c.Millis()-c.Random.Int64N(4000)))
		}
	})
	confirmed := 0
	c.Tap = func(_, _ string, m wire.Message) {
		if _, is := m.(*wire.ConfirmFrame); is {
			confirmed++
		} else if d, is := m.(*wire.Delivery); is {
			t.Errorf("at %v, group %d has had to send a whole frame at its seal", c.Elapsed(), d.Group)
		}
	}
	c.Run(20 * sec)
	c.finish(520 * ms)
	if confirmed == 0 || c.slowestAck > 650*ms {
		t.Errorf("%d frames were confirmed, and the slowest ack took %v", confirmed, c.slowestAck)
	}
}

func TestABacklogOfMinutesIsSavedOnceByANewWriterInBoundedMemoryAndDelaysNoFrame(t *testing.T) {
	t.Parallel()
	const memory, seconds, rate = 1 << 20, 240, 1000
	c := prepareCluster(t, 1, []func(*city.File){func(f *city.File) { f.LateS = 3600 }})
	c.indexMemory = memory
	c.run(1)
	var backlog []reading.Reading
	for range seconds {
		some := c.newVehicles(rate)
		backlog = append(backlog, some...)
		c.nodes[3].offer(some[:rate/3]...)
		c.Run(sec)
	}
	most := 0
	c.Every(10*ms, func() {
		for _, n := range c.members(0) {
			if g := n.findGroup(0); n.Running() && g != nil && g.past != nil {
				most = max(most, g.past.index.Bytes())
			}
		}
	})
	// The whole backlog is sent, and after a change of writer it is sent again. Meanwhile a feed that is a little late is saved at the first try.
	for _, writer := range []*testNode{nil, c.members(0)[0]} {
		if writer != nil {
			writer.kill()
			c.Run(2 * sec)
		}
		from := c.Second()
		for rest := backlog; len(rest) > 0; {
			part, recent := rest[:min(len(rest), 40_000)], c.nodes[5].offer(c.newVehicle(0, c.Millis()-2500))
			got := c.nodes[3].offer(part...)
			c.await(5*sec, "an ack", func() bool { return *got != nil && *recent != nil })
			if (*recent)[0].Age() == 0 {
				t.Fatalf("at %v a recent reading is %v", c.Elapsed(), *recent)
			}
			if !slices.ContainsFunc(*got, func(s reading.Status) bool { return s.Plain() != reading.Saved }) {
				rest = rest[len(part):]
			} else if c.Second() > from+60 {
				t.Fatalf("%d readings are left after a minute", len(rest))
			}
		}
		for second := from; second < c.Second()-2; second++ {
			if late := c.deliveredAt[groupSecond{0, second}] - c.Elapsed() + time.Duration(c.Millis()-(second+1).Millis())*ms; late > 520*ms {
				t.Errorf("a frame took %v", late)
			}
		}
	}
	c.audit(c.stop())
	if most > 4*memory {
		t.Errorf("the index took %d bytes, for %d readings", most, len(backlog))
	}
}

func TestAnIndexThatIsDamagedOnDiskIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := prepareCluster(t, 1, []func(*city.File){withLate})
	c.indexMemory = 8 << 10
	c.run(1)
	writer, readings := c.members(0)[0], c.newVehicles(2000)
	c.Run(3 * sec)
	writer.want(readings, slices.Repeat([]reading.Status{savedDelayed}, len(readings))...)
	c.Run(3 * sec)
	folder, _ := writer.disk.Sub("spool")
	names, _ := folder.List()
	for _, name := range names {
		f, _ := folder.Open(name)
		_, _ = f.WriteAt(make([]byte, 1000), 3000)
	}
	writer.offer(readings...)
	c.Run(4 * sec)
	writer.want(readings, slices.Repeat([]reading.Status{savedDelayed}, len(readings))...)
	c.audit(c.stop())
	if !strings.Contains(c.log.String(), "must be made again") {
		t.Errorf("the damage to %v was not noticed", names)
	}
}

// With a short grace that commit is a round, and on busy cores many batches miss it by a few milliseconds.
func TestABatchThatJustMissesAnEarlyCloseWaitsForNoFurtherRound(t *testing.T) {
	c := newCluster(t, 1, withLate, func(f *city.File) { f.GraceMS = 150 })
	router := c.others(c.members(0)...)[0]
	c.Impair(sim.Across(router.Name, c.members(0)[0].Name), sim.Conditions{Delay: 30 * ms})
	c.Run(5 * sec)
	for range 5 {
		c.runTo(50 * ms)
		result := router.offer(c.reading(0, c.Millis()-100))
		c.runTo(250 * ms)
		if len(*result) == 0 || asTold((*result)[0]) != savedDelayed {
			t.Fatalf("100 ms after the seal its status is %v", *result)
		}
	}
	c.audit(c.stop())
}

func TestReadingsThatComeAfterTheLastCommitAreDelayedAndHoldUpNoSeal(t *testing.T) {
	for _, grace := range []time.Duration{500 * ms, 150 * ms} {
		c := newCluster(t, 1, withLate, func(f *city.File) { f.GraceMS = int(grace / ms) })
		writer := c.members(0)[0]
		c.Run(5 * sec)
		var inTime, after []*[]reading.Status
		c.Every(3*ms, func() {
			if phase := c.Elapsed() % sec; !c.stopped && phase < grace {
				result := writer.offer(c.reading(0, c.Millis()-phase.Milliseconds()-1))
				if phase < grace-30*ms {
					inTime = append(inTime, result)
				} else if phase > grace-10*ms {
					after = append(after, result)
				}
			}
		})
		c.Tap = func(from, _ string, m wire.Message) {
			if confirmed, is := m.(*wire.ConfirmFrame); is && confirmed.Group == 0 && c.Elapsed()%sec < grace {
				t.Errorf("at %v a frame is confirmed before its grace of %v has ended", c.Elapsed(), grace)
			}
		}
		c.Run(10 * sec)
		c.finish(grace + 20*ms)
		for want, results := range map[reading.Status][]*[]reading.Status{reading.Saved: inTime, savedDelayed: after} {
			if i := slices.IndexFunc(results, func(r *[]reading.Status) bool { return asTold((*r)[0]) != want }); i >= 0 || len(results) == 0 {
				t.Errorf("with a grace of %v, reading %d of %d is not %v", grace, i, len(results), want)
			}
		}
	}
}

func TestALongRefillHoldsUpNoBatchThatHasAnOldReading(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(f *city.File) { f.LateS = 3600 })
	old, sender := c.newVehicles(1), c.others(c.members(0)...)[0]
	sender.want(old, reading.Saved)
	c.Run(900 * sec)
	c.members(0)[0].kill()
	c.Run(2 * sec)
	for _, n := range c.members(0) {
		n.WorkTime = 70 * ms
	}
	sender.want(old, reading.Unknown)
	c.Run(2 * sec)
	c.slowestAck = 0
	sender.want([]reading.Reading{old[0], c.newVehicle(0, c.Millis()-20_000)}, reading.Unknown, savedDelayed)
	if c.slowestAck >= delayedPatience {
		t.Errorf("the ack took %v", c.slowestAck)
	}
	c.Run(10 * sec)
	sender.want(old, reading.Saved)
}
