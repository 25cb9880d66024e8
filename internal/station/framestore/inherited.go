package framestore

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// No chain covers the frames from before an upgrade. A station that has left the group may hold their last copies, or may have been
// stolen since. So a member first copies what another member has, and then takes only what none of those frames contradicts.

// mayTakeInherited reports whether such a frame can be kept. If it is refused and would be missed, the peer is still needed.
func (st *Store) mayTakeInherited(task *repairTask, encoded []byte) bool {
	f, idx := frame.Reopen(encoded), st.indexFor(task.series)
	held := len(idx.between(f.Second, f.Second))
	switch {
	case st.hasSeat(task.peer, f.Group) || idx.find(f.Second, xxhash.Sum64(encoded)) != nil:
		return true
	case f.Second > idx.copiedThrough:
		task.unchecked = true
		return false
	case held == 0 || task.gap == f.Second: // The frames of one second are taken together, since one may amend another.
		task.gap = f.Second
		return true
	}
	read := st.Read(task.series, f.Second, f.Second) // Honest stations hardly ever differ so, and the logic can wait for this.
	defer read.Finish()
	frames := read.Run()
	if len(frames) == held && !slices.ContainsFunc(frames, func(b []byte) bool { return contradicts(f, frame.Reopen(b)) }) {
		return true
	}
	if len(frames) < held || addsTo(f, frames) {
		task.handoffID = 0
	}
	return false
}

// addsTo reports whether a refused frame would be missed if it were true: it has readings, or slots of which no held frame has a share.
func addsTo(refused frame.Frame, held [][]byte) bool {
	covered := map[grid.Cell]reading.Slots{}
	for _, b := range held {
		for _, s := range frame.Reopen(b).Shares {
			covered[s.Cell] |= s.Slots
		}
	}
	return slices.ContainsFunc(refused.Shares, func(s frame.Share) bool { return len(s.Speeds) > 0 || s.Slots&^covered[s.Cell] != 0 })
}

// contradicts reports whether an offered frame speaks of slots that a held frame of the same second accounts for.
// It may say that slots were transferred where the held one is empty, since a group that takes slots back makes such a frame.
func contradicts(offered, held frame.Frame) bool {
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
