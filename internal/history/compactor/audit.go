package compactor

import (
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/auditfiles"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// An auditTask copies the audit log to the store whenever the leader asks for that.
type auditTask struct{ *Handle }

func (t auditTask) plan(node.Now) work {
	if t.Gateway.View().Records[control.AuditDueKey] == nil {
		return nil
	}
	kept := t.history()
	return func(ctx context.Context) (time.Duration, error) {
		return time.Second, t.store(ctx, auditfiles.Files{Store: kept.Store, Cluster: kept.Cluster})
	}
}

// store tells the leader with each request up to which number the entries are stored, and gets the next ones.
func (t auditTask) store(ctx context.Context, files auditfiles.Files) error {
	for stored := int64(0); ; {
		entries, err := t.entries(ctx, control.Request{StoredAudit: new(stored)})
		if err != nil || len(entries) == 0 {
			return err
		}
		if stored == 0 {
			if err := t.storeAgain(ctx, files, entries[0].Number-1); err != nil {
				return err
			}
		}
		if err := files.Write(ctx, entries); err != nil {
			return err
		}
		stored = entries[len(entries)-1].Number
	}
}

// storeAgain copies those entries up to a number that the leader still has and the store lacks. The store may have been emptied, put
// back to a backup, or replaced.
func (t auditTask) storeAgain(ctx context.Context, files auditfiles.Files, through int64) error {
	gaps, err := files.Gaps(ctx, through)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		for gap.After < gap.Through {
			entries, err := t.entries(ctx, control.Request{ReadAudit: &control.AuditStart{After: gap.After}})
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

func (t auditTask) entries(ctx context.Context, r control.Request) ([]api.AuditEntry, error) {
	reply, err := t.Env.Call(ctx, &r)
	if err != nil {
		return nil, err
	}
	return control.DecodeAudit(reply.Audit)
}
