package sketch

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
)

// A listing is a pane of few readings, kept exactly and in any order. Making it, and adding it to a window, takes
// a time that depends on their number and not on the range of their speeds.
//
// It is encoded as the count, a byte of flags in place of the second field of other panes, the number of the moving readings, and their speeds.
type listing struct {
	count      uint64
	moving     []reading.Speed
	byDistance bool
}

// The values of a listing's flags. In any other pane the second field is a packing width of at most maxWidth, shifted left by one,
// and hasLongHeader. That is at most 33, so these values, 64 and 65, tell a listing from all others.
const (
	isListed         = 1 << 6
	listedByDistance = isListed | 1
)

// Up to leastListed readings are listed whatever the bound. It must stay below 128, because Aged.AppendReadings writes such a count as a
// varint of one byte.
const leastListed = 96

// MostListed returns the most moving readings that a listing should have. With more, a pane that is rounded to epsilon saves enough memory
// to be worth making. A listing grows with its readings, and a rounded pane with 1/epsilon, so the limit does too. The numbers only trade
// time against memory: a listing is exact, so no bound rests on them.
func MostListed(epsilon float64) int {
	const most = 512
	return int(max(leastListed, min(1.25/epsilon, most)))
}

// parseListing returns a listing that aliases b, and its size: 0 if b is truncated, or is another kind of pane.
func parseListing(b []byte) (l listing, size int) {
	if len(b) >= 3 && b[1]|1 == listedByDistance && b[0] < 0x80 && b[2] <= b[0] && 3+2*int(b[2]) <= len(b) { // as most are
		size = 3 + 2*int(b[2])
		return listing{uint64(b[0]), entries[reading.Speed](b[3:size]), b[1] == listedByDistance}, size
	}
	count, n := binary.Uvarint(b)
	if n <= 0 || n+1 >= len(b) || b[n]|1 != listedByDistance {
		return l, 0
	}
	moving, m := binary.Uvarint(b[n+1:])
	size = n + 1 + m
	if m <= 0 || moving > min(count, uint64(len(b)-size)/2) {
		return l, 0
	}
	return listing{count, entries[reading.Speed](b[size:][:2*moving]), b[n] == listedByDistance}, size + 2*int(moving)
}

func (l *listing) consistent() bool {
	return l.count > 0 && l.count <= maxWeight && !slices.ContainsFunc(l.moving, func(s reading.Speed) bool { return s == 0 || s > reading.MaxSpeed })
}

func (l listing) encode() Pane {
	flags := byte(isListed)
	if l.byDistance {
		flags = listedByDistance
	}
	header := make([]byte, 0, 2*binary.MaxVarintLen64+1)
	header = binary.AppendUvarint(append(binary.AppendUvarint(header, l.count), flags), uint64(len(l.moving)))
	b := make([]byte, len(header)+2*len(l.moving))
	copy(b[copy(b, header):], textOf(l.moving))
	return paneAt(b)
}

// paneAt returns the pane that is encoded in some bytes, which must never change.
func paneAt(b []byte) Pane { return Pane{unsafe.String(unsafe.SliceData(b), len(b))} }

// weight returns the weight of one moving reading.
func (l *listing) weight(speed reading.Speed) uint64 {
	if l.byDistance {
		return uint64(speed)
	}
	return 1
}

// stoppedWeight returns the weight of all stopped readings together.
func (l *listing) stoppedWeight() uint64 {
	if l.byDistance {
		return 0
	}
	return l.count - uint64(len(l.moving))
}

func (l *listing) totals() Totals {
	t := Totals{Count: l.count, Standing: l.count - uint64(len(l.moving)), Weight: l.count, Sum: SumOf(l.moving)}
	if l.byDistance {
		var squares uint64
		for _, speed := range l.moving {
			squares += uint64(speed) * uint64(speed)
		}
		t.Weight, t.Sum = t.Sum, squares
	}
	return t
}

func (l *listing) summary() summary {
	least, greatest := ^reading.Speed(0), reading.Speed(0)
	for _, speed := range l.moving {
		least, greatest = min(least, speed), max(greatest, speed)
	}
	if len(l.moving) == 0 || l.stoppedWeight() > 0 {
		least = 0
	}
	return summary{Totals: l.totals(), least: uint64(least), greatest: uint64(greatest)}
}

// List returns a listing of all that was added, and empties the builder. If more than most readings are moving, or some have been
// counted by speed already, it reports false and changes nothing.
func (b *Builder) List(most int, weight reading.Weight) (Pane, bool) {
	n := len(b.unsorted)
	for i := 0; i < len(b.runs) && n <= most; i++ {
		n += int(b.runs[i].length)
	}
	// b.sum covers what is already in the builder's counts by speed, such as merged panes. Those readings are in no list, so a listing would
	// lose them.
	if n > most || b.sum.Count > 0 {
		return Pane{}, false
	}
	l := listing{uint64(n) + b.stopped, b.unsorted, weight == reading.ByDistance}
	if len(b.runs) > 0 {
		b.listed = append(b.listed[:0], b.unsorted...)
		for i := range b.runs {
			b.listed = append(b.listed, b.runs[i].Moving()...)
		}
		l.moving = b.listed
	}
	b.forgetLists()
	if l.count == 0 {
		return Pane{}, true
	}
	return l.encode(), true
}

// Join is Merge, except that the result is an exact listing if all the panes are listings and have few readings together.
func Join(epsilon float64, panes ...Pane) Pane {
	b := builders.Get().(*Builder)
	defer builders.Put(b)
	// Most are listings of a reading or two, which it is much quicker to put together first.
	all, others, prefixes := listing{moving: b.listed[:0]}, make([]Pane, 0, 4), Prefixes{}
	for _, p := range panes {
		if p.hasPrefix() {
			p = prefixes.take(p)
		}
		if l, size := parseListing(p.bytes()); size > 0 {
			all = listing{all.count + l.count, append(all.moving, l.moving...), l.byDistance}
		} else if p.Size() > 0 {
			others = append(others, p)
		}
	}
	b.listed = all.moving
	var joined Pane
	if all.count > 0 {
		joined = all.encode()
	}
	if len(others) > 0 || len(all.moving) > MostListed(epsilon) {
		joined = b.merge(epsilon, append(others, joined))
	}
	if prefixes == (Prefixes{}) {
		return joined
	}
	return joined.With(prefixes.Unjudged, &prefixes.Cohorts)
}
