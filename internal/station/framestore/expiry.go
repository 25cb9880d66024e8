package framestore

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file removes the frames that have passed the retention. A clock that leaps ahead must not make good frames expire, so each
// series has its own cautious idea of the present, its age.

// An age is the second that counts as the present for the expiry of one series. The newest seal cannot serve: it is the word of
// only two clocks, which may share a machine, and says nothing about other groups. So an age moves on with the station's
// monotonic clock, though for frames never beyond Store.present. When the group's own seals leap ahead, the age follows them only
// once the frames from before the leap have been kept for their full time.
type age struct {
	second reading.Second // 0 until the group has a frame
	at     time.Duration  // when it was last moved on; 0 if never
	behind reading.Second // for how long the group's seals have been far ahead
	leapTo reading.Second // the newest seal when they first were
}

// kept is for how many seconds frames are kept.
func (st *Store) kept() reading.Second {
	needed, margin := st.kind.Kept(st.view.City.Schedule)
	return needed + margin
}

// oldest returns a group's first second that has not expired, if the series' age is at the given second.
func (st *Store) oldest(group city.StationID, age reading.Second) reading.Second {
	oldest := age - st.kept()
	if st.Needed != nil {
		oldest = min(oldest, st.Needed(group))
	}
	return min(oldest, st.HeldFrom(group))
}

// Oldest returns the first second of a series that is still kept.
func (st *Store) Oldest(series Series) reading.Second {
	if idx := st.index(series); idx != nil && idx.age.second != 0 {
		return st.oldest(series.Group, idx.age.second)
	}
	return st.oldest(series.Group, st.newest)
}

// Expired reports whether a second's first frames are no longer kept.
func (st *Store) Expired(group city.StationID, second reading.Second) bool {
	return second < st.Oldest(Series{Group: group})
}

// oldestCompared returns the first second that a series' digests may cover. It goes by the newest frame even if the age lags
// behind a leap, since the digests of all the seconds in between would be too many.
func (st *Store) oldestCompared(idx *seriesIndex) reading.Second {
	return st.oldest(idx.series.Group, max(idx.age.second, idx.newest))
}

// Wanted returns a group's first second that is worth copying, given the oldest that is kept. Frames that will expire within
// margin seconds are not, since stations differ a little on when frames expire. But frames that are held for history or the
// archive do not expire, and are always wanted.
func (st *Store) Wanted(group city.StationID, oldest, margin reading.Second) reading.Second {
	return min(oldest+margin, st.HeldFrom(group))
}

// resumeAges sets the ages at a start, so that no frame expires at once. The newest frames may be from after a leap.
func (st *Store) resumeAges() {
	for _, idx := range st.indexes {
		idx.age.second = min(idx.newest, idx.entries[0].second+st.kept())
	}
}

// moveAgeOn advances a series' age by the time that has passed, and lets it follow the seals as far as it may.
func (st *Store) moveAgeOn(now node.Now, idx *seriesIndex) {
	age := &idx.age
	if age.second == 0 {
		age.second = idx.newest
	}
	if age.second == 0 || age.at == 0 {
		age.at = now.Mono
		return
	}
	passed := (now.Mono - age.at) / time.Second
	age.at += passed * time.Second
	age.second += reading.Second(passed)
	if st.Needed == nil {
		age.second = min(age.second, st.present())
	}
	if age.behind == 0 {
		age.leapTo = idx.newest
	}
	age.behind += reading.Second(passed)
	switch {
	case idx.newest <= age.second+Margin/2:
		age.second, age.behind = max(age.second, idx.newest), 0
	case age.behind > st.kept(): // a further leap since then has to wait in its turn
		age.second, age.behind = max(age.second, min(age.leapTo+age.behind, idx.newest)), 0
	}
}

// expire drops the expired frames from the indexes, and removes the segments that have no others.
func (st *Store) expire(now node.Now) {
	st.measureRoom()
	st.noteStarvation(now)
	st.checkRoom()
	st.indexes = slices.DeleteFunc(st.indexes, func(idx *seriesIndex) bool {
		st.moveAgeOn(now, idx)
		idx.entries = idx.entries[idx.search(st.oldest(idx.series.Group, idx.age.second)):]
		maps.DeleteFunc(idx.offers, func(second reading.Second, _ offer) bool { return second < st.Oldest(idx.series) })
		return len(idx.entries) == 0 && !st.isMember(idx.series.Group) && !idx.startupRepair.due
	})
	st.finishIdleSegment(now)
	if len(st.segments) == 0 {
		return
	}
	var expired []string
	oldest := st.segments[0]
	st.segments = slices.DeleteFunc(st.segments, func(s segment) bool {
		gone := (s.newest < st.present()-st.kept() || st.Needed != nil && s == oldest) && !st.isInUse(s)
		if gone {
			expired = append(expired, segmentName(s.number))
		}
		return gone
	})
	if len(expired) == 0 {
		return
	}
	// A file that cannot be removed, or comes back after a power loss, expires again after the next start.
	st.env.Background(func() {
		for _, name := range expired {
			_ = st.folder.Remove(name)
		}
	}, func(node.Now) {})
}

// isInUse reports whether a segment has a frame that has not expired.
func (st *Store) isInUse(s segment) bool {
	return slices.ContainsFunc(st.indexes, func(idx *seriesIndex) bool {
		return slices.ContainsFunc(idx.between(0, s.newest), func(e entry) bool { return e.segment == s.number })
	})
}
