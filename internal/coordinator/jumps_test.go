package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// reportJumps has the members of group 0 report one jump each of its first log, or none if it is zero.
func (w *simCluster) reportJumps(jumps []view.Jump) {
	for i, member := range w.view().Groups[0].Members {
		w.hosts[member.Name()].role.editLoad = func(r *wire.GroupLoad) {
			if r.Group == 0 && r.Epoch == 0 && jumps[i] != (view.Jump{}) {
				r.Jumps = jumps[i : i+1]
			}
		}
	}
	w.Run(5 * time.Second)
}

func TestAStolenMemberCannotStretchAJumpThatIsLost(t *testing.T) {
	for thief := range 3 {
		for _, thirdReports := range []bool{false, true} {
			w := bootstrappedCluster(t, 6)
			past := w.Second()
			w.Run(time.Minute)
			lost := view.Jump{From: w.Second() - 10, Through: w.Second() - 5, Lost: true}
			jumps := slices.Repeat([]view.Jump{lost}, 3)
			jumps[thief] = view.Jump{From: 1, Through: w.Second() + 3600, Lost: true}
			if !thirdReports {
				jumps[(thief+1)%3] = view.Jump{}
			}
			w.reportJumps(jumps)
			if g := w.view().Groups[0]; !g.HasVoided(lost) || g.IsVoid(past) || g.IsVoid(w.Second()+60) {
				t.Errorf("after the reports %v, %v is void", jumps, g.Void)
			}
		}
	}
}

func TestAStolenMemberCannotShortenALostJumpThatBothOthersReport(t *testing.T) {
	for thief := range 3 {
		w := bootstrappedCluster(t, 6)
		w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Committed = 100 })
		w.Run(time.Minute)
		recorded := w.view().Groups[0].Sealed
		lost := view.Jump{From: recorded, Through: w.Second()}
		jumps := slices.Repeat([]view.Jump{lost}, 3)
		jumps[thief].Through = recorded + 1
		for i, member := range w.view().Groups[0].Members { // all between two of the leader's decisions
			load := wire.GroupLoad{Jumps: jumps[i : i+1]}
			w.kill(member.Name())
			w.forge(member, wire.Heartbeat{Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{load}}})
		}
		if w.Run(2 * time.Second); !w.view().Groups[0].HasVoided(lost) {
			t.Errorf("after the reports %v, %v is void", jumps, w.view().Groups[0].Void)
		}
	}
}

// A witness's true note would contradict such a jump once the log is gone, and all its seconds would be void.
func TestOneMemberAddsNoJumpFromBeforeANewLogBegan(t *testing.T) {
	for name, lie := range map[string]func(*simCluster, view.Jump){
		"as the only voter": func(w *simCluster, jump view.Jump) {
			for _, peer := range w.view().Groups[0].Members[1:] {
				w.hosts[peer.Name()].role.editLoad = func(r *wire.GroupLoad) { r.Voting = false }
			}
			w.Run(2 * time.Second)
			w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Committed, r.Doubted = 1, []view.Jump{jump} })
		},
		"with the last seal of a log that is then lost": func(w *simCluster, jump view.Jump) {
			w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Committed, r.Sealed = 1, 1 })
			w.reportAsFirstMember(func(r *wire.GroupLoad) { r.Sealed, r.Jumps = r.Sealed+10, []view.Jump{jump} })
			w.loseFirstLog(0)
			w.Run(15 * time.Second)
		},
	} {
		w := bootstrappedCluster(t, 6)
		first := w.view().Groups[0].First
		lie(w, view.Jump{From: 2, Through: first + 2})
		if jumps := w.view().Groups[0].Jumps; slices.ContainsFunc(jumps, func(j view.LogJump) bool { return j.Jump.From < first }) {
			t.Errorf("%s: a log that began at %d has the jumps %v", name, first, jumps)
		}
	}
}

func TestOneMemberCannotMakeARowTooLargeByItsDoubts(t *testing.T) {
	const limit = 16384
	w := bootstrappedCluster(t, 6)
	w.kill("merger-0") // a witness, for which the row keeps its jumps
	w.Run(10 * time.Second)
	row := w.view().Groups[5]
	for s := range reading.Second(limit - 1) {
		row.Jumps = append(row.Jumps, view.LogJump{Jump: view.Jump{From: s, Through: s}})
	}
	w.writeRow(5, row)
	for _, member := range row.Members {
		w.hosts[member.Name()].role.editLoad = func(r *wire.GroupLoad) {
			if r.Voting = member == 5; r.Voting {
				r.Committed, r.Doubted = uint64(r.Sealed), []view.Jump{{From: r.Sealed - 1, Through: r.Sealed - 1}}
			}
		}
	}
	if w.Run(time.Minute); len(w.view().Groups[5].Jumps) != limit {
		t.Errorf("the row has %d jumps", len(w.view().Groups[5].Jumps))
	}
}
