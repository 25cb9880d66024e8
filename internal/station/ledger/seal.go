package ledger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// seal closes every second up to through, and makes the frames of those that are within retention.
func (l *Ledger) seal(through reading.Second, o Observer) {
	if through <= l.sealed {
		return
	}
	first := l.sealed + 1
	l.sealed = through
	for second := max(first, l.known, l.retained()); second <= through; second++ {
		o.Framed(second, l.frame(second))
	}
	l.draft = nil
	l.forgetUnobserved()
	horizon := l.Horizon()
	maps.DeleteFunc(l.sheets, func(second reading.Second, _ []*sheet) bool { return second < horizon })
	l.dropIndexes(l.sealed - indexIdle)
	l.holdings.forget(horizon)
}

func (l *Ledger) notice(second reading.Second, _ Observer) { l.noticed = max(l.noticed, second) }

// SealIntent returns the newest second of whose seal notice was given.
func (l *Ledger) SealIntent() reading.Second { return l.noticed }

// SpeculativeFrame returns the frame that the noticed second would have if it were sealed now, or nil if it is
// sealed or would have none. While nothing changes that frame, it is made once, for the seal too.
func (l *Ledger) SpeculativeFrame() []byte {
	if l.noticed <= l.sealed || l.noticed < l.known {
		return nil
	}
	l.draft = l.frame(l.noticed)
	return l.draft
}

// retained returns the oldest second whose frame is worth making.
func (l *Ledger) retained() reading.Second { return l.sealed - reading.Second(l.City.RetentionS) }

func (l *Ledger) frame(second reading.Second) []byte {
	if second == l.noticed && l.draft != nil {
		return l.draft
	}
	p := &l.press
	f := frame.Frame{Group: l.Self.Group, Second: second, Shares: p.shares[:0], Unobserved: l.isUnobserved(second)}
	for _, h := range l.holdings.all {
		if slots := l.owned(h, second); slots != 0 {
			h.share = len(f.Shares)
			f.Shares = append(f.Shares, frame.Share{Cell: h.cell, Slots: slots})
		}
		for _, loan := range h.loans {
			if h.home && loan.Covers(second) {
				f.Transfers = append(f.Transfers, frame.Transfer{Cell: h.cell, Slots: loan.Slots, To: loan.To})
			}
		}
	}
	p.shares = f.Shares
	p.makeRoom(l.sheets[second])
	for _, s := range l.sheets[second] {
		p.distinct.fill(s, l.Salt)
		p.sortInto(f.Shares, l.holdings.in(s.block))
	}
	return f.Encode()
}

// A press turns sheets into a frame's columns. It keeps its memory from one second to the next.
type press struct {
	distinct recordSet
	words    [2][]uint64
	shares   []frame.Share
	speeds   []reading.Speed
	x, y     []uint16
}

func (p *press) makeRoom(sheets []*sheet) {
	total := 0
	for _, s := range sheets {
		total += s.count
	}
	p.speeds, p.x, p.y = slices.Grow(p.speeds[:0], total), slices.Grow(p.x[:0], total), slices.Grow(p.y[:0], total)
}

// sortInto gives each share of one block its columns, by a radix sort of the
// distinct readings: on the low half of the speed, the high half, and then the cell.
func (p *press) sortInto(shares []frame.Share, places *places) {
	const digit = packed.SpeedBits / 2
	records := p.distinct.records
	var low, high [1 << digit]uint32
	var cells [packed.BlockCells]uint32
	for _, r := range records {
		low[r.Fields%(1<<digit)]++
		high[r.Fields>>digit%(1<<digit)]++
		cells[r.Place()]++
	}
	startsOf(low[:])
	startsOf(high[:])
	startsOf(cells[:])

	n := len(records)
	byLow, bySpeed := slices.Grow(p.words[0][:0], n)[:n], slices.Grow(p.words[1][:0], n)[:n]
	p.words = [2][]uint64{byLow, bySpeed}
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

	speeds, x, y := extend(&p.speeds, n), extend(&p.x, n), extend(&p.y, n)
	for _, word := range bySpeed {
		at := &cells[word>>packed.PlaceShift]
		speeds[*at], x[*at], y[*at] = reading.Speed(word%(1<<packed.SpeedBits)), uint16(word>>packed.XShift), uint16(word>>packed.YShift)
		*at++
	}
	start := uint32(0)
	for place, end := range cells {
		if end > start {
			share := &shares[places[place].share]
			share.Speeds, share.X, share.Y = speeds[start:end], x[start:end], y[start:end]
		}
		start = end
	}
}

// startsOf replaces each count by the sum of those before it.
func startsOf(counts []uint32) {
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
