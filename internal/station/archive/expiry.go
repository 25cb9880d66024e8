package archive

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// An age is the second by which one group's frames expire. A seal is the word of two clocks, which may share a machine, and
// says nothing about other groups. So an age moves on with the station's monotonic clock, but never beyond the newest seal.
// When the group's own seals leap ahead, it follows them only once the frames from before the leap have had their time.
type age struct {
	second reading.Second // 0 until the group has a frame
	at     time.Duration  // when it was last moved on; 0 if never
	behind reading.Second // for how long the group's seals have been far ahead
	leapTo reading.Second // their newest when that began
}

// kept is for how many seconds frames are kept.
func (a *Archive) kept() reading.Second { return reading.Second(a.view.City.RetentionS + Margin) }

// oldestCompared is the first second of a group that its digests may cover. They cannot span a leap.
func (a *Archive) oldestCompared(idx *groupIndex) reading.Second {
	return max(idx.age.second, idx.newest) - a.kept()
}

// resumeAges sets the ages so that no frame expires at a start, which may follow a leap.
func (a *Archive) resumeAges() {
	for _, idx := range a.indexes {
		idx.age.second = min(idx.newest, idx.entries[0].second+a.kept())
	}
}

func (a *Archive) moveAgeOn(now node.Now, idx *groupIndex) {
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
	age.second = min(age.second+reading.Second(passed), a.newest)
	if age.behind == 0 {
		age.leapTo = idx.newest
	}
	age.behind += reading.Second(passed)
	switch {
	case idx.newest <= age.second+Margin/2:
		age.second, age.behind = max(age.second, idx.newest), 0
	case age.behind > a.kept(): // a further leap since then has to wait in its turn
		age.second, age.behind = max(age.second, min(age.leapTo+age.behind, idx.newest)), 0
	}
}

func (a *Archive) expire(now node.Now) {
	a.indexes = slices.DeleteFunc(a.indexes, func(idx *groupIndex) bool {
		a.moveAgeOn(now, idx)
		idx.entries = idx.entries[idx.search(idx.age.second-a.kept()):]
		return len(idx.entries) == 0 && !a.isMember(idx.group) && !idx.startupRepair.due
	})
	var expired []string
	a.segments = slices.DeleteFunc(a.segments, func(s segment) bool {
		gone := s.newest < a.newest-a.kept() && !a.isInUse(s)
		if gone {
			expired = append(expired, segmentName(s.number))
		}
		return gone
	})
	if len(expired) == 0 {
		return
	}
	// A file that cannot be removed, or comes back after a power loss, expires again after the next start.
	a.env.Background(func() {
		for _, name := range expired {
			_ = a.folder.Remove(name)
		}
	}, func(node.Now) {})
}

// isInUse reports whether a segment has a frame that has not expired.
func (a *Archive) isInUse(s segment) bool {
	return slices.ContainsFunc(a.indexes, func(idx *groupIndex) bool {
		return slices.ContainsFunc(idx.between(0, s.newest), func(e entry) bool { return e.segment == s.number })
	})
}
