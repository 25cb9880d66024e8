package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

func (w *testCluster) setMembers(group city.StationID, members ...city.StationID) {
	g := w.view.Groups[group]
	g.Members = members
	w.regroup(group, g)
}

func (s *testNode) health() (err error) {
	s.Do(func(now node.Now) { err = s.station.Healthy(now) })
	return err
}

// An operator stops the next station as soon as the last one is healthy.
func TestARestartedStationThatLostItsSeatIsNotHealthyUntilItsSubstituteVotes(t *testing.T) {
	for name, restartsFirst := range map[string]bool{"replaced while it is down": false, "replaced while it catches up": true} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 1)
			restarted, voters := w.nodes[0], w.nodes[1:3]
			w.drive(3, 4, 5)
			w.Run(2 * time.Second)
			restarted.kill()
			w.setMembers(0, 1, 2)
			w.Run(2 * time.Second)

			// The two voters are slow to hear of a third member. It can copy their frames, but gets no vote.
			for _, s := range voters {
				s.stale = true
			}
			if restartsFirst {
				w.setMembers(0, 0, 1, 2)
				restarted.start()
				w.Run(5 * time.Second)
			}
			w.setMembers(0, 1, 2, 3)
			if !restartsFirst {
				restarted.start()
			}
			for range 100 {
				if w.Run(100 * ms); restarted.health() == nil {
					t.Fatalf("it is healthy while the voters are %v", w.nodes[1].station.leaderOf(0).log.Voters())
				}
			}

			for _, s := range voters {
				s.stale = false
				s.updateView()
			}
			w.Run(3 * time.Second)
			if err := restarted.health(); err != nil {
				t.Fatal(err)
			}
			w.nodes[1].kill()
			w.Run(3 * time.Second)
			w.audit(firstSecond, w.stop())
		})
	}
}

func TestAVoterStaysHealthyWhileItGivesUpItsSeat(t *testing.T) {
	w := newTestCluster(t, 1)
	w.drive(everywhere...)
	w.Run(5 * time.Second)
	w.setMembers(0, 0, 1, 3)
	for range 500 {
		w.Run(10 * ms)
		if err := w.nodes[2].health(); err != nil {
			t.Fatal(err)
		}
	}
	if voters := w.nodes[0].station.leaderOf(0).log.Voters(); slices.Contains(voters, 2) {
		t.Errorf("the voters are still %v", voters)
	}
}
