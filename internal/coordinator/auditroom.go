package coordinator

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// The coordinators keep only so much of the audit log, until a gateway has copied it to the history store. So that nobody can
// push entries out by making many changes, a change whose entry has no room is refused.

// tendAudit tells the gateways whether there are entries of the audit log to store.
func (l *leader) tendAudit(b *state.Batch) {
	switch due, told := l.state.Audit.Due(), l.state.View.Records[control.AuditDueKey] != nil; {
	case due && !told:
		state.Put(&b.Records, control.AuditDueKey, []byte("true"))
	case told && !due:
		state.Drop(&b.Records, control.AuditDueKey)
	}
}

// floodsAudit reports whether a request must be refused because the audit log has no room for its entry.
// Deletions are let through, since there is only so much to delete, and so is what an administrator needs to set things right.
func (l *leader) floodsAudit(b *state.Batch, r *control.Request) bool {
	token, log, bytes := r.Origin.Token, &l.state.Audit, auditBytesOf(r)
	if bytes == 0 || token.Name != "" && (log.HasRoomFor(token.Name) || log.InReserve(token.Name, bytes)) {
		return false
	}
	author, w := l.recordOf(b, token), r.WriteRecord
	if w != nil && strings.HasPrefix(w.Key, access.SessionPrefix) {
		_ = json.Unmarshal(w.Value, &author) // A sign-in has no token yet, so it goes by the rights of the session that it creates.
	}
	if token.Name != "" && !slices.Contains(author.Rights, api.RightAdminister) {
		return true
	}
	return log.Full() && (w == nil || !access.IsRecord(w.Key))
}

func (l *leader) auditRefusal(token control.Token) *control.Failure {
	if l.state.Audit.Spent(token.Name) && !l.state.Audit.Full() {
		return control.ErrOverLimit.WithDetail("the changes of %q have filled its part of the audit log for a day", token.Name)
	}
	return control.ErrOverLimit.WithDetail("the audit log has no room for this change until a gateway has copied more of it to the store of history")
}

// auditBytesOf is about how much a request adds to the audit log, or 0 if it creates and changes nothing that is logged.
func auditBytesOf(r *control.Request) (bytes int) {
	const entryBytes = 300
	switch w := r.WriteRecord; {
	case r.Audit != nil:
		for _, subject := range r.Audit.Subjects {
			bytes += len(subject) + 2
		}
		return bytes + len(r.Audit.Detail) + entryBytes
	case w != nil && len(w.Value) > 0 && isUsersRecord(w.Key):
		return entryBytes
	}
	for i := range r.PutQueries {
		if q := &r.PutQueries[i]; !q.Once {
			bytes = max(bytes, entryBytes) + len(q.ID) + 2
		}
	}
	return bytes
}
