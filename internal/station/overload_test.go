package station

import (
	"testing"
	"time"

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
	offered, saved map[reading.Second]int
}

const (
	loadTick = 50 * ms
	// usualPerTick is 1,500 readings a second at each station, which take about half of the core. So it can save about twice that.
	usualPerTick = 75
)

func newSharedLoad(t *testing.T, seed uint64) *sharedLoad {
	l := &sharedLoad{testCluster: newTestCluster(t, seed), perTick: usualPerTick, offered: map[reading.Second]int{}, saved: map[reading.Second]int{}}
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
			var again []reading.Reading
			for i, r := range readings {
				if statuses[i] != reading.Shed {
					l.statuses[r] = statuses[i]
				}
				switch l.statuses[r] {
				case reading.Unknown:
					again = append(again, r)
				case reading.Saved:
					l.saved[r.Second()]++
				}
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
