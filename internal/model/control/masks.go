package control

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

// MasksOf lists a view's masks, in order of group and time.
func MasksOf(v *view.View) (masks []api.Mask) {
	for _, id := range slices.Sorted(maps.Keys(v.Groups)) {
		for _, s := range v.Groups[id].Masks.Spans {
			masks = append(masks, api.Mask{Group: int(id), Span: api.Span{FromMS: s.From.Millis(), ToMS: (s.Through + 1).Millis()}})
		}
	}
	return masks
}
