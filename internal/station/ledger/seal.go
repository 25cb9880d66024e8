package ledger

import (
	"maps"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
)

func (l *Ledger) seal(through reading.Second, o Observer) { l.sealThrough(min(through, l.end-1), o) }

// sealThrough closes every second up to through, and makes the frames of those that are within retention or have saved readings.
func (l *Ledger) sealThrough(through reading.Second, o Observer) {
	if through <= l.sealed {
		return
	}
	first := max(l.sealed+1, l.known)
	l.sealed = through
	if first < l.retained() { // perhaps by wrong clocks, so those seconds may still be asked for
		for _, second := range slices.Sorted(maps.Keys(l.saved)) {
			if first <= second && second < l.retained() {
				o.Framed(second, l.frame(second))
			}
		}
	}
	for second := max(first, l.retained()); second <= through; second++ {
		o.Framed(second, l.frame(second))
		if !l.isUnobserved(second) {
			copy(l.usual[1:], l.usual[:])
			l.usual[0] = l.framed
		}
	}
	l.speculative = nil
	l.forgetUnobserved()
	l.evictOld()
	l.holdings.forget(l.isOver)
}

func (l *Ledger) recordIntent(second reading.Second, _ Observer) { l.intent = max(l.intent, second) }

func (l *Ledger) markLost(second reading.Second, _ Observer) {
	for i, jump := range l.Jumps {
		l.Jumps[i].Lost = jump.Lost || jump.Has(second)
	}
}

// SealIntent returns the newest second that has a seal intent.
func (l *Ledger) SealIntent() reading.Second { return l.intent }

// SpeculativeFrame returns the frame that the second of the seal intent would have if it were sealed now, or nil if it is
// sealed or would have none. While nothing changes that frame, it is made only once, and the seal uses it too.
func (l *Ledger) SpeculativeFrame() []byte {
	if l.intent <= l.sealed || l.intent < l.known {
		return nil
	}
	l.speculative = l.frame(l.intent)
	return l.speculative
}

// retained returns the oldest second whose frame is worth making.
func (l *Ledger) retained() reading.Second { return l.sealed - reading.Second(l.City.RetentionS) }

func (l *Ledger) frame(second reading.Second) []byte {
	if second == l.intent && l.speculative != nil {
		return l.speculative
	}
	fb := builders.Get().(*frameBuilder)
	defer fb.release()
	f := frame.Frame{Group: l.Self.Group, Second: second, Shares: fb.shares[:0], Unobserved: l.isUnobserved(second)}
	for _, h := range l.holdings.all {
		if slots := l.owned(h, second); slots != 0 {
			h.share = len(f.Shares)
			f.Shares = append(f.Shares, frame.Share{Cell: h.cell, Slots: slots})
		}
		for _, t := range h.transfers {
			if h.home && t.Covers(second) {
				f.Transfers = append(f.Transfers, frame.Transfer{Cell: h.cell, Slots: t.Slots, To: t.To})
			}
		}
	}
	fb.shares = f.Shares
	blocks := l.saved[second].inMemory()
	fb.makeRoom(blocks)
	for _, s := range blocks {
		fb.distinct.fill(s, l.Salt)
		places := l.holdings.in(s.block)
		fb.sortInto(f.Shares, places)
		if s.hasAttributes {
			fb.addAttributes(f.Shares, places)
		}
	}
	saved := len(fb.speeds)
	lost := l.lost(second, saved)
	l.framed = Traffic{Second: second, Saved: saturated(saved), Counted: saturated(saved + l.shedIn(second)), Estimated: saturated(saved + lost)}
	f.Shed = reading.ShareOf(lost, max(saved+lost, 1))
	return f.Encode()
}

// A frameBuilder turns saved readings into a frame's columns. It keeps its memory from one second to the next.
type frameBuilder struct {
	distinct   recordSet
	words      [2][]uint64
	shares     []frame.Share
	speeds     []reading.Speed
	x, y       []uint16
	attributes []reading.Attributes
	use        highwater.Mark
}

// builders lets all of a station's ledgers share one.
var builders = sync.Pool{New: func() any { return new(frameBuilder) }}

func (fb *frameBuilder) release() {
	if !fb.use.Oversized(len(fb.speeds)*packed.RecordSize, cap(fb.speeds)*packed.RecordSize, 32) {
		builders.Put(fb)
	}
}

func (fb *frameBuilder) makeRoom(blocks []*savedBlock) {
	total := 0
	for _, s := range blocks {
		total += s.count
	}
	fb.speeds = slices.Grow(fb.speeds[:0], total)
	fb.x = slices.Grow(fb.x[:0], total)
	fb.y = slices.Grow(fb.y[:0], total)
	fb.attributes = fb.attributes[:0]
}

// sortBySpeed returns the fields of the distinct readings, after a stable radix sort on the low half
// of the speed and then the high half. It also returns where each cell starts when they are ordered by cell.
func (fb *frameBuilder) sortBySpeed() (_ []uint64, cells [packed.BlockCells]uint32) {
	const digit = packed.SpeedBits / 2
	records := fb.distinct.records
	var low, high [1 << digit]uint32
	for _, r := range records {
		low[r.Fields%(1<<digit)]++
		high[r.Fields>>digit%(1<<digit)]++
		cells[r.Place()]++
	}
	prefixSums(low[:])
	prefixSums(high[:])
	prefixSums(cells[:])

	n := len(records)
	byLow, bySpeed := slices.Grow(fb.words[0][:0], n)[:n], slices.Grow(fb.words[1][:0], n)[:n]
	fb.words = [2][]uint64{byLow, bySpeed}
	for _, r := range records {
		at := &low[r.Fields%(1<<digit)]
		byLow[*at] = r.Fields
		*at++
	}
	for _, word := range byLow {
		at := &high[word>>digit%(1<<digit)]
		bySpeed[*at] = word
		*at++
	}
	return bySpeed, cells
}

// sortInto gives each share of one block its columns.
func (fb *frameBuilder) sortInto(shares []frame.Share, places *places) {
	bySpeed, cells := fb.sortBySpeed()
	n := len(bySpeed)
	speeds := extend(&fb.speeds, n)
	x, y := extend(&fb.x, n), extend(&fb.y, n)
	for _, word := range bySpeed {
		place := word >> packed.PlaceShift
		at := cells[place]
		cells[place] = at + 1
		speeds[at] = reading.Speed(word % (1 << packed.SpeedBits))
		x[at], y[at] = uint16(word>>packed.XShift), uint16(word>>packed.YShift)
	}
	start := uint32(0)
	for place, end := range cells {
		if end > start {
			share := &shares[places[place].share]
			share.Speeds = speeds[start:end]
			share.X, share.Y = x[start:end], y[start:end]
		}
		start = end
	}
}

// addAttributes gives that column to the shares of one block that need it. A record's fields have no room for the
// attributes, so they take the place of x, and the same sort puts them in the same order as the other columns.
func (fb *frameBuilder) addAttributes(shares []frame.Share, places *places) {
	for i := range fb.distinct.records {
		r := &fb.distinct.records[i]
		r.Fields = r.Fields&^(0xffff<<packed.XShift) | uint64(r.Attributes)<<packed.XShift
	}
	bySpeed, cells := fb.sortBySpeed()
	fb.attributes = slices.Grow(fb.attributes, len(bySpeed))
	attributes := extend(&fb.attributes, len(bySpeed))
	for _, word := range bySpeed {
		at := &cells[word>>packed.PlaceShift]
		attributes[*at] = reading.Attributes(word >> packed.XShift)
		*at++
	}
	start := uint32(0)
	for place, end := range cells {
		if column := attributes[start:end]; len(column) > 0 && slices.Max(column) != 0 {
			shares[places[place].share].Attributes = column
		}
		start = end
	}
}

// prefixSums replaces each count by the sum of those before it.
func prefixSums(counts []uint32) {
	sum := uint32(0)
	for i, count := range counts {
		counts[i] = sum
		sum += count
	}
}

// extend lengthens a column within its capacity, and returns the new part.
func extend[T any](column *[]T, n int) []T {
	start := len(*column)
	*column = (*column)[:start+n]
	return (*column)[start:]
}
