// Package catalog makes clients' changes to queries and records. It refuses a query
// that is over its token's limit (quota.go), or for which the cluster has no room (room.go).
package catalog

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxQueries = 1 << 21
	maxRecords = 1 << 18
	maxIDBytes = 1024
	// A query's first window ends at most this long before its commit starts, however long the grace is.
	maxFirstEndAgeMS = 1000
	// KeepOnce is how long the answer to a one-off query can be fetched.
	KeepOnce = time.Minute
)

// A Catalog validates and makes clients' changes to queries and records (tokens, alert rules and leases).
type Catalog struct {
	nodes.Cluster
	maxRowBytes int
	queries     *querylog.Log
	room        roomKeeper
	writes      writeLimit
	rules       ruleIndex
	ended       endedLog
	migrated    bool          // no deleted query is left in the records of 0.9.0
	inherited   bool          // the next key must be above all that others can have given out
	redateAt    time.Duration // when next to look for queries that were dated ahead
}

// New returns the catalog for one term, in a store that takes rows up to some size.
func New(info nodes.Cluster, queries *querylog.Log, maxRowBytes int) *Catalog {
	return &Catalog{
		Cluster: info, maxRowBytes: min(maxRowBytes, control.MaxRowBytes),
		queries: queries, room: roomKeeper{Cluster: info}, writes: newWriteLimit(), inherited: info.View.Cluster.ID != "",
		rules: ruleIndex{map[string]string{}, map[string]map[string]*api.Rule{}},
	}
}

// PutQueries registers the queries of one request, which has one sender. Ends is as in control.Request.
func (c *Catalog) PutQueries(now node.Now, b *state.Batch, queries []view.Query, ends map[string]uint64) (results []control.PutResult, _ *control.Failure) {
	created, known := c.StationTime(now)
	if !known {
		return nil, control.ErrUnavailable.WithDetail("no station has confirmed the time yet, and a query's first window depends on it")
	}
	quota := c.quotaOf(b, queries[0].Owner)
	for _, q := range queries {
		results = append(results, c.putQuery(now, b, q, ends[q.ID], quota, created))
	}
	return results, nil
}

// ApplyView updates the catalog's indexes after a commit.
func (c *Catalog) ApplyView(u *view.Update) {
	c.room.applyView(u)
	c.rules.applyView(u)
	c.ended.applyView(u)
}

// GetQuery returns a query as it will be once b is committed.
func (c *Catalog) GetQuery(b *state.Batch, id string) (*view.Query, *control.Failure) {
	if q := b.Queries.Get(id); q != nil && !view.IsDeletedRow(id) {
		return q, nil
	}
	return nil, control.ErrNotFound.WithDetail("there is no query %q", id)
}

// endTime dates the end of a query or a rule, which does not wait for a station to confirm the time.
func (c *Catalog) endTime(now node.Now) int64 {
	if millis, known := c.StationTime(now); known {
		return millis
	}
	return c.Clock.Millis(now)
}

// DeleteQueries deletes the given queries, skipping any that are already gone.
func (c *Catalog) DeleteQueries(now node.Now, b *state.Batch, refs []control.QueryRef) {
	millis := c.endTime(now)
	for _, ref := range refs {
		if ref.Names(b.Queries.Peek(ref.ID)) && !view.IsDeletedRow(ref.ID) {
			q := b.Queries.Get(ref.ID)
			c.ended.note(b, q, nil, millis)
			drop(b, q, millis)
		}
	}
}

var noQuery = new(view.Query)

// putQuery registers a query, or puts a changed one in its place. Repeating an identical request returns the first result.
// A query whose key is ends is deleted in the same commit, unless the new one is refused.
func (c *Catalog) putQuery(now node.Now, b *state.Batch, q view.Query, ends uint64, quota *quota, created int64) control.PutResult {
	old := cmp.Or(b.Queries.Get(q.ID), noQuery)
	exists := old != noQuery
	limit, addedCost := c.maxRowBytes, q.Cost
	if old.Owner == q.Owner {
		addedCost -= old.Cost
	}
	if exists && q.Changed != nil && q.Changed.Replaces == old.Key {
		q.Changed = old.ChangeAt(c.handOver(old, &q, created))
	}
	switch {
	case exists && Repeats(old, &q):
		return control.PutResult{Key: old.Key, Created: old.Created, FirstEnd: old.FirstEnd}
	case q.Changed != nil && q.Changed.Replaces != old.Key:
		return control.PutResult{Failure: control.ErrConflict.WithDetail("query %q was changed or deleted meanwhile", q.ID)}
	case exists && q.Changed == nil && old.Key != ends:
		return control.PutResult{Failure: control.ErrConflict.WithDetail("a different query has the id %q; delete it first", q.ID)}
	case q.ID == "" || view.IsDeletedRow(q.ID) || len(q.ID) > maxIDBytes || q.Refresh < 1 || q.Window < 1:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("a query needs an id, a window and a refresh")}
	case control.Size(&q) > limit:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("area: the query takes more than the %d bytes that can be stored", limit)}
	case !exists && b.Queries.Usage.Queries >= maxQueries:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("the cluster has %d queries already%s", maxQueries, withDeleted(b))}
	case addedCost > quota.limit-quota.spent:
		return control.PutResult{Failure: control.ErrOverLimit.WithDetail("token %q is at its limit: query_cost is %d, its queries cost %d, and this one costs %d",
			q.Owner, quota.limit, quota.spent, q.Cost)}
	}
	created, refusal := c.admitOnNetwork(b, &q, created)
	if refusal != nil {
		return control.PutResult{Failure: refusal}
	}
	if refusal := cmp.Or(c.rules.checkKept(b, old, &q), c.room.refusal(now, b, &q)); refusal != nil {
		return control.PutResult{Failure: refusal}
	}
	if q.Owner != "" {
		if refusal := c.writes.spend(now, control.Size(&q)); refusal != nil {
			return control.PutResult{Failure: refusal}
		}
	}
	quota.spent += addedCost
	q.Key = c.nextKey(b, created)
	c.room.add(now, &q)
	q.Created, q.Confirmed = created, true
	if !q.Once || q.FirstEnd == 0 {
		q.FirstEnd = c.firstEnd(&q)
	}
	if exists {
		c.ended.note(b, old, &q, created)
	}
	if exists && q.Changed == nil {
		drop(b, old, created)
	} else if exists && old.HistoryKey() != q.HistoryKey() && c.hasBins(old, created) { // A restore gives it another history, and its own ends.
		keepRow(b, view.Deleted{Query: old, AtMS: created})
	}
	b.Queries.Put(&q)
	return control.PutResult{IsNew: true, Key: q.Key, Created: q.Created, FirstEnd: q.FirstEnd}
}

// hasBins reports whether a query's first bin has ended by some time. A restore registers each query just before it gives it a history.
func (c *Catalog) hasBins(q *view.Query, millis int64) bool {
	bin := reading.Second(c.City.HistoryBinS)
	return q.KeepsHistory() && q.FirstBin(bin)+bin <= reading.SecondOf(millis)
}

// nextKey gives out a key at some time. A leader cannot tell whether its store is a snapshot, after which others gave out keys
// that history still has. So its first one is above all that can have been given out by now.
func (c *Catalog) nextKey(b *state.Batch, millis int64) uint64 {
	if c.inherited {
		b.SkipKeysUntil(millis)
		c.inherited = false
	}
	return b.NextKey()
}

// SkipKeys makes the next key greater than all that an earlier cluster can have given out. Every later leader skips them anyway.
func (c *Catalog) SkipKeys() { c.inherited = true }

// Repeats reports whether putting q would only make a stored query what it is already.
func Repeats(stored, q *view.Query) bool {
	return bytes.Equal(stored.Request, q.Request) && (q.Changed == nil || q.FirstKey() == stored.FirstKey() && q.Continues == stored.Continues && q.MinCount == stored.MinCount)
}

// firstEnd returns the end of the first window that is not sealed yet. It may have ended already, but no query has had
// its answer for it, so the new one is answered together with them. Mergers that hear of the query too late backfill it.
//
// A query that is changed begins where its last generation ends.
func (c *Catalog) firstEnd(q *view.Query) reading.Second {
	refresh, after := reading.Second(q.Refresh), c.sealedAt(q.Created)
	if earlier := q.Earlier(); len(earlier) > 0 {
		after = max(earlier[len(earlier)-1].Until, c.sealedAt(q.FirstCreated()))
	}
	return (after/refresh + 1) * refresh
}

// handOver returns the time after which windows belong to the next generation of a changed query. The next generation takes over the windows that still
// wait for late readings, if it has a window at each of their ends. Otherwise they stay with the old generation, whose subscribers get a gap.
func (c *Catalog) handOver(old, next *view.Query, millis int64) reading.Second {
	sealed := c.sealedAt(millis)
	if next.Refresh < 1 || old.Refresh%next.Refresh != 0 {
		return sealed
	}
	until := sealed - old.Delay
	for _, g := range old.Earlier() { // subscribers have already had a gap for these generations
		until = max(until, min(g.Until, sealed))
	}
	return until
}

// sealedAt returns the latest end of a window that a query made at some time does not have.
func (c *Catalog) sealedAt(millis int64) reading.Second {
	return max(c.City.Schedule.Open(millis), reading.SecondOf(millis-maxFirstEndAgeMS))
}

// ExpireQueries removes the one-off queries whose answers need no longer be kept.
func (c *Catalog) ExpireQueries(now node.Now, b *state.Batch) {
	for id, q := range c.queries.Once() {
		if max(q.Created, q.FirstEnd.Millis())+c.City.Schedule.Wait(q.Patience)+KeepOnce.Milliseconds() <= c.Clock.Millis(now) {
			b.Queries.Drop(id)
		}
	}
}

// WriteRecord sets or removes a record.
func (c *Catalog) WriteRecord(now node.Now, b *state.Batch, w *control.RecordWrite) *control.Failure {
	old, exists := state.LookUp(c.View.Records, &b.Records, w.Key)
	limit := c.maxRowBytes - 2*maxIDBytes
	switch {
	case !strings.Contains(w.Key, "/") || len(w.Key) > maxIDBytes:
		return control.ErrInvalid.WithDetail("a record's key is \"kind/id\", in at most %d bytes", maxIDBytes)
	case len(w.Value) > limit:
		return control.ErrInvalid.WithDetail("a record holds at most %d bytes", limit)
	case bytes.Equal(old, w.Value):
		return nil
	case w.Swap && !bytes.Equal(old, w.Old):
		return control.ErrConflict.WithDetail("the record %q has changed", w.Key)
	case w.NeedsQuery && lacksQuery(b, w):
		return control.ErrInvalid.WithDetail("query: it has just been changed or deleted, and no longer has what the rule is on")
	case len(w.Value) == 0:
		state.Drop(&b.Records, w.Key)
	case !exists && len(c.View.Records)-len(c.ended.records)+len(b.Records.Put) >= maxRecords:
		return control.ErrInvalid.WithDetail("the cluster has %d records already", maxRecords)
	case !c.room.takesRecord(w):
		return control.ErrOverLimit.WithDetail("the coordinators are short of room: the alert rules take %.0f MB", float64(c.room.recordBytes)/megabyte)
	default:
		if refusal := c.writes.spend(now, len(w.Value)); refusal != nil {
			return refusal
		}
		state.Put(&b.Records, w.Key, w.Value)
	}
	return nil
}
