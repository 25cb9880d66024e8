package gateway

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Position says how far a stream has been read.
type Position struct {
	After reading.Second // the windows that end by then have been read
	// Unless Key is 0, queries with greater keys were not known yet, so After says nothing of them.
	Key uint64
}

// of returns the end by which the windows of the query with the given key have been read.
func (p Position) of(key uint64) reading.Second {
	if p.Key != 0 && key > p.Key {
		return 0
	}
	return p.After
}

// Position returns how far the event's own query has been read. It says nothing of a later query under the same id.
func (e *Event) Position() Position { return Position{After: e.Answer.End, Key: e.Query.Key} }

// A Offset is a place in a stream from which any gateway can go on without missing a window.
//
// A position moves on without the queries that have been deleted. A gateway that has not heard of a deletion
// would take that query up again after a hole, and it cannot tell which one it is. So it goes back to where
// the stream began, which costs only repeats, and none to a subscriber that gives each query's own place.
type Offset struct {
	Position
	// Position holds for views from this revision on, and Origin for older ones. With 0, Position holds for all.
	Revision int64
	Origin   Position
}

// positionFor returns where a gateway goes on whose view is at the given revision.
func (m Offset) positionFor(revision int64) Position {
	if revision < m.Revision {
		return m.Origin
	}
	return m.Position
}

// origin returns the position that holds for any view.
func (m Offset) origin() Position { return m.positionFor(0) }

// Append adds the mark's text, which is an event's id: its numbers with dashes between them, less any zeros at the end.
func (m Offset) Append(b []byte) []byte {
	b = strconv.AppendInt(b, m.After.Millis(), 10)
	rest := []uint64{m.Key, uint64(m.Revision), uint64(m.Origin.After.Millis()), m.Origin.Key}
	for len(rest) > 0 && rest[len(rest)-1] == 0 {
		rest = rest[:len(rest)-1]
	}
	for _, n := range rest {
		b = strconv.AppendUint(append(b, '-'), n, 10)
	}
	return b
}

// ParseOffset reads a mark's text.
func ParseOffset(text string) (Offset, error) {
	var n [5]uint64
	for i, field := range strings.SplitN(text, "-", len(n)) {
		var err error
		if n[i], err = strconv.ParseUint(field, 10, 62); err != nil {
			return Offset{}, fmt.Errorf("%q is not the id of an event", text)
		}
	}
	return Offset{
		Position: Position{After: reading.SecondOf(int64(n[0])), Key: n[1]},
		Revision: int64(n[2]),
		Origin:   Position{After: reading.SecondOf(int64(n[3])), Key: n[4]},
	}, nil
}
