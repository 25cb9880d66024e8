package coordinator

import (
	"reflect"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// recallFromOneMember returns a group's row after the store has lost a true change of it, which only one member has.
func recallFromOneMember(t *testing.T, change func(*view.Group)) view.Group {
	w := signingCluster(t)
	w.kill("merger-0") // a witness, for which the row keeps its jumps
	w.Run(10 * time.Second)
	row := w.view().Groups[5]
	change(&row)
	var lost state.Batch
	state.Put(&lost.Groups, 5, row)
	w.leader.coordinator.leader.signRows(&lost)
	w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: lost.Groups.Put})
	return w.view().Groups[5]
}

// Old copies may be of any age, and so may the seconds that they make void.
func TestOneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid(t *testing.T) {
	var copied reading.Second
	got := recallFromOneMember(t, func(g *view.Group) {
		copied = g.First - 60
		g.Void = []view.Span{{From: copied, Through: g.First + 4}}
		g.Epoch, g.First = 1, g.First+5
	})
	if got.Epoch != 1 || !got.IsVoid(copied) {
		t.Errorf("the group goes on with epoch %d, and %v is void", got.Epoch, got.Void)
	}
}

func TestOneMemberGivesBackAllTheLostJumpsOfALongRow(t *testing.T) {
	const outages = 1100
	got := recallFromOneMember(t, func(g *view.Group) {
		for i := range reading.Second(outages) {
			g.Jumps = append(g.Jumps, view.LogJump{Jump: view.Jump{From: g.First + i, Through: g.First + i}})
		}
	})
	if len(got.Jumps) != outages {
		t.Errorf("the row has %d of its %d jumps", len(got.Jumps), outages)
	}
}

// recall returns group 5's row after one of its members has given back another.
func (w *simCluster) recall(row view.Group) view.Group {
	w.Run(recallGap)
	w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: map[city.StationID]view.Group{5: row}})
	return w.view().Groups[5]
}

// signed returns a row as the leader would write it for a group.
func (w *simCluster) signed(id city.StationID, row view.Group) view.Group {
	var b state.Batch
	state.Put(&b.Groups, id, row)
	w.leader.coordinator.leader.signRows(&b)
	return b.Groups.Put[id]
}

// upgradedCluster has a leader that has just written, and so signed, the rows of one that signed none.
func upgradedCluster(t *testing.T) *simCluster {
	w := signingCluster(t)
	w.hosts["station-5"].role.editLoad = func(r *wire.GroupLoad) { r.Committed = 1 }
	w.Run(12 * time.Second)
	return w
}

// signedCluster has had signed rows since before its leader's term.
func signedCluster(t *testing.T) *simCluster {
	w := upgradedCluster(t)
	w.elect("coordinator-1")
	w.Run(10 * time.Second)
	return w
}

// upgradeWithout begins to sign with a notary while a station is away, and lets group 5's row be written for a quarter of an hour.
func (w *simCluster) upgradeWithout(away city.StationID, n trust.Notary) {
	w.kill(away.Name())
	w.replaceAfter = time.Hour
	w.signWith(n)
	for _, member := range w.view().Groups[5].Members {
		w.hosts[member.Name()].role.editLoad = func(r *wire.GroupLoad) { r.Committed = uint64(w.Elapsed().Seconds()) }
	}
	w.Run(15 * time.Minute)
}

// newAuthority knows none of the signatures that were made before it.
type newAuthority struct{ notary.Of }

func (a newAuthority) Sign(statement string) []byte { return a.Of.Sign("anew " + statement) }

func (a newAuthority) Signer(statement string, signature []byte) string {
	return a.Of.Signer("anew "+statement, signature)
}

func withVoidPast(g view.Group) view.Group {
	g.Void = []view.Span{{From: 1, Through: g.First}}
	return g
}

func TestOneMemberCannotChangeASignedRowThatItGivesBack(t *testing.T) {
	alone := []city.StationID{5, 5, 5}
	for name, forge := range map[string]func(*view.Group){
		"void seconds":     func(g *view.Group) { *g = withVoidPast(*g) },
		"an overrun":       func(g *view.Group) { g.Vouched = []view.VouchedLog{{Epoch: 9, End: 1, RanThrough: g.First}} },
		"an unsettled log": func(g *view.Group) { g.Unsettled = []view.VouchedLog{{Epoch: 9, End: 1, Voters: alone}} },
		"a predecessor":    func(g *view.Group) { g.Predecessors = []view.Group{{Epoch: 9, End: 1, Members: alone}} },
		"the members":      func(g *view.Group) { g.Members = alone },
		"the first second": func(g *view.Group) { g.First = 1 },
		"nothing":          func(g *view.Group) { g.Committed, g.Sealed = g.Committed+1, g.Sealed+1 },
	} {
		w := signedCluster(t)
		row := w.view().Groups[5]
		row.Epoch, row.First = 10, row.First+10
		row = w.signed(5, row)
		forge(&row)
		if got := w.recall(row); (got.Epoch == 10) != (name == "nothing") {
			t.Errorf("with a change of %s, the row is %+v", name, got)
		}
	}
}

func TestOneMemberCannotGiveBackARowThatWasSignedForSomethingElse(t *testing.T) {
	w := signedCluster(t)
	row, cluster := withVoidPast(w.view().Groups[5]), w.view().Cluster.ID
	for name, signature := range map[string][]byte{
		"another group":   w.notary.Sign(row.RowStatement(cluster, 4)),
		"another cluster": w.notary.Sign(row.RowStatement("earlier", 5)),
		"a station":       notary.Of("station-5").Sign(row.RowStatement(cluster, 5)),
		"nobody":          nil,
	} {
		row.RowSignature = signature
		if got := w.recall(row); len(got.Void) > 0 {
			t.Fatalf("with the signature of %s, %v is void", name, got.Void)
		}
	}
}

func TestAnOlderSignedRowUndoesNothing(t *testing.T) {
	w := signedCluster(t)
	older := w.view().Groups[5]
	newer := withVoidPast(older)
	newer.Epoch, newer.First, newer.Jumps = 10, older.First+10, []view.LogJump{{Jump: view.Jump{From: older.First, Through: older.First}}}
	want := w.recall(w.signed(5, newer))
	if got := w.recall(older); want.Epoch != 10 || !reflect.DeepEqual(got.WithoutProgress(), want.WithoutProgress()) {
		t.Errorf("%+v has become %+v", want, got)
	}
}

func TestOneMemberCannotGiveBackASealThatIsFarAhead(t *testing.T) {
	w := signedCluster(t)
	row := w.view().Groups[5]
	row.Sealed = w.Second() + 3600
	if got := w.recall(row); got.Sealed > w.Second() {
		t.Errorf("the record is %d s ahead", got.Sealed-w.Second())
	}
}

func TestOneMemberGivesBackAnUnsignedRowOnlyWhileTheStoresIsUnsigned(t *testing.T) {
	for name, c := range map[string]struct {
		start func(*testing.T) *simCluster
		after time.Duration
		taken bool
	}{
		"without TLS":                {func(t *testing.T) *simCluster { return bootstrappedCluster(t, 6) }, 10 * time.Minute, true},
		"before the row is signed":   {signingCluster, 10 * time.Minute, true},
		"just after it is signed":    {upgradedCluster, 0, false},
		"long after it is signed":    {upgradedCluster, 10 * time.Minute, false},
		"in a term that found it so": {signedCluster, 0, false},
	} {
		w := c.start(t)
		row := withVoidPast(w.view().Groups[5])
		row.RowSignature = nil
		w.Run(c.after)
		if got := w.recall(row); (len(got.Void) > 0) != c.taken {
			t.Errorf("%s: %v is void", name, got.Void)
		}
	}
}

func TestAMemberThatHasBeenAwayGivesBackARowFromBeforeAnUpgradeOrANewAuthority(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *simCluster{
		"an upgrade":      func(t *testing.T) *simCluster { return bootstrappedCluster(t, 6) },
		"a new authority": signedCluster,
	} {
		w := start(t)
		lost := w.signed(5, withVoidPast(w.view().Groups[5]))
		w.upgradeWithout(5, newAuthority{"coordinator-1"})
		w.elect("coordinator-1")
		w.Run(time.Minute)
		got := w.recall(lost)
		if len(got.Void) == 0 {
			t.Errorf("after %s, the void seconds are lost", name)
		}
		if got.Void = []view.Span{{From: 1, Through: w.Second()}}; w.recall(got).IsVoid(w.Second() - 60) {
			t.Errorf("after %s, a second unsigned row is believed too", name)
		}
	}
}

func TestAStolenMemberCannotHaveItsRowUnsignedByStayingSilent(t *testing.T) {
	w := signedCluster(t)
	w.upgradeWithout(5, w.notary) // only a new term, since the notary is the same
	if got := w.recall(withVoidPast(w.view().Groups[5])); len(got.Void) > 0 {
		t.Errorf("%v is void", got.Void)
	}
}

func TestTwoStationsGiveBackAnUnsignedRowAtAnyTime(t *testing.T) {
	w := signedCluster(t)
	row := withVoidPast(w.view().Groups[5])
	row.RowSignature = nil
	w.recall(row)
	w.forge(row.Members[1], wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: map[city.StationID]view.Group{5: row}})
	if len(w.view().Groups[5].Void) == 0 {
		t.Error("the void seconds are lost")
	}
}

func TestUnsignedRowsCannotMakeARowTooLargeToWrite(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.upgradeWithout(w.view().Groups[5].Members[1], notary.Of("coordinator-1"))
	w.kill("merger-0") // a witness, for which the row keeps its jumps
	w.Run(10 * time.Second)
	for round := range reading.Second(20) {
		row := w.view().Groups[5]
		row.Void, row.Jumps = nil, nil
		for i := range reading.Second(2000) {
			s := 2000*round + i
			row.Void, row.Jumps = append(row.Void, view.Span{From: s, Through: s}), append(row.Jumps, view.LogJump{Jump: view.Jump{From: s, Through: s}})
		}
		w.recall(row)
	}
	if g := w.view().Groups[5]; len(g.Void) > 10000 || len(g.Jumps) != 1024 {
		t.Errorf("the row has %d void spans and %d jumps", len(g.Void), len(g.Jumps))
	}
}

func TestAStolenMemberCannotRecallAFalseRowWhileAPeerHasBeenAwaySinceAnUpgrade(t *testing.T) {
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	w := bootstrappedCluster(t, 6)
	w.upgradeWithout(w.view().Groups[5].Members[1], notary.Of("coordinator-1"))
	if got := w.recall(withVoidPast(w.view().Groups[5])); len(got.Void) > 0 {
		t.Errorf("%v is void", got.Void)
	}
}

func TestAStolenMemberCannotRecallAFalseRowJustAfterAnUpgrade(t *testing.T) {
	w := upgradedCluster(t)
	if got := w.recall(withVoidPast(w.view().Groups[5])); len(got.Void) > 0 {
		t.Errorf("%v is void", got.Void)
	}
}

// The member has been heard since the upgrade, and is then started on an old copy of its folder.
func TestOneMemberGivesBackAnUnsignedRowLongAfterAnUpgrade(t *testing.T) {
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	w := signingCluster(t)
	row := withVoidPast(w.view().Groups[5])
	w.hosts["station-5"].role.editLoad = func(r *wire.GroupLoad) { r.Committed = 1 }
	w.Run(11 * time.Minute)
	if got := w.recall(row); len(got.Void) == 0 {
		t.Error("the void seconds are lost")
	}
}
