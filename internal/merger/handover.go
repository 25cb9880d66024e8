package merger

import (
	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
)

// handOver frees memory while the merger runs an old and a new layout side by side, and the new layout is short of memory. It empties
// the old layout's copy of each query that the new layout can already answer alone, and takes the query back if the new copy is lost or
// suspended. reviewed lists, by engine, the queries to look at. An emptied query is replaced in that list.
func (m *Merger) handOver(reviewed [][]*query.State) {
	for i, e := range m.engines {
		if e.redundant || !e.handsOver && !m.budget.Cramped() {
			continue
		}
		for j, q := range reviewed[i] {
			newer, answers := m.newerCopy(q.Key)
			switch handedOver := q.Account.HandedOver(); {
			case handedOver && (newer == nil || newer.Service() == answer.Suspended):
				m.budget.TakeBack(&q.Account, newer)
			case !handedOver && answers && m.budget.Cramped() && q.Answers() && !q.Suspended():
				e.handsOver = true
				reviewed[i][j] = e.empty(q, m.budget.HandOver(&q.Account, newer))
			}
		}
	}
}

// newerCopy returns a query's account in the newer layout, or nil if this merger does not answer the query
// there. answers says that the newer copy is up to date, and needs no part from another territory.
func (m *Merger) newerCopy(key uint64) (_ *budget.Account, answers bool) {
	for _, e := range m.engines {
		if q := e.queries.Find(key); e.redundant && q != nil && q.Answers() {
			return &q.Account, len(q.Parts) == 1 && !q.Suspended() && q.KeepsUp(e.pending.Newest())
		}
	}
	return nil, false
}
