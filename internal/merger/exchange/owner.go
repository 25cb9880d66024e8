package exchange

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A query that spans several territories is answered by one of them, its owner. The owner keeps a query.Part
// for each territory, which has the panes from there and records which seconds they complete.

// An Incoming is a message of panes, grouped by query.
type Incoming struct {
	Queries []*query.State

	ranges [][]wire.PaneRange // for each query
	errors []error            // for each query
	from   int
	newest reading.Second // the last second that is accepted

	masked []view.Group // set if the sender has yet to hear of some of their masks, and so may have counted those seconds
}

// Receive groups a message's panes by query, given this territory's newest second.
// It returns nil if the message is not from another territory of the layout, or if its sender knows of a longer late_s, by which the windows here would not be final.
func (x *Exchange) Receive(m *wire.Panes, newest reading.Second) *Incoming {
	if m.From == x.territory || m.From < 0 || m.From >= len(x.outgoing) || m.Late > x.view.City.Schedule.Late() {
		return nil
	}
	in := &Incoming{from: m.From, newest: newest + maxAhead}
	if m.MaskChanges < x.maskChanges {
		in.masked = x.masked
	}
	index := map[*query.State]int{}
	for _, r := range m.Parts {
		q := x.queries.Find(r.Seconds.Query)
		if q == nil || q.Suspended() || q.Done() {
			continue
		}
		if _, listed := index[q]; !listed {
			index[q] = len(in.Queries)
			in.Queries = append(in.Queries, q)
			in.ranges = append(in.ranges, nil)
		}
		in.ranges[index[q]] = append(in.ranges[index[q]], r)
	}
	in.errors = make([]error, len(in.Queries))
	return in
}

// Apply adds the panes for the ith query to that query. It may be called for different queries in parallel.
func (in *Incoming) Apply(i int) {
	for _, r := range in.ranges[i] {
		in.errors[i] = errors.Join(in.errors[i], in.applyRange(in.Queries[i], r))
	}
}

// Err returns what Apply found to be malformed.
func (in *Incoming) Err() error { return errors.Join(in.errors...) }

// applyRange counts another territory's panes of some seconds, or records what that territory is missing of them. It never changes a
// second that is already complete, so a repeated message is not counted twice.
func (in *Incoming) applyRange(q *query.State, r wire.PaneRange) error {
	part := q.Part(in.from)
	if part == nil || r.Seconds.First < 0 || r.Seconds.First > in.newest {
		return nil
	}
	first, end := r.Seconds.First, endOf(r.Seconds, in.newest)
	if len(r.Missing) > 0 {
		if !(r.MissingArea >= 0 && r.MissingArea < math.MaxFloat32) {
			return errors.New("the missing area is out of range")
		}
		recordMissing(part, max(first, q.Oldest()), end, timeline.Missing{Weight: r.MissingArea, Stations: r.Missing})
		return nil
	}
	if !(r.Unobserved >= 0 && r.Unobserved < math.MaxFloat32) {
		return errors.New("the unobserved area is out of range")
	}
	facts := observation.Facts{Unobserved: r.Unobserved, Refusals: r.Refusals, Silent: r.Silent}
	if err := q.CheckArrived(r.Arrived); err != nil {
		return err
	}
	encoded, arrived := r.Panes, r.Arrived
	for s := first; s < end; s++ {
		pane, rest, err := sketch.ReadPane(encoded)
		if err != nil {
			return err
		}
		encoded = rest
		if !pane.Within(q.PaneEpsilon) {
			return errors.New("a pane exceeds its query's error bound")
		}
		var delayed query.Arrived
		if len(arrived) > 0 && arrived[0].Second == s {
			delayed, arrived = arrived[0], arrived[1:]
			delayed.Panes = bytes.Clone(delayed.Panes) // or it would keep the whole message
		}
		if q.Needs(s) && !part.Coverage.At(s).Complete() && !in.isMasked(s) {
			q.Add(part, s, pane)
			q.AddArrived(part, delayed)
			part.Observe(s, facts)
			q.MarkComplete(part, s, s+1)
		}
	}
	return nil
}

func (in *Incoming) isMasked(s reading.Second) bool {
	return slices.ContainsFunc(in.masked, func(g view.Group) bool { return g.Masks.Has(s) })
}

// recordMissing records what another territory lacks of some seconds. It leaves alone the seconds that are known to lack less, since
// messages may arrive out of order.
func recordMissing(p *query.Part, from, to reading.Second, missing timeline.Missing) {
	for _, r := range slices.Collect(p.Coverage.Runs(from, to)) {
		if r.Unknown || !r.Complete() && missing.Weight <= r.Missing.Weight {
			p.Coverage.Set(r.From, r.To, missing)
		}
	}
}

// Retry periodically asks each territory for the seconds, up to overdue, that are not complete.
func (x *Exchange) Retry(now node.Now, overdue reading.Second) {
	if len(x.outgoing) == 1 || now.Mono < x.nextRetry {
		return
	}
	x.nextRetry = now.Mono + retryEvery
	x.retries++
	for territory, wanted := range x.incomplete(overdue) {
		if peers := x.mergersOf(territory); len(peers) > 0 {
			turn := x.retries % len(peers)
			x.request(territory, wanted, slices.Concat(peers[turn:], peers[:turn]))
		}
	}
}

// RequestMore asks again at once, after a peer has replied that not everything fitted.
func (x *Exchange) RequestMore(now node.Now, peer string, territory int, overdue reading.Second) {
	x.nextRetry = now.Mono + retryEvery // or each retry would start another chain of requests
	x.request(territory, x.incomplete(overdue)[territory], []string{peer})
}

// request asks the first of the peers that can be reached.
func (x *Exchange) request(territory int, wanted []wire.QueryRange, peers []string) {
	for _, peer := range peers {
		if len(wanted) == 0 || x.env.Send(peer, &wire.PanesRequest{Layout: x.layout, From: x.territory, To: territory, Wanted: wanted}) {
			return
		}
	}
}

// incomplete returns, for each territory, the needed seconds up to overdue that are not complete.
func (x *Exchange) incomplete(overdue reading.Second) [][]wire.QueryRange {
	wanted := make([][]wire.QueryRange, len(x.outgoing))
	for _, q := range x.queries.Spanning() {
		for i := 1; i < len(q.Parts) && !q.Suspended() && !q.Done(); i++ {
			p := &q.Parts[i]
			for r := range p.Coverage.Runs(q.Needed(overdue + 1)) {
				if !r.Complete() {
					wanted[p.Territory] = append(wanted[p.Territory], wire.QueryRange{Query: q.Key, First: r.From, Count: int(r.To - r.From)})
				}
			}
		}
	}
	return wanted
}
