package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Two majorities of the witnesses may share just one station, so the latest record must be believed on one station's word.
// Coordinators therefore sign what they ask to have recorded. A stolen witness can then withhold a record, but not invent one.

func statementOfPromise(p wire.Promise) string {
	return fmt.Sprintf("generation %d is promised to run %d", p.Generation, p.Run)
}

func statementOfSet(s wire.InSyncSet) string {
	return fmt.Sprintf("in cluster %q, set %d of term %d of generation %d reaches %d with %#v", s.Cluster, s.Number, s.Term, s.Generation, s.Index, s.Runs)
}

func (w *Witnesses) sign(request *wire.WitnessRequest) {
	switch {
	case w.notary == nil:
	case request.Promise != nil:
		request.Signature = w.notary.Sign(statementOfPromise(*request.Promise))
	case request.InSync != nil:
		request.Signature = w.notary.Sign(statementOfSet(*request.InSync))
	}
}

func (w *Witnesses) signed(statement string, signature []byte) bool {
	return w.notary != nil && trust.RoleOf(w.notary.Signer(statement, signature)) == view.Coordinator
}

// credible merges the records of some replies, but not a promise or a set that is unsigned and that only one witness has.
// A set of another cluster counts as unsigned, since an authority can outlast a cluster. A promise of one only skips some generations.
//
// If no set is signed, all of them count: they are from before sets were signed, or of a former authority.
// Once one is, such records are out of date.
func (w *Witnesses) credible(cluster string, replies []wire.WitnessReply) (merged wire.WitnessRecord) {
	hasSignedSet := func(r wire.WitnessReply) bool {
		set := r.Record.InSync
		return (set.Cluster == cluster || set.Cluster == "" || cluster == "") && w.signed(statementOfSet(set), r.Signatures.InSync)
	}
	holders, anySigned := map[string]int{}, slices.ContainsFunc(replies, hasSignedSet)
	for _, r := range replies {
		holders[statementOfSet(r.Record.InSync)]++
		holders[statementOfPromise(r.Record.Promise)]++
	}
	for _, r := range replies {
		if promise := statementOfPromise(r.Record.Promise); !anySigned || holders[promise] > 1 || w.signed(promise, r.Signatures.Promise) {
			merged.Merge(wire.WitnessRecord{Promise: r.Record.Promise})
		}
		if !anySigned || holders[statementOfSet(r.Record.InSync)] > 1 || hasSignedSet(r) {
			merged.Merge(wire.WitnessRecord{InSync: r.Record.InSync})
		}
	}
	return merged
}

// signRows signs the groups' rows in b, for stations that start while no coordinator leads (node/offline.go), and for those that give a row back.
func (l *leader) signRows(b *state.Batch) {
	if l.config.Notary == nil {
		return
	}
	cluster := cmp.Or(b.Cluster, &l.state.View.Cluster).ID
	for id, row := range b.Groups.Put {
		row.Signature = l.config.Notary.Sign(row.Statement(cluster, id))
		if len(row.Destinations) > 0 && !l.provesDestinations(id, row) {
			row.DestinationsSignature = l.config.Notary.Sign(row.DestinationsStatement(cluster, id))
		}
		if row.RowSignature = nil; !l.awaitsUnsignedRow(id) {
			row.RowSignature = l.config.Notary.Sign(row.RowStatement(cluster, id))
		}
		b.Groups.Put[id] = row
	}
}

// awaitsUnsignedRow reports whether a member that has been away may yet give back a row from an earlier version or a former authority.
// The store's stays unsigned until then, and so tells later leaders too.
func (l *leader) awaitsUnsignedRow(id city.StationID) bool {
	return !l.groups.HasHeardVoters(id) && rowProofs{l}.MayBeUnsigned(id)
}

// provesDestinations reports whether a coordinator has signed a row's destinations, or none signs any.
func (l *leader) provesDestinations(id city.StationID, row view.Group) bool {
	notary := l.config.Notary
	return notary == nil || trust.RoleOf(notary.Signer(row.DestinationsStatement(l.state.View.Cluster.ID, id), row.DestinationsSignature)) == view.Coordinator
}

// rowProofs checks the rows that a node gives back. It implements groups.Proofs.
type rowProofs struct{ *leader }

// Signed reports whether a coordinator has signed a row, or none signs any.
func (p rowProofs) Signed(id city.StationID, row view.Group) bool {
	notary := p.config.Notary
	return notary == nil || trust.RoleOf(notary.Signer(row.RowStatement(p.state.View.Cluster.ID, id), row.RowSignature)) == view.Coordinator
}

// MayBeUnsigned reports whether the store's own row is unsigned, or signed under a former authority.
func (p rowProofs) MayBeUnsigned(id city.StationID) bool {
	row := p.state.View.Groups[id]
	return len(row.Members) > 0 && !p.Signed(id, row)
}

// ProvesLoss reports whether a coordinator has signed that a log got further than the store knows, or none signs any row.
func (p rowProofs) ProvesLoss(id city.StationID, row view.Group) bool {
	notary, stored := p.config.Notary, p.state.View.Groups[id]
	further := cmp.Or(cmp.Compare(row.Epoch, stored.Epoch), cmp.Compare(row.Committed, stored.Committed)) > 0
	return notary == nil || further && trust.RoleOf(notary.Signer(row.Statement(p.state.View.Cluster.ID, id), row.Signature)) == view.Coordinator
}
