package merger

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// planAfter is how long after a seal the queries are placed afresh: its answers have left by then, and the next second's work has not begun.
const planAfter = 300 * time.Millisecond

// plan has the budget place all queries, once a second, and carries out its decisions.
func (m *Merger) plan(now node.Now) {
	if !m.clock.Known() || m.clock.NewestFor(now, planAfter) == m.planned {
		return
	}
	m.planned = m.clock.NewestFor(now, planAfter)
	var queries []*query.State
	waiting := 0
	for _, e := range m.engines {
		for _, q := range e.queries.All() {
			q.Account.Redundant = e.layout.ID != m.engines[0].layout.ID
			queries = append(queries, q)
		}
		waiting = max(waiting, e.background.DeferredWaiting())
	}
	decisions := m.budget.Plan(now, m.planned, queries, waiting)
	clear(m.services[:])
	for _, e := range m.engines {
		var changed []*query.State
		m.budget.Passing(func() { changed = e.carryOut(now, decisions) })
		var due, suspended []*query.State
		for _, q := range e.queries.All() {
			m.services[q.Account.Service]++
			if budget.Due(q, m.planned, len(queries)) {
				due = append(due, q)
			}
			if q.Suspended() {
				suspended = append(suspended, q)
			}
		}
		e.answers.answerDue(now, suspended, e.pending.Newest(), nil)
		e.reportUsage(slices.Concat(due, changed))
	}
}

// carryOut applies those of the decisions that are about this engine's queries, and returns these.
func (e *engine) carryOut(now node.Now, decisions []budget.Decision) (changed []*query.State) {
	newest := e.pending.Newest()
	for _, d := range decisions {
		q := d.Query
		if e.queries.Find(q.Key) != q {
			continue
		}
		e.removeFromLive(q)
		if d.Service == answer.Suspended {
			q = e.suspend(q, d.Shortage)
		} else if q.Suspended() {
			e.backfill.Add(q, q.Account.Since, newest+1)
			if q.Account.Shortage != answer.NoShortage { // it is not merely new
				e.backfill.Resumed()
			}
			q.Account.Since = newest
			q.Admitted = e.clock.Millis(now)
		}
		q.Account.Service = d.Service
		if !q.Suspended() && q.NeedsFrom(newest-pending.LiveSeconds) {
			e.standing.Add(q)
			if d.Service == answer.Prompt {
				e.live.Add(q)
			}
		}
		changed = append(changed, q)
	}
	return changed
}

// suspend returns the query's State, which is a new one if its memory had to be freed.
func (e *engine) suspend(q *query.State, shortage answer.Shortage) *query.State {
	if !q.Suspended() {
		q.Account.Since = e.pending.Newest() + 1
	}
	q.Account.Shortage = shortage
	if shortage == answer.ShortOfMemory {
		return e.queries.Reset(q, e.view.Cluster.First, e.pending.Newest())
	}
	return q
}

// room says what is left for new queries. A merger that cannot even compile them as fast as they come has no CPU for more.
func (m *Merger) room(now node.Now) *wire.MergerRoom {
	const slowCompile = 1500 * time.Millisecond
	room := m.budget.Room()
	room.Counted = math.MaxUint64
	for _, e := range m.engines {
		room.Counted = min(room.Counted, e.queries.Counted())
		room.ShortOfCPU = room.ShortOfCPU || e.queries.Compiling() && now.Mono-e.compileBegan > slowCompile
	}
	return &room
}

// reportUsage tells the gateways what some queries cost.
func (e *engine) reportUsage(queries []*query.State) {
	const perMessage = 10_000
	for chunk := range slices.Chunk(queries, perMessage) {
		m := &wire.QueryUsages{Layout: e.layout.ID, Territory: e.index, Queries: make([]wire.QueryUsage, len(chunk))}
		for i, q := range chunk {
			a := &q.Account
			m.Queries[i] = wire.QueryUsage{Key: q.Key, Work: a.Work, Bytes: a.Fixed + a.Held, FullBytes: a.Fixed + a.Reserved, Service: a.Service, Shortage: a.Shortage}
		}
		e.outbox.Announce(m)
	}
}
