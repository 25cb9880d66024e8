package httpapi

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/auditfiles"
	"github.com/gridline/gridline/internal/model/control"
)

func (h *auditHandlers) files() (auditfiles.Files, error) {
	kept, _, err := h.history.open()
	if err != nil {
		return auditfiles.Files{}, err
	}
	return auditfiles.Files{Store: kept.Store, Cluster: kept.Cluster}, nil
}

// keepStoring copies the audit log to the store of history whenever the leader asks for that.
func (h *auditHandlers) keepStoring() {
	for ctx, failing := h.history.ctx, false; ; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if files, err := h.files(); err == nil && h.backend.record(control.AuditDueKey) != nil {
			if err = h.store(ctx, files); err != nil && !failing {
				h.history.log.Warn("cannot copy the audit log to the store of history; the coordinators hold it meanwhile", "error", err)
			}
			failing = err != nil
		}
	}
}

func (h *auditHandlers) store(ctx context.Context, files auditfiles.Files) error {
	for stored := int64(0); ; {
		entries, err := h.backend.control.UnstoredAudit(ctx, stored)
		if err != nil || len(entries) == 0 {
			return err
		}
		if stored == 0 {
			if err := h.storeAgain(ctx, files, entries[0].Number-1); err != nil {
				return err
			}
		}
		if err := files.Write(ctx, entries); err != nil {
			return err
		}
		stored = entries[len(entries)-1].Number
	}
}

// storeAgain copies the entries up to a number that the leader still has, and the store lacks: it may have been emptied or put back, or another was used.
func (h *auditHandlers) storeAgain(ctx context.Context, files auditfiles.Files, through int64) error {
	gaps, err := files.Gaps(ctx, through)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		for gap.After < gap.Through {
			entries, _, err := h.backend.control.ReadAudit(ctx, control.AuditStart{After: gap.After})
			if err != nil {
				return err
			}
			entries = slices.DeleteFunc(entries, func(e api.AuditEntry) bool { return e.Number <= gap.After || e.Number > gap.Through })
			if len(entries) == 0 {
				break
			} else if err := files.Write(ctx, entries); err != nil {
				return err
			}
			gap.After = entries[len(entries)-1].Number
		}
	}
	return nil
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

// readStored reports whether its caller wants more.
func (h *auditHandlers) readStored(ctx context.Context, start control.AuditStart, through int64, yield func([]api.AuditEntry, error) bool) bool {
	files, err := h.files()
	if err != nil {
		return yield(nil, errAuditLeftOut)
	}
	for entries, err := range files.Between(ctx, start, through) {
		if err != nil {
			h.history.log.Warn("some of the audit log cannot be read from the store of history", "error", err)
			entries, err = nil, errAuditLeftOut
		}
		if !yield(entries, err) {
			return false
		}
	}
	return ctx.Err() == nil || yield(nil, ctx.Err())
}
