package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Frames outlive the retention, however full the disk is, until the view says that the history store has what is made of them. The exceptions are frames
// whose readings are in the archive, since history's bins can be made from the archive too, and frames that may show only idle time.

// HeldFrom returns the due second from which a group's frames are kept whatever their age.
func (st *Store) HeldFrom(group city.StationID) reading.Second {
	if st.kind != Frames {
		return view.NoHold
	}
	cluster := &st.view.Cluster
	history := cluster.HistoryHoldOf(group)
	if cluster.Archives(history) {
		history = max(history, st.noRoomBefore)
	}
	return min(cluster.ArchiveHold(group), history)
}

func (st *Store) checkRoom() {
	st.full = false
	expired := st.present() - st.kept()
	if st.kind != Frames || st.view.KeptFrom(view.NoHold) >= expired || !disk.NearlyFull(st.folder) {
		return
	}
	st.noRoomBefore = expired + Margin
	if len(st.segments) == 0 || st.segments[0].newest >= expired {
		return
	}
	overdue := expired - 2*reading.Second(st.view.City.HistoryBinS) // A bin may be longer than the retention.
	st.full = slices.ContainsFunc(st.indexes, func(idx *seriesIndex) bool {
		group := idx.series.Group
		return st.view.Cluster.ArchiveHold(group) <= st.segments[0].newest || st.HeldFrom(group) <= min(st.segments[0].newest, overdue)
	})
}

// Full reports whether the disk is nearly full while frames wait for the store beyond the retention. The station then sheds new readings.
func (st *Store) Full() bool { return st.full }
