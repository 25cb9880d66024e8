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
	// Unless Made is 0, queries that were made after that second were not known yet either. That matters only in a new cluster which was
	// founded as its city's first, since its keys begin again and may be smaller than Key.
	Made reading.Second
}

// ofQueryMade returns the position as it holds for a query that was made at some time: the zero Position if the query is newer than Made.
func (p Position) ofQueryMade(millis int64) Position {
	if p.Made != 0 && reading.SecondOf(millis) > p.Made {
		return Position{}
	}
	return p
}

// of returns the end by which the windows of the query with the given key have been read.
func (p Position) of(key uint64) reading.Second {
	if p.Key != 0 && key > p.Key {
		return 0
	}
	return p.After
}

// Position returns how far the event's own query has been read. It says nothing of a later query under the same id.
func (e *Event) Position() Position {
	return Position{After: e.Answer.End, Key: e.Query.Key, Made: reading.SecondOf(e.Query.Created)}
}

// An Offset is a point in a stream from which any gateway can resume without missing a window.
//
// Position advances without regard to queries that have been deleted. A gateway that does not yet know of a deletion would resume that
// query with windows missing, and it cannot tell which query it is. So a gateway whose view is older than Revision goes back to Origin,
// where the stream began. That only causes repeats, and none for a subscriber that gives a position for each query.
//
// In an offset, a window counts as ending later by its query's delay. A query that waits for an hour would otherwise take all others back
// an hour.
type Offset struct {
	Position
	// Position holds for views from this revision on, and Origin for older ones. With 0, Position holds for all.
	Revision int64
	Origin   Position

	Within Within // only in a stream of one query, on a network
}

// OfOneQuery reports whether the offset is only an event's Position, so that its key is that event's generation.
func (o Offset) OfOneQuery() bool {
	return o.Key != 0 && o == Offset{Position: o.Position, Within: o.Within}
}

// positionFor returns where a gateway resumes if its view is at the given revision.
func (o Offset) positionFor(revision int64) Position {
	if revision < o.Revision {
		return o.Origin
	}
	return o.Position
}

// origin returns the position that holds for any view.
func (o Offset) origin() Position { return o.positionFor(0) }

// Append adds the offset as text, which is an event's id: its numbers with dashes between them, without trailing zeros.
func (o Offset) Append(b []byte) []byte {
	b = strconv.AppendInt(b, o.After.Millis(), 10)
	rest := []uint64{
		o.Key, uint64(o.Revision), uint64(o.Origin.After.Millis()), o.Origin.Key, uint64(o.Made), uint64(o.Origin.Made),
		uint64(o.Within.Left), uint64(o.Within.Through), uint64(o.Within.Version),
	}
	for len(rest) > 0 && rest[len(rest)-1] == 0 {
		rest = rest[:len(rest)-1]
	}
	for _, n := range rest {
		b = strconv.AppendUint(append(b, '-'), n, 10)
	}
	return b
}

// ParseOffset reads the text that Append writes.
func ParseOffset(text string) (Offset, error) {
	var n [10]uint64
	for i, field := range strings.SplitN(text, "-", len(n)) {
		var err error
		if n[i], err = strconv.ParseUint(field, 10, 62); err != nil {
			return Offset{}, fmt.Errorf("%q is not the id of an event", text)
		}
	}
	return Offset{
		Position: Position{After: reading.SecondOf(int64(n[0])), Key: n[1], Made: reading.Second(n[5])},
		Revision: int64(n[2]),
		Origin:   Position{After: reading.SecondOf(int64(n[3])), Key: n[4], Made: reading.Second(n[6])},
		Within:   Within{int32(n[7]), reading.Second(n[8]), uint32(n[9])},
	}, nil
}
