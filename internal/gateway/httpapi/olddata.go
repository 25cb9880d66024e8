package httpapi

import (
	"context"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// moveOldAlerts hands the coordinators the unsent alerts that 0.9.0 left in this gateway's folder.
func moveOldAlerts(ctx context.Context, o Options, b *backend) {
	mover := format8.AlertMover{Dir: o.Dir, Store: o.History, Put: b.control.PutRecord, Log: o.Log}
	mover.Run(ctx, b.clusterID)
}

// addOldBinsAlone adds to a plan the seconds that have bins but no archive, if the last cluster ran 0.9.0 and so did not list them.
func addOldBinsAlone(ctx context.Context, t *succession.Takeover, plan *succession.Plan) error {
	if !plan.OfFormat8 {
		return nil
	}
	last := plan.Earlier[len(plan.Earlier)-1].Cluster
	more, err := format8.BinsAlone(ctx, &archive.Archive{Store: t.Store, Cluster: last, City: t.City, Log: t.Log})
	plan.BinsAlone = append(plan.BinsAlone, more...)
	return err
}

// oldSharedBins returns the seconds to mask because the plan's last cluster, under 0.9.0, ran at the same time as an earlier one.
func (h *historyHandlers) oldSharedBins(ctx context.Context, plan *succession.Plan) ([]view.SecondRange, error) {
	shared, _, err := format8.SharedBins(ctx, h.Folder(plan.Earlier[len(plan.Earlier)-1].Cluster))
	return shared, err
}
