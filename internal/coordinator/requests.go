package coordinator

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// serve adds a request's changes to b, and returns the reply to give once b is committed.
func (l *leader) serve(now node.Now, b *state.Batch, r *control.Request) *control.Reply {
	reply := &control.Reply{}
	switch {
	case r.Status:
		reply.Status = l.status(now)
	case !l.state.Bootstrapped():
		reply.Failure = control.ErrUnavailable.WithDetail("the cluster is not bootstrapped yet")
	case len(r.PutQueries) > 0:
		reply.Puts = l.catalog.PutQueries(now, b, r.PutQueries)
	case r.GetQuery != nil:
		reply.Query, reply.Failure = l.catalog.GetQuery(b, *r.GetQuery)
	case r.DeleteQuery != nil:
		if q, _ := l.catalog.GetQuery(b, r.DeleteQuery.ID); q != nil && q.Key == r.DeleteQuery.Key {
			state.Drop(&b.Queries, q.ID)
		}
	case r.GetRecord != nil:
		reply.Record, _ = state.LookUp(l.state.View.Records, &b.Records, *r.GetRecord)
		if reply.Record == nil {
			reply.Failure = control.ErrNotFound.WithDetail("there is no record %q", *r.GetRecord)
		}
	case r.WriteRecord != nil:
		reply.Failure = l.catalog.WriteRecord(b, r.WriteRecord)
	case r.Plan:
		reply.Plan = l.plan(now)
	case r.Drain != nil:
		reply.Failure = l.registry.Drain(now, b, *r.Drain, true)
	case r.Undrain != nil:
		reply.Failure = l.registry.Drain(now, b, *r.Undrain, false)
	case r.Forget != nil:
		reply.Failure = l.registry.Forget(now, b, *r.Forget)
	case r.ReplaceGroup != nil:
		reply.Group, reply.Failure = l.groups.GiveUp(now, b, *r.ReplaceGroup, r.EarlierStopped)
	}
	return reply
}
