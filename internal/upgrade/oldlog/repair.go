package oldlog

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A second from before 0.8.0 may have several frames, and no hash chain vouches for them. So a station that gets such a frame from a peer
// judges it against the frames of that second that it holds already.

// AddsTo reports whether a refused frame would be missed if it were true: it has readings, or slots of which no held frame has a share.
func AddsTo(refused frame.Frame, held [][]byte) bool {
	covered := map[grid.Cell]reading.Slots{}
	for _, b := range held {
		for _, s := range frame.Reopen(b).Shares {
			covered[s.Cell] |= s.Slots
		}
	}
	return slices.ContainsFunc(refused.Shares, func(s frame.Share) bool { return len(s.Speeds) > 0 || s.Slots&^covered[s.Cell] != 0 })
}

// Contradicts reports whether an offered frame speaks of slots that a held frame of the same second accounts for.
// It may say that slots were transferred where the held one is empty, since a group that takes slots back makes such a frame.
func Contradicts(offered, held frame.Frame) bool {
	empty, others := map[grid.Cell]reading.Slots{}, map[grid.Cell]reading.Slots{}
	for _, s := range held.Shares {
		if len(s.Speeds) == 0 {
			empty[s.Cell] |= s.Slots
		} else {
			others[s.Cell] |= s.Slots
		}
	}
	for _, t := range held.Transfers {
		others[t.Cell] |= t.Slots
	}
	return slices.ContainsFunc(offered.Shares, func(s frame.Share) bool { return s.Slots&(empty[s.Cell]|others[s.Cell]) != 0 }) ||
		slices.ContainsFunc(offered.Transfers, func(t frame.Transfer) bool { return t.Slots&others[t.Cell] != 0 })
}
