package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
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
	c.nodes[0].want(waiting, reading.SavedLater(0))
}

// No other station has heard of the reading, so to close the epoch without the pair would drop it.
func TestSecondsThatOnlyADeadPairHasStayInDoubtUntilOneOfItsDisksReturns(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[0].want(saved, reading.Saved)
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	if c.Run(5 * time.Minute); !c.row(0).AwaitsEpoch(saved[0].Second(), saved[0].Second()) {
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
	known.Bug(t, "only-the-pair-can-settle-a-resend")
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[2].want(saved, reading.Saved)
	c.Run(20 * sec) // Its second is then recorded, and not in doubt.
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.Run(25 * sec)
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

func TestWhatACutOffStationHasKeptOutlivesItsRestart(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-cut-off-district-loses-kept-readings")
	c := newCluster(t, 1, withLaterGraces)
	home, at := c.nodes[0], c.Second()
	heal := c.Impair(sim.Around(home.Name), sim.Conditions{Loses: 1})
	home.want(c.someReadings(1), reading.Unknown)
	home.kill()
	heal()
	home.start()
	c.Run(50 * sec)
	c.wantLater(at, 40, 0)
}
