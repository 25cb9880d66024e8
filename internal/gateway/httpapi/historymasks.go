package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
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

// keepStoringMasks tells the store of each change of the masks, for a cluster that may continue this one's history, or that is put back to a snapshot.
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
			if masks, _ := h.backend.masksToStore(); asked || !known || h.backend.masksUnsure() != 0 || !slices.Equal(masks, stored) || len(masks) > 0 && time.Since(storedAt) >= h.compareMasksEvery {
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

func (b *backend) masksUnsure() reading.Second {
	unsure, _ := inspect(b, func(node.Now) reading.Second { return b.View().Cluster.MasksUnsure })
	return unsure
}

// noteUnsureMasks has the masks compared at once if live answers wait for that.
func (h *historyHandlers) noteUnsureMasks(u *view.Update) {
	if u.Cluster != nil && u.Cluster.MasksUnsure != 0 {
		go h.storeMasksNow(h.ctx)
	}
}

func (b *backend) lostMasks(stored []history.StoredMask) ([]control.Mask, error) {
	return inspect(b, func(node.Now) []control.Mask { return history.LostMasks(b.View(), stored) })
}

// storeMasks first sets again those that only the store has kept. It returns what the store then has.
func (h *historyHandlers) storeMasks(kept *history.History) ([]history.StoredMask, error) {
	unsure := h.backend.masksUnsure()
	stored, err := kept.StoredMasks(h.ctx)
	if err == nil && (unsure != 0 || !h.masksCompared.Load()) {
		err = h.continueAgain(kept)
	}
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
	if unsure != 0 {
		if _, err := h.backend.control.Call(h.ctx, &control.Request{MasksAgreed: unsure}); err != nil {
			return nil, err
		}
	}
	return masks, kept.ReplaceMasks(h.ctx, stored, masks)
}

// unconfirmedMasks returns the seconds that only the store says are to be masked, until the coordinators are known to have those masks. It must be called before the view's are read.
func (h *historyHandlers) unconfirmedMasks(ctx context.Context) ([]view.Span, error) {
	spans, err := h.unmaskedSharedBins(ctx)
	if h.masksCompared.Load() || err != nil {
		return spans, err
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
