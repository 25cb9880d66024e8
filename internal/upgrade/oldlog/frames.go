package oldlog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/saved"
)

// This file makes the frames of the seconds that a ledger seals while its log is replayed.

// salt need not be secret, since no sender can add to an old log.
const salt = 0x6f6c646c6f67

// retained returns the oldest second within the retention. An older second gets a frame only if it has readings.
func (l *ledger) retained() reading.Second { return l.sealed - reading.Second(l.city.RetentionS) }

// seal seals the seconds up to through, and passes their frames to l.framed. It makes none of seconds whose readings the snapshot lacks.
func (l *ledger) seal(through reading.Second) {
	first := max(l.sealed+1, l.known)
	l.sealed = max(l.sealed, through)
	if l.framed == nil {
		return
	}
	if first < l.retained() {
		for _, second := range slices.Sorted(maps.Keys(l.saved)) {
			if first <= second && second < l.retained() {
				l.framed(l.frame(second))
			}
		}
	}
	for second := max(first, l.retained()); second <= through; second++ {
		l.framed(l.frame(second))
	}
	l.notes.Forget(l.sealed)
}

func (l *ledger) frame(second reading.Second) []byte {
	f := frame.Frame{Group: l.self.Group, Second: second}
	cells := slices.AppendSeq(slices.Clone(l.home), maps.Keys(l.transfers))
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		if slots := l.owned(cell, second); slots != 0 {
			f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: slots})
		}
		for _, t := range l.lent(cell, second) {
			f.Transfers = append(f.Transfers, frame.Transfer{Cell: cell, Slots: t.Slots, To: t.To})
		}
	}
	builder := saved.NewBuilder()
	defer builder.Release()
	builder.Fill(f.Shares, l.saved[second], &l.city.Grid, salt)
	f.Unobserved = l.format1 && isEmpty(&f)
	l.notes.Fill(&f)
	return f.Encode()
}

// declareEmpty makes a further frame for each sealed second in which the group has gained slots. Nobody saved anything in the gained slots.
func (l *ledger) declareEmpty(gained []transfer) {
	slices.SortStableFunc(gained, func(a, b transfer) int { return cmp.Compare(a.Cell, b.Cell) })
	first := ownership.Forever
	for _, t := range gained {
		first = min(first, t.From)
	}
	for second := max(first, l.retained()); second <= l.sealed && l.framed != nil; second++ {
		f := frame.Frame{Group: l.self.Group, Second: second, Observation: frame.Observation{Unobserved: true}}
		for _, t := range gained {
			if !t.covers(second) {
				continue
			}
			if last := len(f.Shares) - 1; last >= 0 && f.Shares[last].Cell == t.Cell {
				f.Shares[last].Slots |= t.Slots
			} else {
				f.Shares = append(f.Shares, frame.Share{Cell: t.Cell, Slots: t.Slots})
			}
		}
		if len(f.Shares) > 0 {
			l.framed(f.Encode())
		}
	}
}

// A closing is the entry by which a stopped log sealed the seconds until its successor had the cells.
type closing struct {
	Unobserved, Until reading.Second
	Begin             bool
}

func (l *ledger) close(c closing) {
	if l.end == ownership.Forever {
		return
	}
	for _, p := range l.peers {
		if !p.Former {
			l.returnAtEnd(p)
		}
	}
	l.noteUnobserved(unobserved{From: min(c.Unobserved, l.end), Through: c.Until - 1})
	l.seal(c.Until - 1)
	if c.Begin {
		l.begin(l.self.First)
	}
	l.closed = true
}

// finish seals the seconds before the handover as unobserved, once all the entries of a settled log are applied.
//
// Slots that the group has lent stay lent until the handover, since the borrower's log may go further than this one. Slots that it has
// borrowed end with its last reading, since the home's first epoch may begin before this group's. Where the home shows a loan and the
// borrower's frame does not, mergers count the slots as empty.
func (l *ledger) finish(handover reading.Second) {
	for cell := range l.transfers {
		if !l.isHome(cell) {
			l.endBorrowed(cell, l.firstUnused())
		}
	}
	l.noteUnobserved(unobserved{From: l.sealed + 1, Through: handover - 1})
	l.seal(handover - 1)
}
