package catalog

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// drop deletes a query at some time. If the query keeps history, a row for it stays until its last bins are stored. That row
// takes less room than the query did, so a deletion is never refused.
func drop(b *state.Batch, q *view.Query, millis int64) {
	b.Queries.Drop(q.ID)
	if q.KeepsHistory() {
		keepRow(b, view.Deleted{Query: q, AtMS: millis})
	}
}

// keepRow stores the row of a deleted query, from which mergers make its last bins.
func keepRow(b *state.Batch, d view.Deleted) {
	row := d.Row()
	row.Kept = min(row.Kept, control.Size(row)) // Gateways keep no answers of a deleted query.
	b.Queries.Put(row)
}

// ReleaseDeleted removes the rows of some deleted queries, once a gateway has found that history has all their bins.
func (c *Catalog) ReleaseDeleted(b *state.Batch, rowIDs []string) {
	for _, id := range rowIDs {
		if view.IsDeletedRow(id) && b.Queries.Peek(id) != nil {
			b.Queries.Drop(id)
		}
	}
}
