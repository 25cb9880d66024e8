package coordinator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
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

// strangersTo returns the stations that have no part in a group.
func (w *simCluster) strangersTo(id city.StationID) (strangers []city.StationID) {
	for _, s := range w.city.Stations {
		if !slices.Contains(w.view().Groups[id].Stations(), s.ID) {
			strangers = append(strangers, s.ID)
		}
	}
	return strangers
}

// silentLog returns a cluster whose leader checks signatures, and has heard of no leader of group 0.
func silentLog(t *testing.T) *simCluster {
	w := bootstrappedCluster(t, 6)
	for _, member := range w.view().Groups[0].Members {
		w.hosts[member.Name()].role.editLoad = func(load *wire.GroupLoad) { load.Leading = load.Leading && load.Group != 0 }
	}
	w.elect("coordinator-1")
	w.leader.coordinator.config.Notary = notary.Of("coordinator-1")
	w.Run(2 * time.Second)
	return w
}

func TestANotePutsOffTheNextLogOnlyIfAMemberHasSignedItAndByMinutesAtMost(t *testing.T) {
	for _, c := range []struct {
		signer   string
		ahead    reading.Second
		believed bool
	}{
		{"a member", 200, true}, {"a member", 3600, false}, {"the witness", 200, false}, {"another stranger", 200, false}, {"nobody", 200, false},
	} {
		w := silentLog(t)
		strangers := w.strangersTo(0)
		note := wire.CommitNote{Committed: 1000, Sealed: w.Second() + c.ahead}
		signers := map[string]city.StationID{"a member": w.view().Groups[0].Members[0], "the witness": strangers[0], "another stranger": strangers[1]}
		if signer, signs := signers[c.signer]; signs {
			node.SignNote(notary.Of(signer.Name()), w.view(), &note)
		}
		w.forge(strangers[0], wire.Heartbeat{LastSeals: []wire.CommitNote{note}})
		w.loseFirstLog(0)
		w.Run(15 * time.Second)
		if g := w.view().Groups[0]; g.Epoch == 0 || c.believed && g.First <= note.Sealed || !c.believed && g.First > w.Second()+30 {
			t.Errorf("%+v: log %d begins in %d s", c, g.Epoch, g.First-w.Second())
		}
	}
}

func TestAMergersNotePutsOffTheNextLogOnlyIfAMemberHasSentItAndByMinutesAtMost(t *testing.T) {
	for _, c := range []struct {
		sender   string
		ahead    reading.Second
		believed bool
	}{
		{"a member", 200, true}, {"a member", 3600, false}, {"a stranger", 200, false},
	} {
		w := silentLog(t)
		sender := map[string]city.StationID{"a member": w.view().Groups[0].Members[0], "a stranger": w.strangersTo(0)[0]}[c.sender]
		note, merger := wire.CommitNote{Committed: 1000, Sealed: w.Second() + c.ahead}, w.hosts["merger-0"]
		merger.Do(func(now node.Now) { merger.attached.Receive(now, sender.Name(), &note) })
		w.Run(4 * time.Second)
		w.loseFirstLog(0)
		w.Run(15 * time.Second)
		if g := w.view().Groups[0]; g.Epoch == 0 || c.believed && g.First <= note.Sealed || !c.believed && g.First > w.Second()+30 {
			t.Errorf("%+v: log %d begins in %d s", c, g.Epoch, g.First-w.Second())
		}
	}
}

func TestAStationThatCallsItselfAMergerCannotPutOffTheNextLog(t *testing.T) {
	w := silentLog(t)
	stranger := w.strangersTo(0)[0]
	posing := w.view().Nodes[stranger.Name()]
	posing.Role = view.Merger
	w.forge(stranger, wire.Heartbeat{Node: &posing, LastSeals: []wire.CommitNote{{Committed: 1000, Sealed: w.Second() + 200}}})
	w.loseFirstLog(0)
	w.Run(15 * time.Second)
	if g := w.view().Groups[0]; g.Epoch == 0 || g.First > w.Second()+30 {
		t.Errorf("log %d begins in %d s", g.Epoch, g.First-w.Second())
	}
}

// A countingNotary counts the signatures that it checks.
type countingNotary struct {
	notary.Of
	checked int
}

func (n *countingNotary) Signer(statement string, signature []byte) string {
	n.checked++
	return n.Of.Signer(statement, signature)
}

func TestAHeartbeatCostsOneSignatureAtMostForEachLogWithoutALeader(t *testing.T) {
	w, counter := silentLog(t), &countingNotary{Of: "coordinator-1"}
	w.leader.coordinator.config.Notary = counter
	var notes []wire.CommitNote
	for i := range 600 {
		notes = append(notes, wire.CommitNote{Group: city.StationID(i % 6), Committed: 1000, Sealed: w.Second() + 200})
	}
	w.forge(w.strangersTo(0)[0], wire.Heartbeat{LastSeals: notes})
	if counter.checked > 1 {
		t.Errorf("%d signatures were checked", counter.checked)
	}
}
