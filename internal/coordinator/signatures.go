package coordinator

import (
	"fmt"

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
	return fmt.Sprintf("set %d of term %d of generation %d reaches %d with %#v", s.Number, s.Term, s.Generation, s.Index, s.Runs)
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
//
// If no set is signed, all of them count: they are from before sets were signed, or of a former authority.
// Once one is, such records are out of date.
func (w *Witnesses) credible(replies []wire.WitnessReply) (merged wire.WitnessRecord) {
	holders, anySigned := map[string]int{}, false
	for _, r := range replies {
		set := statementOfSet(r.Record.InSync)
		holders[set]++
		holders[statementOfPromise(r.Record.Promise)]++
		anySigned = anySigned || w.signed(set, r.Signatures.InSync)
	}
	believed := func(statement string, signature []byte) bool {
		return !anySigned || holders[statement] > 1 || w.signed(statement, signature)
	}
	for _, r := range replies {
		if believed(statementOfPromise(r.Record.Promise), r.Signatures.Promise) {
			merged.Merge(wire.WitnessRecord{Promise: r.Record.Promise})
		}
		if believed(statementOfSet(r.Record.InSync), r.Signatures.InSync) {
			merged.Merge(wire.WitnessRecord{InSync: r.Record.InSync})
		}
	}
	return merged
}
