package control

import (
	"context"

	"github.com/gridline/gridline/api"
)

// An AuditStart says where to begin reading the audit log.
type AuditStart struct{ After, FromMS int64 }

// Audit adds an entry for a change that is about to be made elsewhere. The leader fills in its number, time and author.
func (c *Client) Audit(ctx context.Context, action, detail string, subjects ...string) error {
	_, err := c.Call(ctx, &Request{Audit: &api.AuditEntry{Action: action, Subjects: subjects, Detail: detail}})
	return err
}

// ReadAudit returns the leader's next entries of the audit log, or none at its end. The first few may be from before start. The leader no
// longer has the entries with numbers up to dropped, which are only in the store of history.
func (c *Client) ReadAudit(ctx context.Context, start AuditStart) (entries []api.AuditEntry, dropped int64, _ error) {
	reply, err := c.Call(ctx, &Request{ReadAudit: &start})
	if err != nil {
		return nil, 0, err
	}
	entries, err = DecodeAudit(reply.Audit)
	return entries, reply.AuditDropped, err
}

// AuditDueKey is the key of a record that exists while the leader has entries to hand out for the store, to a request with StoredAudit.
const AuditDueKey = "audit/due"

// DecodeAudit reads entries in CBOR, one after another.
func DecodeAudit(encoded []byte) (entries []api.AuditEntry, err error) {
	for len(encoded) > 0 && err == nil {
		entries = append(entries, api.AuditEntry{})
		encoded, err = decoding.UnmarshalFirst(encoded, &entries[len(entries)-1])
	}
	return entries, err
}
