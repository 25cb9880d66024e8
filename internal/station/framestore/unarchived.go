package framestore

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// With the archive on, frames outlive the retention until the view says that they are archived, however full the disk is.

// oldestUnarchived returns the due second from which frames are kept for the archive, if any are.
func (st *Store) oldestUnarchived() (_ reading.Second, holds bool) {
	archive := st.view.Cluster.Archive
	return archive.Before, archive.On() && st.kind == Frames
}

func (st *Store) checkRoom() {
	st.full = false
	if held, holds := st.oldestUnarchived(); holds && len(st.segments) > 0 {
		newest := st.segments[0].newest
		st.full = held <= newest && newest < st.newest-st.kept() && disk.NearlyFull(st.folder)
	}
}

// Full reports whether the disk is nearly full while frames wait for the archive beyond the retention. The station then sheds new readings.
func (st *Store) Full() bool { return st.full }
