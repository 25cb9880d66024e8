// Package exchange moves panes between territories, for the queries that span several.
//
// A territory sends each second to the query's owner as soon as it is built, and keeps no record of having
// done so. Only the owner knows what it has received, and it asks again for whatever is overdue. That
// one rule covers lost messages, restarts and new queries.
package exchange

import (
	"time"

	"github.com/gridline/gridline/internal/merger/layout"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// OverdueAfter is how long after its seal a second's panes are asked for again.
const OverdueAfter = 300 * time.Millisecond

const (
	retryEvery = 400 * time.Millisecond
	// An owner accepts panes of seconds that are this far ahead of its own newest.
	maxAhead = 5
)

// An Exchange is one territory's end of the exchange with all the others of its layout.
type Exchange struct {
	env       node.Env
	view      *view.View
	layout    int64
	territory int
	queries   *query.Table

	masked      []view.Group // the groups that have had masks
	maskChanges int          // of all groups

	outgoing  []batch // by destination territory
	nextRetry time.Duration
	retries   int // so far; the mergers of a pair are asked in turn
}

// New returns the exchange of a territory. One merger may serve two territories, so env must be able to send to itself.
// It must be made anew, with its queries, when a mask changes or late_s is raised.
func New(env node.Env, v *view.View, l *layout.Layout, territory int, queries *query.Table) *Exchange {
	x := &Exchange{env: env, view: v, layout: l.ID, territory: territory, queries: queries, outgoing: make([]batch, len(l.Territories))}
	for _, row := range v.Groups {
		if n := row.Masks.Changes; n > 0 {
			x.masked, x.maskChanges = append(x.masked, row), x.maskChanges+n
		}
	}
	return x
}

func (x *Exchange) mergersOf(territory int) []string {
	return x.view.Layouts[x.layout].Territories[territory].Mergers
}

// Publish queues a second for the query's owner, if that is another territory: its pane, or else what is missing.
func (x *Exchange) Publish(q *query.State, s reading.Second) {
	if len(x.outgoing) == 1 || q.Owned || !q.Needs(s) {
		return
	}
	local := q.Local()
	if r := local.Coverage.At(s); !r.Unknown {
		x.outgoing[q.Owner].add(q, local, r)
	}
}

// Flush sends what has been published.
func (x *Exchange) Flush() {
	for to := range x.outgoing {
		ranges := x.outgoing[to].ranges
		x.outgoing[to] = batch{}
		for len(ranges) > 0 {
			n := 0
			for bytes := 0; n < len(ranges) && bytes < batchBytes; n++ {
				bytes += rangeOverhead + len(ranges[n].Panes)
				for _, a := range ranges[n].Arrived {
					bytes += arrivedBytes(a)
				}
			}
			for _, peer := range x.mergersOf(to) {
				x.env.Send(peer, x.panes(to, ranges[:n], false))
			}
			ranges = ranges[n:]
		}
	}
}

func (x *Exchange) panes(to int, ranges []wire.PaneRange, more bool) *wire.Panes {
	return &wire.Panes{Layout: x.layout, From: x.territory, To: to, Parts: ranges, More: more, MaskChanges: x.maskChanges, Late: x.view.City.Schedule.Late()}
}

// Resend replies with what is known here of the seconds, up to the newest, that an owner asks for.
func (x *Exchange) Resend(from string, m *wire.PanesRequest, newest reading.Second) {
	if x.env.Queued(from) > 4*batchBytes {
		return // live panes must not queue behind old ones
	}
	var b batch
	all := x.addWanted(&b, m, newest)
	if len(b.ranges) > 0 {
		x.env.Send(from, x.panes(m.From, b.ranges, !all))
	}
}

// addWanted reports whether everything fitted. Ranges that only say what is missing are small, and do not count
// against the limit: they are asked for again and again, and would otherwise starve the panes behind them.
func (x *Exchange) addWanted(b *batch, m *wire.PanesRequest, newest reading.Second) bool {
	for _, w := range m.Wanted {
		q := x.queries.Find(w.Query)
		if q == nil || q.Done() || q.Owner != m.From || w.First < 0 || w.First > newest {
			continue
		}
		local := q.Local()
		for r := range local.Coverage.Runs(max(w.First, q.Oldest()), endOf(w, newest)) {
			if !r.Unknown && (!b.add(q, local, r) || b.bytes >= batchBytes) {
				return false
			}
		}
	}
	return true
}

// endOf returns the end of a range that starts no later than newest, leaving out the seconds after newest.
func endOf(r wire.QueryRange, newest reading.Second) reading.Second {
	return r.First + reading.Second(min(r.Count, int(newest+1-r.First)))
}
