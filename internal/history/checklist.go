package history

import (
	"context"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Checklist is the rows that some queries should have in some bins of arrival. After TickOff, only the rows that the store lacks remain.
type Checklist struct {
	length   reading.Second
	arrivals []reading.Second // ascending
	oldest   []reading.Second // for each bin of arrival, the oldest bin that has a row in it
	places   []int            // for each bin of arrival, the index of its first row; the last element is the number of rows
	absent   map[uint64]*Absent
}

// Absent are the rows of one query that have not been ticked off.
type Absent struct {
	list *Checklist
	bits []uint64 // by place
}

// NewChecklist returns a list without queries, given the bins of arrival in order.
func NewChecklist(c *city.City, arrivals []reading.Second) *Checklist {
	l := &Checklist{length: reading.Second(c.HistoryBinS), arrivals: arrivals, places: []int{0}, absent: map[uint64]*Absent{}}
	for i, arrival := range arrivals {
		l.oldest = append(l.oldest, c.Schedule.OldestBinTaken(arrival, l.length))
		l.places = append(l.places, l.places[i]+1+int((arrival-l.oldest[i])/l.length))
	}
	return l
}

// Expect adds a query, by its first key, and marks as absent all rows that it should have: those of the bins from firstBin up to
// end, with their additions.
func (l *Checklist) Expect(firstKey uint64, firstBin, end reading.Second) *Absent {
	a := &Absent{l, make([]uint64, (l.places[len(l.arrivals)]+63)/64)}
	for i, arrival := range l.arrivals {
		for start := max(firstBin, l.oldest[i]); start <= arrival && start < end; start += l.length {
			place := l.places[i] + int((start-l.oldest[i])/l.length)
			a.bits[place/64] |= 1 << (place % 64)
		}
	}
	l.absent[firstKey] = a
	return a
}

// Of returns the absent rows of a query, or nil if the list does not have it.
func (l *Checklist) Of(firstKey uint64) *Absent { return l.absent[firstKey] }

// TickOff takes off the list the rows that the cluster has recorded, and the rows that an import has replaced.
func (h *History) TickOff(ctx context.Context, l *Checklist) error {
	want := selection{least: math.MaxUint64, keysOnly: true, recorded: true}
	var last uint64
	for key := range l.absent {
		want.least, last = min(want.least, key), max(last, key)
	}
	want.beyond = last + 1
	first := 0
	for i, arrival := range l.arrivals {
		if len(l.absent) == 0 || i+1 < len(l.arrivals) && l.oldest[i+1] <= arrival+l.length {
			continue
		}
		want.from, want.to, want.arrivingFrom = l.oldest[first], arrival+l.length, l.arrivals[first]
		if err := h.scanDays(ctx, &want, l.tickOff); err != nil {
			return err
		}
		first = i + 1
	}
	return nil
}

// tickOff takes a stored row off the list. It also takes off the rows between that one and the next addition that it names, since no
// reader asks for them.
func (l *Checklist) tickOff(b *Bin) {
	a := l.absent[b.Generation]
	if a == nil {
		return
	}
	a.Take(b.Row())
	for arrival := b.Arrival() + l.length; arrival.Millis() < b.NextArrivalMS; arrival += l.length {
		a.Take(Row{b.Start(), arrival})
	}
}

// Take takes a row off, and reports whether it was absent.
func (a *Absent) Take(r Row) bool {
	l := a.list
	i, listed := slices.BinarySearch(l.arrivals, r.Arrival)
	if !listed || r.Start < l.oldest[i] || r.Start > r.Arrival {
		return false
	}
	place := l.places[i] + int((r.Start-l.oldest[i])/l.length)
	was := a.bits[place/64]
	a.bits[place/64] &^= 1 << (place % 64)
	return a.bits[place/64] != was
}

// Clear takes all rows off.
func (a *Absent) Clear() { clear(a.bits) }

// Count returns the number of rows.
func (a *Absent) Count() (n int) {
	for _, word := range a.bits {
		n += bits.OnesCount64(word)
	}
	return n
}

// Rows yields the rows in order of arrival.
func (a *Absent) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		l, i := a.list, 0
		for n, word := range a.bits {
			for ; word != 0; word &= word - 1 {
				place := 64*n + bits.TrailingZeros64(word)
				for place >= l.places[i+1] {
					i++
				}
				if !yield(Row{l.oldest[i] + reading.Second(place-l.places[i])*l.length, l.arrivals[i]}) {
					return
				}
			}
		}
	}
}
