package httpapi

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// auditHandlers read the audit log. The leading coordinator has its newest entries, and the store of history the rest.
type auditHandlers struct {
	backend *backend
	history *historyHandlers
}

func (h *auditHandlers) register(rs *routes) {
	register(rs, operation{route: "GET /v1/audit", right: Administer, compress: true, id: "read-audit", summary: "List who changed what, the oldest first"}, h.read)
}

// An auditSearch is the part of a URL that filters the audit log.
type auditSearch struct {
	After   int64  `query:"after" minimum:"0" doc:"Only entries with a greater number."`
	FromMS  int64  `query:"from_ms" minimum:"0" doc:"Only those from this time on."`
	By      string `query:"by" maxLength:"200" doc:"Only those of this token or person."`
	Action  string `query:"action" maxLength:"100" doc:"Only those whose action begins with this, such as query or query.delete."`
	Subject string `query:"subject" maxLength:"200" doc:"Only those about this id or name, without their other subjects."`
	Limit   int    `query:"limit" minimum:"1" maximum:"10000" default:"1000" doc:"A page has fewer if they have very many subjects."`
}

func (s *auditSearch) matches(e *api.AuditEntry) bool {
	return e.Number > s.After && e.TimeMS >= s.FromMS && (s.By == "" || e.By == s.By) && strings.HasPrefix(e.Action, s.Action) &&
		(s.Subject == "" || slices.Contains(e.Subjects, s.Subject))
}

func (h *auditHandlers) read(ctx context.Context, in *auditSearch) (*reply[api.AuditPage], error) {
	const mostSubjects, bytesPerRead = 20_000, 256 << 10
	page, subjects := api.AuditPage{Entries: []api.AuditEntry{}}, 0
	for entries, err := range h.pieces(ctx, control.AuditStart{After: in.After, FromMS: in.FromMS}) {
		if errors.Is(err, errAuditLeftOut) {
			page.Incomplete = true
		} else if err != nil {
			return nil, err
		}
		for _, e := range entries {
			matches := in.matches(&e)
			in.After = max(in.After, e.Number)
			if !matches {
				continue
			}
			page.More = len(page.Entries) == in.Limit || subjects >= mostSubjects
			if page.More {
				return &reply[api.AuditPage]{page}, nil
			}
			if in.Subject != "" {
				e.Subjects = []string{in.Subject}
			}
			page.Entries, subjects = append(page.Entries, e), subjects+len(e.Subjects)
		}
		access.PrincipalOf(ctx).ThrottleOutput(access.ConnOf(ctx), bytesPerRead) // what does not match is no less work for the leader
	}
	return &reply[api.AuditPage]{page}, nil
}
