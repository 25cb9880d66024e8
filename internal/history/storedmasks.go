package history

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The history store has one empty file for each mask, whose name describes the mask. The coordinators keep
// masks too, but history may outlive them, and the masked seconds must stay hidden then.
const (
	masksFolder                          = "_masked"
	maskName, groupOfMask, changesOfMask = "s%d-%d", "_g%d", "_c%d"
)

// UnknownGroup is the group of a mask that 0.8.0 stored, since that release did not record the group.
const UnknownGroup = -1

// SecondsOf returns the seconds that a mask touches.
func SecondsOf(m api.Mask) view.SecondRange {
	return view.SecondRange{From: reading.SecondOf(m.FromMS), Through: reading.SecondOf(m.ToMS - 1)}
}

// A StoredMask is a mask as the history store has it.
type StoredMask struct {
	api.Mask
	Changes int // the group's view.Masks.Changes when the file was written
}

// MasksToStore returns a view's masks in their stored form.
func MasksToStore(v *view.View) (masks []StoredMask) {
	for _, m := range control.MasksOf(v) {
		masks = append(masks, StoredMask{m, v.Groups[city.StationID(m.Group)].Masks.Changes})
	}
	return masks
}

// LostMasks returns the parts of the stored masks that the view lacks although it has no record
// that they were lifted. Such a view is stale, or was restored from a snapshot.
func LostMasks(v *view.View, stored []StoredMask) (lost []control.Mask) {
	for _, m := range stored {
		for _, span := range v.Groups[city.GroupID(m.Group)].Masks.Lost(SecondsOf(m.Mask), m.Changes) {
			lost = append(lost, control.Mask{Group: city.GroupID(m.Group), Seconds: span, Stored: true})
		}
	}
	return lost
}

// StoredMasks lists the masks in the store.
func (h *History) StoredMasks(ctx context.Context) (masks []StoredMask, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, masksFolder))
	for _, e := range entries {
		s, group, changes := view.SecondRange{}, UnknownGroup, 0
		if fields, _ := fmt.Sscanf(e.Name, maskName+groupOfMask+changesOfMask, &s.From, &s.Through, &group, &changes); fields >= 2 {
			masks = append(masks, StoredMask{api.Mask{Group: group, Span: api.Span{FromMS: s.From.Millis(), ToMS: (s.Through + 1).Millis()}}, changes})
		}
	}
	return masks, err
}

// ReplaceMasks changes the store's masks from stored to masks. The caller must list stored before it reads
// masks from the view, so that a mask which was written in between is not removed.
func (h *History) ReplaceMasks(ctx context.Context, stored, masks []StoredMask) (err error) {
	pathOf := func(m StoredMask) string {
		name := fmt.Sprintf(maskName, SecondsOf(m.Mask).From, SecondsOf(m.Mask).Through)
		if m.Group != UnknownGroup {
			name += fmt.Sprintf(groupOfMask, m.Group)
		}
		if m.Changes != 0 {
			name += fmt.Sprintf(changesOfMask, m.Changes)
		}
		return path.Join(h.Cluster, masksFolder, name)
	}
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
