package repeats

import (
	"math"

	"github.com/gridline/gridline/internal/model/reading"
)

// With a long late_s every reading goes to the disk in the end, so an early write costs no further bytes. But the readings that come
// afterwards make a second run, and their repeats must be read from the disk. So a second stays in memory until seven in eight have come.

const (
	leastUsualAge, mostUsualAge = 8, 120
	// leastWeight spares a small group many small writes.
	leastWeight = 256 << 10
	never       = math.MaxInt64
)

// A usualAge follows the age that one in eight of the readings exceeds.
type usualAge struct {
	age        reading.Second
	all, older int // readings since it was adjusted
	adjustedAt reading.Second
}

func (u *usualAge) note(age Age) {
	u.all++
	u.older += int(uint64(u.age-reading.Second(age)) >> 63)
}

// adjust takes a step once a second, and reports whether it has.
func (u *usualAge) adjust(newest reading.Second) bool {
	if newest == u.adjustedAt {
		return false
	}
	if 8*u.older > u.all {
		u.age = min(u.age+1, mostUsualAge)
	} else {
		u.age = max(u.age-1, leastUsualAge)
	}
	u.all, u.older, u.adjustedAt = 0, 0, newest
	return true
}

// heaviestKept returns the weight above which an item leaves memory once it is past the usual age: a quarter of a whole second's at that age.
func (x *Index) heaviestKept(newest reading.Second) int64 {
	rows := 0
	for at := newest - x.usual.age; at < newest-x.usual.age+leastUsualAge; at++ {
		rows += x.Len(at)
	}
	return max(leastWeight, int64(rows/leastUsualAge*rowSize)*int64(x.usual.age)/4)
}
