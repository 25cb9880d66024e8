package coordinator

import (
	"bytes"
	"strings"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxQueries = 1 << 20
	maxRecords = 1 << 18
	maxIDBytes = 1024
	// A query's first window ends at least this long after its commit starts. Mergers also have the grace to hear of it.
	firstEndLeadMS = 100
)

// serve adds a request's changes to b, and returns the reply to give once b is committed.
func (l *leader) serve(now node.Now, b *batch, r *control.Request) *control.Reply {
	reply := &control.Reply{}
	switch {
	case r.Status:
		reply.Status = l.status(now)
	case !l.state.founded():
		reply.Failure = control.ErrUnavailable.WithDetail("the cluster is not founded yet")
	case len(r.PutQueries) > 0:
		purse := l.purseOf(b, r.PutQueries[0].Owner) // a request has one sender
		for _, q := range r.PutQueries {
			reply.Puts = append(reply.Puts, l.putQuery(now, b, q, purse))
		}
	case r.GetQuery != nil:
		reply.Query, reply.Failure = l.getQuery(b, *r.GetQuery)
	case r.DeleteQuery != nil:
		if q, _ := l.getQuery(b, r.DeleteQuery.ID); q != nil && q.Key == r.DeleteQuery.Key {
			drop(&b.Queries, q.ID)
		}
	case r.GetRecord != nil:
		if reply.Record, _ = lookUp(l.state.view.Records, &b.Records, *r.GetRecord); reply.Record == nil {
			reply.Failure = control.ErrNotFound.WithDetail("there is no record %q", *r.GetRecord)
		}
	case r.WriteRecord != nil:
		reply.Failure = l.writeRecord(b, r.WriteRecord)
	case r.Plan:
		reply.Plan = l.plan()
	case r.Drain != nil:
		reply.Failure = l.drain(now, b, *r.Drain, true)
	case r.Undrain != nil:
		reply.Failure = l.drain(now, b, *r.Undrain, false)
	case r.Forget != nil:
		reply.Failure = l.forget(now, b, *r.Forget)
	case r.ReplaceGroup != nil:
		reply.Group, reply.Failure = l.replaceGroup(now, b, *r.ReplaceGroup)
	}
	return reply
}

func (l *leader) getQuery(b *batch, id string) (*view.Query, *control.Failure) {
	if q, exists := lookUp(l.state.view.Queries, &b.Queries, id); exists {
		return &q, nil
	}
	return nil, control.ErrNotFound.WithDetail("there is no query %q", id)
}

func (l *leader) putQuery(now node.Now, b *batch, q view.Query, purse *purse) control.PutResult {
	old, exists := lookUp(l.state.view.Queries, &b.Queries, q.ID)
	limit := min(l.store.MaxRowBytes(), control.MaxRowBytes)
	switch {
	case exists && bytes.Equal(old.Request, q.Request):
		return control.PutResult{Key: old.Key, Created: old.Created, FirstEnd: old.FirstEnd}
	case exists:
		return control.PutResult{Failure: control.ErrConflict.WithDetail("a different query has the id %q; delete it first", q.ID)}
	case q.ID == "" || len(q.ID) > maxIDBytes || q.Refresh < 1 || q.Window < 1:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("a query needs an id, a window and a refresh")}
	case control.Size(&q) > limit:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("area: the query takes more than the %d bytes that can be stored", limit)}
	case len(l.state.view.Queries)+len(b.Queries.Put) >= maxQueries:
		return control.PutResult{Failure: control.ErrInvalid.WithDetail("the cluster has %d queries already", maxQueries)}
	case q.Cost > purse.limit-purse.spent:
		return control.PutResult{Failure: control.ErrOverLimit.WithDetail("token %q is at its limit: query_cost is %d, its queries cost %d, and this one costs %d",
			q.Owner, purse.limit, purse.spent, q.Cost)}
	}
	purse.spent += q.Cost
	l.owners.add(&q)
	b.head.LastKey++
	q.Key, q.Created = b.head.LastKey, l.clock.Millis(now)
	if !q.Once || q.FirstEnd == 0 {
		refresh := reading.Second(q.Refresh)
		q.FirstEnd = (reading.SecondOf(q.Created+firstEndLeadMS)/refresh + 1) * refresh
	}
	put(&b.Queries, q.ID, q)
	return control.PutResult{IsNew: true, Key: q.Key, Created: q.Created, FirstEnd: q.FirstEnd}
}

func (l *leader) writeRecord(b *batch, w *control.RecordWrite) *control.Failure {
	old, exists := lookUp(l.state.view.Records, &b.Records, w.Key)
	limit := min(l.store.MaxRowBytes(), control.MaxRowBytes) - 2*maxIDBytes
	switch {
	case !strings.Contains(w.Key, "/") || len(w.Key) > maxIDBytes:
		return control.ErrInvalid.WithDetail("a record's key is \"kind/id\", in at most %d bytes", maxIDBytes)
	case len(w.Value) > limit:
		return control.ErrInvalid.WithDetail("a record holds at most %d bytes", limit)
	case bytes.Equal(old, w.Value):
	case w.Swap && !bytes.Equal(old, w.Old):
		return control.ErrConflict.WithDetail("the record %q has changed", w.Key)
	case len(w.Value) == 0:
		drop(&b.Records, w.Key)
	case !exists && len(l.state.view.Records)+len(b.Records.Put) >= maxRecords:
		return control.ErrInvalid.WithDetail("the cluster has %d records already", maxRecords)
	default:
		put(&b.Records, w.Key, w.Value)
	}
	return nil
}
