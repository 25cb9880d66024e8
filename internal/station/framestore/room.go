package framestore

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A group with two full disks seals nothing. Then no frame expires, no bin of history ends and no log can be cut, so nothing
// would ever make room again. Stations therefore shed readings before that point. And on a disk that has filled all the same,
// frames expire by the monotonic clock, without new seals.

// ShortOfRoom reports whether the disk is about to fill: once the queued frames are written, less than a quarter of it will be
// free, and less than 256 MB.
func (st *Store) ShortOfRoom() bool { return st.shortOfRoom }

// HasSpareRoom reports whether the disk can hold frames for bins that may never be made in time: half of it is free, or 8 GB.
func (st *Store) HasSpareRoom() bool { return !st.noSpareRoom }

func (st *Store) measureRoom() {
	const enough = 256 << 20 // lasts for the seconds until the stations shed, at any rate that they can take
	const plenty = 8 << 30   // lasts for the minutes until mergers have given up bins, and their frames are released
	free, total := disk.Space(st.folder)
	st.noSpareRoom = free <= min(total/2, plenty)
	short := total > 0 && free-int64(st.writes.queuedBytes) < min(total/4, enough)
	if short != st.shortOfRoom {
		for _, idx := range st.indexes {
			idx.digestTimer.reset()
		}
	}
	st.shortOfRoom = short
}

// MemberIsShortOfRoom reports whether another member of one of the station's groups was ShortOfRoom by its last digests.
func (st *Store) MemberIsShortOfRoom() bool {
	return len(st.shortPeers) > 0 && slices.ContainsFunc(st.indexes, func(idx *seriesIndex) bool {
		isShort := func(id city.StationID) bool { return st.shortPeers[id.Name()] }
		return st.isMember(idx.series.Group) && slices.ContainsFunc(st.view.Groups[idx.series.Group].Members, isShort)
	})
}

func (st *Store) notePeersRoom(peer string, short bool) {
	if short {
		st.shortPeers[peer] = true
	} else {
		delete(st.shortPeers, peer)
	}
}

// starvation counts the time in which a nearly full disk has had no new frame.
type starvation struct {
	newest reading.Second // the store's newest second, when that last changed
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

// present returns the second beyond which the ages of frames do not move: the newest that the store has, plus any time for which
// a nearly full disk has had no new frame.
func (st *Store) present() reading.Second { return max(st.newest, st.starvation.until) }
