// Package restore fills the windows of a merger that has just started by copying its partner's windows.
//
// Copying is far quicker than counting the frames again. The partner sends only seconds that are complete, and a query takes only seconds that are in
// none of its spans. Whatever a query does not get this way is left to backfill, including the first seconds of the windows that the partner has just
// answered. Those windows are answered again, in case the partner restarts next, unless the query has very late readings.
package restore

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	requestKeys    = 1024
	requestsAtOnce = 4
	replyBytes     = 2 << 20
	// A request is repeated after retryAfter, and all is left to backfill when the partner has not replied for giveUpAfter.
	retryAfter, giveUpAfter = 700 * time.Millisecond, 2 * time.Second
)

// Config is what a Restorer depends on.
type Config struct {
	Env      node.Env
	Log      *slog.Logger
	Basis    wire.WindowsBasis
	Queries  *query.Table
	Workers  int
	Backfill func(q *query.State, from, to reading.Second)
}

// A Restorer copies one territory's windows from the partner, and serves the partner's requests when that is the one that has started.
type Restorer struct {
	Config
	waiting  []need
	requests []request
	heard    time.Duration // when the partner last replied, or was first asked
	copied   int           // queries
	givenUp  bool
}

// A need is a query, and the second from which on it gets its data in other ways.
type need struct {
	query *query.State
	until reading.Second
}

type request struct {
	needs []need
	sent  time.Duration // 0 if it is yet to be
}

// Busy reports whether any query waits for the partner.
func (r *Restorer) Busy() bool { return len(r.waiting)+len(r.requests) > 0 }

// Add has a query filled up to a second. It must be in no span for any earlier one.
func (r *Restorer) Add(now node.Now, q *query.State, until reading.Second) {
	if !r.Busy() {
		r.heard = now.Mono
	}
	if n := (need{q, until}); r.givenUp || q.Once {
		r.leaveToBackfill(n)
	} else {
		r.waiting = append(r.waiting, n)
	}
}

// Advance sends the requests that are due.
func (r *Restorer) Advance(now node.Now, partner string, alive bool) {
	switch {
	case !r.Busy():
	case !alive && r.copied == 0: // Later its signs of life may queue behind its replies.
		r.giveUp("no partner is alive")
	case now.Mono > r.heard+giveUpAfter:
		r.giveUp("the partner does not reply")
	}
	for len(r.waiting) > 0 && len(r.requests) < requestsAtOnce {
		n := min(len(r.waiting), requestKeys)
		r.requests = append(r.requests, request{needs: r.waiting[:n]})
		r.waiting = r.waiting[n:]
		if len(r.waiting) == 0 {
			r.waiting = nil
		}
	}
	for i := range r.requests {
		if q := &r.requests[i]; q.sent == 0 || now.Mono > max(q.sent, r.heard)+retryAfter {
			m := &wire.WindowsRequest{Basis: r.Basis}
			for _, n := range q.needs {
				m.Keys = append(m.Keys, n.query.Key)
			}
			r.Env.Send(partner, m)
			q.sent = now.Mono
		}
	}
}

func (r *Restorer) giveUp(why string) {
	r.Log.Info("filling windows from the stations", "because", why, "copied", r.copied)
	for _, q := range append(r.requests, request{needs: r.waiting}) {
		for _, n := range q.needs {
			r.leaveToBackfill(n)
		}
	}
	r.waiting, r.requests, r.givenUp = nil, nil, true
}

func (r *Restorer) leaveToBackfill(n need) {
	if n.query.Done() {
		return
	}
	for run := range n.query.Local().Coverage.Runs(n.query.Oldest(), n.until) {
		if run.Unknown {
			r.Backfill(n.query, run.From, run.To)
		}
	}
}

// Receive counts a reply. It returns the queries that this has changed, and what was malformed.
func (r *Restorer) Receive(now node.Now, m *wire.WindowsReply) (changed []*query.State, _ error) {
	if m.Basis != r.Basis || !r.Busy() {
		return nil, nil
	}
	if len(m.Queries) == 0 {
		r.giveUp("the partner has none")
		return nil, nil
	}
	at := slices.IndexFunc(r.requests, func(q request) bool {
		return slices.EqualFunc(q.needs[:min(len(q.needs), len(m.Queries))], m.Queries, func(n need, c wire.CountedQuery) bool { return n.query.Key == c.Key })
	})
	if at < 0 {
		return nil, nil
	}
	needs := r.requests[at].needs[:len(m.Queries)]
	r.requests[at] = (request{needs: r.requests[at].needs[len(needs):]})
	if len(r.requests[at].needs) == 0 {
		r.requests = slices.Delete(r.requests, at, at+1)
	}
	r.heard, r.copied = now.Mono, r.copied+len(needs)
	if !r.Busy() && r.Queries.Loaded() {
		r.Log.Info("copied the partner's windows", "queries", r.copied)
	}
	failures := make([]error, len(needs))
	parallel.For(r.Workers, len(needs), func(i int) { failures[i] = count(needs[i], &m.Queries[i]) })
	for _, n := range needs {
		r.leaveToBackfill(n)
		changed = append(changed, n.query)
	}
	return changed, errors.Join(failures...)
}

// Serve replies to the partner's request.
func (r *Restorer) Serve(partner string, m *wire.WindowsRequest) {
	reply := &wire.WindowsReply{Basis: m.Basis}
	usable := m.Basis == r.Basis && r.Queries.Loaded() && !r.Busy()
	var served []*query.State // nil for a query that cannot be sent
	for i, bytes := 0, 0; usable && i < len(m.Keys) && bytes < replyBytes && (i == 0 || m.Keys[i-1] < m.Keys[i]); i++ {
		q := r.Queries.Find(m.Keys[i])
		if q == nil || q.Done() || q.Suspended() || q.Local().Bytes() > mostQueryBytes {
			q = nil
		} else {
			bytes += q.Local().Bytes()
		}
		reply.Queries, served = append(reply.Queries, wire.CountedQuery{Key: m.Keys[i]}), append(served, q)
	}
	parallel.For((r.Workers+3)/4, len(served), func(i int) {
		if served[i] != nil {
			reply.Queries[i] = counted(served[i])
		}
	})
	r.Env.Send(partner, reply)
}
