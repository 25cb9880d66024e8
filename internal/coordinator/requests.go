package coordinator

import (
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// serve adds a request's changes to b, and returns the reply to give once b is committed.
func (l *leader) serve(now node.Now, b *batch, r *control.Request) *control.Reply {
	reply := &control.Reply{}
	switch {
	case r.Status:
		reply.Status = l.status(now)
	case !l.state.bootstrapped():
		reply.Failure = control.ErrUnavailable.WithDetail("the cluster is not bootstrapped yet")
	case len(r.PutQueries) > 0:
		quota := l.catalog.quotaOf(b, r.PutQueries[0].Owner) // a request has one sender
		for _, q := range r.PutQueries {
			reply.Puts = append(reply.Puts, l.catalog.putQuery(now, b, q, quota))
		}
	case r.GetQuery != nil:
		reply.Query, reply.Failure = l.catalog.getQuery(b, *r.GetQuery)
	case r.DeleteQuery != nil:
		if q, _ := l.catalog.getQuery(b, r.DeleteQuery.ID); q != nil && q.Key == r.DeleteQuery.Key {
			drop(&b.Queries, q.ID)
		}
	case r.GetRecord != nil:
		reply.Record, _ = lookUp(l.state.view.Records, &b.Records, *r.GetRecord)
		if reply.Record == nil {
			reply.Failure = control.ErrNotFound.WithDetail("there is no record %q", *r.GetRecord)
		}
	case r.WriteRecord != nil:
		reply.Failure = l.catalog.writeRecord(b, r.WriteRecord)
	case r.Plan:
		reply.Plan = l.plan(now)
	case r.Drain != nil:
		reply.Failure = l.registry.drain(now, b, *r.Drain, true)
	case r.Undrain != nil:
		reply.Failure = l.registry.drain(now, b, *r.Undrain, false)
	case r.Forget != nil:
		reply.Failure = l.registry.forget(now, b, *r.Forget)
	case r.ReplaceGroup != nil:
		reply.Group, reply.Failure = l.groups.giveUp(now, b, *r.ReplaceGroup)
	}
	return reply
}
