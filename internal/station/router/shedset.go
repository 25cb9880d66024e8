package router

import (
	"hash/maphash"
	"maps"

	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// A shedSet remembers twice the station's intake of each second, within these bounds.
	minShedPerSecond, maxShedPerSecond = 1 << 10, 1 << 18
	// When more has been shed, that is a flood, and the set remembers nothing for floodSeconds.
	floodSeconds = 5
)

var shedSeed = maphash.MakeSeed()

// A shedSet holds hashes of the live readings that were shed, by second, so that each is counted only once.
//
// A sender may offer a shed reading again twenty times a second. If each copy counted as demand, more vehicles would be shed
// to make room for it, and their copies in turn, so that the shedding would keep itself going.
//
// But to remember a reading costs several times as much as to shed it. A station that did so throughout a flood would
// fall behind its senders, whatever it shed. So in a flood every copy counts, which can only make observed too low.
type shedSet struct {
	hashes map[reading.Second]map[uint64]struct{}
	intake int // live readings a second
	// crowded says that the cores are full. Beyond minShedPerSecond readings, the set then goes on remembering only if many have
	// come again.
	crowded    bool
	repeats    int
	floodUntil reading.Second // the first second that is remembered again after a flood
}

// add notes a shed reading, and reports whether it is new. During a flood every reading counts as new.
func (s *shedSet) add(second reading.Second, r *reading.Reading) bool {
	return second < s.floodUntil || s.remember(second, r)
}

func (s *shedSet) remember(second reading.Second, r *reading.Reading) bool {
	hashes := s.hashes[second]
	if hashes == nil {
		hashes = make(map[uint64]struct{}, len(s.hashes[second-1]))
		s.hashes[second] = hashes
	}
	before := len(hashes)
	if before >= min(max(2*s.intake, minShedPerSecond), maxShedPerSecond) || s.crowded && before >= minShedPerSecond && s.repeats < minShedPerSecond/8 {
		s.floodUntil, s.repeats = second+floodSeconds, 0
		return true
	}
	hashes[maphash.Comparable(shedSeed, [...]int64{int64(r.Vehicle), r.Time, int64(r.Position.X), int64(r.Position.Y), int64(r.Speed)})] = struct{}{}
	if len(hashes) == before {
		s.repeats++
	}
	return len(hashes) > before
}

// keep forgets the seconds outside [first, last].
func (s *shedSet) keep(first, last reading.Second) {
	maps.DeleteFunc(s.hashes, func(second reading.Second, _ map[uint64]struct{}) bool { return second < first || second > last })
	if len(s.hashes) == 0 {
		s.repeats = 0
	}
	s.floodUntil = min(s.floodUntil, last+floodSeconds) // The clock may have gone back.
}

// SetIntake says, once in each round, how many live readings a second the station usually takes, or its limit if that is higher.
func (r *Router) SetIntake(readings int) {
	r.shedLive.intake, r.shedLive.crowded = readings, r.Crowded != nil && r.Crowded()
	r.addRoomInLots(readings)
}
