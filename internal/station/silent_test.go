package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// expectHome requires each of a group's frames in [from, until) to say that its own station was silent, or that it was not.
func (w *testCluster) expectHome(group city.StationID, silent bool, from, until reading.Second) {
	w.t.Helper()
	for second := from; second < until; second++ {
		if o, framed := w.observations[groupSecond{group, second}]; !framed || o.HomeSilent != silent {
			w.t.Fatalf("second %d of %d to %d should say that station %d is silent: %v; framed: %v", second, from, until, group, silent, framed)
		}
	}
}

func TestAStationIsSilentUntilItIsBackOrForgotten(t *testing.T) {
	stops := map[string]func(*testNode){"killed": (*testNode).kill, "cut off": func(s *testNode) { s.isolated = true }, "paused": (*testNode).Pause}
	meanwhile := map[string]func(*testCluster){
		"nothing happens": func(*testCluster) {},
		"it is replaced":  func(w *testCluster) { w.giveSeatsToSpare(0) },
		"it is replaced, and the others restart": func(w *testCluster) {
			w.giveSeatsToSpare(0)
			for _, member := range []int{1, 2, 6} {
				w.Run(10 * time.Second)
				w.nodes[member].kill()
				w.Run(50 * ms)
				w.nodes[member].start()
			}
		},
	}
	ends := map[string]func(*testCluster){
		"back": func(w *testCluster) {
			w.nodes[0].kill()
			w.nodes[0].isolated = false
			w.nodes[0].start()
		},
		"forgotten": func(w *testCluster) {
			w.nodes[0].forgotten = true
			w.change(view.Update{})
		},
	}
	for how, stop := range stops {
		for then, change := range meanwhile {
			for end, heal := range ends {
				t.Run(how+", "+then+", "+end, func(t *testing.T) {
					w := newTestCluster(t, 1)
					w.Every(100*ms, func() { w.nodes[3].offer(w.lot(1, w.Millis())...) }) // Some senders reach a neighbour.
					w.Run(5*time.Second + 300*ms)
					began := w.Second()
					stop(w.nodes[0])
					w.Run(5 * time.Second)
					change(w)
					w.Run(10 * time.Second)
					ended := w.Second()
					heal(w)
					w.Run(10 * time.Second)
					w.fetch()
					w.expectHome(0, false, firstSecond+2, began-1)
					w.expectHome(0, true, began, ended)
					w.expectHome(0, false, ended+2, ended+8)
					w.expectHome(3, false, firstSecond+2, ended+8)
				})
			}
		}
	}
}

func TestNoSecondOfAStationsAbsenceIsMissedWhateverTheGrace(t *testing.T) {
	for _, graceMS := range []int{500, 3000, 8000} {
		for phase := time.Duration(0); phase < time.Second; phase += 190 * ms {
			w := newTestCluster(t, uint64(phase), func(f *city.File) { f.GraceMS = graceMS })
			w.Run(12*time.Second + phase)
			died := w.Second()
			w.nodes[0].kill()
			w.Run(20 * time.Second)
			w.expectHome(0, false, died-5, died-1)
			w.expectHome(0, true, died, died+10)
		}
	}
}

func TestAStationIsSilentInASuccessorLog(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	w.nodes[0].kill()
	w.nodes[1].kill()
	w.nodes[1].start()
	w.Run(2 * time.Second)
	first := w.succeedWithout(0, 0)
	w.Run(20 * time.Second)
	back := w.Second()
	w.nodes[0].start()
	w.Run(15 * time.Second)
	w.expectHome(0, true, first, back)
	w.expectHome(0, false, back+2, back+12)
}

func TestAStationThatRunsWithoutASeatIsNotSilent(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Run(5 * time.Second)
	w.giveSeatsToSpare(0)
	w.Run(30 * time.Second)
	if w.nodes[0].station.leaderOf(0) != nil {
		t.Fatal("it still leads")
	}
	w.expectHome(0, false, firstSecond+2, w.Second()-2)
}

// Nobody can tell senders that have left from those that are stranded, so neither is guessed at.
func TestAFallInTrafficBesideADeadStationLeavesAllObserved(t *testing.T) {
	for _, dead := range [][]int{{0}, {1}, {4}, {4, 5}} { // the leader, a follower, and neither
		w := newTestCluster(t, 1)
		w.Every(100*ms, func() {
			if w.nodes[3].offer(w.lot(1, w.Millis())...); w.nodes[dead[0]].Running() {
				w.nodes[dead[0]].offer(w.lot(20, w.Millis())...)
			}
		})
		w.Run(12 * time.Second)
		died := w.Second()
		for _, station := range dead {
			w.nodes[station].kill()
		}
		w.Run(15 * time.Second)
		if got := w.unobservedOf(0); got != nil {
			t.Errorf("stations %v died in %d, and %v are unobserved", dead, died, got)
		}
		w.expectHome(0, dead[0] == 0, died, died+12)
	}
}
