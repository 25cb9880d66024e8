package ledger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/saved"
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
	}
	l.speculative = nil
	l.notes.Forget(l.sealed)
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
	f := frame.Frame{Group: l.Self.Group, Second: second}
	for _, h := range l.holdings.all {
		if slots := l.owned(h, second); slots != 0 {
			f.Shares = append(f.Shares, frame.Share{Cell: h.cell, Slots: slots})
		}
		for _, t := range h.transfers {
			if h.home && t.Covers(second) {
				f.Transfers = append(f.Transfers, frame.Transfer{Cell: h.cell, Slots: t.Slots, To: t.To})
			}
		}
	}
	builder := saved.NewBuilder()
	defer builder.Release()
	builder.Fill(f.Shares, l.saved[second].inMemory(), &l.City.Grid, l.Salt)
	l.notes.Fill(&f)
	return f.Encode()
}
