//go:build linux

package faults

import (
	"context"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/view"
)

const historySlice = 10 // seconds in one question

// auditHistory asks for all the city's readings since the last such audit, and adds the answers to the record.
// The mergers are restarted first, so the answers can come only from what the stations' disks still hold.
func (r *run) auditHistory(ctx context.Context) {
	const sliceMS = historySlice * 1000
	r.logf("Restarting the mergers, and asking again for every reading since %s.", time.UnixMilli(r.historyMS).Format(time.TimeOnly))
	for _, name := range r.named(view.Merger) {
		r.cluster.Kill(name)
		r.cluster.Restart(name)
	}
	until := time.Now().UnixMilli()
	if !r.awaitRecovery(ctx) || !r.auditBins(ctx, r.historyMS, until) || !r.auditArchive(ctx, r.historyMS, until) {
		return
	}
	for ; r.historyMS < until && ctx.Err() == nil; r.historyMS += sliceMS {
		r.historyMS = (r.historyMS + 999) / 1000 * 1000
		seconds := min(historySlice, int(until-r.historyMS)/1000)
		if seconds < 1 {
			break
		}
		if err := r.askPast(ctx, r.historyMS+int64(seconds)*1000, seconds); err != nil && ctx.Err() == nil {
			r.violation(LostReadings, "the %d s from %d: %v", seconds, r.historyMS, err)
			return
		}
		r.report.HistorySeconds += seconds
	}
}

func (r *run) askPast(ctx context.Context, endMS int64, seconds int) error {
	asked := r.standing[0].Asked
	asked.WindowS = seconds
	a, err := r.askWholeCity(ctx, endMS, seconds)
	if err != nil {
		return err
	}
	q, err := audit.NewQuery(asked, api.Registered{ID: a.Query, FirstEndMS: endMS})
	if err == nil {
		r.record.Asked(q, a)
	}
	return err
}
