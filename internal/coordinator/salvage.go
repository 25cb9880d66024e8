package coordinator

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
)

// An operator's order to resume gives up the changes that only the absent coordinator has. But a gateway's view may have them too.
// So the first leader after that order takes back the standing queries that were made or changed since the last one that it knows.
// It only adds, since an old view must never remove anything.

// A salvage is the queries that gateways have sent back. It is zero unless the term follows such an order.
type salvage struct {
	from     uint64 // the store had only lower keys when the term began
	revision int64  // and was at this revision
	queries  []view.Query
}

func newSalvage(store Store, stored *state.State) salvage {
	if !store.Forced() {
		return salvage{}
	}
	return salvage{from: stored.LastKey() + 1, revision: stored.View.Revision}
}

// restore adds the queries to b as they were, with their keys, unless users have since replaced or deleted them.
func (s *salvage) restore(stored *state.State, b *state.Batch) {
	for _, q := range s.queries {
		old, exists := state.LookUp(stored.View.Queries, &b.Queries, q.ID)
		deleted := !exists && stored.MayHaveChanged(state.QueryTopic, q.ID, s.revision)
		if !deleted && old.Key < q.Key {
			state.Put(&b.Queries, q.ID, q)
		}
	}
	s.queries = nil
}
