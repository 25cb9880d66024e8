package gateway

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/roads"
)

// A subscriber reads a window of a network as one event, which points to the whole Table. That is all that is done under the
// node's lock. The reader then makes an event for each segment by itself, a piece at a time and in the same memory.

// A Table is the answers of all segments for one window, as they stood when it was read. It is immutable.
type Table struct {
	Map       *Map
	pieces    []*table.Packed // nil for a gap
	unmatched *uint64         // nil if it is not known, or is withheld
}

// A Row holds the further fields of an event that is about one segment of a network. It is zero in any other event.
type Row struct {
	Map        *Map
	Segment    roads.Segment
	PastLimit  *reading.Speed // as in Place
	Lost       string         // in place of Segment: an id that the map lacks. The event is a gap.
	Left       int32          // in a stream: how many more rows the window has for this subscriber. Elsewhere it is NotInStream.
	CloseCalls uint64
	Unmatched  *uint64 // of the whole window
}

// NotInStream is the Left of a row that is shown by itself.
const NotInStream = -1

// Place returns what the event is about.
func (e *Event) Place() Place {
	if e.Row.Lost != "" {
		return Place{Query: e.Query, lost: e.Row.Lost}
	}
	return Place{Query: e.Query, Map: e.Row.Map, Segment: e.Row.Segment, PastLimit: e.Row.PastLimit}
}

// SetLost makes e the part of an event with a Table for a segment that the table's map lacks.
func (e *Event) SetLost(whole *Event, id string) {
	e.Query, e.Table, e.Step, e.Gap, e.GapFrom = whole.Query, nil, nil, cmp.Or(whole.Gap, NotOnMap), whole.firstEnd()
	e.Row = Row{Map: whole.Table.Map, Lost: id, Left: NotInStream}
	e.Answer.Reset(whole.Query.Key, whole.Answer.End)
}

// A RowReader reads single rows of tables. Rows that lie close together are read fastest.
type RowReader struct {
	packed *table.Packed
	piece  table.Piece
	sound  bool
	next   int // in the piece's columns: the likeliest row to be read next
	row    table.Row
}

// Read sets e to one segment's part of an event that has a Table. It reuses e's memory.
func (r *RowReader) Read(whole *Event, s roads.Segment, e *Event) {
	t, a := whole.Table, &e.Answer
	e.Query, e.Table, e.Step, e.Gap, e.GapFrom = whole.Query, nil, nil, whole.Gap, whole.GapFrom
	e.Row = Row{Map: t.Map, Segment: s, Left: NotInStream}
	if whole.Gap == "" {
		e.Gap, e.GapFrom = r.read(whole, s, e), whole.Answer.End
	}
	if e.Gap != "" {
		a.Reset(whole.Query.Key, whole.Answer.End)
	}
}

// read sets e's answer to a segment's row and returns "", or else returns the reason why the segment has a gap.
func (r *RowReader) read(whole *Event, s roads.Segment, e *Event) Reason {
	i, found := r.find(whole.Table.pieces[s>>table.PieceBits], int(s%table.PieceSegments))
	if !found {
		return Unanswered
	}
	r.row.Answer = e.Answer
	r.piece.Row(i, &r.row)
	e.Answer, e.Row.CloseCalls, e.Row.Unmatched = r.row.Answer, r.row.CloseCalls, whole.Table.unmatched
	switch a := &e.Answer; a.Status {
	case answer.Skipped:
		return ReasonFor(a.Shortage)
	case answer.OK:
		var room [1]reading.Speed
		thresholds := len(e.Place().Thresholds(&room))
		if len(a.Values) != len(e.Query.Quantiles) || len(a.Above) < thresholds {
			return Unanswered
		}
		a.Above = a.Above[:thresholds]
	}
	return ""
}

func (r *RowReader) find(packed *table.Packed, offset int) (i int, found bool) {
	if packed != r.packed {
		r.packed, r.sound, r.next = packed, packed != nil && packed.Unpack(&r.piece) == nil, 0
	}
	listed := r.piece.Listed
	switch {
	case !r.sound:
		return 0, false
	case r.next < len(listed) && int(listed[r.next]) == offset:
		r.next++
		return r.next - 1, true
	case (r.next == len(listed) || offset < int(listed[r.next])) && (r.next == 0 || int(listed[r.next-1]) < offset):
		return len(listed), r.piece.Covers.Has(offset)
	}
	r.next, _ = slices.BinarySearch(listed, uint16(offset))
	return r.find(packed, offset)
}

// A Within says how far a subscriber has come within the rows of a window, or of a gap over several.
type Within struct {
	Left    int32          // a row has been read if at least Left rows follow it; 0 if none has been read
	Through reading.Second // up to this window
	Version uint32         // a hash of the map's version
}

func versionHash(m *Map) uint32 { return uint32(xxhash.Sum64String(m.Version())) }

// An Expander turns a subscriber's events into the events that a client is sent: a network's table becomes one event for each chosen
// segment, after a gap for each that is named and not on the map. Other queries' events overtake the waiting rows, so a large table
// delays them by no more than one read.
type Expander struct {
	Choice Choice
	From   Offset // its Within says which rows the subscriber has had already
	Bulk   int    // unless 0, a table's rows are left for Take while at least Bulk of them remain

	// networks has those that each named segment is known to belong to. The queries on other networks give it no gaps.
	networks map[string][]string

	waiting []Event // in order
	chosen  map[*Query]chosenSegments
	done    int // rows of the first that waits
	reader  RowReader
}

type chosenSegments struct {
	of       *Map
	lost     []string // their rows come first
	segments []roads.Segment
}

func (c *chosenSegments) rows() int { return len(c.lost) + len(c.segments) }

// Waiting returns how many events have yet to be given out, in whole or in part.
func (x *Expander) Waiting() int { return len(x.waiting) }

// Expand takes the first n of some events, which a subscriber has just read, and returns how many of them are now to be sent.
// It must be called again, with or without new events, while any are Waiting.
func (x *Expander) Expand(events []Event, n int) (ready int) {
	for i := range events[:n] {
		e := &events[i]
		if e.Table != nil || len(x.waiting) > 0 && slices.ContainsFunc(x.waiting, func(w Event) bool { return w.Query.ID == e.Query.ID }) {
			x.waiting = append(x.waiting, *e)
			*e = Event{}
			continue
		}
		if ready < i {
			events[ready], *e = *e, events[ready]
		}
		ready++
	}
	for ready < len(events) && len(x.waiting) > 0 {
		whole := &x.waiting[0]
		if whole.Table == nil {
			events[ready], ready = *whole, ready+1
		} else if x.isBulk() {
			break
		} else if c := x.segmentsOf(whole); x.done < c.rows() {
			for ; ready < len(events) && x.done < c.rows(); x.done++ {
				e := &events[ready]
				if x.done < len(c.lost) {
					e.SetLost(whole, c.lost[x.done])
				} else {
					x.reader.Read(whole, c.segments[x.done-len(c.lost)], e)
				}
				e.Row.Left = int32(c.rows() - 1 - x.done)
				if x.isNew(e) {
					ready++
				}
			}
			if x.done < c.rows() {
				break
			}
		}
		x.waiting, x.done = slices.Delete(x.waiting, 0, 1), 0
	}
	return ready
}

// isBulk reports whether the event that is next has rows for Take.
func (x *Expander) isBulk() bool {
	if x.Bulk == 0 || len(x.waiting) == 0 || x.waiting[0].Table == nil {
		return false
	}
	c := x.segmentsOf(&x.waiting[0])
	return x.done >= len(c.lost) && c.rows()-x.done >= x.Bulk && (x.From.Within.Left == 0 || x.waiting[0].firstEnd() > x.From.Within.Through)
}

// Take removes up to most rows of a large table, if such a table is next, for a caller that reads
// the rows faster by itself. It also returns how many of the table's rows remain.
func (x *Expander) Take(most int) (whole Event, segments []roads.Segment, left int) {
	if !x.isBulk() {
		return whole, nil, 0
	}
	c := x.segmentsOf(&x.waiting[0])
	rest := c.segments[x.done-len(c.lost):]
	n := min(most, len(rest))
	x.done += n // The next Expand drops the table if that was all.
	return x.waiting[0], rest[:n], len(rest) - n
}

func (x *Expander) segmentsOf(whole *Event) chosenSegments {
	const mostRemembered = 256 // queries; there are fewer at any time
	c := x.chosen[whole.Query]
	if c.of != whole.Table.Map {
		if x.chosen == nil || len(x.chosen) >= mostRemembered {
			x.chosen = map[*Query]chosenSegments{}
		}
		c = chosenSegments{whole.Table.Map, x.lostOn(whole.Query.Network, whole.Table.Map), x.Choice.Among(whole.Query, whole.Table.Map)}
		x.chosen[whole.Query] = c
	}
	return c
}

// Learn notes which of the named segments a network has on one of its maps.
func (x *Expander) Learn(network string, m *Map) {
	for _, id := range x.Choice.IDs {
		if _, found := m.Find(id); found && !slices.Contains(x.networks[id], network) {
			if x.networks == nil {
				x.networks = map[string][]string{}
			}
			x.networks[id] = append(x.networks[id], network)
		}
	}
}

func (x *Expander) lostOn(network string, m *Map) []string {
	x.Learn(network, m)
	return slices.DeleteFunc(x.Choice.Lost(m.Map), func(id string) bool { return x.networks[id] != nil && !slices.Contains(x.networks[id], network) })
}

// isNew reports whether a row has a window that the subscriber has not had, and cuts the others from a gap.
func (x *Expander) isNew(e *Event) bool {
	read := x.From.Within
	if read.Left == 0 || e.Row.Left < read.Left || !e.Query.hasGeneration(x.From.Key) || e.firstEnd() > read.Through || versionHash(e.Row.Map) != read.Version {
		return true
	}
	e.GapFrom = endAfter(read.Through, e.firstEnd(), e.Query.Refresh)
	return e.GapFrom <= e.Answer.End
}

// firstEnd is the end of the first window that the event is about.
func (e *Event) firstEnd() reading.Second {
	if e.Gap != "" {
		return e.GapFrom
	}
	return e.Answer.End
}

// Offset returns the point just after the event, in a stream of its query alone.
func (e *Event) Offset() Offset {
	o := Offset{Position: e.Position()}
	if e.Row.Left > 0 {
		o.After, o.Within = e.firstEnd()-1, Within{e.Row.Left, e.Answer.End, versionHash(e.Row.Map)}
	}
	return o
}
