package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// sharedLoad is traffic at every station of a cluster that has one core, sent by senders that never back off.
type sharedLoad struct {
	*testCluster
	perTick        int
	hasty          bool // a live reading that is shed is sent again in the next tick
	offered, saved map[reading.Second]int
}

const (
	loadTick = 50 * ms
	// usualPerTick is 1,500 readings a second at each station, which take about half of the core. So it can save about twice that.
	usualPerTick = 75
)

func newSharedLoad(t *testing.T, seed uint64, adjust ...func(*city.File)) *sharedLoad {
	l := &sharedLoad{testCluster: newTestCluster(t, seed, adjust...), perTick: usualPerTick, offered: map[reading.Second]int{}, saved: map[reading.Second]int{}}
	cpu := &sim.CPU{PerTurn: 300 * time.Microsecond, PerByte: time.Microsecond}
	for _, s := range l.nodes {
		s.CPU = cpu
		s.station.admission.IdleTime = func() time.Duration { return cpu.IdleTime(l.Elapsed()) }
	}
	l.Every(loadTick, func() {
		for id := city.StationID(0); id < citySize && !l.stopped; id++ {
			readings := make([]reading.Reading, l.perTick)
			for i := range readings {
				home := (id + city.StationID(i%3/2)) % citySize // a third are the neighbour's
				readings[i] = l.reading(l.view.City.CellsOf(home)[0], l.Millis())
				l.statuses[readings[i]] = reading.Shed
			}
			l.offered[l.Second()] += len(readings)
			l.send(l.nodes[id], readings)
		}
	})
	return l
}

func (l *sharedLoad) send(to *testNode, readings []reading.Reading) {
	to.Do(func(now node.Now) {
		to.station.Offer(now, readings, func(statuses []reading.Status) {
			var again, shed []reading.Reading
			for i, r := range readings {
				if statuses[i] != reading.Shed {
					l.statuses[r] = statuses[i]
				}
				switch l.statuses[r] {
				case reading.Unknown:
					again = append(again, r)
				case reading.Saved:
					l.saved[r.Second()]++
				case reading.Shed:
					if l.hasty && l.Millis() < r.Second().Millis()+1350 {
						shed = append(shed, r)
					}
				}
			}
			if len(shed) > 0 {
				l.After(loadTick, func() { l.send(to, shed) })
			}
			if len(again) > 0 {
				l.After(500*ms, func() { l.send(l.nodes[(to.id+1)%citySize], again) })
			}
		})
	})
}

func TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes(t *testing.T) {
	t.Parallel()
	const peakSeconds, settling = 14, 5
	for seed := range long.Choose[uint64](1, 6) {
		l := newSharedLoad(t, seed)
		l.Run(6 * time.Second)
		l.mustHaveObservedAll()
		began := l.Second()
		l.perTick *= 4 + int(seed)
		l.Run(settling * time.Second)
		clear(l.completeAt)
		l.Run((peakSeconds - settling) * time.Second)
		ended := l.Second()
		l.perTick = usualPerTick
		l.Run((settling + 3) * time.Second)
		last := l.stop()

		usual := l.offered[began-1]
		for second := began + settling; second < last; second++ {
			saved, offered := l.saved[second], l.offered[second]
			t.Logf("seed %d, second %d: %d of %d", seed, second-began, saved, offered)
			if second < ended && (saved < usual || !l.unobserved[cellSecond{0, second}]) || second >= ended+settling && saved < offered {
				t.Errorf("seed %d: in second %d of an overload of %d, %d of %d readings were saved", seed, second-began, peakSeconds, saved, offered)
			}
		}
		l.mustBePrompt(2 * time.Second)
		l.fetch()
		l.audit(began+settling, last)
	}
}

func TestHastyResendsDoNotMakeQuietStationsShedWhatTheyHaveRoomForInASurge(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	const settling = 6
	l := newSharedLoad(t, 1)
	l.hasty, l.perTick = true, 30
	l.Run(8 * time.Second)
	began := l.Second()
	l.perTick = 200 // a little more than fits
	l.Run(14 * time.Second)
	for second, last := began+settling, l.stop(); second < last; second++ {
		if l.saved[second] < l.offered[second]*3/4 {
			t.Errorf("in second %d of the surge, %d of %d readings were saved", second-began, l.saved[second], l.offered[second])
		}
	}
}

// neighbour adds a program to the core that the stations share. It returns a function that has it work for some time, and then call done.
func (w *testCluster) neighbour(name string) func(work time.Duration, done func()) {
	h := w.Host(name)
	h.CPU = w.nodes[0].CPU
	h.Start(func(node.Env) node.Logic { return listener{} })
	return func(work time.Duration, done func()) {
		h.Do(func(node.Now) {
			h.Sent += int(work / h.CPU.PerByte) // which is what a turn is charged for
			w.After(work, done)
		})
	}
}

func TestAFloodedStationShedsAllThatItIsOffered(t *testing.T) {
	t.Parallel()
	l := newSharedLoad(t, 1)
	work := l.neighbour("host")
	l.Run(6 * time.Second)
	l.perTick *= 2
	l.Every(1300*ms, func() { work(1300*ms, func() {}) })
	s, offered, shed := l.nodes[0], 0, 0
	l.Every(loadTick, func() {
		s.Do(func(now node.Now) {
			if s.station.admission.Flooded() {
				offered++
				s.station.Offer(now, l.lot(1, now.Wall), func(statuses []reading.Status) {
					if statuses[0] == reading.Shed {
						shed++
					}
				})
			}
		})
	})
	if l.Run(10 * time.Second); offered == 0 || shed < offered {
		t.Errorf("it shed %d of the %d readings that came while it was flooded", shed, offered)
	}
}

func TestALoadThatFitsBetweenAnotherProgramsTurnsOnTheCoreIsSaved(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	known.Bug(t, "an-overload-outlasted-its-cause")
	l := newSharedLoad(t, 1)
	l.perTick = 40
	work := l.neighbour("host")
	l.Run(10 * time.Second)
	began := l.Second()
	l.Every(1300*ms, func() {
		if !l.stopped {
			work(1100*ms, func() {})
		}
	})
	l.Run(20 * time.Second)
	saved, offered := 0, 0
	for second, last := began, l.stop(); second < last; second++ {
		saved += l.saved[second]
		offered += l.offered[second]
	}
	if saved < offered*9/10 {
		t.Errorf("%d of %d readings were saved", saved, offered)
	}
}

func TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt(t *testing.T) {
	long.Only(t, "it simulates three minutes of load")
	t.Parallel()
	const settling, watched = 5, 20
	for _, machine := range []struct {
		name    string
		perTick int
		taken   time.Duration // from the core, in every 1.3 s
	}{{"a busy core", 110, 0}, {"a core that is often taken away", 100, 200 * ms}} {
		// leastSaved returns the smallest share of a second's readings that is saved once the stations should have settled.
		leastSaved := func(peak int) float64 {
			l := newSharedLoad(t, 1)
			l.perTick = machine.perTick
			work := l.neighbour("host")
			l.Run(6 * time.Second)
			l.Every(1300*ms, func() { work(machine.taken, func() {}) })
			l.Run(4 * time.Second)
			l.perTick *= peak
			l.Run(8 * time.Second)
			l.perTick = machine.perTick
			ended, least := l.Second(), 1.0
			l.Run(watched * time.Second)
			for second, last := ended+settling, l.stop(); second < last; second++ {
				least = min(least, float64(l.saved[second])/float64(l.offered[second]))
			}
			return least
		}
		if without, with := leastSaved(1), leastSaved(5); with < without-0.01 {
			t.Errorf("on %s, a second long after the peak has %.2f of its readings saved, and without a peak each has %.2f", machine.name, with, without)
		}
	}
}

func TestALoadThatFittedIsSavedInFullSoonAfterAPeakInWhichItsSendersStalled(t *testing.T) {
	long.Only(t, "it simulates most of a minute of load")
	t.Parallel()
	const usual, settling = 115, 5
	l := newSharedLoad(t, 1)
	for _, phase := range []struct{ perTick, seconds int }{{usual, 10}, {6 * usual, 15}, {0, 5}, {6 * usual, 1}} {
		l.perTick = phase.perTick
		l.Run(time.Duration(phase.seconds) * time.Second)
	}
	l.perTick = usual
	ended := l.Second()
	l.Run((settling + 5) * time.Second)
	for second, last := ended+settling, l.stop(); second < last; second++ {
		if l.saved[second] < l.offered[second]*99/100 {
			t.Fatalf("%d s after the peak, %d of %d readings were saved", second-ended, l.saved[second], l.offered[second])
		}
	}
}

func TestAReadingThatAPeakLeftUnknownIsSettledWithinTheResendHorizon(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	known.Bug(t, "an-overload-outlasted-its-cause")
	l := newSharedLoad(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
	l.Run(6 * time.Second)
	l.perTick *= 10
	l.Run(12 * time.Second)
	l.perTick = usualPerTick
	l.Run(12 * time.Second)
	l.stop()
	unsettled := 0
	for _, status := range l.statuses {
		if status == reading.Unknown || status == reading.Expired {
			unsettled++
		}
	}
	if unsettled > 0 {
		t.Errorf("the senders never learn whether %d readings were saved", unsettled)
	}
}

func TestANewLeaderTakesItsGroupsLoadForItsUsualDemand(t *testing.T) {
	t.Parallel()
	const perTick = 25
	w := newTestCluster(t, 1)
	w.Every(loadTick, func() { w.nodes[0].offer(w.lot(perTick, w.Millis())...) })
	w.Run(20 * time.Second)
	w.depose(0)
	if usual, want := w.nodes[1].station.admission.UsualDemand(), perTick*int(time.Second/loadTick); usual != want {
		t.Errorf("its usual demand is %d, and the group's is %d", usual, want)
	}
}

func TestAStallOrASlowDiskShedsNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testNode){
		"stall":     func(s *testNode) { s.Pause(); s.After(2*time.Second, s.Resume) },
		"slow disk": func(s *testNode) { s.WorkTime = 450 * ms },
	} {
		l := newSharedLoad(t, 1)
		l.Run(6 * time.Second)
		for _, s := range l.nodes {
			s.CPU.PerByte = 50
			fault(s)
		}
		from := l.Second() + 2
		l.Run(8 * time.Second)
		l.stop()
		for r, status := range l.statuses {
			if status == reading.Shed && r.Second() >= from {
				t.Fatalf("%s: a reading of %d s later was shed", name, r.Second()-from+2)
			}
		}
	}
}
