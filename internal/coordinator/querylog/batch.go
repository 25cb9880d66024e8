package querylog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// A Batch is one commit's changes to the queries. Its methods show the queries as they will be after it.
type Batch struct {
	Usage Usage
	// Horizon is the revision up to which tombstones are dead. It must be stored before the batch's rows.
	Horizon int64

	log      *Log
	revision int64
	put      map[string]*view.Query
	dropped  map[string]bool // applied before put
	costs    map[string]int  // how each owner's total changes

	onNetworks []string // the ids of the queries in put that are on a network

	rewrites []rewrite
	appended []*segment
}

// NewBatch returns an empty batch for a revision. It is of no use once another has been applied.
func (l *Log) NewBatch(revision int64) *Batch {
	return &Batch{Usage: l.usage, Horizon: l.horizon, log: l, revision: revision, put: map[string]*view.Query{}, dropped: map[string]bool{}, costs: map[string]int{}}
}

// Touches reports whether a query is put or dropped.
func (b *Batch) Touches(id string) bool { return b.put[id] != nil || b.dropped[id] }

// Get is like Log.Get, as of after the batch.
func (b *Batch) Get(id string) *view.Query {
	if b.Touches(id) {
		return b.put[id]
	}
	return b.log.Get(id)
}

// Peek is like Log.Peek, as of after the batch.
func (b *Batch) Peek(id string) *view.Query {
	if b.Touches(id) {
		return b.put[id]
	}
	return b.log.Peek(id)
}

// OnNetworks returns the queries that have a Network, with the rows of deleted ones, in order of id. They may lack their text.
func (b *Batch) OnNetworks() (queries []*view.Query) {
	ids := slices.Concat(b.log.onNetworks, b.onNetworks)
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if q := b.Peek(id); q != nil && q.Network != "" {
			queries = append(queries, q)
		}
	}
	return queries
}

// CostOf returns the total cost of a token's queries.
func (b *Batch) CostOf(owner string) int { return b.log.costs[owner] + b.costs[owner] }

// Put adds a query, or replaces one that has the same area. The query must not be changed afterwards.
func (b *Batch) Put(q *view.Query) {
	b.discount(q.ID)
	b.count(summarize(q, control.Size(q)), 1)
	b.put[q.ID] = q
	if q.Network != "" {
		b.onNetworks = append(b.onNetworks, q.ID)
	}
}

// Drop removes a query.
func (b *Batch) Drop(id string) {
	b.discount(id)
	delete(b.put, id)
	b.dropped[id] = true
}

func (b *Batch) discount(id string) {
	if q := b.put[id]; q != nil {
		b.count(summarize(q, control.Size(q)), -1)
	} else if p, exists := b.log.find(id); exists && !b.dropped[id] {
		b.count(summarize(p.peek(), int(p.entry().size)), -1)
	}
}

func (b *Batch) count(q summary, times int) {
	b.Usage.add(q, times)
	b.costs[q.owner] += times * q.cost
}

// Empty reports whether there is nothing to write.
func (b *Batch) Empty() bool {
	return len(b.put)+len(b.dropped)+len(b.rewrites) == 0 && b.Horizon == b.log.horizon
}

// Rows packs the batch, and returns what the store must write, in order. It may run in the background, beside any method of the
// log except Apply.
func (b *Batch) Rows() []etcd.Row {
	rows := b.log.leftOver.rows()
	for i := range b.rewrites {
		rows = append(rows, b.rewrites[i].rows()...)
	}
	var changes []Change
	// Deleted rows go ahead of the tombstones, so that a commit which is cut short deletes no query without leaving its row.
	for _, id := range slices.Sorted(maps.Keys(b.put)) {
		if view.IsDeletedRow(id) {
			changes = append(changes, Change{b.revision, b.put[id]})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(b.dropped)) {
		if b.put[id] == nil {
			changes = append(changes, Change{b.revision, view.Tombstone(id)})
		}
	}
	for _, q := range slices.SortedFunc(maps.Values(b.put), func(p, q *view.Query) int { return cmp.Compare(p.Key, q.Key) }) {
		if view.IsDeletedRow(q.ID) {
			continue
		}
		// The tombstone and the new query share a segment, so that a commit which is cut short leaves either the old query or the
		// new.
		if b.dropped[q.ID] {
			changes = append(changes, Change{b.revision, view.Tombstone(q.ID)})
		}
		changes = append(changes, Change{b.revision, q})
	}
	b.appended = packAfter(b.log.segments, changes)
	for _, s := range b.appended {
		rows = append(rows, s.row())
	}
	return rows
}

// Apply updates the log with a batch whose Rows have been committed.
func (l *Log) Apply(b *Batch) {
	l.leftOver = leftOver{}
	for _, r := range b.rewrites {
		l.replace(r)
	}
	l.moveHorizon(b.Horizon)
	for _, s := range b.appended {
		l.append(s)
	}
}
