package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/kept"
)

// stopAll kills all stations for some time, and gives them time to go on.
func (c *cluster) stopAll(length time.Duration) {
	for _, n := range c.nodes {
		n.kill()
	}
	c.Run(length)
	for _, n := range c.nodes {
		n.start()
	}
	c.Run(10 * sec)
}

func TestALongFirstGraceOutlastsAShortStop(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.GraceMS = 30_000 })
	waiting := c.someReadings(1)
	c.stopAll(2 * sec)
	c.Run(10 * sec)
	c.nodes[0].want(waiting, reading.Saved)
}

func TestALaterGraceBesideALongFirstOneOutlastsAShortStop(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.GraceMS, f.LaterGracesMS = 30_000, []int{45_000} })
	waiting := c.someReadings(1)
	c.Run(25 * sec)
	c.stopAll(2 * sec)
	c.Run(3 * sec)
	c.nodes[0].want(waiting, savedDelayed)
}

// No other station has heard of the reading, so to close the epoch without the pair would drop it.
func TestSecondsThatOnlyADeadPairHasStayInDoubtUntilOneOfItsDisksReturns(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[0].want(saved, reading.Saved)
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.Run(5 * time.Minute)
	if !c.row(0).AwaitsEpoch(saved[0].Second(), saved[0].Second()) {
		t.Error("the reading's second is settled")
	}
	c.nodes[0].disk.Wipe()
	c.nodes[0].start()
	c.nodes[1].start()
	c.Run(20 * sec)
	c.auditSaved(0, c.Second())
	for e := range c.row(0).Closing {
		t.Errorf("epoch %d is still in doubt", e.Number)
	}
}

func TestAResendIsSettledWhileBothOfItsPairAreAway(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[2].want(saved, reading.Saved)
	c.Run(20 * sec) // Its second is then recorded, and not in doubt.
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.Run(25 * sec)
	c.nodes[2].want(saved, reading.Saved)
}

func restartTheSpareOfADeadPair(t *testing.T) (*cluster, []reading.Reading) {
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[2].want(saved, reading.Saved)
	c.Run(20 * sec)
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.nodes[2].kill()
	c.nodes[2].start()
	return c, saved
}

func TestARestartedSpareCallsAResendUnknownUntilOneOfItsPairIsBack(t *testing.T) {
	t.Parallel()
	c, saved := restartTheSpareOfADeadPair(t)
	c.Run(10 * sec)
	c.nodes[2].want(saved, reading.Unknown)
	c.nodes[0].start()
	c.Run(15 * sec)
	c.nodes[2].want(saved, reading.Saved)
}

func TestAResendIsSettledByTheBackupBesideADeadMemberAndAnEmptiedOne(t *testing.T) {
	t.Parallel()
	const writer, backup, spare = 0, 1, 2
	for dead, emptied := range map[int]int{writer: spare, spare: writer} {
		c := newRing(t, 1)
		saved := c.someReadings(1)
		c.nodes[backup].want(saved, reading.Saved)
		c.Run(3 * sec)
		c.nodes[dead].kill()
		c.nodes[emptied].kill()
		c.nodes[emptied].disk.Wipe()
		c.nodes[emptied].start()
		c.Run(15 * sec)
		c.nodes[emptied].want(saved, reading.Saved)
	}
}

func TestACutOffStationKeepsMoreThanItsMemoryHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withLate)
	home, at, readings := c.nodes[0], c.Second(), c.newVehicles(3*kept.LotSize)
	home.router.KeptInMemory = kept.LotSize + 10
	heal := c.Impair(sim.Around(home.Name), sim.Conditions{Cut: true})
	home.want(readings, slices.Repeat([]reading.Status{reading.Unknown}, len(readings))...)
	c.Run(3 * sec)
	heal()
	c.Run(50 * sec)
	if speeds := home.delayedSpeeds(at); len(speeds) != len(readings) || home.router.Kept() > 0 {
		t.Errorf("%d readings are saved, and %d still kept", len(speeds), home.router.Kept())
	}
	folder, _ := home.disk.Sub("kept")
	if names, _ := folder.List(); len(names) > 0 {
		t.Errorf("%v are left, and name vehicles", names)
	}
}

func TestAKeptReadingIsDroppedOnceItsSenderHasSavedIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withLate)
	sender, readings := c.others(c.members(0)...)[0], c.someReadings(2)
	sender.router.Strained = func() bool { return true }
	sender.isolate()
	sender.want(readings, reading.Unknown, reading.Unknown)
	sender.rejoin()
	c.Run(5 * sec)
	sender.want(readings[:1], savedDelayed)
	if sender.router.Kept() != 1 {
		t.Errorf("it keeps %d readings", sender.router.Kept())
	}
}

func TestWhatACutOffStationHasKeptOutlivesItsRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withLate)
	home, at := c.nodes[0], c.Second()
	heal := c.Impair(sim.Around(home.Name), sim.Conditions{Loses: 1})
	home.want(c.someReadings(1), reading.Unknown)
	home.kill()
	heal()
	home.start()
	c.Run(50 * sec)
	c.wantDelayed(at, 0)
	if len(home.delayedOf(at)) == 1 && home.delayedOf(at)[0].Vehicle > 3 {
		t.Errorf("it was handed on only after %d s", home.delayedOf(at)[0].Vehicle)
	}
}

func TestAResendIsSettledByARestartedSpareWhileBothOfItsPairAreAway(t *testing.T) {
	t.Parallel()
	known.Bug(t, "only-the-pair-can-settle-a-resend")
	c, saved := restartTheSpareOfADeadPair(t)
	c.Run(25 * sec)
	c.nodes[2].want(saved, reading.Saved)
}
