package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Frames outlive the retention until the view says that they are archived, however full the disk is. They also wait for history,
// but only while there is room: to shed readings for its sake would take them from history just the same, and from live answers too.

// HeldFrom returns the due second from which a group's frames are kept whatever their age.
func (st *Store) HeldFrom(group city.StationID) reading.Second {
	if st.kind != Frames {
		return view.NoHold
	}
	return min(st.view.Cluster.ArchiveHold(group), max(st.view.Cluster.HistoryHold(), st.noRoomBefore))
}

func (st *Store) checkRoom() {
	st.full = false
	expired := st.newest - st.kept()
	if st.kind != Frames || st.view.KeptFrom(view.NoHold) >= expired || !disk.NearlyFull(st.folder) {
		return
	}
	st.noRoomBefore = expired + Margin
	st.full = len(st.segments) > 0 && st.segments[0].newest < expired && slices.ContainsFunc(st.indexes, func(idx *seriesIndex) bool {
		return st.view.Cluster.ArchiveHold(idx.series.Group) <= st.segments[0].newest
	})
}

// Full reports whether the disk is nearly full while frames wait for the archive beyond the retention. The station then sheds new readings.
func (st *Store) Full() bool { return st.full }
