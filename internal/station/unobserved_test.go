package station

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/observed"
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
		// The traffic is steady, since a fall by a tenth beside a silent member looks like senders that it has stranded.
		w.driveWithLag(func() int64 { return 99 }, 1, 2, 4, 5)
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

func TestAFeedThatIsWhollyLateDoesNotLookLikeEmptyRoads(t *testing.T) {
	for _, c := range []struct {
		late, onTime, seconds int
		unobserved            bool
	}{{50, 0, 8, true}, {50, 0, 1, false}, {2, 0, 8, false}, {50, 100, 8, false}} {
		w := newTestCluster(t, 1)
		w.Run(5 * time.Second)
		for range c.seconds {
			var readings []reading.Reading
			for i := range c.late + c.onTime {
				readings = append(readings, w.reading(w.view.City.CellsOf(0)[0], w.Millis()))
				if i < c.late {
					readings[i].Time -= 3000
				}
			}
			w.nodes[3].offer(readings...)
			w.Run(time.Second)
		}
		w.Run(4 * time.Second)
		if got := w.unobservedOf(0); c.unobserved && len(got) < c.seconds-observed.LateSeconds || !c.unobserved && got != nil {
			t.Errorf("%+v: unobserved in %v", c, got)
		}
	}
}

func TestOneQuietSecondDoesNotMakeAFeedWithSomeLateReadingsALateFeed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	w.runTo(100 * ms)
	for _, onTime := range []int{100, 100, 100, 5, 100} {
		readings := make([]reading.Reading, 20+onTime)
		for i := range readings {
			if readings[i] = w.reading(w.view.City.CellsOf(0)[0], w.Millis()); i >= onTime {
				readings[i].Time -= 3000
			}
		}
		w.nodes[0].offer(readings...)
		w.Run(time.Second)
	}
	w.Run(4 * time.Second)
	w.mustHaveObservedAll()
}

func TestResendsOfWhatWasShedAreNotTakenForALateFeed(t *testing.T) {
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

// A station that was cut off leaves such a backlog, and the leader knows of no outage.
func TestResendsOfABacklogAreNotTakenForALateFeed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(12 * time.Second)
	ended := w.Millis() - 2000
	for _, age := range []int64{6000, 3000, 0, 5000, 4000, 1000, 2000} {
		backlog := make([]reading.Reading, 50)
		for i := range backlog {
			backlog[i] = w.reading(w.view.City.CellsOf(0)[0], ended-age)
		}
		w.nodes[3].offer(backlog...)
		w.Run(time.Second)
	}
	w.Run(4 * time.Second)
	w.mustHaveObservedAll()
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

func TestALateFeedIsNoticedWhateverItsPeriodAndItsClock(t *testing.T) {
	for name, c := range map[string]struct{ every, age time.Duration }{
		"every 2 s": {2 * time.Second, 3 * time.Second}, "polled": {5 * time.Second, 8 * time.Second},
		"expired": {time.Second, time.Hour}, "expired and polled": {5 * time.Second, time.Hour}, "early": {time.Second, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.nodes[0].kill() // so that the router has to find the leader
			w.Run(10 * time.Second)
			began := w.Second()
			for w.Second() < began+25 {
				w.nodes[3].offer(w.lot(50, w.Millis()-c.age.Milliseconds())...)
				w.Run(c.every)
			}
			w.mustNotHaveObserved(0, began+12, began+22)

			recovered := w.Second()
			for range 5 {
				w.nodes[3].offer(w.lot(50, w.Millis())...)
				w.Run(time.Second)
			}
			if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] > recovered+1 {
				t.Errorf("the feed is on time from %d, and %v are unobserved", recovered, got)
			}
		})
	}
}

func TestABacklogThatGrewAfterItsFirstResendsIsNotTakenForALateFeed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(10 * time.Second)
	began := w.Millis()
	w.nodes[3].offer(w.lot(50, began-2000)...)
	w.Run(9 * time.Second)
	w.nodes[3].offer(w.lot(50, began+1000)...)
	w.Run(15 * time.Second)
	if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] > reading.SecondOf(began) {
		t.Errorf("resends came in %d and 9 s later, and %v are unobserved", reading.SecondOf(began), got)
	}
}

func TestAFeedThatFallsEverFurtherBehindIsNoticed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(10 * time.Second)
	began := w.Second()
	for stamp := began - 2; w.Second() < began+30; stamp += 2 {
		w.nodes[3].offer(w.lot(50, stamp.Millis())...)
		w.Run(5 * time.Second)
	}
	w.mustNotHaveObserved(0, began+17, began+27)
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

func TestTheReadingsThatWaitAtAPausedStationAreUnobserved(t *testing.T) {
	for name, receiver := range map[string]int{"the leader": 0, "a follower": 1, "another router": 4} {
		for phase := time.Duration(0); phase < time.Second; phase += 130 * ms {
			w := newTestCluster(t, uint64(phase))
			paused := false
			lost := map[reading.Second]int{}
			w.Every(50*ms, func() {
				if paused {
					lost[w.Second()]++
				} else {
					w.nodes[receiver].offer(w.lot(5, w.Millis())...)
				}
			})
			w.Run(4*time.Second + phase)
			paused = true
			w.nodes[receiver].Pause()
			w.Run(1400 * ms)
			resumed := w.Millis()
			w.nodes[receiver].Resume()
			paused = false
			w.Run(4 * time.Second)
			for second, lots := range lost {
				// Of a second that was still open at the end, the station would have read them in time.
				if sealed := (second+1).Millis()+500 < resumed; sealed && lots > 2 && !slices.Contains(w.unobservedOf(0), second) {
					t.Errorf("%s, at %v: second %d lacks %d lots of 20, and %v are unobserved", name, phase, second, lots, w.unobservedOf(0))
				}
			}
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

func TestARouterThatIsBackWithNoReadingsIsNoLongerTakenToBeHeldUp(t *testing.T) {
	w := newTestCluster(t, 1)
	for range 30 {
		w.nodes[4].offer(w.lot(20, w.Millis())...)
		w.Run(100 * ms)
	}
	w.nodes[4].Pause()
	w.Run(4 * time.Second)
	w.nodes[4].Resume()
	back := w.Second()
	w.Run(10 * time.Second)
	if got := w.unobservedOf(0); len(got) == 0 || got[len(got)-1] > back+1 {
		t.Errorf("it was back in second %d, and %v are unobserved", back, got)
	}
}

func TestAFeedThatIsJustBeyondTheHorizonIsNoticedAfterItsOwnDelay(t *testing.T) {
	w := newTestCluster(t, 1)
	age := reading.Second(w.view.City.ResendHorizonS + 5)
	w.Run(time.Duration(age) * time.Second)
	began := w.Second()
	for w.Second() < began+age+15 {
		w.nodes[3].offer(w.lot(50, w.Millis()-age.Millis())...)
		w.Run(2 * time.Second)
	}
	w.mustNotHaveObserved(0, began+age+5, began+age+12)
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

func TestReadingsThatAStationNeverReadsAreUnobserved(t *testing.T) {
	for name, c := range map[string]struct {
		stop     func(*testNode)
		lasts    time.Duration
		newcomer bool
	}{
		"it crashes":                 {(*testNode).kill, 3 * time.Second, false},
		"it is paused for long":      {(*testNode).Pause, 15 * time.Second, false},
		"traffic rises in its pause": {(*testNode).Pause, 3 * time.Second, true},
	} {
		w := newTestCluster(t, 1)
		stopped := false
		w.Every(100*ms, func() { // its senders can reach no other station
			if !stopped {
				w.nodes[4].offer(w.lot(10, w.Millis())...)
			} else if c.newcomer {
				w.nodes[3].offer(w.lot(10, w.Millis())...)
			}
		})
		w.Run(4 * time.Second)
		stopped = true
		c.stop(w.nodes[4])
		w.Run(c.lasts)
		second := w.Second()
		if w.Run(3 * time.Second); !slices.Contains(w.unobservedOf(0), second) {
			t.Errorf("%s: a second that lacks all of a station's readings is wholly observed", name)
		}
	}
}

func TestALateFeedOfFewVehiclesIsUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(2*time.Second, func() { w.nodes[3].offer(w.lot(5, w.Millis()-3000)...) })
	w.Run(30 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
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

func TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack(t *testing.T) {
	const nowhere = -1
	stops := map[string]func(*testNode){"killed": (*testNode).kill, "cut off": func(s *testNode) { s.isolated = true }}
	for how, stop := range stops {
		for _, station := range []int{0, 1, 4} { // the leader, a follower, and neither
			for _, end := range []string{"they move", "it is back without them", "it is forgotten"} {
				w := newTestCluster(t, 1)
				receiver := station
				w.Every(100*ms, func() {
					if w.nodes[3].offer(w.lot(1, w.Millis())...); receiver != nowhere {
						w.nodes[receiver].offer(w.lot(3, w.Millis())...)
					}
				})
				w.Run(12 * time.Second)
				receiver = nowhere
				stop(w.nodes[station])
				began := w.Second()
				w.Run(25 * time.Second)
				for second := began + 1; second < began+22; second++ {
					if got := w.missedIn(second); got < 0.7 {
						t.Fatalf("station %d is %s with 3 readings in 4, and %d s later %.2f is unobserved", station, how, second-began, got)
					}
				}

				switch s := w.nodes[station]; end {
				case "they move":
					receiver = 5
				case "it is back without them":
					s.kill()
					s.isolated = false
					s.start()
				case "it is forgotten":
					for _, other := range w.nodes {
						other.Do(func(now node.Now) {
							other.station.ApplyView(now, other.seen, &view.Update{Since: other.seen.Revision, Nodes: view.Changes[string, view.Node]{Drop: []string{s.Name}}})
						})
					}
				}
				ended := w.Second()
				w.Run(10 * time.Second)
				if got := w.unobservedOf(0); got[len(got)-1] > ended+2 {
					t.Errorf("station %d is %s, %s in %d, and %v are unobserved", station, how, end, ended, got)
				}
			}
		}
	}
}

func TestAFallInTrafficIsObservedOnceADeadStationsSendersHaveMoved(t *testing.T) {
	for _, receiver := range []int{0, 1, 4} {
		w := newTestCluster(t, 1)
		size := 10
		w.Every(100*ms, func() { w.nodes[receiver].offer(w.lot(size, w.Millis())...) })
		w.Run(12 * time.Second)
		w.nodes[receiver].kill()
		receiver = 5
		moved := w.Second()
		w.Run(5 * time.Second)
		size = 1
		w.Run(15 * time.Second)
		if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] > moved {
			t.Errorf("they moved in %d, and %v are unobserved", moved, got)
		}
	}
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

// loseForGood kills station 4 together with its traffic for group 0, and gives its seats away. So many readings go on coming through another.
func (w *testCluster) loseForGood(others int) (later reading.Second) {
	lost := false
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(others, w.Millis())...); !lost {
			w.nodes[4].offer(w.lot(9, w.Millis())...)
		}
	})
	w.Run(12 * time.Second)
	lost = true
	w.nodes[4].kill()
	w.Run(5 * time.Second)
	w.giveSeatsToSpare(4)
	w.Run(10 * time.Second)
	later = w.Second()
	w.Run(3 * time.Second)
	return later
}

func TestOnceADeadStationIsReplacedOnlyAGroupWithNoReadingsIsUnobserved(t *testing.T) {
	for others, want := range []float64{1, 0} {
		w := newTestCluster(t, 1)
		if got := w.missedIn(w.loseForGood(others)); got != want {
			t.Errorf("with %d other senders, %.2f is unobserved", others, got)
		}
	}
}

// Every node sees the same as in the test above, where that traffic has ended.
func TestSendersThatAReplacedStationHasStrandedAreUnobservedBesideOthers(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	w := newTestCluster(t, 1)
	if w.missedIn(w.loseForGood(1)) == 0 {
		t.Error("nine senders in ten can reach no station, and all is observed")
	}
}

func TestAFewIrregularSendersThatAreStrandedDoNotLookLikeEmptyRoads(t *testing.T) {
	w := newTestCluster(t, 1)
	for i := range 12 {
		w.nodes[0].offer(w.lot(i%3, w.Millis())...)
		w.Run(time.Second)
	}
	w.nodes[0].kill()
	began := w.Second()
	w.Run(25 * time.Second)
	w.mustNotHaveObserved(0, began+12, began+22)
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

func TestEvenOneVehicleThatIsAlwaysLateIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		every, noticed reading.Second
		age            time.Duration
	}{
		"every second": {1, 18, 3 * time.Second}, "polled": {30, 95, 8 * time.Second},
		"expired": {5, 20, time.Hour}, "early": {1, 18, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.Run(10 * time.Second)
			began := w.Second()
			for w.Second() < began+c.noticed+15 {
				w.nodes[3].offer(w.lot(1, w.Millis()-c.age.Milliseconds())...)
				w.Run(time.Duration(c.every) * time.Second)
			}
			w.mustNotHaveObserved(0, began+c.noticed, began+c.noticed+12)

			recovered := w.Second()
			w.nodes[3].offer(w.lot(1, w.Millis())...)
			w.Run(10 * time.Second)
			if got := w.unobservedOf(0); got[len(got)-1] > recovered+2 {
				t.Errorf("it is on time in %d, and %v are unobserved", recovered, got)
			}
		})
	}
}

func TestStrayLateReadingsAfterALongBacklogAreNotTakenForALateFeed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(10 * time.Second)
	backlog := w.lot(50, w.Millis()-3000)
	for range 12 {
		w.nodes[3].offer(backlog...)
		w.Run(time.Second)
	}
	for range 2 {
		w.nodes[3].offer(w.lot(1, w.Millis()-3000)...)
		w.Run(time.Second)
	}
	w.Run(5 * time.Second)
	w.mustHaveObservedAll()
}

func TestStrayLateReadingsAndSlowResendsOnAQuietRoadLeaveAllObserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(10 * time.Second)
	for _, age := range slices.Repeat([]int64{3000, 3000, 0, 0}, 5) {
		w.nodes[3].offer(w.lot(1, w.Millis()-age)...)
		w.Run(6 * time.Second)
	}
	resent := w.lot(2, w.Millis()-3000)
	for range 10 {
		w.nodes[3].offer(resent...)
		w.Run(2 * time.Second)
	}
	w.mustHaveObservedAll()
}

func TestALateFeedStaysNoticedWhileItsSizeWaversAboutThatOfABurst(t *testing.T) {
	for name, sizes := range map[string][]int{
		"mostly below": append(slices.Repeat([]int{5}, 24), 10),
		"mostly above": {12, 12, 12, 12, 12, 12, 8, 8, 8, 8, 8, 8, 8, 8},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.Run(10 * time.Second)
			began := w.Second()
			for i := range 45 {
				w.nodes[3].offer(w.lot(sizes[i%len(sizes)], w.Millis()-3000)...)
				w.Run(time.Second)
			}
			w.mustNotHaveObserved(0, began+20, began+42)

			ended := w.Second()
			w.Run(30 * time.Second)
			if got := w.unobservedOf(0); got[len(got)-1] > ended+5 {
				t.Errorf("it ended in %d, and %v are unobserved", ended, got)
			}
		})
	}
}

func TestStrandedSendersStayUnobservedThroughAChangeOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	stranded := false
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(1, w.Millis())...); !stranded {
			w.nodes[4].offer(w.lot(3, w.Millis())...)
		}
	})
	w.Run(12 * time.Second)
	stranded = true
	w.nodes[4].kill()
	w.Run(5 * time.Second)
	w.nodes[0].kill()
	w.Run(2 * time.Second)
	w.nodes[0].start()
	began := w.Second()
	w.Run(20 * time.Second)
	w.mustNotHaveObserved(0, began, began+17)

	w.nodes[4].start()
	back := w.Second()
	w.Run(10 * time.Second)
	if got := w.unobservedOf(0); got[len(got)-1] > back+2 {
		t.Errorf("their station is back in %d, and %v are unobserved", back, got)
	}
}

func TestStrandedSendersStayUnobservedThroughTwoChangesOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(1, w.Millis())...); w.nodes[4].Running() {
			w.nodes[4].offer(w.lot(3, w.Millis())...)
		}
	})
	w.Run(12 * time.Second)
	w.runTo(700 * ms)
	second := w.Second()
	w.nodes[3].offer(slices.Repeat(w.lot(1, w.Millis()), 20)...) // Copies count until the seal, and hide what this second lacks.
	w.nodes[4].kill()
	w.nodes[0].kill()
	w.Run(3 * time.Second)
	w.nodes[0].start() // and takes the lead back
	w.Run(30 * time.Second)
	w.mustNotHaveObserved(0, second+3, second+30)
}

func TestStrandedSendersStayUnobservedInASuccessorLog(t *testing.T) {
	for name, send := range map[string]func(*testCluster){
		"a polled feed": func(w *testCluster) { w.nodes[2].offer(w.lot(50, w.Millis())...) },
		"senders beside others": func(w *testCluster) {
			w.Every(100*ms, func() {
				if w.nodes[3].offer(w.lot(1, w.Millis())...); w.nodes[2].Starts() == 1 && w.nodes[2].Running() {
					w.nodes[2].offer(w.lot(3, w.Millis())...)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			send(w)
			w.Run(12 * time.Second)
			w.nodes[2].kill()
			w.nodes[1].kill()
			w.nodes[1].start()
			w.Run(2 * time.Second)
			first := w.succeed(0)
			w.Run(35 * time.Second)
			w.mustNotHaveObserved(0, first+20, first+25)

			w.nodes[2].start()
			back := w.Second()
			w.Run(15 * time.Second)
			if got := w.unobservedOf(0); got[len(got)-1] > back+2 {
				t.Errorf("their station is back in %d, and %v are unobserved", back, got)
			}
		})
	}
}

// Their last seconds look like a fall in traffic before the crash.
func TestLaggingSendersThatAreStrandedAreUnobserved(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
	receiver := w.nodes[4]
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(1, w.Millis())...); receiver.Running() {
			receiver.offer(w.lot(1, w.Millis())...)
		}
		if w.nodes[4].Running() {
			w.nodes[4].offer(w.lot(20, w.Millis()-2500)...)
		}
	})
	w.Run(15 * time.Second)
	w.runTo(0)
	w.Run(2700 * ms)
	w.nodes[4].kill()
	receiver = w.nodes[5]
	died := w.Second()
	w.Run(15 * time.Second)
	w.mustNotHaveObserved(0, died, died+10)
}

func TestAFallInTrafficJustBeforeAStationWithFewSendersDiesLeavesAllObserved(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
	crowd, receiver := true, w.nodes[4]
	w.Every(100*ms, func() {
		w.nodes[3].offer(w.lot(1, w.Millis())...)
		if receiver.offer(w.lot(1, w.Millis())...); crowd {
			w.nodes[3].offer(w.lot(20, w.Millis())...)
		}
	})
	w.Run(15 * time.Second)
	w.runTo(0)
	crowd = false
	w.Run(2700 * ms)
	w.nodes[4].kill()
	receiver = w.nodes[5]
	w.Run(15 * time.Second)
	w.mustHaveObservedAll()
}

// The crowd has left before the crash, and the dead station's few senders move, so nothing is lost.
func TestAFallInTrafficJustBeforeAStationDiesIsObservedWhicheverStationItIs(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	for name, c := range map[string]struct {
		crowdAt int
		dead    []int
	}{
		"it carried the crowd": {4, []int{4}},
		"it led the group":     {3, []int{0}},
		"another dies with it": {3, []int{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
			crowd := true
			w.Every(100*ms, func() {
				if w.nodes[3].offer(w.lot(1, w.Millis())...); crowd {
					w.nodes[c.crowdAt].offer(w.lot(20, w.Millis())...)
				}
				for _, station := range c.dead {
					if !w.nodes[station].Running() {
						station = 3
					}
					w.nodes[station].offer(w.lot(1, w.Millis())...)
				}
			})
			w.Run(15 * time.Second)
			w.runTo(0)
			crowd = false
			w.Run(2700 * ms)
			for _, station := range c.dead {
				w.nodes[station].kill()
			}
			w.Run(30 * time.Second)
			if got := w.unobservedOf(0); slices.Contains(got, w.Second()-6) {
				t.Errorf("nothing is lost, and %v are unobserved", got)
			}
		})
	}
}

func TestSendersThatAreStrandedJustAfterAFallInTrafficAreUnobserved(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
	others := 60
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(others, w.Millis())...); w.nodes[4].Running() {
			w.nodes[4].offer(w.lot(3, w.Millis())...)
		}
	})
	w.Run(15 * time.Second)
	w.runTo(950 * ms)
	others = 1
	w.Run(2700 * ms)
	w.nodes[4].kill()
	died := w.Second()
	w.Run(30 * time.Second)
	w.mustNotHaveObserved(0, died+1, died+20)
}

// No second that lacks their readings has been sealed when the next leader begins.
func TestSendersThatAreStrandedJustBeforeTheLeaderRestartsAreUnobservedInEverySecond(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
	w.Every(100*ms, func() {
		if w.nodes[4].Running() {
			w.nodes[4].offer(w.lot(3, w.Millis())...)
		}
	})
	w.Run(15 * time.Second)
	w.runTo(750 * ms)
	w.nodes[4].kill()
	died := w.Second()
	w.Run(time.Second)
	w.nodes[0].kill()
	w.Run(3 * time.Second)
	w.nodes[0].start()
	w.Run(25 * time.Second)
	w.mustNotHaveObserved(0, died+1, died+15)
}

// restartLeaderAsReadingsEnd has station 4 feed group 0 for a while, and restarts the leader so fast that it seals every second in time.
// It returns the second in which the readings ended.
func restartLeaderAsReadingsEnd(t *testing.T, graceMS int, end func(*testCluster)) (*testCluster, reading.Second) {
	w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS = graceMS })
	sending := true
	w.Every(100*ms, func() {
		if sending {
			w.nodes[4].offer(w.lot(3, w.Millis())...)
		}
	})
	w.Run(15 * time.Second)
	w.runTo(750 * ms)
	sending = false
	ended := w.Second()
	end(w)
	w.nodes[0].kill()
	w.Run(50 * ms)
	w.nodes[0].start()
	w.Run(20 * time.Second)
	return w, ended
}

func TestANewLeaderMissesStrandedSendersOnlyBrieflyWhateverTheGrace(t *testing.T) {
	for _, graceMS := range []int{500, 3000, 8000} {
		w, ended := restartLeaderAsReadingsEnd(t, graceMS, func(w *testCluster) { w.nodes[4].kill() })
		w.mustNotHaveObserved(0, ended+2, ended+10)
	}
}

func TestANewLeaderDoesNotMissTheFirstSecondsOfStrandedSenders(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	w, ended := restartLeaderAsReadingsEnd(t, 3000, func(w *testCluster) { w.nodes[4].kill() })
	w.mustNotHaveObserved(0, ended, ended+2)
}

func TestSendersThatStopJustBeforeTheLeaderRestartsAreNotTakenToBeStranded(t *testing.T) {
	w, ended := restartLeaderAsReadingsEnd(t, 3000, func(*testCluster) {})
	if got := w.unobservedOf(0); slices.ContainsFunc(got, func(s reading.Second) bool { return s >= ended }) {
		t.Errorf("the senders stopped in %d, and %v are unobserved", ended, got)
	}
}

func TestCopiesOfReadingsDoNotHideStrandedSenders(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(100*ms, func() {
		if w.nodes[3].offer(w.lot(5, w.Millis())...); w.nodes[4].Running() {
			w.nodes[4].offer(w.lot(5, w.Millis())...)
		}
	})
	w.Run(15 * time.Second)
	w.nodes[4].kill()
	died := w.Second()
	w.Run(5 * time.Second)
	w.nodes[3].offer(slices.Repeat(w.lot(1, w.Millis()), 50)...)
	w.Run(10 * time.Second)
	w.mustNotHaveObserved(0, died+1, died+10)
}

func TestSendersThatAreStrandedAsTheLogIsLostAreUnobserved(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	for _, name := range []string{"beside others", "at a distant station"} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			theirs := w.nodes[4]
			if name == "beside others" {
				w.Every(100*ms, func() { w.nodes[3].offer(w.lot(1, w.Millis())...) })
			} else {
				theirs = w.distantStation()
			}
			for range 120 {
				theirs.offer(w.lot(3, w.Millis())...)
				w.Run(100 * ms)
			}
			theirs.kill()
			for _, member := range w.nodes[:3] {
				member.kill()
			}
			members, first := w.view.Groups[0].Members, w.Second()+3
			w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: first, LostAt: first})
			for _, member := range w.nodes[:3] {
				member.start()
			}
			w.Run(40 * time.Second)
			if l := w.nodes[0].station.leaderOf(0); l == nil || l.ledger.Sealed() < first+30 {
				t.Fatal("the new log does not run")
			}
			w.mustNotHaveObserved(0, first+25, first+30)
		})
	}
}

func TestARoadThatNeverHadReadingsIsObservedAfterItsLeaderHasDied(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(15 * time.Second)
	w.nodes[0].kill()
	w.Run(40 * time.Second)
	w.mustHaveObservedAll()
}

// Every node sees the same as if the senders had moved, and nothing were lost.
func TestStrandedSendersAreUnobservedBesideAsManyNewOnes(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	if got, began := strandFeed(t, 100*ms, true); len(got) == 0 || got[len(got)-1] < began+5 {
		t.Errorf("senders can reach no station from %d, and %v are unobserved", began, got)
	}
}

func TestAFeedIsUnobservedIfItsStationDiesBetweenTwoPolls(t *testing.T) {
	if got, began := strandFeed(t, 10*time.Second, false); len(got) == 0 || got[len(got)-1] < began+5 {
		t.Errorf("it can reach no station from %d, and %v are unobserved", began, got)
	}
}

// strandFeed kills the only station that a feed can reach, and returns what is unobserved 20 s later.
func strandFeed(t *testing.T, every time.Duration, newcomers bool) (unobserved []reading.Second, began reading.Second) {
	w := newTestCluster(t, 1)
	stranded := false
	w.Every(every, func() {
		if !stranded {
			w.nodes[4].offer(w.lot(10, w.Millis())...)
		} else if newcomers {
			w.nodes[3].offer(w.lot(10, w.Millis())...)
		}
	})
	w.Run(25 * time.Second)
	stranded = true
	w.nodes[4].kill()
	began = w.Second()
	w.Run(20 * time.Second)
	return w.unobservedOf(0), began
}

func TestALateFeedThatIsPolledEveryFewMinutesIsNoticed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(150*time.Second, func() { w.nodes[3].offer(w.lot(50, w.Millis()-8000)...) })
	w.Run(500 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
}

func TestAPolledFeedIsUnobservedUntilItMovesOrItsStationIsBackOrReplaced(t *testing.T) {
	for _, station := range []int{0, 1, 4} { // the leader, a follower, and neither
		for _, end := range []string{"it moves", "its station is back", "its station is replaced"} {
			w := newTestCluster(t, 1)
			w.nodes[station].offer(w.lot(10, w.Millis())...)
			w.Run(15 * time.Second)
			w.nodes[station].kill()
			began := w.Second()
			w.Run(30 * time.Second)
			w.mustNotHaveObserved(0, began+25, began+27)

			switch end {
			case "it moves":
				w.nodes[5].offer(w.lot(10, w.Millis())...)
			case "its station is back":
				w.nodes[station].start()
			case "its station is replaced":
				w.giveSeatsToSpare(city.StationID(station))
			}
			ended := w.Second()
			w.Run(10 * time.Second)
			if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] > ended+2 {
				t.Errorf("station %d died, %s in %d, and %v are unobserved", station, end, ended, got)
			}
		}
	}
}

func TestSendersAreUnobservedIfTheirStationDiesTogetherWithTheLeader(t *testing.T) {
	for _, down := range []time.Duration{0, 3 * time.Second} {
		w := newTestCluster(t, 1)
		stranded := false
		w.Every(100*ms, func() {
			if w.nodes[3].offer(w.lot(1, w.Millis())...); !stranded {
				w.nodes[4].offer(w.lot(3, w.Millis())...)
			}
		})
		w.Run(12 * time.Second)
		stranded = true
		w.nodes[4].kill()
		w.nodes[0].kill()
		began := w.Second()
		w.Run(down)
		w.nodes[0].start()
		w.Run(20 * time.Second)
		w.mustNotHaveObserved(0, began+6, began+17)
	}
}

func TestALateFeedOfOneVehicleThatIsPolledEveryFewMinutesIsNoticed(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(130*time.Second, func() { w.nodes[3].offer(w.lot(1, w.Millis()-8000)...) })
	w.Run(540 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
}

func TestAPolledFeedIsUnobservedHoweverItsStationIsLost(t *testing.T) {
	for name, lose := range map[string]func(*testCluster){
		"it is cut off": func(w *testCluster) { w.nodes[4].isolated = true },
		"it dies with the leader": func(w *testCluster) {
			w.nodes[4].kill()
			w.nodes[0].kill()
			w.Run(3 * time.Second)
			w.nodes[0].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			w.nodes[4].offer(w.lot(50, w.Millis())...)
			w.Run(30 * time.Second)
			w.mustHaveObservedAll()
			lose(w)
			began := w.Second()
			w.Run(30 * time.Second)
			w.mustNotHaveObserved(0, began+25, began+27)

			w.nodes[5].offer(w.lot(50, w.Millis())...)
			moved := w.Second()
			w.Run(40 * time.Second)
			if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] > moved+2 {
				t.Errorf("it moved in %d, and %v are unobserved", moved, got)
			}
		})
	}
}

func TestAPolledFeedIsUnobservedIfItsStationDiesLongAfterAChangeOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[4].offer(w.lot(50, w.Millis())...)
	w.Run(150 * time.Second) // so that the members restart from snapshots
	for _, member := range w.nodes[:3] {
		member.kill()
		member.start()
	}
	w.Run(20 * time.Second)
	w.nodes[4].kill()
	w.Run(30 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
}

func TestAStrandedPolledFeedStaysUnobservedThroughAChangeOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[4].offer(w.lot(50, w.Millis())...)
	w.Run(15 * time.Second)
	w.nodes[4].kill()
	w.Run(20 * time.Second)
	began := w.Second()
	w.nodes[0].kill()
	w.nodes[0].start()
	w.Run(25 * time.Second)
	w.mustNotHaveObserved(0, began-3, began+22)
}

// Every node sees the same as if that feed had ended, and the station's death had cost nothing.
func TestAPolledFeedThatIsStrandedBesideOtherSendersIsUnobserved(t *testing.T) {
	known.Bug(t, "paused-station-looked-like-empty-roads")
	w := newTestCluster(t, 1)
	w.Every(time.Second, func() { w.nodes[3].offer(w.lot(5, w.Millis())...) })
	w.nodes[4].offer(w.lot(50, w.Millis())...)
	w.Run(15 * time.Second)
	w.nodes[4].kill()
	w.Run(40 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
}

func TestALateFeedStaysUnobservedThroughAChangeOfLeader(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(30*time.Second, func() { w.nodes[3].offer(w.lot(50, w.Millis()-8000)...) })
	w.Run(70 * time.Second)
	w.nodes[0].kill()
	began := w.Second()
	w.Run(65 * time.Second)
	w.mustNotHaveObserved(0, began+2, began+62)

	w.nodes[3].offer(w.lot(50, w.Millis())...)
	recovered := w.Second()
	w.Run(10 * time.Second)
	if got := w.unobservedOf(0); got[len(got)-1] > recovered+2 {
		t.Errorf("it is on time in %d, and %v are unobserved", recovered, got)
	}
}

// distantStation returns one that is in no group's row, and has the members of group 0 take their views to be partial.
func (w *testCluster) distantStation() *testNode {
	g := w.view.Groups[citySize]
	g.Members = []city.StationID{3, 1, 2}
	w.regroup(citySize, g)
	w.Run(3 * time.Second)
	w.Every(10*ms, func() { // also after a restart
		for _, s := range w.nodes[:3] {
			if s.station != nil && s.station.view != nil {
				s.station.view.Cluster.Neighbourhood = 1
			}
		}
	})
	return w.nodes[citySize]
}

func TestTheStrandedSendersOfADistantStationStayUnobservedThroughAChangeOfLeader(t *testing.T) {
	for _, between := range []time.Duration{0, 5 * time.Second} { // the two deaths
		w := newTestCluster(t, 1)
		distant := w.distantStation()
		for range 120 {
			distant.offer(w.lot(3, w.Millis())...)
			w.Run(100 * ms)
		}
		distant.kill()
		w.Run(between)
		w.nodes[0].kill()
		began := w.Second()
		w.Run(5 * time.Second)
		w.nodes[0].start()
		w.Run(20 * time.Second)
		w.mustNotHaveObserved(0, began+2, began+22)
	}
}

func TestAPolledFeedWhoseDistantStationDiesIsUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	distant := w.distantStation()
	distant.offer(w.lot(50, w.Millis())...)
	w.Run(15 * time.Second)
	distant.kill()
	w.Run(40 * time.Second)
	w.mustNotHaveObserved(0, w.Second()-8, w.Second()-3)
}
