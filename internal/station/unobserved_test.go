package station

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/admission"
)

// unobservedOf returns the seconds in which some of a home's cells were not observed.
func (w *testCluster) unobservedOf(home city.StationID) (seconds []reading.Second) {
	for at := range w.unobserved {
		if w.view.City.Home(at.cell) == home {
			seconds = append(seconds, at.second)
		}
	}
	slices.Sort(seconds)
	return slices.Compact(seconds)
}

func (w *testCluster) mustHaveObservedAll() {
	w.t.Helper()
	if len(w.unobserved) > 0 {
		w.t.Fatalf("started at %d, and not observed: %v", firstSecond, slices.Collect(maps.Keys(w.unobserved)))
	}
}

// mustHaveObservedOnlyWhatItSaved checks that no second is marked observed in which a reading was refused.
func (w *testCluster) mustHaveObservedOnlyWhatItSaved() {
	w.t.Helper()
	for r, status := range w.statuses {
		cell, _, _ := w.view.City.Grid.Locate(r.Position)
		if status != reading.Saved && !w.unobserved[cellSecond{cell, r.Second()}] {
			w.t.Fatalf("a reading of cell %d in second %d is %v, but that second was observed", cell, r.Second()-firstSecond, status)
		}
	}
}

func TestTheSecondsWithoutAMajorityAreUnobservedOnEveryMember(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 170 * ms {
		for _, down := range [][]int{{0, 1}, {1, 2}} { // with the leader, and without
			w := newTestCluster(t, uint64(phase))
			w.drive(3, 4, 5)
			w.Run(2*time.Second + phase)
			w.nodes[down[0]].kill()
			w.nodes[down[1]].kill()
			began := w.Second()
			w.Run(8 * time.Second)
			w.nodes[down[0]].start()
			w.nodes[down[1]].start()
			ended := w.Second()
			w.Run(5 * time.Second)
			last := w.stop()
			w.fetch() // which fails if two members' frames differ
			w.audit(firstSecond, last)
			w.mustHaveObservedOnlyWhatItSaved()
			got := w.unobservedOf(0)
			if n := len(got); n == 0 || got[0] < began-1 || got[0] > began+1 || got[n-1] < ended || got[n-1] > ended+2 || int(got[n-1]-got[0]) != n-1 {
				t.Fatalf("down from %d to %d, and unobserved in %v", began, ended, got)
			}
			if got := w.unobservedOf(3); got != nil {
				t.Fatalf("a group that lost no member is unobserved in %v", got)
			}
		}
	}
}

func TestAnOutageWithoutTrafficIsUnobservedToo(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(2 * time.Second)
	for _, s := range w.nodes {
		s.kill()
	}
	w.Run(6 * time.Second)
	for _, s := range w.nodes {
		s.start()
	}
	w.Run(5 * time.Second)
	w.fetch()
	if got := w.unobservedOf(2); len(got) < 6 || len(got) > 9 {
		t.Errorf("unobserved in %v", got)
	}
}

func TestALeaderThatStallsMarksTheSecondsThatItMissed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(2 * time.Second)
	w.runTo(600 * ms)
	began := w.Second()
	for _, s := range w.nodes {
		s.Pause()
	}
	w.Run(1500 * ms)
	for _, s := range w.nodes {
		s.Resume()
	}
	w.Run(4 * time.Second)
	if got := w.unobservedOf(0); !slices.Equal(got, []reading.Second{began, began + 1, began + 2}) {
		t.Errorf("stalled from %d, and unobserved in %v", began, got)
	}
}

func TestAChangeOfLeaderThatLosesNothingLeavesAllObserved(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * ms {
		w := newTestCluster(t, uint64(phase))
		w.drive(1, 2, 4, 5)
		w.Run(2*time.Second + phase)
		w.nodes[0].kill()
		w.nodes[3].isolated = true
		w.Run(4 * time.Second)
		w.nodes[0].start()
		w.nodes[3].isolated = false
		w.Run(6 * time.Second)
		w.stop()
		w.mustHaveSavedAll()
		w.mustHaveObservedAll()
	}
}

func TestASlotTransferOfAQuietCellJustBeforeASealLeavesAllObserved(t *testing.T) {
	for phase := 470 * ms; phase <= 510*ms; phase += 2 * ms {
		w := newTestCluster(t, uint64(phase))
		for _, transfers := range [][]view.Transfer{{{To: 3, Slots: reading.AllSlots}}, nil} {
			w.Run(2 * time.Second)
			w.runTo(phase)
			w.plan(0, transfers...)
		}
		w.Run(2 * time.Second)
		w.mustHaveObservedAll()
	}
}

func TestAReadingThatIsShedMakesItsSecondUnobserved(t *testing.T) {
	for name, c := range map[string]struct{ overloaded, receiver int }{
		"by the leader that receives it": {0, 0}, "for the leader that would be sent it": {0, 4}, "by another router": {3, 3},
	} {
		w := newTestCluster(t, 1)
		w.Run(2 * time.Second)
		w.runTo(600 * ms)
		offer := func() *[]reading.Status {
			return w.nodes[c.receiver].offer(w.reading(w.view.City.CellsOf(0)[0], w.Millis()))
		}
		offer() // its ack tells the router of the leader's overload
		w.nodes[c.overloaded].station.meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
		w.runTo(100 * ms)
		second := w.Second()
		told := offer()
		w.Run(4 * time.Second)
		w.fetch()
		if !slices.Equal(*told, []reading.Status{reading.Shed}) || !slices.Equal(w.unobservedOf(0), []reading.Second{second}) || w.unobservedOf(3) != nil {
			t.Errorf("%s: told %v of second %d, and unobserved in %v", name, *told, second, w.unobserved)
		}
	}
}

func TestResendsOfWhatWasShedMakeNoOtherSecondUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	leader := w.nodes[0].station
	idle := leader.meter
	leader.meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
	w.Run(time.Second)
	w.runTo(100 * ms)
	second := w.Second()
	shed := make([]reading.Reading, 50)
	for i := range shed {
		shed[i] = w.reading(w.view.City.CellsOf(0)[0], w.Millis())
	}
	w.nodes[0].offer(shed...)
	for resend := range 12 { // the first are shed again, and the others late
		if w.Run(time.Second); resend == 6 {
			leader.meter = idle
		}
		w.nodes[0].offer(shed...)
	}
	w.Run(4 * time.Second)
	if got := w.unobservedOf(0); !slices.Equal(got, []reading.Second{second}) {
		t.Errorf("readings of %d were shed, and %v are unobserved", second, got)
	}
}

// The simulation objects only to a reading that is called late inside its grace, so it accepts this refusal without looking further.
func TestAReadingThatTheSealOvertakesIsUnknownThenLateAndItsSecondUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(2 * time.Second)
	w.runTo(100 * ms)
	// The followers fall silent, and readings of the next second fill what may be in flight.
	heal := w.Impair(sim.To(w.nodes[0].Name), sim.Conditions{Delay: 500 * ms})
	filling := make([]reading.Reading, 60_000)
	for i := range filling {
		filling[i] = w.reading(w.view.City.CellsOf(0)[0], w.Millis())
	}
	w.nodes[0].offer(filling...)
	w.Run(ms)
	r := w.reading(w.view.City.CellsOf(0)[0], w.Millis()-1000)
	told := w.nodes[0].offer(r)
	w.runTo(600 * ms)
	expect(t, told, reading.Unknown)
	heal()
	told = w.nodes[0].offer(r)
	w.Run(4 * time.Second)
	expect(t, told, reading.Late)
	w.fetch()
	if got := w.unobservedOf(0); !slices.Equal(got, []reading.Second{r.Second()}) {
		t.Errorf("second %d was refused, and %v are unobserved", r.Second(), got)
	}
}

// lot returns readings of group 0 with one time.
func (w *testCluster) lot(n int, millis int64) []reading.Reading {
	readings := make([]reading.Reading, n)
	for i := range readings {
		readings[i] = w.reading(w.view.City.CellsOf(0)[0], millis)
	}
	return readings
}

func TestEveryShedReadingCountsForItsOwnGroupAndSecond(t *testing.T) {
	for _, ahead := range []int64{0, 4000} {
		w := newTestCluster(t, 1)
		w.nodes[3].station.meter = admission.Meter{Usage: func(now node.Now) node.Usage { return node.Usage{Uplink: 2 * now.Mono, UplinkLimit: 1} }}
		w.Run(3 * time.Second)
		readings := w.lot(1, w.Millis()+ahead)
		for range 2000 {
			readings = append(readings, w.reading(w.view.City.CellsOf(3)[0], w.Millis()))
		}
		told := w.nodes[3].offer(readings...)
		w.Run(8 * time.Second)
		if got := w.unobservedOf(0); (*told)[0] != reading.Shed || !slices.Equal(got, []reading.Second{readings[0].Second()}) {
			t.Errorf("a reading of %d is %v, and %v are unobserved", readings[0].Second(), (*told)[0], got)
		}
	}
}

func TestSendersThatStopLeaveAllObserved(t *testing.T) {
	for _, receiver := range []int{0, 1, 4} {
		w := newTestCluster(t, 1)
		for _, pause := range []time.Duration{600 * ms, 1300 * ms, 2500 * ms, 5 * time.Second, 15 * time.Second} {
			for range 30 {
				w.nodes[receiver].offer(w.lot(20, w.Millis())...)
				w.Run(100 * ms)
			}
			w.Run(pause)
		}
		w.mustHaveObservedAll()
	}
}

func TestReadingsThatTheServerShedsAreUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	w.runTo(700 * ms)
	second := w.Second()
	router := w.nodes[3]
	router.Do(func(now node.Now) {
		router.station.Shed(now, append(w.lot(1, w.Millis()-2000), w.lot(1, w.Millis()+2000)...))
	})
	w.Run(6 * time.Second)
	if got := w.unobservedOf(0); !slices.Equal(got, []reading.Second{second, second + 2}) {
		t.Errorf("in second %d an old reading and one of %d were shed, and %v are unobserved", second, second+2, got)
	}
}

func TestASenderIsToldHowManyReadingsOfABatchStillWait(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(3 * time.Second)
	waiting := 0
	router := w.nodes[3]
	readings := append(w.lot(9, w.Millis()), w.lot(1, w.Millis()+4000)...)
	router.Do(func(now node.Now) {
		router.station.OfferWithProgress(now, readings, func(n int) { waiting = n }, func([]reading.Status) {})
	})
	if w.Run(2 * time.Second); waiting != 1 {
		t.Errorf("%d wait, where one is stamped ahead", waiting)
	}
}

func TestTrafficThatFallsBesideALittleSheddingIsNotTakenToBeLostForEver(t *testing.T) {
	w := newTestCluster(t, 1)
	router, size := w.nodes[3], 100
	w.Every(100*ms, func() {
		router.offer(w.lot(size, w.Millis())...)
		router.Do(func(now node.Now) { router.station.Shed(now, w.lot(1, w.Millis())) })
	})
	w.Run(5 * time.Second)
	size = 19
	w.Run(5 * time.Second)
	second := w.Second()
	w.Run(3 * time.Second)
	if got := w.missed[cellSecond{w.view.City.CellsOf(0)[0], second}]; got < 0.04 || got > 0.06 {
		t.Errorf("one reading in twenty was shed, and %.2f of the second is unobserved", got)
	}
}

func TestAShedReadingIsUnobservedAfterAChangeOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	ahead := w.lot(1, w.Millis()+4000)
	router := w.nodes[3]
	router.Do(func(now node.Now) { router.station.Shed(now, ahead) })
	w.Run(time.Second)
	w.nodes[0].kill()
	w.Run(8 * time.Second)
	w.mustNotHaveObserved(0, ahead[0].Second(), ahead[0].Second()+1)
}

func TestNoWayOfLosingALeaderLosesACountOfShedReadings(t *testing.T) {
	kill, cutOff := (*testNode).kill, func(s *testNode) { s.isolated = true }
	for name, c := range map[string]struct {
		router int
		ahead  int64
		before time.Duration // the loss
		lose   func(*testNode)
	}{
		"it had shed them itself":   {0, 4000, 600 * ms, kill},
		"it is killed as it's told": {3, 0, 0, kill},
		"it is told while cut off":  {3, 0, 0, cutOff},
		"a follower tells it":       {1, 0, 0, cutOff},
	} {
		for phase := time.Duration(0); phase < time.Second; phase += 70 * ms {
			w := newTestCluster(t, uint64(phase))
			w.Run(5*time.Second + phase)
			shed, router := w.lot(1, w.Millis()+c.ahead), w.nodes[c.router]
			router.Do(func(now node.Now) { router.station.Shed(now, shed) })
			w.Run(c.before)
			c.lose(w.nodes[0])
			w.Run(8 * time.Second)
			if got := w.unobservedOf(0); !slices.Contains(got, shed[0].Second()) {
				t.Errorf("%s, at %v: a reading of %d was shed, and %v are unobserved", name, phase, shed[0].Second(), got)
			}
		}
	}
}

// missedIn returns the share of a second that group 0 did not observe.
func (w *testCluster) missedIn(second reading.Second) float64 {
	return w.missed[cellSecond{w.view.City.CellsOf(0)[0], second}]
}

func (w *testCluster) giveSeatsToSpare(station city.StationID) {
	for _, id := range slices.Sorted(maps.Keys(w.view.Groups)) {
		g := w.view.Groups[id]
		if seat := slices.Index(g.Members, station); seat >= 0 {
			g.Members = slices.Clone(g.Members)
			g.Members[seat] = 6
			w.regroup(id, g)
		}
	}
}

func TestReadingsThatAreRefusedUnreadCountForTheGroupsThatHadTheLastOnes(t *testing.T) {
	w := newTestCluster(t, 1)
	router, idle := w.nodes[3], w.nodes[5]
	router.offer(w.lot(10, w.Millis())...)
	w.Run(5 * time.Second)
	began := w.Second()
	w.Every(100*ms, func() {
		w.nodes[0].offer(w.lot(10, w.Millis())...)
		router.Do(func(now node.Now) { router.station.Refused(now, 30) })
		idle.Do(func(now node.Now) { idle.station.Refused(now, 1) })
	})
	w.Run(20 * time.Second)
	if got := w.missedIn(began + 15); got < 0.74 || got > 0.76 || w.unobservedOf(3) != nil {
		t.Errorf("3 readings in 4 were refused, and %.2f is unobserved; of the router's own group, %v", got, w.unobservedOf(3))
	}
	w.mustNotHaveObserved(5, began+1, began+15)
}

func TestARoadThatNeverHadReadingsIsObservedAfterItsLeaderHasDied(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(15 * time.Second)
	w.nodes[0].kill()
	w.Run(40 * time.Second)
	w.mustHaveObservedAll()
}
