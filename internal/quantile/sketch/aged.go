package sketch

import (
	"encoding/binary"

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
	return append(binary.AppendUvarint(binary.AppendUvarint(a, uint64(age)), uint64(p.Size())), p.data...)
}

// AppendSpeeds adds a pane of some stopped readings and some moving ones, which are in any order. The builder must be empty.
func (a Aged) AppendSpeeds(age reading.Second, b *Builder, moving []reading.Speed, stopped int, epsilon float64, weight reading.Weight) Aged {
	if count := len(moving) + stopped; 0 < count && 3+2*count < 0x80 { // as most are, and then no pane has to be allocated
		flags := byte(isListed)
		if weight == reading.ByDistance {
			flags = listedByDistance
		}
		a = append(binary.AppendUvarint(a, uint64(age)), byte(3+2*len(moving)), byte(count), flags, byte(len(moving)))
		return append(a, textOf(moving)...)
	}
	b.AddMoving(moving)
	b.AddStopped(stopped)
	return a.Append(age, b.ListOrRound(epsilon, weight))
}

// AppendPrefix adds a pane without readings that has some unjudged ones and some cohorts, which may be nil, unless both are empty.
func (a Aged) AppendPrefix(age reading.Second, unjudged reading.Unjudged, cohorts *reading.Cohorts) Aged {
	if unjudged == (reading.Unjudged{}) && cohorts == nil {
		return a
	}
	var room [mostPrefix + 1]byte
	prefix := appendPrefix(room[:0], unjudged, cohorts)
	if len(prefix) == 0 {
		return a
	}
	a = binary.AppendUvarint(binary.AppendUvarint(a, uint64(age)), uint64(len(prefix)+1))
	return Pane{}.Append(append(a, prefix...))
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

// first returns no pane if the list is cut short.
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
