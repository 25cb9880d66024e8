package httpapi

import (
	"context"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// folderOf returns a cluster's history without the earlier ones that it continues.
func (h *historyHandlers) folderOf(cluster string) *history.History {
	return &history.History{Store: h.store, Cluster: cluster, Log: h.log}
}

func masksOfAllGroups(c *city.City, spans []view.Span) (masks []api.Mask) {
	for _, span := range spans {
		for _, station := range c.Stations {
			masks = append(masks, api.Mask{Group: int(station.ID), Span: api.Span{FromMS: span.From.Millis(), ToMS: (span.Through + 1).Millis()}})
		}
	}
	return masks
}

// maskSharedBins sets the masks of format8.SharedBins, once in a cluster's life. Whatever fails is tried again.
func (h *historyHandlers) maskSharedBins() {
	const untilFirstView, afterFailure = 100 * time.Millisecond, 5 * time.Second
	for pause := untilFirstView; h.store != nil && !h.sharedMasked.Load() && sleep(h.ctx, pause); {
		if kept, c, err := h.open(); err == nil {
			h.sharedMasked.Store(h.setSharedMasks(kept, c) == nil)
			pause = afterFailure
		}
	}
}

func (h *historyHandlers) setSharedMasks(kept *history.History, c *city.City) error {
	own := h.folderOf(kept.Cluster)
	spans, compared, err := format8.SharedBins(h.ctx, own)
	if err != nil {
		return err
	} else if compared {
		return h.backend.catchUp(h.ctx) // Another gateway may just have set them.
	}
	for _, m := range masksOfAllGroups(c, spans) {
		if err := h.backend.control.Mask(h.ctx, control.Mask{Group: city.StationID(m.Group), Seconds: history.SecondsOf(m)}); err != nil {
			h.log.Warn("cannot yet mask bins that lack an earlier cluster's readings", "error", err)
			return err
		}
	}
	if len(spans) > 0 {
		h.log.Warn("masked bins that may lack readings of a cluster which ran at the same time", "seconds", spans)
		if _, err := h.storeMasks(kept); err != nil {
			return err
		}
	}
	return format8.NoteCompared(h.ctx, own)
}

// unmaskedSharedBins returns the seconds that maskSharedBins has yet to mask.
func (h *historyHandlers) unmaskedSharedBins(ctx context.Context) ([]view.Span, error) {
	if h.sharedMasked.Load() {
		return nil, nil
	}
	kept, _, err := h.open()
	if err != nil {
		return nil, err
	}
	spans, _, err := format8.SharedBins(ctx, h.folderOf(kept.Cluster))
	return spans, err
}
