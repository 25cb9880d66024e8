package history

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The store has a file for each mask, since the masks must outlive the coordinators if the history does.
const (
	masksFolder           = "_masked"
	maskName, groupOfMask = "s%d-%d", "_g%d"
)

// UnknownGroup is that of a mask which 0.8.0 has stored.
const UnknownGroup = -1

// SecondsOf returns those that a mask touches.
func SecondsOf(m api.Mask) view.Span {
	return view.Span{From: reading.SecondOf(m.FromMS), Through: reading.SecondOf(m.ToMS - 1)}
}

// StoredMasks returns those of the store.
func (h *History) StoredMasks(ctx context.Context) (masks []api.Mask, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, masksFolder))
	for _, e := range entries {
		s, group := view.Span{}, UnknownGroup
		if fields, _ := fmt.Sscanf(e.Name, maskName+groupOfMask, &s.From, &s.Through, &group); fields >= 2 {
			masks = append(masks, api.Mask{Group: group, Span: api.Span{FromMS: s.From.Millis(), ToMS: (s.Through + 1).Millis()}})
		}
	}
	return masks, err
}

// StoreMasks gives the store just these.
func (h *History) StoreMasks(ctx context.Context, masks []api.Mask) error {
	pathOf := func(m api.Mask) string {
		name := fmt.Sprintf(maskName, SecondsOf(m).From, SecondsOf(m).Through)
		if m.Group != UnknownGroup {
			name += fmt.Sprintf(groupOfMask, m.Group)
		}
		return path.Join(h.Cluster, masksFolder, name)
	}
	stored, err := h.StoredMasks(ctx)
	for _, m := range masks {
		if err == nil && !slices.Contains(stored, m) {
			err = h.Store.Write(ctx, pathOf(m), nil)
		}
	}
	for _, m := range stored {
		if err == nil && !slices.Contains(masks, m) {
			err = h.Store.Remove(ctx, pathOf(m))
		}
	}
	return err
}
