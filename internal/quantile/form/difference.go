package form

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A speculative frame is sent before its second's seal. The confirmation then carries only the difference: the readings that were
// added since. This file makes such a difference at the station, and adds it to the frame at the merger.

// Difference returns a plain frame of the punctual readings that were added between two states of
// a plain frame. It reports false if anything else has changed but what was observed.
func Difference(earlier, later []byte) ([]byte, bool) {
	old, releaseOld := frame.Borrow(earlier)
	defer releaseOld()
	f, release := frame.Borrow(later)
	defer release()
	if len(f.Shares)+len(f.Whole) == 0 || old.Second != f.Second || !slices.Equal(old.Homes(), f.Homes()) || !slices.Equal(old.Later, f.Later) || !slices.EqualFunc(old.Delayed, f.Delayed, frame.Share.Equal) ||
		!slices.Equal(old.Whole, f.Whole) || !slices.Equal(old.Transfers, f.Transfers) {
		return nil, false
	}
	more := frame.Frame{Group: f.Group, Second: f.Second, Shards: f.Shards, Observation: f.Observation, Shares: make([]frame.Share, 0, len(f.Shares))}
	rest := old.Shares
	for _, added := range f.Shares {
		ok := added.Slots == reading.AllSlots && old.Whole.Has(added.Cell) // if the cell was empty
		if len(rest) > 0 && sameRow(rest[0], added) {
			added, ok = added.Without(&rest[0])
			rest = rest[1:]
		}
		if !ok {
			return nil, false
		}
		if len(added.Speeds) > 0 {
			more.Shares = append(more.Shares, added)
		}
	}
	return more.Encode(), len(rest) == 0
}

func sameRow(a, b frame.Share) bool { return a.Cell == b.Cell && a.Slots == b.Slots }

// With returns the frame with a Difference added, or nil if that does not fit it. The
// difference may be packed only if the frame was, and not as panes.
func (f *Frame) With(more *Frame) *Frame {
	if more.Group != f.Group || more.Second != f.Second {
		return nil
	}
	sum := &Frame{Frame: f.Frame, Parts: slices.Clone(f.Parts)}
	sum.Observation = more.Observation
	if f.Whole != nil {
		cells := make([]grid.Cell, len(more.Shares))
		for i := range more.Shares {
			cells[i] = more.Shares[i].Cell
		}
		sum.Shares = f.WithEmpty(sum.Shares, cells)
	}
	if len(sum.Shares) == len(f.Shares) { // They have not been copied yet.
		sum.Shares = slices.Clone(f.Shares)
	}
	i := 0
	for _, added := range more.Shares { // Both are in the same order, unless just one of them was packed.
		for tried := 0; tried < len(sum.Shares) && !sameRow(sum.Shares[i], added); tried++ {
			i = (i + 1) % len(sum.Shares)
		}
		if len(sum.Shares) == 0 || !sameRow(sum.Shares[i], added) {
			return nil
		}
		sum.Shares[i] = sum.Shares[i].With(&added)
	}
	for _, added := range more.Parts {
		i := slices.IndexFunc(sum.Parts, func(p Part) bool { return p.Home == added.Home })
		if i < 0 || added.Kind == Sketched {
			return nil
		}
		sum.Parts[i].include(&added)
	}
	sum.Encoded = sum.Encode() // Unchanged shares keep their columns, by which Share.Without knows them at once.
	return sum
}

// include is called when the readings of another part have been added to this one. It leaves the part valid only for the queries that
// could use both.
func (p *Part) include(added *Part) {
	switch {
	case !p.Reduced():
		p.Kind = max(p.Kind, added.Kind)
		p.Ordered = added.Ordered
		p.Demand = added.Demand
	case added.Reduced():
		var keys []uint64
		var panes []sketch.Pane
		for i, key := range p.Keys {
			if _, both := slices.BinarySearch(added.Keys, key); !both {
				continue
			}
			keys = append(keys, key)
			if p.Kind == Sketched {
				panes = append(panes, p.Panes[i])
			}
		}
		p.Keys = keys
		p.Panes = panes
	}
}
