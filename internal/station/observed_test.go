package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/admission"
)

func TestTheSecondsWithoutAPairAreUnobservedOnEveryMember(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < sec; phase += 170 * ms {
		for _, down := range [][]int{{0, 1}, {1, 2}} { // with the writer, and without
			c := newRing(t, uint64(phase))
			c.drive(c.stations(3, 4, 5)...)
			c.Run(2*sec + phase)
			c.nodes[down[0]].kill()
			c.nodes[down[1]].kill()
			began := c.Second()
			c.Run(8 * sec)
			c.nodes[down[0]].start()
			c.nodes[down[1]].start()
			ended := c.Second()
			c.Run(8 * sec)
			last := c.stop()
			c.fetch() // which fails if two members' frames differ
			c.audit(last)
			c.mustHaveObservedOnlyWhatItSaved()
			got := c.unobservedOf(0)
			if n := len(got); n == 0 || got[0] < began-1 || got[0] > began+1 || got[n-1] < ended || got[n-1] > ended+2 || int(got[n-1]-got[0]) != n-1 {
				t.Fatalf("down from %d to %d, and unobserved in %v", began, ended, got)
			}
			if got := c.unobservedOf(3); got != nil {
				t.Fatalf("a group that lost no member is unobserved in %v", got)
			}
		}
	}
}

func TestAnOutageWithoutTrafficIsUnobservedToo(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(2 * sec)
	for _, s := range c.nodes {
		s.kill()
	}
	c.Run(6 * sec)
	for _, s := range c.nodes {
		s.start()
	}
	c.Run(5 * sec)
	c.fetch()
	if got := c.unobservedOf(2); len(got) < 6 || len(got) > 9 {
		t.Errorf("unobserved in %v", got)
	}
}

func TestAWriterThatStallsMarksTheSecondsThatItMissed(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(2 * sec)
	c.runTo(600 * ms)
	began := c.Second()
	for _, s := range c.nodes {
		s.Pause()
	}
	c.Run(1500 * ms)
	for _, s := range c.nodes {
		s.Resume()
	}
	c.Run(4 * sec)
	if got := c.unobservedOf(0); !slices.Equal(got, []reading.Second{began, began + 1, began + 2}) {
		t.Errorf("stalled from %d, and unobserved in %v", began, got)
	}
}

func TestAChangeOfWriterThatLosesNothingLeavesAllObserved(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < sec; phase += 130 * ms {
		c := newRing(t, uint64(phase))
		c.drive(c.stations(1, 2, 4, 5)...)
		c.Run(2*sec + phase)
		c.nodes[0].kill()
		c.nodes[3].isolate()
		c.Run(4 * sec)
		c.nodes[0].start()
		c.nodes[3].rejoin()
		c.Run(6 * sec)
		c.stop()
		c.mustHaveSavedAll()
		c.mustHaveObservedAll()
	}
}

func TestALoanOfAQuietCellJustBeforeASealLeavesAllObserved(t *testing.T) {
	t.Parallel()
	for phase := 470 * ms; phase <= 510*ms; phase += 2 * ms {
		c := newRing(t, uint64(phase))
		for _, transfers := range [][]view.Transfer{{{To: 3, Slots: reading.AllSlots}}, nil} {
			c.Run(2 * sec)
			c.runTo(phase)
			c.lend(0, transfers...)
		}
		c.Run(6 * sec) // in which the loan runs out
		c.mustHaveObservedAll()
		if c.taken(3, 0) == 0 {
			t.Fatal("nothing was lent")
		}
	}
}

func TestAReadingThatIsShedMakesItsSecondUnobserved(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct{ overloaded, receiver int }{
		"by the writer that receives it": {0, 0}, "for the writer that would be sent it": {0, 4}, "by another router": {3, 3},
	} {
		c := newRing(t, 1)
		c.Run(2 * sec)
		c.runTo(600 * ms)
		offer := func() *[]reading.Status {
			return c.nodes[k.receiver].offer(c.newVehicle(c.city.CellsOf(0)[0], c.Millis()))
		}
		offer() // its ack tells the router of the writer's overload
		c.nodes[k.overloaded].meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
		c.runTo(100 * ms)
		second := c.Second()
		told := offer()
		c.Run(4 * sec)
		c.fetch()
		if !slices.Equal(*told, []reading.Status{reading.Shed}) || !slices.Equal(c.unobservedOf(0), []reading.Second{second}) || c.unobservedOf(3) != nil {
			t.Errorf("%s: told %v of second %d, and unobserved in %v", name, *told, second, c.unobservedOf(0))
		}
	}
}

func TestResendsOfWhatWasShedMakeNoOtherSecondUnobserved(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	writer := c.nodes[0]
	idle := writer.meter
	writer.meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
	c.Run(sec)
	c.runTo(100 * ms)
	second := c.Second()
	shed := make([]reading.Reading, 50)
	for i := range shed {
		shed[i] = c.newVehicle(c.city.CellsOf(0)[0], c.Millis())
	}
	c.nodes[0].offer(shed...)
	for resend := range 12 { // the first are shed again, and the others late
		c.Run(sec)
		if resend == 6 {
			writer.meter = idle
		}
		c.nodes[0].offer(shed...)
	}
	c.Run(4 * sec)
	if got := c.unobservedOf(0); !slices.Equal(got, []reading.Second{second}) {
		t.Errorf("readings of %d were shed, and %v are unobserved", second, got)
	}
}

// lot returns readings of group 0 with one time.
func (c *cluster) lot(n int, millis int64) []reading.Reading {
	readings := make([]reading.Reading, n)
	for i := range readings {
		readings[i] = c.newVehicle(c.city.CellsOf(0)[0], millis)
	}
	return readings
}

func TestEveryShedReadingCountsForItsOwnGroupAndSecond(t *testing.T) {
	t.Parallel()
	for _, ahead := range []int64{0, 4000} {
		c := newRing(t, 1)
		c.nodes[3].meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
		c.Run(3 * sec)
		readings := c.lot(1, c.Millis()+ahead)
		for range 2000 {
			readings = append(readings, c.newVehicle(c.city.CellsOf(3)[0], c.Millis()))
		}
		told := c.nodes[3].offer(readings...)
		c.Run(8 * sec)
		if got := c.unobservedOf(0); (*told)[0] != reading.Shed || !slices.Equal(got, []reading.Second{readings[0].Second()}) {
			t.Errorf("a reading of %d is %v, and %v are unobserved", readings[0].Second(), (*told)[0], got)
		}
	}
}

func TestSendersThatStopLeaveAllObserved(t *testing.T) {
	t.Parallel()
	for _, receiver := range []int{0, 1, 4} {
		c := newRing(t, 1)
		for _, pause := range []time.Duration{600 * ms, 1300 * ms, 2500 * ms, 5 * sec, 15 * sec} {
			for range 30 {
				c.nodes[receiver].offer(c.lot(20, c.Millis())...)
				c.Run(100 * ms)
			}
			c.Run(pause)
		}
		c.mustHaveObservedAll()
	}
}

func TestReadingsThatTheServerShedsAreUnobserved(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	c.runTo(700 * ms)
	second := c.Second()
	router := c.nodes[3]
	router.Do(func(now node.Now) {
		router.Shed(now, append(c.lot(1, c.Millis()-2000), c.lot(1, c.Millis()+2000)...))
	})
	c.Run(6 * sec)
	if got := c.unobservedOf(0); !slices.Equal(got, []reading.Second{second, second + 2}) {
		t.Errorf("in second %d an old reading and one of %d were shed, and %v are unobserved", second, second+2, got)
	}
}

func TestASenderIsToldHowManyReadingsOfABatchStillWait(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(3 * sec)
	waiting := 0
	router := c.nodes[3]
	readings := append(c.lot(9, c.Millis()), c.lot(1, c.Millis()+4000)...)
	router.Do(func(now node.Now) {
		router.OfferWithProgress(now, readings, func(n int) { waiting = n }, func([]reading.Status) {})
	})
	c.Run(2 * sec)
	if waiting != 1 {
		t.Errorf("%d wait, where one is stamped ahead", waiting)
	}
}

func TestAFrameShowsThatAllOfOneCellWasShedThoughItsGroupIsBusy(t *testing.T) {
	t.Parallel()
	for name, shed := range map[string]func(c *cluster, r reading.Reading){
		"by its token's rate": func(c *cluster, r reading.Reading) {
			c.nodes[3].Do(func(now node.Now) { c.nodes[3].Shed(now, []reading.Reading{r}) })
		},
		"undecoded": func(c *cluster, r reading.Reading) {
			c.nodes[3].Do(func(now node.Now) { c.nodes[3].Refused(now, 1, []reading.Reading{r}) })
		},
		"by a receiver that is short of room": func(c *cluster, r reading.Reading) {
			c.nodes[4].meter.Usage = func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }
			c.nodes[4].offer(r)
		},
	} {
		c := newRing(t, 1)
		quiet := c.city.CellsOf(0)[1]
		c.Every(100*ms, func() {
			c.nodes[3].offer(c.lot(30, c.Millis())...)
			shed(c, c.newVehicle(quiet, c.Millis()))
		})
		c.Run(5 * sec)
		second := c.Second()
		c.Run(3 * sec)
		want := []frame.Refusal{{Cell: quiet, Class: frame.ShedMark, Readings: 10}}
		if f := c.frames[groupSecond{0, second}]; f.Missed() != 0 || !slices.Equal(f.Refused, want) {
			t.Errorf("a cell lost all 10 readings %s, and its frame has missed %.2f of every cell, and %v", name, f.Missed(), f.Refused)
		}
	}
}

func TestTrafficThatFallsBesideALittleSheddingIsNotTakenToBeLostForEver(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	router, size := c.nodes[3], 100
	c.Every(100*ms, func() {
		router.offer(c.lot(size, c.Millis())...)
		router.Do(func(now node.Now) { router.Shed(now, c.lot(1, c.Millis())) })
	})
	c.Run(5 * sec)
	size = 19
	c.Run(5 * sec)
	second := c.Second()
	c.Run(3 * sec)
	if got := c.missedBy(0, second); got < 0.04 || got > 0.06 {
		t.Errorf("one reading in twenty was shed, and %.2f of the second is unobserved", got)
	}
}

func TestAShedReadingIsUnobservedAfterAChangeOfWriter(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	ahead := c.lot(1, c.Millis()+4000)
	router := c.nodes[3]
	router.Do(func(now node.Now) { router.Shed(now, ahead) })
	c.Run(sec)
	c.nodes[0].kill()
	c.Run(8 * sec)
	c.mustNotHaveObserved(0, ahead[0].Second(), ahead[0].Second()+1)
}

func TestNoWayOfLosingAWriterLosesACountOfShedReadings(t *testing.T) {
	long.Only(t, "it tries many moments")
	t.Parallel()
	t.Run("it had shed them itself, within its mark", func(t *testing.T) { shedAndLoseTheWriter(t, 0, 3*sec, 600*ms, (*testNode).kill) })
	t.Run("it is killed as it is told", func(t *testing.T) { shedAndLoseTheWriter(t, 3, 0, 0, (*testNode).kill) })
	t.Run("it is told while cut off", func(t *testing.T) { shedAndLoseTheWriter(t, 3, 0, 0, (*testNode).isolate) })
	t.Run("the backup tells it", func(t *testing.T) { shedAndLoseTheWriter(t, 1, 0, 0, (*testNode).isolate) })
}

func TestAWriterThatDiesLosesNoCountOfAReadingThatItShedPastItsMark(t *testing.T) {
	t.Parallel()
	shedAndLoseTheWriter(t, 0, 4*sec, 600*ms, (*testNode).kill)
}

func TestAHandOverLosesNoCountOfAReadingThatWasShedPastItsEnd(t *testing.T) {
	long.Only(t, "it tries many moments")
	t.Parallel()
	restart := func(n *testNode) { n.kill(); n.start() }
	shedAndLoseTheWriter(t, 0, 5*sec, 600*ms, restart)
	shedAndLoseTheWriter(t, 3, 5*sec, 0, func(n *testNode) { restart(n.cluster.nodes[2]) })
}

func shedAndLoseTheWriter(t *testing.T, router int, ahead, after time.Duration, lose func(*testNode)) {
	for phase := time.Duration(0); phase < sec; phase += 70 * ms {
		c := newRing(t, uint64(phase))
		c.Run(5*sec + phase)
		shed := c.lot(1, c.Millis()+ahead.Milliseconds())
		c.nodes[router].Do(func(now node.Now) { c.nodes[router].Shed(now, shed) })
		c.Run(after)
		lose(c.nodes[0])
		c.Run(8 * sec)
		c.mustNotHaveObserved(0, shed[0].Second(), shed[0].Second()+1)
	}
}

func TestReadingsThatAreRefusedUnreadCountForTheGroupsThatHadTheLastOnes(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	router, idle := c.nodes[3], c.nodes[5]
	router.offer(c.lot(10, c.Millis())...)
	c.Run(5 * sec)
	began := c.Second()
	c.Every(100*ms, func() {
		c.nodes[0].offer(c.lot(10, c.Millis())...)
		router.Do(func(now node.Now) { router.Refused(now, 30, nil) })
		idle.Do(func(now node.Now) { idle.Refused(now, 1, nil) })
	})
	c.Run(20 * sec)
	if got := c.missedBy(0, began+15); got < 0.74 || got > 0.76 || c.unobservedOf(3) != nil {
		t.Errorf("3 readings in 4 were refused, and %.2f is unobserved; of the router's own group, %v", got, c.unobservedOf(3))
	}
	c.mustNotHaveObserved(5, began+1, began+15)
}

func TestARoadThatNeverHadReadingsIsObservedAfterItsWriterHasDied(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(15 * sec)
	c.nodes[0].kill()
	c.Run(40 * sec)
	c.mustHaveObservedAll()
}

func (c *cluster) mustNotHaveObserved(home city.StationID, from, until reading.Second) {
	c.Helper()
	unobserved := c.unobservedOf(home)
	for second := from; second < until; second++ {
		if !slices.Contains(unobserved, second) {
			c.Fatalf("nothing could be saved from %d until %d, and only %v are unobserved", from, until, unobserved)
		}
	}
}

// missedBy returns the share of a second that a group did not observe.
func (c *cluster) missedBy(group city.StationID, second reading.Second) float64 {
	if c.row(group).IsEmpty(second) {
		return 1
	}
	return missedOf(c.frames[groupSecond{group, second}])
}

// missedOf returns the part of its group's traffic that a frame may not show, whether that is counted by cell or not.
func missedOf(f frame.Frame) float64 {
	saved, shed := 0, 0
	for _, s := range f.Shares {
		saved += len(s.Speeds)
	}
	for _, r := range f.Refused {
		if r.IsShed() {
			shed += int(r.Readings)
		}
	}
	return f.Missed() + (1-f.Missed())*float64(shed)/float64(max(saved+shed, 1))
}

// unobservedOf returns the seconds that a group did not observe in full.
func (c *cluster) unobservedOf(group city.StationID) (seconds []reading.Second) {
	for second := c.first; second < c.Second(); second++ {
		if c.missedBy(group, second) > 0 {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func (c *cluster) mustHaveObservedAll() {
	c.Helper()
	for _, n := range c.nodes {
		if got := c.unobservedOf(n.id); got != nil {
			c.Fatalf("traffic began at %d, and group %d has not observed %v", c.first, n.id, got)
		}
	}
}

// mustHaveObservedOnlyWhatItSaved checks that no second is called observed in which a reading was not saved.
func (c *cluster) mustHaveObservedOnlyWhatItSaved() {
	c.Helper()
	for r, status := range c.statuses {
		cell, _, _ := c.city.Grid.Locate(r.Position)
		if status != reading.Saved && c.missedBy(c.city.Shard(cell), r.Second()) == 0 {
			c.Fatalf("a reading of cell %d in second %d is %v, but that second was observed", cell, r.Second()-c.first, status)
		}
	}
}
