// Package catalog makes clients' changes to queries and records. It refuses a query that is over its token's limit (quota.go), or
// for which the cluster has no room (room.go).
//
// Every change is added to the batch of the next commit, and is judged against the view as it will be with that batch.
//
// # Words
//
//   - A record is a keyed value in the view, such as a token, an alert rule or a network.
//   - A query's key is a number that is never used again. A changed query is a new generation, with a new key.
//   - A query's cost is what it counts against its token's limit. Its Memory is what it takes at a merger, and its Kept what it
//     takes at each gateway, with its answers.
//   - A deleted query that keeps history leaves a row behind, until history has its last bins.
//   - The record of an ended query tells subscribers that the query has left their stream (package ended).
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
	migrated    bool          // no deleted query is left in the records in which 0.9.0 kept them
	inherited   bool          // the next key must first skip all that an earlier leader or cluster can have given out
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

// PutQueries registers the queries of one request, which all have the same owner, and returns a result for each. ends has, by id,
// the key of an existing query that the new one may replace.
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

// endTime returns the time with which a deletion is dated: the stations' time if it is known, and otherwise the leader's
// estimate. Unlike a new query, a deletion need not wait for the stations.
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

// putQuery registers a query, or puts a changed one in its place. Repeating an identical request returns the first result. If a
// query with the same id has the key ends, it is deleted in the same commit, unless the new one is refused.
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
	created, refusal := c.admitOnNetwork(b, &q, quota, created)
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
	} else if exists && old.HistoryKey() != q.HistoryKey() && c.hasBins(old, created) { // A restore has given the query another history. Its own history ends here, and keeps a row until its last bins are stored.
		keepRow(b, view.Deleted{Query: old, AtMS: created})
	}
	b.Queries.Put(&q)
	return control.PutResult{IsNew: true, Key: q.Key, Created: q.Created, FirstEnd: q.FirstEnd}
}

// hasBins reports whether a query keeps history, and its first bin has ended by some time. A restore registers each query just
// before it gives it a history, and such a query has no bins of its own to keep.
func (c *Catalog) hasBins(q *view.Query, millis int64) bool {
	bin := reading.Second(c.City.HistoryBinS)
	return q.KeepsHistory() && q.FirstBin(bin)+bin <= reading.SecondOf(millis)
}

// nextKey returns the key for a new query that is made at some time. A leader cannot tell whether its store was restored from a
// snapshot, after which other keys were given out that history still has. So its first key is above all that can have been given
// out by now.
func (c *Catalog) nextKey(b *state.Batch, millis int64) uint64 {
	if c.inherited {
		b.SkipKeysUntil(millis)
		c.inherited = false
	}
	return b.NextKey()
}

// SkipKeys makes the next key greater than all that an earlier cluster can have given out. Every later leader skips them anyway.
func (c *Catalog) SkipKeys() { c.inherited = true }

// Repeats reports whether putting q would leave a stored query as it is, as when a request is sent twice.
func Repeats(stored, q *view.Query) bool {
	return bytes.Equal(stored.Request, q.Request) && (q.Changed == nil || q.FirstKey() == stored.FirstKey() && q.Continues == stored.Continues && q.MinCount == stored.MinCount)
}

// firstEnd returns the end of a new query's first window, which is the first that is not sealed yet. That window may have ended
// already, but no query has had its answer for it, so the new query is answered together with the others. Mergers that hear of
// the query too late backfill it.
//
// A changed query begins where its previous generation ends.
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
	for _, g := range old.Earlier() { // Subscribers have already been sent a gap for these generations' windows.
		until = max(until, min(g.Until, sealed))
	}
	return until
}

// sealedAt returns the end of the last window that is too old for a query which is made at some time.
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
