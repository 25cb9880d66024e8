package station

import (
	"maps"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestAnEmptyStationInADeadOnesNameLosesNothing(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 20 })
	c.drive(c.stations(3, 4, 5)...)
	c.Run(35 * sec)
	c.nodes[0].kill()
	c.Run(2 * sec)
	c.nodes[1].kill()
	c.nodes[1].start()
	c.Run(5 * sec)
	c.nodes[0].disk.Wipe()
	c.nodes[0].start()
	c.Run(5 * sec)
	c.audit(c.stop())
}

func TestAnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther(t *testing.T) {
	t.Parallel()
	for _, retention := range []int{3600, 30} {
		c := newRing(t, 1, func(f *city.File) { f.RetentionS = retention })
		c.drive(c.nodes...)
		c.Run(3 * sec)
		c.stop()
		c.nodes[0].offer(c.newVehicle(0, c.Millis()))
		c.Run(300 * ms)
		for _, s := range c.nodes {
			s.kill()
		}
		c.Run(200 * sec)
		for _, s := range c.nodes {
			s.start()
		}
		c.Run(2 * sec)
		c.stopped = false
		c.Run(3 * sec)
		last := c.stop()
		c.first = max(c.first, c.Second()-reading.Second(retention)+2)
		c.audit(last)
	}
}

// A deposed coordinator may send a station that has just started a view from before its group's newest epoch.
func TestAStationThatStartsWithAnOldViewKeepsTheLogOfANewerEpoch(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	old := c.state.View.Snapshot()
	old.Groups.Put = maps.Clone(old.Groups.Put)
	c.drive(c.stations(3, 4, 5)...)
	c.Run(2 * sec)
	c.nodes[2].kill()
	c.nodes[2].start()
	c.awaitEpoch(0, 2)
	c.Run(8 * sec)
	writer, backup := c.nodes[0], c.nodes[1]
	backup.kill()
	backup.disk.Wipe() // so that only the writer's disk has the last readings
	writer.kill()
	heal := c.Impair(sim.Across(writer.Name, coordinatorName), sim.Conditions{Cut: true})
	writer.start()
	var stale view.View
	if err := stale.Apply(old); err != nil {
		t.Fatal(err)
	}
	writer.Do(func(now node.Now) { writer.Station.ApplyView(now, &stale, old) })
	for range 100 {
		writer.Do(func(now node.Now) { writer.Advance(now) })
		c.Run(10 * ms)
	}
	writer.kill()
	heal()
	writer.start()
	backup.start()
	c.Run(15 * sec)
	c.audit(c.stop())
	if writer.findGroup(0).newestWriter() == nil {
		t.Error("the station does not write its own group again")
	}
}

func TestAllThatWasSavedOutlivesAPowerLossAfterTheLogsWereCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := newRing(t, seed, func(f *city.File) { f.ResendHorizonS = 12 })
		c.drive(c.nodes...)
		c.Run(25*sec + time.Duration(seed)*251*ms)
		for _, n := range c.nodes {
			n.kill()
		}
		c.Run(2 * sec)
		for _, n := range c.nodes {
			n.start()
		}
		c.Run(5 * sec)
		c.audit(c.stop())
	}
}

func TestAStationWritesItsGroupAgainSoonAfterItsRestart(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 100 * ms, 252 * ms, 449 * ms, 480 * ms, 501 * ms, 503 * ms, 505 * ms, 700 * ms} {
		c := newRing(t, uint64(phase))
		c.drive(c.nodes[1:]...)
		c.Run(2*sec + phase)
		c.nodes[0].kill()
		c.Run(3 * sec)
		c.nodes[0].start()
		c.Run(6 * sec)
		c.finish(sec)
		if !c.nodes[0].writes(0) {
			t.Errorf("killed at %v, it does not", phase)
		}
	}
}

func TestAStationThatStartsWithAWrongClockRoutesReadingsAfterASecond(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := newRing(t, 1)
		c.Run(sec)
		c.nodes[0].kill()
		c.nodes[0].Skew = skew
		c.nodes[0].start()
		c.Run(sec)
		got := c.nodes[0].offer(c.newVehicle(9, c.Millis()), c.newVehicle(9, c.Millis()-100_000))
		c.Run(sec)
		expect(t, got, reading.Saved, reading.Expired)
	}
}

func TestARestartedMemberIsSoonHealthyWhateverItsDisk(t *testing.T) {
	t.Parallel()
	checkRestartedMember(t, 6*sec)
}

// Once it is healthy, its group must be able to lose another.
func checkRestartedMember(t *testing.T, healthyWithin time.Duration) {
	for name, damage := range map[string]func(*memdisk.Disk, memdisk.Image){
		"intact":      func(*memdisk.Disk, memdisk.Image) {},
		"empty":       func(d *memdisk.Disk, _ memdisk.Image) { d.Wipe() },
		"rolled back": (*memdisk.Disk).Rollback,
		"flipped bit": func(d *memdisk.Disk, _ memdisk.Image) { d.FlipBit() },
		"lost file":   func(d *memdisk.Disk, _ memdisk.Image) { d.LoseFile() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRing(t, 1)
			n := c.nodes[2]
			old := n.disk.Snapshot()
			c.Run(15 * sec)
			n.powerOff()
			damage(n.disk, old)
			n.start()
			began := c.Elapsed()
			c.await(healthyWithin, "its health", func() bool { return n.health() == nil })
			t.Log("it took", c.Elapsed()-began)
			c.nodes[1].kill()
			got := c.nodes[0].offer(c.lot(1, c.Millis())...)
			c.Run(sec)
			expect(t, got, reading.Saved)
		})
	}
}
