package framestore

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// With the archive on, frames outlive the retention until the view says that they are archived. But a station whose disk is
// full can save nothing more. So when the disk is nearly full, they are given up a segment at a time, oldest first.

// oldestUnarchived returns the due second from which frames are kept for the archive, if any are.
func (st *Store) oldestUnarchived() (_ reading.Second, holds bool) {
	archive := st.view.Cluster.Archive
	return max(archive.Before, st.givenUp), archive.On() && st.kind == Frames
}

func (st *Store) makeRoom() {
	held, holds := st.oldestUnarchived()
	if !holds || len(st.segments) == 0 {
		return
	}
	if end := st.segments[0].newest + 1; held < end && end <= st.newest-st.kept() && disk.NearlyFull(st.folder) {
		st.givenUp = end
	}
}

// GivenUp returns the end of the frames that were dropped for lack of room, or 0 once the archive has got past them.
func (st *Store) GivenUp() reading.Second {
	if archive := st.view.Cluster.Archive; !archive.On() || st.givenUp <= archive.Before {
		return 0
	}
	return st.givenUp
}
