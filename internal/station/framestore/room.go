package framestore

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A group with two full disks seals nothing. No frame then ages, no bin of history ends, and no log can be cut, so nothing makes room again.
// Stations therefore shed readings before that point, and frames age by the monotonic clock on a disk that has filled all the same.

// ShortOfRoom reports whether the disk is about to fill: after the frames that wait, under a quarter of it is left, and under 256 MB.
func (st *Store) ShortOfRoom() bool { return st.shortOfRoom }

func (st *Store) measureRoom() {
	const enough = 256 << 20 // for the seconds until the stations shed, at any rate that they can take
	free, total := disk.Space(st.folder)
	st.shortOfRoom = total > 0 && free-int64(st.writes.queuedBytes) < min(total/4, enough)
}

// starvation counts the time in which a nearly full disk has had no new frame.
type starvation struct {
	newest reading.Second // the store's, when it last moved
	since  time.Duration  // when that was, or when the disk last had room
	until  reading.Second // the newest seal plus the time since then
}

func (st *Store) noteStarvation(now node.Now) {
	s := &st.starvation
	if st.newest != s.newest || !disk.NearlyFull(st.folder) {
		s.newest, s.since = st.newest, now.Mono
		return
	}
	passed := (now.Mono - s.since) / time.Second
	s.since += passed * time.Second
	s.until = st.present() + reading.Second(passed)
}

// present is the second beyond which no age moves.
func (st *Store) present() reading.Second { return max(st.newest, st.starvation.until) }
