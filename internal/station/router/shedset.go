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
	second := r.Second()
	hash := maphash.Comparable(shedSeed, [...]int64{int64(r.Vehicle), r.Time, int64(r.Position.X), int64(r.Position.Y), int64(r.Speed)})
	hashes := s[second]
	if hashes == nil {
		hashes = make(map[uint64]struct{}, len(s[second-1]))
		s[second] = hashes
	}
	before := len(hashes)
	if before >= maxShedPerSecond {
		_, has := hashes[hash]
		return !has
	}
	hashes[hash] = struct{}{}
	return len(hashes) > before
}

// keep forgets the seconds outside [first, last].
func (s shedSet) keep(first, last reading.Second) {
	maps.DeleteFunc(s, func(second reading.Second, _ map[uint64]struct{}) bool { return second < first || second > last })
}
