package compactor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A masksTask keeps the store's copy of the masks up to date. The copy is for a cluster that later continues this one's history, and
// for this cluster if its coordinators are put back to a snapshot. Without it, either would answer from the masked seconds again.
type masksTask struct {
	*Handle
	every time.Duration

	known    bool // the last work succeeded, and left the store with the masks in stored
	stored   []history.StoredMask
	storedAt time.Duration
}

func (t *masksTask) plan(now node.Now) work {
	v := t.Gateway.View()
	masks := history.MasksToStore(v)
	if t.known && v.Cluster.MasksUnsure == 0 && slices.Equal(masks, t.stored) && (len(masks) == 0 || now.Mono-t.storedAt < t.every) {
		return nil
	}
	return func(ctx context.Context) (_ time.Duration, err error) {
		t.stored, err = t.storeMasks(ctx, !t.known)
		t.known, t.storedAt = err == nil, now.Mono
		return pauseAfter(err, 0, 2*time.Second)
	}
}

// StoreMasks writes the view's masks to the store now. It is for a request that has changed them, and must not reply before they are
// stored.
func (h *Handle) StoreMasks(ctx context.Context) error {
	_, err := h.storeMasks(ctx, false)
	return err
}

// storeMasks writes the view's masks to the store, after restoring to the view any
// masks that only the store has kept. It returns what the store then has.
func (h *Handle) storeMasks(ctx context.Context, first bool) ([]history.StoredMask, error) {
	kept, _, err := h.Open()
	if err != nil {
		return nil, err
	}
	unsure, _ := fromView(h, func(v *view.View) reading.Second { return v.Cluster.MasksUnsure })
	stored, err := kept.StoredMasks(ctx)
	if err == nil && (unsure != 0 || first) {
		err = h.continueAgain(ctx, kept.Cluster)
	}
	if err == nil {
		err = h.restoreMasks(ctx, stored)
	}
	if err == nil && unsure != 0 {
		err = h.call(ctx, control.Request{MasksAgreed: unsure})
	}
	masks, failure := fromView(h, history.MasksToStore)
	if err := cmp.Or(err, failure); err != nil {
		return nil, err
	}
	return masks, kept.ReplaceMasks(ctx, stored, masks)
}

// restoreMasks returns nil once the view has each of the store's masks that nobody has lifted.
func (h *Handle) restoreMasks(ctx context.Context, stored []history.StoredMask) error {
	if err := h.Env.CatchUp(ctx); err != nil { // after the listing, or a new mask would pass for a lost one
		return err
	}
	lost, err := h.lostMasks(stored)
	if err != nil || len(lost) == 0 {
		return err
	}
	for _, m := range lost {
		h.Log.Warn("setting a mask again that the store has, and the coordinators have lost", "group", m.Group, "from", m.Seconds.From, "through", m.Seconds.Through)
		err = cmp.Or(err, h.call(ctx, control.Request{Mask: &m}))
	}
	if err == nil {
		err = h.Env.CatchUp(ctx)
	}
	if still, _ := h.lostMasks(stored); err == nil && len(still) > 0 {
		return errors.New("the coordinators still lack a mask")
	}
	return err
}

func (h *Handle) lostMasks(stored []history.StoredMask) ([]control.Mask, error) {
	return fromView(h, func(v *view.View) []control.Mask { return history.LostMasks(v, stored) })
}

// continueAgain tells the coordinators that this cluster continues an earlier one's history, if only the store knows that, as after a
// snapshot from before the takeover was restored. The seconds of the move between the clusters must be hidden, as a mask's are.
func (h *Handle) continueAgain(ctx context.Context, cluster string) error {
	known, err := fromView(h, func(v *view.View) bool { return v.Cluster.MovedBy() != 0 })
	if known || err != nil {
		return err
	}
	stored, err := succession.Described(ctx, h.Store, cluster)
	if len(stored.Earlier) == 0 || err != nil {
		return err
	}
	return h.call(ctx, control.Request{Succession: &stored})
}

// UnconfirmedMasks returns the seconds that the store says are masked, and the view does not. It must be called
// before the view's masks are read. Once the view has had all the store's masks, it no longer looks.
func (h *Handle) UnconfirmedMasks(ctx context.Context) ([]view.SecondRange, error) {
	if h.masksConfirmed.Load() {
		return nil, nil
	}
	kept, _, err := h.Open()
	if err != nil {
		return nil, err
	}
	spans, compared, err := h.sharedBins(ctx, kept.Cluster)
	if err != nil {
		return nil, err
	}
	stored, err := kept.StoredMasks(ctx) // The stored masks include the shared bins' masks, once the bins have been compared.
	if err != nil {
		return nil, err
	}
	lost, err := h.lostMasks(stored)
	for _, m := range lost {
		spans = append(spans, m.Seconds)
	}
	if err == nil && compared && len(lost) == 0 {
		h.masksConfirmed.Store(true)
	}
	return spans, err
}

// MasksOfAllGroups returns a mask of each span for each group.
func MasksOfAllGroups(c *city.City, spans []view.SecondRange) (masks []api.Mask) {
	for _, span := range spans {
		for _, station := range c.Stations {
			masks = append(masks, api.Mask{Group: int(station.ID), Span: api.Span{FromMS: span.From.Millis(), ToMS: (span.Through + 1).Millis()}})
		}
	}
	return masks
}
