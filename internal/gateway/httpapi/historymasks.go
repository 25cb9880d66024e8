package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// masks returns all that have been acknowledged.
func (b *backend) masks(ctx context.Context) ([]api.Mask, error) {
	if err := b.catchUp(ctx); err != nil {
		return nil, err
	}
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
	all := slices.Clone(a.Masks)
	for _, m := range stored {
		all = append(all, m.Mask)
	}
	for _, m := range all {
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

// keepStoringMasks tells the store of each change of the masks, for a cluster that may adopt this one's history, or that is put back to a snapshot.
func (h *historyHandlers) keepStoringMasks() {
	const untilFirstView, usualPause = 100 * time.Millisecond, 5 * time.Second
	var stored []history.StoredMask
	var storedAt time.Time
	for pause, known := untilFirstView, false; ; {
		tried, asked := make(chan struct{}), false
		select {
		case <-time.After(pause):
		case tried, asked = <-h.masks:
		case <-h.ctx.Done():
			return
		}
		if kept, _, err := h.open(); err == nil {
			if masks, _ := h.backend.masksToStore(); asked || !known || !slices.Equal(masks, stored) || len(masks) > 0 && time.Since(storedAt) >= h.compareMasksEvery {
				stored, err = h.storeMasks(kept)
				known, storedAt = err == nil, time.Now()
			}
			pause = usualPause
		} else if h.store == nil {
			pause = usualPause
		}
		close(tried)
	}
}

func (b *backend) masksToStore() ([]history.StoredMask, error) {
	return inspect(b, func(node.Now) []history.StoredMask { return history.MasksToStore(b.View()) })
}

func (b *backend) lostMasks(stored []history.StoredMask) ([]control.Mask, error) {
	return inspect(b, func(node.Now) []control.Mask { return history.LostMasks(b.View(), stored) })
}

// storeMasks first sets again those that only the store has kept. It returns what the store then has.
func (h *historyHandlers) storeMasks(kept *history.History) ([]history.StoredMask, error) {
	stored, err := kept.StoredMasks(h.ctx)
	if err == nil {
		err = h.backend.catchUp(h.ctx) // after the listing, or a new mask would pass for a lost one
	}
	if err != nil {
		return nil, err
	}
	lost, err := h.backend.lostMasks(stored)
	for _, m := range lost {
		h.log.Warn("setting a mask again that the store has, and the coordinators have lost", "group", m.Group, "from", m.Seconds.From, "through", m.Seconds.Through)
		err = cmp.Or(err, h.backend.control.Mask(h.ctx, m))
	}
	if err == nil && len(lost) > 0 {
		err = h.backend.catchUp(h.ctx)
	}
	masks, failure := h.backend.masksToStore()
	lost, _ = h.backend.lostMasks(stored)
	if err = cmp.Or(err, failure); err != nil || len(lost) > 0 {
		return nil, cmp.Or(err, errors.New("the coordinators still lack a mask"))
	}
	h.masksCompared.Store(true)
	return masks, kept.ReplaceMasks(h.ctx, stored, masks)
}

// unconfirmedMasks returns the seconds that only the store masks, until the coordinators are known to have all its masks. It must be called before the view's are read.
func (h *historyHandlers) unconfirmedMasks(ctx context.Context) (spans []view.Span, _ error) {
	if h.masksCompared.Load() {
		return nil, nil
	}
	kept, _, err := h.open()
	if err != nil {
		return nil, err
	}
	stored, err := kept.StoredMasks(ctx)
	if err != nil {
		return nil, err
	}
	lost, err := h.backend.lostMasks(stored)
	for _, m := range lost {
		spans = append(spans, m.Seconds)
	}
	return spans, err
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
