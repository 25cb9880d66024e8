package repeats

import (
	"math"

	"github.com/gridline/gridline/internal/model/reading"
)

// With a long late_s every reading goes to the disk in the end, so writing a second early costs no further bytes. But the
// readings of that second that come afterwards make a second run, and their repeats must be looked up on the disk. So a second
// stays in memory until it has reached the usual age, by which seven in eight readings have come.

const (
	leastUsualAge, mostUsualAge = 8, 120
	// An item that weighs less than leastWeight is not spilled early, which spares a small group many small writes.
	leastWeight = 256 << 10
	never       = math.MaxInt64
)

// A usualAge follows the age that one in eight of the readings exceeds.
type usualAge struct {
	age        reading.Second
	all, older int // the readings since the last adjustment, and those of them that were older than age
	adjustedAt reading.Second
}

func (u *usualAge) note(age Age) {
	u.all++
	u.older += int(uint64(u.age-reading.Second(age)) >> 63)
}

// adjust moves the age one second towards its aim, once for each new second. It reports whether it has done so now.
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

// heaviestKept returns the weight above which an item leaves memory once it is past the usual age. That is a quarter of what a
// whole second's table weighs at that age.
func (x *Index) heaviestKept(newest reading.Second) int64 {
	rows := 0
	for at := newest - x.usual.age; at < newest-x.usual.age+leastUsualAge; at++ {
		rows += x.Len(at)
	}
	return max(leastWeight, int64(rows/leastUsualAge*rowSize)*int64(x.usual.age)/4)
}
