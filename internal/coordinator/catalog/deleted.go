package catalog

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// drop deletes a query at some time. If it keeps history, its row stays. That takes less room than the query did, so no deletion is refused.
func drop(b *state.Batch, q *view.Query, millis int64) {
	b.Queries.Drop(q.ID)
	if q.KeepsHistory() {
		keepRow(b, view.Deleted{Query: q, AtMS: millis})
	}
}

func keepRow(b *state.Batch, d view.Deleted) {
	row := d.Row()
	row.Kept = min(row.Kept, control.Size(row)) // Gateways keep no answers of it.
	b.Queries.Put(row)
}

// ReleaseDeleted removes the rows of some deleted queries. A gateway has found that history has all of them.
func (c *Catalog) ReleaseDeleted(b *state.Batch, rowIDs []string) {
	for _, id := range rowIDs {
		if view.IsDeletedRow(id) && b.Queries.Peek(id) != nil {
			b.Queries.Drop(id)
		}
	}
}

// MigrateDeleted gives rows to the deleted queries that 0.9.0 kept in records, and reports whether there were any.
// It uses up a key, so that no report of a merger that has not heard of those rows releases their frames.
func (c *Catalog) MigrateDeleted(b *state.Batch, millis int64) bool {
	if c.migrated {
		return false
	}
	keys, deleted := format8.UnrecordedQueries(c.View)
	for _, d := range deleted {
		keepRow(b, d)
	}
	for _, key := range keys {
		state.Drop(&b.Records, key)
	}
	c.migrated = len(keys) == 0
	if !c.migrated {
		c.nextKey(b, millis)
	}
	return !c.migrated
}
