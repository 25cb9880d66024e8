// Package frames helps tests that make frames by hand.
package frames

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// DropEmpty gives a frame that lists every cell, in order, the form in which a station makes it.
func DropEmpty(f *frame.Frame, isHome func(grid.Cell) bool) {
	var kept []frame.Share
	for _, s := range f.Shares {
		whole := s.Slots == reading.AllSlots && isHome(s.Cell)
		if whole {
			f.Whole = f.Whole.With(s.Cell)
		}
		if !whole || len(s.Speeds) > 0 {
			kept = append(kept, s)
		}
	}
	f.Shares = kept
}
