package observed

import "github.com/gridline/gridline/internal/model/reading"

// maxBurstGap is the most seconds between two bursts of one feed.
const maxBurstGap = 120

// lateBursts follows a late feed that comes only now and then, as one that is polled does. A burst is a second in
// which most readings came too late. Resends come in bursts too, but all of a backlog was stamped before its first
// burst came, and a feed goes on to readings that were stamped later.
type lateBursts struct {
	first, last reading.Second // when bursts came; 0 if none has
	gap         reading.Second // the longest time between two
	size        int            // of the last
	lead        int            // by how many readings that outnumbers those that have come in time since

	fresh   int            // late readings in the present second that were stamped after the first burst
	freshAt reading.Second // the last burst that had many of those
}

func (b *lateBursts) note(stamp reading.Second, readings int) {
	if b.first != 0 && stamp > b.first {
		b.fresh += readings
	}
}

// endSecond takes a second's readings, where late is 0 unless it had a burst. It returns how many of that second's will come too late.
func (b *lateBursts) endSecond(second reading.Second, late, onTime int) (expected int) {
	if b.lead -= onTime; b.lead <= 0 || second-b.last > maxBurstGap {
		*b = lateBursts{}
	}
	switch {
	case late == 0:
	case b.first == 0:
		*b = lateBursts{first: second, last: second, gap: 1, lead: late}
	default:
		if b.fresh >= minLate && b.fresh > onTime {
			b.freshAt = second
		}
		b.gap = max(b.gap, second-b.last)
		b.last, b.size, b.lead = second, late, max(b.lead, late)
	}
	b.fresh = 0
	if b.freshAt == 0 || second-b.freshAt > 2*b.gap {
		return 0
	}
	return max(1, b.size/int(b.gap))
}
