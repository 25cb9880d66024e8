package node

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// signedRow returns a row of group 0. Without a signer it has no signature.
func signedRow(epoch uint32, committed uint64, signer notary.Of) view.Group {
	row := view.Group{Epoch: epoch, Committed: committed}
	if signer != "" {
		row.Signature = signer.Sign(row.Statement("city", 0))
	}
	return row
}

func TestOneStationsWordAboutALogCountsIfItIsSignedOrTheSavedRowIsNot(t *testing.T) {
	const coordinator = "coordinator-0"
	type claim struct {
		from string
		row  view.Group
	}
	for name, c := range map[string]struct {
		ownSigner notary.Of
		claims    []claim
		committed uint64
		outOfDate bool
	}{
		"signed":                      {coordinator, []claim{{"station-1", signedRow(0, 20, coordinator)}}, 20, false},
		"signed by a station":         {coordinator, []claim{{"station-1", signedRow(0, 20, "station-1")}}, 10, false},
		"unsigned, twice from one":    {coordinator, []claim{{"station-1", signedRow(0, 20, "")}, {"station-1", signedRow(0, 20, "")}}, 10, false},
		"unsigned, from two":          {coordinator, []claim{{"station-1", signedRow(0, 20, "")}, {"station-2", signedRow(0, 30, "")}}, 20, false},
		"unsigned like the saved row": {"", []claim{{"station-1", signedRow(0, 20, "")}}, 20, false},
		"a later epoch, signed":       {coordinator, []claim{{"station-1", signedRow(1, 0, coordinator)}}, 10, true},
		"a later epoch, unsigned":     {coordinator, []claim{{"station-1", signedRow(1, 0, "")}}, 10, false},
	} {
		n := restarted(view.Station)
		n.Notary = notary.Of("station-0")
		n.view.Groups[0] = signedRow(0, 10, c.ownSigner)
		for _, claim := range c.claims {
			known := wire.KnownLog{Epoch: claim.row.Epoch, Committed: claim.row.Committed, Signature: claim.row.Signature}
			n.Receive(n.now, claim.from, &wire.LogsReply{Logs: []wire.KnownLog{known}})
		}
		if got := n.view.Groups[0].Committed; got != c.committed || n.offline.outOfDate() != c.outOfDate {
			t.Errorf("%s: the index is %d, and the view is out of date: %v", name, got, n.offline.outOfDate())
		}
	}
}

func TestOfTwoLentRowsTheFurtherIsTakenUnlessOnlyTheOtherIsSigned(t *testing.T) {
	a := &Attached{Notary: notary.Of("station-0")}
	for _, c := range []struct {
		earlier, further notary.Of
		want             uint64
	}{{"coordinator-0", "coordinator-1", 20}, {"", "coordinator-0", 20}, {"", "", 20}, {"coordinator-0", "", 10}} {
		earlier, further := signedRow(0, 10, c.earlier), signedRow(0, 20, c.further)
		if a.furtherRow("city", 0, earlier, further).Committed != c.want || a.furtherRow("city", 0, further, earlier).Committed != c.want {
			t.Errorf("of rows signed by %q and %q, the one with %d is not taken", c.earlier, c.further, c.want)
		}
	}
}

func TestWhatASignatureDoesNotCoverInALentRowNeedsBothLenders(t *testing.T) {
	a := &Attached{Notary: notary.Of("station-0")}
	honest := signedRow(0, 10, "coordinator-0")
	honest.Term, honest.Sealed = 3, 100
	forged := honest
	forged.Term, forged.Sealed, forged.Bootstrapping = 99, 9999, true
	for _, got := range []view.Group{a.furtherRow("city", 0, honest, forged), a.furtherRow("city", 0, forged, honest)} {
		if got.Term == 99 || got.Sealed != 100 || got.Bootstrapping {
			t.Errorf("the row is %+v", got)
		}
	}
}
