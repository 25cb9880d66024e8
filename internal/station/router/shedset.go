package router

import (
	"hash/maphash"
	"maps"

	"github.com/gridline/gridline/internal/model/reading"
)

// maxShedPerSecond bounds the readings of one second that a shedSet remembers.
const maxShedPerSecond = 1 << 18

var shedSeed = maphash.MakeSeed()

// A shedSet holds hashes of the live readings that were shed, by second, so that each is counted only once.
//
// A sender may offer a shed reading again twenty times a second. If each copy counted as demand, more vehicles would be shed
// to make room for it, and their copies in turn, so that the shedding would keep itself going.
type shedSet map[reading.Second]map[uint64]struct{}

// add reports false if the set has the reading already.
func (s shedSet) add(r *reading.Reading) bool {
	second, hash := r.Second(), maphash.Comparable(shedSeed, *r)
	hashes := s[second]
	if _, has := hashes[hash]; has {
		return false
	}
	if hashes == nil {
		hashes = map[uint64]struct{}{}
		s[second] = hashes
	}
	if len(hashes) < maxShedPerSecond {
		hashes[hash] = struct{}{}
	}
	return true
}

// keep forgets the seconds outside [first, last].
func (s shedSet) keep(first, last reading.Second) {
	maps.DeleteFunc(s, func(second reading.Second, _ map[uint64]struct{}) bool { return second < first || second > last })
}
