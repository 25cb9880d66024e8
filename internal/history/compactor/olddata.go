package compactor

import (
	"context"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// rowUpgrade returns the history.History.Upgrade of the view's cluster.
func rowUpgrade(v *view.View) func(*history.Bin) { return format8.Relink(v) }

// sharedBins returns the seconds to mask because a cluster ran, under 0.9.0, at the same time as an earlier one.
// compared says that a sharedBinsTask has set those masks already.
func (h *Handle) sharedBins(ctx context.Context, cluster string) (_ []view.SecondRange, compared bool, _ error) {
	return format8.SharedBins(ctx, h.Folder(cluster))
}

// Migrate converts the definitions that 0.9.0 stored. It must be called before each use of the definitions as a whole, since the store
// may at any time be put back to a backup that 0.9.0 wrote.
func (h *Handle) Migrate(ctx context.Context, kept *history.History) error {
	c, err := fromView(h, func(v *view.View) *city.City { return v.City })
	if err != nil {
		return err
	}
	return format8.MigrateDefinitions(ctx, kept, c.Schedule)
}

// A sharedBinsTask sets the masks of format8.SharedBins, once in a cluster's life.
type sharedBinsTask struct {
	*Handle
	done bool
}

func (t *sharedBinsTask) plan(node.Now) work {
	if t.done {
		return nil
	}
	v := t.Gateway.View()
	own, c := t.Folder(v.Cluster.ID), v.City
	return func(ctx context.Context) (time.Duration, error) {
		err := t.mask(ctx, own, c)
		t.done = err == nil
		return 5 * time.Second, err
	}
}

func (t *sharedBinsTask) mask(ctx context.Context, own *history.History, c *city.City) error {
	spans, compared, err := format8.SharedBins(ctx, own)
	if err != nil || compared {
		return err
	}
	for _, m := range MasksOfAllGroups(c, spans) {
		if err := t.call(ctx, control.Request{Mask: &control.Mask{Group: city.StationID(m.Group), Seconds: history.SecondsOf(m)}}); err != nil {
			return err
		}
	}
	if len(spans) > 0 {
		t.Log.Warn("masked bins that may lack readings of a cluster which ran at the same time", "seconds", spans)
		if err := t.StoreMasks(ctx); err != nil {
			return err
		}
	}
	return format8.NoteCompared(ctx, own)
}
