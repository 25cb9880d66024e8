package observed

import "github.com/gridline/gridline/internal/model/reading"

// Bursts are taken for a late feed only while each has this many times the readings that come in time before the next.
// They may be any time apart.
const lateForEachOnTime = 10

// lateBursts follows a late feed that comes only now and then, as one that is polled does. A burst is a second in
// which most readings came too late. Resends come in bursts too, but a feed goes on to readings that were stamped after
// its first burst came. So does a backlog whose cause outlasts that burst, but its stamps do not keep up with the time.
type lateBursts struct {
	first, last reading.Second // when bursts came; 0 if none has
	gap         reading.Second // the longest time between two
	size        int            // of the last
	onTime      int            // readings since then

	// A late reading is fresh if it was stamped after the first burst came, and after all in the bursts before its own.
	freshAfter, newest reading.Second
	fresh              int            // in the present second
	feedUntil          reading.Second // by when more fresh readings must come, once some have

	stamps, stamped int64          // the sum and the number of the stamps of late readings, in the present second
	reached         reading.Second // the mean stamp in the last burst that was not just of older readings
	reachedAt       reading.Second // when that came
	movedOn         bool           // a burst has had fresh readings after a pause
}

func (b *lateBursts) note(stamp reading.Second, readings int) {
	b.stamps += int64(stamp) * int64(readings)
	b.stamped += int64(readings)
	if b.first != 0 && stamp > b.freshAfter {
		b.fresh += readings
		b.newest = max(b.newest, stamp)
	}
}

// endSecond takes a second's readings, where late is 0 unless it had a burst. It returns how many of that second's will come too late.
func (b *lateBursts) endSecond(second reading.Second, late, onTime, enoughFresh int) (expected int) {
	reached := second // Readings that were shed as too old have no stamps.
	if b.stamped > 0 {
		reached = reading.Second(b.stamps / b.stamped)
	}
	if b.onTime += onTime; b.onTime*lateForEachOnTime > max(b.size, late) {
		*b = lateBursts{}
	}
	switch {
	case late == 0:
	case b.first == 0:
		*b = lateBursts{first: second, last: second, gap: 1, size: late, freshAfter: second, reached: reached, reachedAt: second}
	default:
		b.gap = max(b.gap, second-b.last)
		if b.fresh >= enoughFresh {
			paused := second-b.last > 1
			if keptUp := 2*(reached-b.reached) >= second-b.reachedAt; keptUp || b.movedOn && paused {
				b.feedUntil = second + 2*b.gap
			}
			b.movedOn = b.movedOn || paused
		}
		if b.gap == 1 && 2*b.stamped < int64(late) { // The first burst is still being shed, so its cause is not over.
			b.freshAfter = second
		}
		if reached > b.reached || b.fresh >= enoughFresh { // Otherwise the next would seem to have kept up.
			b.reached, b.reachedAt = reached, second
		}
		b.last, b.size, b.onTime, b.freshAfter = second, late, 0, max(b.freshAfter, b.newest)
	}
	if b.fresh, b.stamps, b.stamped = 0, 0, 0; second > b.feedUntil {
		return 0
	}
	return max(1, b.size/int(b.gap))
}
