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

// plan has the budget place all queries, once a second, and carries out its decisions. It reports whether it was time to.
func (m *Merger) plan(now node.Now) bool {
	if !m.clock.Known() || m.clock.NewestFor(now, planAfter) == m.planned {
		return false
	}
	m.planned = m.clock.NewestFor(now, planAfter)
	var queries []*query.State
	for _, e := range m.engines {
		queries = append(queries, e.queries.All()...)
	}
	// Each query's usage is reported every few seconds, and less often when there are very many.
	reportEvery := 4 * uint64(1+len(queries)/usagesPerMessage)
	decisions := m.budget.Plan(m.planned, queries)
	clear(m.services[:])
	for _, e := range m.engines {
		changed := e.carryOut(now, decisions)
		var suspended []*query.State
		for _, q := range e.queries.All() {
			q.Account.Redundant = e.layout.ID != m.engines[0].layout.ID
			m.services[q.Account.Service]++
			if (q.Key+uint64(m.planned))%reportEvery == 0 {
				changed = append(changed, q)
			}
			if q.Suspended() {
				suspended = append(suspended, q)
			}
		}
		e.answers.answerDue(now, suspended, e.pending.Newest())
		e.reportUsage(changed)
	}
	if m.config.Lull != nil {
		m.config.Lull(m.cache.Size())
	}
	return true
}

// noteEstablished marks the queries that the partner has served for a while.
func (m *Merger) noteEstablished(from string, keys []uint64) {
	if from != m.partner.name {
		return
	}
	for _, e := range m.engines {
		for _, key := range keys {
			if q := e.queries.Find(key); q != nil {
				q.Account.Vouched = true
			}
		}
	}
}

// carryOut applies those of the decisions that are about this engine's queries, and returns these.
func (e *engine) carryOut(now node.Now, decisions []budget.Decision) (changed []*query.State) {
	for _, d := range decisions {
		q := d.Query
		if e.queries.Find(q.Key) != q {
			continue
		}
		if d.Service == answer.Suspended {
			q = e.suspend(q, d.Shortage)
		} else {
			e.serve(now, q, d.Service)
		}
		changed = append(changed, q)
	}
	return changed
}

// serve makes a query prompt or deferred. One that was suspended starts with an empty window, which is backfilled.
func (e *engine) serve(now node.Now, q *query.State, service answer.Service) {
	newest := e.pending.Newest()
	if q.Suspended() {
		e.backfill(q, 0, newest+1)
		q.Account.Since = newest
		q.Admitted = e.clock.Millis(now)
		if q.NeedsFrom(newest - pending.LiveSeconds) {
			e.standing.Add(q)
		}
	}
	q.Account.Service = service
}

// overran puts a query behind the others, after a build has given up on it.
func (e *engine) overran(q *query.State, after time.Duration) {
	e.metrics.overruns.Inc()
	q.Account.Overran(after)
	q.Account.Service = answer.Deferred
}

// suspend returns the empty State that takes the query's place.
func (e *engine) suspend(q *query.State, shortage answer.Shortage) *query.State {
	if !q.Suspended() || q.Done() {
		e.standing.Remove(q)
		q = e.queries.Reset(q, &e.view.Cluster, e.pending.Newest())
	}
	q.Account.Service, q.Account.Shortage = answer.Suspended, shortage
	return q
}

// room says what is left for new queries.
func (m *Merger) room() *wire.MergerRoom {
	room := m.budget.Room()
	room.Counted = math.MaxUint64
	for _, e := range m.engines {
		room.Counted = min(room.Counted, e.queries.Counted())
	}
	return &room
}

const usagesPerMessage = 10_000

// reportUsage tells the gateways what some queries take.
func (e *engine) reportUsage(queries []*query.State) {
	for chunk := range slices.Chunk(queries, usagesPerMessage) {
		m := &wire.QueryUsages{Layout: e.layout.ID, Territory: e.index, Queries: make([]wire.QueryUsage, len(chunk))}
		for i, q := range chunk {
			a := &q.Account
			full := a.Needed
			if q.Suspended() {
				full = a.Reserved
			}
			m.Queries[i] = wire.QueryUsage{Key: q.Key, Work: a.Work, Bytes: a.Fixed + a.Held, FullBytes: a.Fixed + full, Service: a.Service, Shortage: a.Shortage}
		}
		e.outbox.Announce(m)
	}
}
