package httpapi

import (
	"context"
	"errors"
	"iter"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/auditfiles"
	"github.com/gridline/gridline/internal/model/control"
)

func (h *auditHandlers) files() (auditfiles.Files, error) {
	kept, _, err := h.history.Open()
	if err != nil {
		return auditfiles.Files{}, err
	}
	return auditfiles.Files{Store: kept.Store, Cluster: kept.Cluster}, nil
}

var errAuditLeftOut = errors.New("the store of history cannot give some entries")

// pieces yields the log from a start on: the leader's entries, and before them those that only the store has.
// A piece may begin with entries that came before. The newest must be readable without the store, so they still follow an errAuditLeftOut.
func (h *auditHandlers) pieces(ctx context.Context, start control.AuditStart) iter.Seq2[[]api.AuditEntry, error] {
	return func(yield func([]api.AuditEntry, error) bool) {
		for {
			entries, dropped, err := h.backend.control.ReadAudit(ctx, start)
			if dropped > start.After && !h.readStored(ctx, start, dropped, yield) {
				return
			}
			if err == nil && len(entries) == 0 || !yield(entries, err) || err != nil {
				return
			}
			start.After = entries[len(entries)-1].Number
		}
	}
}

// readStored yields the audit entries between start and through from the store of history. What cannot be read there is yielded as
// errAuditLeftOut. It returns false if yield asked to stop.
func (h *auditHandlers) readStored(ctx context.Context, start control.AuditStart, through int64, yield func([]api.AuditEntry, error) bool) bool {
	files, err := h.files()
	if err != nil {
		return yield(nil, errAuditLeftOut)
	}
	for entries, err := range files.Between(ctx, start, through) {
		if err != nil {
			h.history.Log.Warn("some of the audit log cannot be read from the store of history", "error", err)
			entries, err = nil, errAuditLeftOut
		}
		if !yield(entries, err) {
			return false
		}
	}
	return ctx.Err() == nil || yield(nil, ctx.Err())
}
