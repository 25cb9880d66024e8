package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"

	"github.com/gridline/gridline/api"
)

// An AuditSearch narrows the audit log. The zero AuditSearch matches everything.
type AuditSearch struct {
	After   int64 // the number of the last entry that is not wanted
	FromMS  int64
	By      string
	Action  string // or its beginning, such as "query"
	Subject string
}

// ErrAuditIncomplete follows the last entry if some could not be read.
var ErrAuditIncomplete = errors.New("older entries may be left out, since the store of history could not give them; the gateway's log says why")

// Audit yields the entries of the audit log that match, the oldest first. An error ends them.
func (c *Client) Audit(ctx context.Context, s AuditSearch) iter.Seq2[api.AuditEntry, error] {
	return func(yield func(api.AuditEntry, error) bool) {
		v := url.Values{"after": {fmt.Sprint(s.After)}, "from_ms": {fmt.Sprint(s.FromMS)}, "by": {s.By}, "action": {s.Action}, "subject": {s.Subject}, "limit": {"10000"}}
		maps.DeleteFunc(v, func(_ string, values []string) bool { return values[0] == "" })
		incomplete := false
		for more := true; more; {
			var page api.AuditPage
			if err := c.call(ctx, http.MethodGet, "/v1/audit?"+v.Encode(), nil, &page); err != nil {
				yield(api.AuditEntry{}, err)
				return
			}
			for _, e := range page.Entries {
				v.Set("after", fmt.Sprint(e.Number))
				if !yield(e, nil) {
					return
				}
			}
			more, incomplete = page.More, incomplete || page.Incomplete
		}
		if incomplete {
			yield(api.AuditEntry{}, ErrAuditIncomplete)
		}
	}
}
