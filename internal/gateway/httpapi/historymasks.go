package httpapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// masks returns all that have been acknowledged.
func (b *backend) masks(ctx context.Context) ([]api.Mask, error) {
	if err := b.catchUp(ctx); err != nil {
		return nil, err
	}
	return b.masksInView()
}

func (b *backend) masksInView() ([]api.Mask, error) {
	return inspect(b, func(node.Now) []api.Mask { return control.MasksOf(b.View()) })
}

// carryMasks sets the other cluster's masks in this one, before anything that they hide is copied. They can then still be undone.
// It leaves to the other history those that it cannot set, since they are of this cluster's own time, or of no group that it has.
func (a *adoption) carryMasks(ctx context.Context, kept, other *history.History) error {
	stored, err := other.StoredMasks(ctx)
	set, failure := a.backend.masks(ctx)
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	for _, m := range slices.Concat(a.Masks, stored) {
		early, rest, group := m, m, city.StationID(m.Group)
		early.ToMS = min(m.ToMS, a.to.cluster.First.Millis())
		if _, exists := a.to.archive.City.Index(group); exists && early.FromMS < early.ToMS {
			if !slices.ContainsFunc(set, func(s api.Mask) bool { return s.Covers(early) }) {
				if err := a.backend.control.Mask(ctx, control.Mask{Group: group, Seconds: history.SecondsOf(early)}); err != nil {
					return err
				}
				set = append(set, early)
			}
			kept.Masked, rest.FromMS = append(kept.Masked, history.SecondsOf(early)), early.ToMS
		}
		if rest.FromMS < rest.ToMS {
			other.Masked = append(other.Masked, history.SecondsOf(rest))
		}
	}
	return a.backend.catchUp(ctx) // or this gateway could answer from the copies before it has the masks
}

// keepStoringMasks tells the store of each change of the masks, for a cluster that may adopt this one's history.
func (h *historyHandlers) keepStoringMasks() {
	var stored []api.Mask
	for known := false; ; {
		tried, asked := make(chan struct{}), false
		select {
		case <-time.After(5 * time.Second):
		case tried, asked = <-h.masks:
		case <-h.ctx.Done():
			return
		}
		if kept, _, err := h.open(); err == nil {
			if masks, _ := h.backend.masksInView(); asked || !known || !slices.Equal(masks, stored) {
				stored, err = h.backend.masks(h.ctx)
				known = err == nil && kept.StoreMasks(h.ctx, stored) == nil
			}
		}
		close(tried)
	}
}

// storeMasksNow waits a little for a change of the masks to be stored. A mask must be possible without the store, so backups have them too.
func (h *historyHandlers) storeMasksNow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, briefTimeout)
	defer cancel()
	tried := make(chan struct{})
	select {
	case h.masks <- tried:
	case <-ctx.Done():
	}
	select {
	case <-tried:
	case <-ctx.Done():
	}
}
