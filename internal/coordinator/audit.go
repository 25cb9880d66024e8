package coordinator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// A note adds an entry to the audit log.
type note func(action, detail string, subjects ...string)

// serveAndAudit serves a request, and writes what it changed to the audit log. A
// repeated request changes no query or record, so each change is logged once.
func (l *leader) serveAndAudit(now node.Now, b *state.Batch, r *control.Request) *control.Reply {
	if !r.Writes() {
		return l.serve(now, b, r)
	}
	network := cmp.Or(r.PutNetwork, r.DeleteNetwork)
	var before []byte // what the request replaces: a record, or the body of the one query that it changes
	if w := r.WriteRecord; w != nil {
		before, _ = state.LookUp(l.state.View.Records, &b.Records, w.Key)
	} else if network != nil {
		before, _ = state.LookUp(l.state.View.Records, &b.Records, view.NetworkPrefix+network.Name)
	} else if len(r.PutQueries) == 1 {
		if old := b.Queries.Get(r.PutQueries[0].ID); old != nil {
			before = old.Request
		}
	}
	var standing []string
	for _, ref := range r.DeleteQueries {
		if q := b.Queries.Peek(ref.ID); q != nil && !q.Once {
			standing = append(standing, ref.ID)
		}
	}
	var revocation []control.RecordWrite
	if r.RevokePerson != "" {
		revocation = l.revocationOf(b, r.RevokePerson)
	}

	millis := l.clock.Millis(now)
	l.state.Audit.ExpireCharges(millis)
	reply := l.serve(now, b, r)
	note := note(func(action, detail string, subjects ...string) {
		l.state.Audit.Add(api.AuditEntry{TimeMS: millis, By: cmp.Or(r.Origin.Token.Name, api.RootName), Action: action, Subjects: subjects, Detail: detail})
	})
	switch {
	case reply.Failure != nil || reply.Stale:
	case len(r.PutQueries) > 0:
		note.queries(r, reply, before)
	case len(r.DeleteQueries) > 0:
		if deleted := slices.DeleteFunc(standing, func(id string) bool { return b.Queries.Peek(id) != nil }); len(deleted) > 0 {
			note("query.delete", "", deleted...)
		}
	case r.WriteRecord != nil:
		note.record(r.WriteRecord, before, millis)
	case network != nil:
		after, _ := state.LookUp(l.state.View.Records, &b.Records, view.NetworkPrefix+network.Name)
		note.network(network, before, after, reply.NetworkIsNew)
	case r.RevokePerson != "":
		for _, w := range revocation {
			note.record(&w, w.Old, millis)
		}
	case r.Audit != nil && r.Audit.Action == control.AbandonAction:
		l.ownNote(now)(r.Audit.Action, r.Audit.Detail, r.Audit.Subjects...)
	case r.Audit != nil:
		note(fmt.Sprintf("%.100s", r.Audit.Action), r.Audit.Detail, r.Audit.Subjects...)
	default:
		note.command(r)
	}
	return reply
}

// ownNote returns a note for the coordinators' own actions, which no request has asked for.
func (l *leader) ownNote(now node.Now) note {
	return func(action, detail string, subjects ...string) {
		l.state.Audit.Add(api.AuditEntry{TimeMS: l.clock.Millis(now), By: "(coordinators)", Action: action, Subjects: subjects, Detail: detail})
	}
}

// auditOwnMasks logs the masks that the coordinators have set by themselves, on finding that readings were lost.
func (l *leader) auditOwnMasks(now node.Now) {
	for _, mask := range l.epochs.TakeMasks() {
		l.ownNote(now).command(&control.Request{Mask: &mask})
	}
}

func (note note) queries(r *control.Request, reply *control.Reply, before []byte) {
	var ended, created, changed []string
	for i, put := range reply.Puts {
		switch q := &r.PutQueries[i]; {
		case !put.IsNew || q.Once:
		case q.Changed == nil:
			created = append(created, q.ID)
			if r.Ends[q.ID] != 0 {
				ended = append(ended, q.ID)
			}
		default:
			changed = append(changed, q.ID)
		}
	}
	if len(ended) > 0 {
		note("query.delete", "", ended...)
	}
	if len(created) > 0 {
		note("query.create", "", created...)
	}
	if len(changed) > 0 {
		note("query.change", differences(before, r.PutQueries[0].Request), changed...)
	}
}

func (note note) network(put *control.NetworkPut, before, after []byte, isNew bool) {
	detail := fmt.Sprintf("version %s, with %d segments", put.Version.Version, put.Version.Segments)
	switch {
	case bytes.Equal(before, after):
	case isNew:
		note("network.create", detail, put.Name)
	case put.Version.Version != "":
		note("network.change", detail, put.Name)
	default:
		note("network.delete", "", put.Name)
	}
}

// withoutArea empties the area in a query's JSON body. A change of a query never alters its area, and parsing a large one would
// hold up the leader.
func withoutArea(request []byte) []byte {
	const member = `"area":{` // This cannot match elsewhere: quotes in strings are escaped, and no label's value is an object.
	head, rest, found := bytes.Cut(request, []byte(member))
	if end := bytes.IndexByte(rest, '}'); found && end >= 0 {
		return slices.Concat(head, []byte(member), rest[end:])
	}
	return request
}

// differences lists the members in which two requests of a query differ.
func differences(before, after []byte) string {
	var was, is map[string]json.RawMessage
	if json.Unmarshal(withoutArea(before), &was) != nil || json.Unmarshal(withoutArea(after), &is) != nil {
		return ""
	}
	var found []string
	keys := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if !bytes.Equal(was[key], is[key]) {
			found = append(found, fmt.Sprintf("%s from %s to %s", key, cmp.Or(string(was[key]), "none"), cmp.Or(string(is[key]), "none")))
		}
	}
	return strings.Join(found, "; ")
}

// record logs a change of an alert rule, a token or a session. It leaves out the records that gateways write by themselves, and a
// rule's content, since a webhook's URL is a secret.
func (note note) record(w *control.RecordWrite, before []byte, millis int64) {
	verb := ".change"
	switch {
	case bytes.Equal(before, w.Value):
		return
	case len(before) == 0:
		verb = ".create"
	case len(w.Value) == 0:
		verb = ".delete"
	}
	var token access.Record
	switch kind, id, _ := strings.Cut(w.Key, "/"); {
	case kind+"/" == control.RulePrefix:
		note("alert"+verb, "", id)
	case !access.IsRecord(w.Key):
	case json.Unmarshal(w.Value, &token) == nil:
		detail := "may " + strings.Join(token.Rights, ", ")
		if token.ExpiresMS != 0 {
			detail += " until " + utc(token.ExpiresMS)
		}
		note(kind+verb, detail, token.Name)
	case kind+"/" == access.RecordPrefix:
		note(kind+verb, "", id)
	case json.Unmarshal(before, &token) == nil && !token.Expired(millis):
		note(kind+verb, "", token.Name)
	}
}

func (note note) command(r *control.Request) {
	un := map[bool]string{true: "un"}
	switch {
	case r.Drain != nil:
		note("node.drain", "", *r.Drain)
	case r.Remove != nil:
		note("node.remove", "", *r.Remove)
	case r.Undrain != nil:
		note("node.undrain", "", *r.Undrain)
	case r.AbandonDisks != nil:
		note("node.abandon-disks", "", *r.AbandonDisks)
	case r.Forget != nil:
		note("node.forget", "", *r.Forget)
	case r.ChangeCoordinators != nil:
		for _, place := range r.ChangeCoordinators.Add {
			note("coordinator.add", "at "+place.Address+" and "+place.EtcdAddress, place.Name)
		}
		for _, name := range r.ChangeCoordinators.Remove {
			note("coordinator.remove", "", name)
		}
	case r.Ban != nil:
		note("node."+un[r.Ban.Undo]+"ban", "", r.Ban.Node)
	case r.RaiseLate > 0:
		note("late.raise", fmt.Sprintf("to %d s", r.RaiseLate))
	case r.Finalize != 0:
		note("upgrade.finalize", fmt.Sprintf("to version %d", r.Finalize))
	case r.SetTimeZone != "":
		note("time-zone.set", r.SetTimeZone)
	case r.Mask != nil:
		s := r.Mask.Seconds
		note("group."+un[r.Mask.Undo]+"mask", "from "+utc(s.From.Millis())+" to "+utc((s.Through+1).Millis()), fmt.Sprint(r.Mask.Group))
	}
}

func utc(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339) }
