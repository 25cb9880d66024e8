package merger

import (
	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
)

// handOver makes room for a newer layout that lacks it, by emptying the older copies of queries that it answers by itself.
// Those are taken back as soon as it does not. It is given the queries that each engine reviews, and replaces those that it empties.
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

// newerCopy returns a query's account in the newer layout, if this merger owns it there, and whether it needs nothing more to answer.
func (m *Merger) newerCopy(key uint64) (_ *budget.Account, answers bool) {
	for _, e := range m.engines {
		if q := e.queries.Find(key); e.redundant && q != nil && q.Answers() {
			return &q.Account, len(q.Parts) == 1 && !q.Suspended() && q.KeepsUp(e.pending.Newest())
		}
	}
	return nil, false
}
