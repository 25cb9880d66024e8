package coordinator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// serve adds a request's changes to b, and returns the reply to give once b is committed.
func (l *leader) serve(now node.Now, b *state.Batch, r *control.Request) *control.Reply {
	reply := &control.Reply{}
	switch {
	case r.Origin.Cluster != "" && r.Origin.Cluster != l.state.View.Cluster.ID:
		reply.Failure = control.ErrUnavailable.WithDetail("this gateway belongs to cluster %s, and the coordinators to %s", r.Origin.Cluster, cmp.Or(l.state.View.Cluster.ID, "none"))
	case r.Status:
		reply.Status = l.status(now)
		if millis, known := l.catalog.StationTime(now); known {
			reply.StationTimeMS = millis
		} else if millis, recent := l.epochs.ReachedMillis(now); recent {
			reply.StationTimeMS = millis
		} else {
			reply.PassedTimeMS = millis
		}
	case !l.state.Bootstrapped():
		reply.Failure = control.ErrUnavailable.WithDetail("the cluster is not bootstrapped yet")
	case r.Writes() && l.revoked(b, r.Origin.Token):
		reply.Failure = control.ErrRevoked
	case l.stale(b, r):
		reply.Stale = true
	case l.floodsAudit(b, r):
		reply.Failure = l.auditRefusal(r.Origin.Token)
	case len(r.PutQueries) > 0:
		reply.Puts, reply.Failure = l.catalog.PutQueries(now, b, r.PutQueries, r.Ends)
	case r.GetQuery != nil:
		reply.Query, reply.Failure = l.catalog.GetQuery(b, *r.GetQuery)
	case len(r.DeleteQueries) > 0:
		l.catalog.DeleteQueries(now, b, r.DeleteQueries)
	case len(r.ReleaseDeleted) > 0:
		l.catalog.ReleaseDeleted(b, r.ReleaseDeleted)
	case r.PutNetwork != nil:
		reply.Network, reply.NetworkIsNew, reply.Failure = l.catalog.PutNetwork(now, b, r.PutNetwork)
	case r.DeleteNetwork != nil:
		reply.Failure = l.catalog.DeleteNetwork(b, r.DeleteNetwork)
	case r.GetRecord != nil:
		reply.Record, _ = state.LookUp(l.state.View.Records, &b.Records, *r.GetRecord)
		if reply.Record == nil {
			reply.Failure = control.ErrNotFound.WithDetail("there is no record %q", *r.GetRecord)
		}
	case r.WriteRecord != nil:
		reply.Failure = l.catalog.WriteRecord(now, b, r.WriteRecord)
	case r.DutyWrite != nil:
		reply.Failure = l.writeForDuty(now, b, r.DutyWrite)
	case r.RevokePerson != "":
		l.revokePerson(b, r.RevokePerson)
	case r.ReadAudit != nil:
		reply.Audit, reply.AuditDropped = l.state.Audit.Read(*r.ReadAudit), l.state.Audit.Dropped()
	case r.StoredAudit != nil:
		l.state.Audit.MarkStored(*r.StoredAudit)
		reply.Audit = l.state.Audit.Batch()
	case r.Plan:
		reply.Plan = l.plan(now)
	case r.Drain != nil:
		reply.Failure = l.registry.Drain(now, b, *r.Drain, true)
	case r.Remove != nil:
		reply.Failure = l.registry.Remove(now, b, *r.Remove)
	case r.Undrain != nil:
		reply.Failure = l.registry.Drain(now, b, *r.Undrain, false)
	case r.ChangeCoordinators != nil: // This only checks the change. controlHandler orders it afterwards, once the audit log has it.
		reply.Failure = refusalOf(l.config.Roster.CheckOrder(orderOf(r.ChangeCoordinators)))
	case r.Forget != nil && l.config.addresses()[*r.Forget] != "":
		reply.Failure = nodes.CoordinatorIsNeeded(*r.Forget)
	case r.Forget != nil && view.FindSource(l.state.View.Cluster.Sources, *r.Forget) >= 0:
		reply.Failure = l.forgetSource(now, b, *r.Forget)
	case r.Forget != nil:
		reply.Failure = l.registry.Forget(now, b, *r.Forget)
	case r.AbandonDisks != nil:
		reply.Failure = l.epochs.AbandonDisks(now, b, *r.AbandonDisks)
	case r.Ban != nil:
		reply.Failure = l.epochs.Ban(now, b, *r.Ban)
	case r.RaiseLate > 0:
		reply.Failure = l.raiseLate(now, b, r.RaiseLate)
	case r.Finalize != 0:
		reply.Failure = l.finalize(b, r.Finalize)
	case r.SetTimeZone != "":
		b.Cluster = new(*cmp.Or(b.Cluster, &l.state.View.Cluster))
		b.Cluster.TimeZone = r.SetTimeZone
	case r.Mask != nil:
		reply.Failure = l.epochs.Mask(b, *r.Mask)
	case r.Succession != nil:
		reply.Failure = l.succeed(b, r.Succession)
	case r.SkipKeys:
		l.catalog.SkipKeys()
	case r.MasksAgreed != 0:
		l.agreeOnMasks(b, r.MasksAgreed)
	}
	return reply
}

// revoked reports whether a user's token is gone, or left with only the right to send, once b is committed.
func (l *leader) revoked(b *state.Batch, token control.Token) bool {
	if token.Digest == "" {
		return false
	}
	record := l.recordOf(b, token)
	return string(record.Digest) != token.Digest || access.RightsOf(record.Rights) == access.Send
}

// recordOf returns what is kept under a token's key once b is committed, or else the zero record.
func (l *leader) recordOf(b *state.Batch, token control.Token) (record access.Record) {
	text, _ := state.LookUp(l.state.View.Records, &b.Records, access.KeyOf(token.Name, access.Digest(token.Digest)))
	if json.Unmarshal(text, &record) != nil {
		return access.Record{}
	}
	return record
}

// isUsersRecord reports whether a record is one that users write, a rule or a token, and not one that gateways write by
// themselves.
func isUsersRecord(key string) bool {
	return strings.HasPrefix(key, control.RulePrefix) || access.IsRecord(key)
}

// recordChanged reports whether a record may have changed since the revision seen, or changes in b.
func (l *leader) recordChanged(b *state.Batch, key string, seen int64) bool {
	return state.Touches(&b.Records, key) || l.state.MayHaveChanged(state.TopicOfRecord(key), key, seen)
}

// stale reports whether a request could undo a change that its caller had not seen: its subject has changed since the revision
// Origin.Seen. Such a request may be an old try that its gateway gave up on, and that has arrived after a later try succeeded. A
// request that would change nothing is not stale.
//
// A compare-and-swap of a user's record is checked too. The gateway looks up the old value only when it sends the request, so a
// match does not show that the user had seen that value.
func (l *leader) stale(b *state.Batch, r *control.Request) bool {
	seen, subject := r.Origin.Seen, cmp.Or(r.Drain, r.Undrain, r.Remove, r.Forget, r.AbandonDisks)
	if r.Ban != nil {
		subject = &r.Ban.Node
	}
	switch w := r.WriteRecord; {
	case seen == 0 || !r.Writes():
		return false
	case w != nil:
		present, _ := state.LookUp(l.state.View.Records, &b.Records, w.Key)
		takesEffect := !w.Swap || bytes.Equal(present, w.Old)
		return takesEffect && (len(w.Old) == 0 || isUsersRecord(w.Key)) && l.recordChanged(b, w.Key, seen)
	case r.PutNetwork != nil:
		key := view.NetworkPrefix + r.PutNetwork.Name
		record, _ := state.LookUp(l.state.View.Records, &b.Records, key)
		n, _ := view.DecodeNetwork(record)
		return !r.PutNetwork.Repeats(n) && l.recordChanged(b, key, seen)
	case r.DeleteNetwork != nil:
		key := view.NetworkPrefix + r.DeleteNetwork.Name
		record, _ := state.LookUp(l.state.View.Records, &b.Records, key)
		n, known := view.DecodeNetwork(record)
		return known && !n.Deleted && l.recordChanged(b, key, seen)
	case r.DutyWrite != nil:
		return slices.ContainsFunc(r.DutyWrite.Records, func(record control.Record) bool { return l.recordChanged(b, record.Key, seen) })
	case r.RevokePerson != "":
		return l.readmitted(b, r.RevokePerson, seen)
	case r.Mask != nil:
		return l.state.MayHaveChanged(state.GroupTopic, fmt.Sprint(r.Mask.Group), seen) || state.Touches(&b.Groups, r.Mask.Group)
	case subject != nil:
		return state.Touches(&b.Nodes, *subject) || l.state.MayHaveChanged(state.NodeTopic, *subject, seen)
	}
	changed := func(id string) bool { return b.Queries.Touches(id) || l.state.Queries.MayHaveChanged(id, seen) }
	return slices.ContainsFunc(r.DeleteQueries, func(ref control.QueryRef) bool {
		return changed(ref.ID) && ref.Names(b.Queries.Peek(ref.ID))
	}) || slices.ContainsFunc(r.PutQueries, func(q view.Query) bool {
		if !changed(q.ID) {
			return false
		}
		old := b.Queries.Get(q.ID)
		return old == nil || old.Key == r.Ends[q.ID] || q.Changed != nil && !catalog.Repeats(old, &q)
	})
}
