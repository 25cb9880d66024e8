package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// reportAsFirstMember edits what one member of group 0 says of it, for long enough that the store records it.
func (w *simCluster) reportAsFirstMember(edit func(*wire.GroupLoad)) {
	r := w.hosts[w.view().Groups[0].Members[0].Name()].role
	r.editLoad = func(load *wire.GroupLoad) {
		if load.Group == 0 {
			edit(load)
		}
	}
	w.Run(12 * time.Second)
	r.editLoad = nil
}

// loseFirstLog has the members of a group report that they have nothing of it.
func (w *simCluster) loseFirstLog(id city.StationID) {
	for _, member := range w.view().Groups[id].Members {
		w.hosts[member.Name()].role.editLoad = func(load *wire.GroupLoad) {
			if load.Group == id && load.Epoch == 0 {
				*load = wire.GroupLoad{Group: id, Lost: true}
			}
		}
	}
}

func TestWhatAStolenMemberOnceSaidOfItsSealsDoesNotPutOffTheNextLog(t *testing.T) {
	const year = 365 * 24 * 3600
	for name, lie := range map[string]func(*wire.GroupLoad){
		"a seal":          func(r *wire.GroupLoad) { r.Sealed += year },
		"a seal's age":    func(r *wire.GroupLoad) { r.Sealed, r.SealAgeMS = r.Sealed+60, math.MaxUint32 },
		"a recorded seal": func(r *wire.GroupLoad) { r.Sealed, r.Committed = r.Sealed+year, 100 },
	} {
		for _, leaderChanges := range []bool{false, true} {
			w := bootstrappedCluster(t, 6)
			w.reportAsFirstMember(lie)
			w.Run(20 * time.Second)
			w.loseFirstLog(0)
			if leaderChanges {
				w.elect("coordinator-1")
			}
			w.Run(15 * time.Second)
			if g := w.view().Groups[0]; g.Epoch == 0 || g.First > w.Second()+30 {
				t.Errorf("%s, with a change of leader %v: log %d begins in %d s", name, leaderChanges, g.Epoch, g.First-w.Second())
			}
		}
	}
}

func TestTheSealsOfTwoMembersAreBelievedHoweverFarTheClocksAreBehind(t *testing.T) {
	const day = 24 * 3600
	w := bootstrappedCluster(t, 6)
	for _, member := range w.view().Groups[0].Members[:2] {
		w.hosts[member.Name()].role.editLoad = func(r *wire.GroupLoad) { r.Sealed += day }
	}
	w.Run(5 * time.Second)
	saved := w.Second() + day
	w.loseFirstLog(0)
	w.Run(15 * time.Second)
	if g := w.view().Groups[0]; g.Epoch == 0 || g.First <= saved {
		t.Errorf("log %d begins %d s too early", g.Epoch, saved-g.First)
	}
}
