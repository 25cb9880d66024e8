package sketch

import (
	"encoding/binary"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Aged is a list of panes of delayed readings, each with the age of its readings on arrival. An age may occur more than once.
//
// Each pane follows a varint of its age and one of its size. Bytes are only ever appended, so the panes that it yields need not be copies.
type Aged []byte

// Append adds a copy of a pane, unless that is empty.
func (a Aged) Append(age reading.Second, p Pane) Aged {
	if p.Size() == 0 {
		return a
	}
	if age|reading.Second(p.Size()) < 0x80 && age >= 0 {
		return append(append(slices.Grow(a, 2+p.Size()), byte(age), byte(p.Size())), p.data...)
	}
	a = slices.Grow(a, 2*binary.MaxVarintLen16+p.Size())
	return append(binary.AppendUvarint(binary.AppendUvarint(a, uint64(age)), uint64(p.Size())), p.data...)
}

// Readings are the readings from which one pane is made.
type Readings struct {
	Moving   []reading.Speed // in any order
	Stopped  int
	Unjudged reading.Unjudged
	Cohorts  *reading.Cohorts // nil for none
}

// AppendReadings appends a pane of some readings. There must be at least one reading, if only an unjudged one, and the builder must be
// empty.
func (a Aged) AppendReadings(age reading.Second, b *Builder, r Readings, epsilon float64, weight reading.Weight) Aged {
	count := len(r.Moving) + r.Stopped
	if count == 0 || count > leastListed {
		b.AddMoving(r.Moving)
		b.AddStopped(r.Stopped)
		return a.Append(age, b.ListOrRound(epsilon, weight).With(r.Unjudged, r.Cohorts))
	}
	// Most are a few readings, for which no pane is allocated.
	prefix, flags := b.prefix[:0], byte(isListed)
	if r.Cohorts != nil || r.Unjudged != (reading.Unjudged{}) {
		prefix = appendPrefix(prefix, r.Unjudged, r.Cohorts)
	}
	if weight == reading.ByDistance {
		flags = listedByDistance
	}
	a = binary.AppendUvarint(binary.AppendUvarint(a, uint64(age)), uint64(len(prefix)+3+2*len(r.Moving)))
	return append(append(append(a, prefix...), byte(count), flags, byte(len(r.Moving))), textOf(r.Moving)...)
}

// ListOrRound returns the pane of all that was added: a listing if there are few readings, and otherwise a rounded one.
func (b *Builder) ListOrRound(epsilon float64, weight reading.Weight) Pane {
	if p, listed := b.List(MostListed(epsilon), weight); listed {
		return p
	}
	if weight == reading.ByDistance {
		return b.PaneByDistance(epsilon)
	}
	return b.Pane(epsilon)
}

// All yields each pane with its age. The list must be well formed.
func (a Aged) All(yield func(reading.Second, Pane) bool) {
	for len(a) > 0 {
		age, p, rest := a.first()
		if !yield(age, paneAt(p)) {
			return
		}
		a = rest
	}
}

// first returns the list's first pane with its age, and the rest of the list. The pane is nil if the list is cut short.
func (a Aged) first() (age reading.Second, pane []byte, rest Aged) {
	if len(a) > 2 && a[0]|a[1] < 0x80 && 2+int(a[1]) <= len(a) {
		return reading.Second(a[0]), a[2 : 2+a[1]], a[2+a[1]:]
	}
	v, n := binary.Uvarint(a)
	size, m := binary.Uvarint(a[max(n, 0):])
	if n <= 0 || m <= 0 || v >= 1<<32 || size > uint64(len(a)-n-m) {
		return 0, nil, nil
	}
	return reading.Second(v), a[n+m:][:size], a[n+m:][size:]
}

// Within reports whether a list from elsewhere is well formed, and all its panes suit a query with this bound.
func (a Aged) Within(epsilon float64) bool {
	for len(a) > 0 {
		_, encoded, rest := a.first()
		p, after, err := BorrowPane(encoded)
		if err != nil || len(after) > 0 || p.Size() == 0 || !p.Within(epsilon) {
			return false
		}
		a = rest
	}
	return true
}
