package bench

import (
	"testing"

	"github.com/gridline/gridline/api"
)

func TestAStopIsTimedOnlyWhileAMemberRuns(t *testing.T) {
	w := newOutageWatcher(60, 500)
	for second := range int64(60) {
		group := api.GroupStatus{Epoch: 1, Leader: "station-0", Members: []int32{0, 1, 2}, SealedMS: 1000 * (second - 1)}
		switch {
		case second >= 50:
			group.Epoch, group.Members = 2, []int32{0, 3, 4}
		case second >= 45: // the next epoch is open, and has yet to begin
			group.Epoch, group.Members, group.SealedMS = 2, []int32{0, 3, 4}, 49_500
		case second >= 10:
			group.Leader, group.SealedMS = "", 9000
		}
		nodes := []api.NodeStatus{{Name: "station-0", Alive: second < 10 || second >= 40}, {Name: "station-1", Alive: second < 10}, {Name: "merger-0"}}
		w.see(int(second), api.ClusterStatus{TimeMS: 1000 * second, Nodes: nodes, Groups: []api.GroupStatus{group}})
	}
	if w.LongestStopS != 10 || w.WithoutSurvivor != 1 || w.Down[20] != 2 || w.Stopped[49] != 1 || w.Stopped[50] != 0 || w.SeatMoves[45] != 2 || w.Epochs[45] != 1 {
		t.Errorf("%+v", w.Outage)
	}
}
