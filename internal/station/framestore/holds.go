package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

// History's bins and the archive are made from frames, so a frame that expired too soon would leave a hole in them for good.
// Frames are therefore held beyond the retention, however full the disk is, until the view says that the history store has what
// is made of them. There are two exceptions. A nearly full disk drops frames whose readings are in the archive, since bins can be
// made from the archive too. And frames that may show only idle time are not held.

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

// checkRoom is for a disk that is nearly full while frames are held beyond the retention. It releases the frames that only
// history waits for and that the archive has, and sets full if the oldest segment is still held.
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

// Full reports whether the disk is nearly full of frames that are held for history or the archive. The station then sheds new
// readings, rather than lose those frames.
func (st *Store) Full() bool { return st.full }
