package framestore

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/ladder"
	"github.com/gridline/gridline/internal/upgrade/oldlog"
)

// No chain covers the frames from before an upgrade. A station that has left the group may hold their last copies, or may have been
// stolen since. So a member first copies what another member has, and then takes only what none of those frames contradicts.

// mayTakeInherited reports whether a frame from before the upgrade can be kept. If the frame
// is refused and would be missed, the peer that offered it is still needed.
func (st *Store) mayTakeInherited(task *repairTask, encoded []byte) bool {
	f, idx := frame.Reopen(encoded), st.indexFor(task.series)
	held := len(idx.between(f.Second, f.Second))
	switch {
	case st.hasSeat(task.peer, f.Group) || idx.find(f.Second, xxhash.Sum64(encoded)) != nil:
		return true
	case f.Second > idx.copiedThrough:
		task.unchecked = true
		return false
	case held == 0 || task.gap == f.Second: // All frames of a second that was missing are taken together, since one may amend another.
		task.gap = f.Second
		return true
	}
	read := st.Read(task.series, f.Second, f.Second) // Honest stations hardly ever differ like this, so the state machine can wait for the read.
	defer read.Finish()
	frames := read.Run()
	if len(frames) == held && !slices.ContainsFunc(frames, func(b []byte) bool { return oldlog.Contradicts(f, frame.Reopen(b)) }) {
		return true
	}
	if len(frames) < held || oldlog.AddsTo(f, frames) {
		task.handoffID = 0
	}
	return false
}

// oldGraces returns the later graces of 0.9.0, for as long as the view has that release's epochs.
func oldGraces(v *view.View) []schedule.Grace { return ladder.Graces(v) }

// oldDelays returns the delay of each later grace for which a group may have frames of 0.9.0.
func (st *Store) oldDelays(group city.StationID) []reading.Second {
	old, _ := ladder.Of(st.view, st.graces, group)
	return old.Delays()
}
