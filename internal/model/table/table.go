package table

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
)

// A Source is the territory that made a piece.
type Source struct {
	Layout                 int64
	Territory, Territories int // its place in the layout, and how many that has
}

// A Part is a piece as one territory has made it.
type Part struct {
	Source
	*Packed
	// Unmatched is how many of the window's readings in the territory's own cells pass the query's filter and fit no segment.
	// Only the first piece has it, and only if all of those cells are complete.
	Unmatched *uint64 `cbor:",omitempty"`
}

// A Table collects the parts of one window, from both mergers of each territory of any layout. Of each segment it keeps the
// first complete row, and until then the row that covers most. A piece that it has given out never changes.
type Table struct {
	Window
	pieces        []*Packed
	settled       [][]Source // by piece: the sources whose rows are all complete, and have been added
	rows, lacking int
	size          int
	unmatched     map[Source]uint64
}

// New returns a table that has no rows yet.
func New(w Window) *Table {
	return &Table{Window: w, pieces: make([]*Packed, Pieces(w.Segments)), settled: make([][]Source, Pieces(w.Segments)), unmatched: map[Source]uint64{}}
}

// Add takes a part, which may be a repeat. It decodes nothing unless two parts must be merged.
func (t *Table) Add(p *Part) error {
	if p.Packed == nil || p.Window != t.Window || !p.valid() {
		return errors.New("the piece is not of this table")
	}
	if p.Unmatched != nil {
		t.unmatched[p.Source] = *p.Unmatched
	}
	old, merged := t.pieces[p.Index], p.Packed
	if old != nil && (old.settles() || slices.Contains(t.settled[p.Index], p.Source)) {
		return nil
	}
	if old != nil {
		var err error
		if merged, err = merge(old, p.Packed); err != nil {
			return err
		}
		t.rows, t.lacking, t.size = t.rows-old.Rows, t.lacking-old.Lacking, t.size-old.Size()
	}
	t.pieces[p.Index] = merged
	t.rows, t.lacking, t.size = t.rows+merged.Rows, t.lacking+merged.Lacking, t.size+merged.Size()
	if p.Lacking == 0 && !merged.settles() {
		t.settled[p.Index] = append(t.settled[p.Index], p.Source)
	}
	return nil
}

// settles reports whether the piece has a complete row for each of its segments.
func (p *Packed) settles() bool { return p.Rows == p.Span() && p.Lacking == 0 }

// merge returns a piece that has the better row of two pieces for each segment, and the first piece's row if they are equally good.
func merge(first, second *Packed) (*Packed, error) {
	var a, b, merged Piece
	if err := errors.Join(first.Unpack(&a), second.Unpack(&b)); err != nil {
		return nil, err
	}
	var places [PieceSegments]struct{ a, b int32 } // in the columns, plus 1
	for offset, i := range a.All {
		places[offset].a = int32(i + 1)
	}
	for offset, i := range b.All {
		places[offset].b = int32(i + 1)
	}
	merged.Reset(a.Header, NoSegments(), len(a.Speed), len(a.Above))
	var row, rest Row
	a.Row(len(a.Listed), &rest)
	b.Row(len(b.Listed), &row)
	sameRest, covered := row.equal(&rest), 0
	for offset, place := range places[:a.Span()] {
		from, i := &a, int(place.a-1)
		if j := int(place.b - 1); j >= 0 && (i < 0 || a.worth(i) < b.worth(j)) {
			from, i = &b, j
		}
		if i < 0 {
			continue
		}
		merged.Covers.Add(offset)
		covered++
		if i < len(from.Listed) || from == &b && !sameRest {
			from.Row(i, &row)
			merged.Append(offset, &row)
		}
	}
	if covered == a.Span() {
		merged.Covers = nil
	}
	merged.Finish(&rest)
	return merged.Pack(), nil
}

// worth ranks the row at an index in the columns, for merge: a complete row is best, then incomplete ones by what they cover, and a skipped
// row last.
func (p *Piece) worth(i int) float64 {
	switch p.Status[i] {
	case answer.Skipped:
		return -1
	case answer.Incomplete:
		return p.Covered[i]
	}
	return 1
}

func (r *Row) equal(other *Row) bool {
	return r.CloseCalls == other.CloseCalls && slices.Equal(r.Append(nil), other.Append(nil))
}

// Whole reports whether each segment has a row.
func (t *Table) Whole() bool { return t.rows == t.Segments && t.pieces[0] != nil }

// Complete reports whether each segment has a complete row, so that no other part can change any.
func (t *Table) Complete() bool { return t.Whole() && t.lacking == 0 }

// Rows returns how many segments have a row, and how many of the rows are not complete.
func (t *Table) Rows() (rows, lacking int) { return t.rows, t.lacking }

// Pieces returns the pieces by their index, with nil where nothing has come. The caller must not change them.
func (t *Table) Pieces() []*Packed { return t.pieces }

// Size is about the memory that it takes.
func (t *Table) Size() int { return t.size + 32*len(t.pieces) }

// Unmatched returns how many of the window's readings pass the query's filter and fit no segment, if each territory of some layout has said.
// The query's least count has not been applied to it.
func (t *Table) Unmatched() (readings uint64, known bool) {
	type sum struct {
		readings    uint64
		territories int
	}
	sums := map[int64]sum{}
	for source, n := range t.unmatched {
		s := sum{sums[source.Layout].readings + n, sums[source.Layout].territories + 1}
		if s.territories == source.Territories {
			return s.readings, true
		}
		sums[source.Layout] = s
	}
	return 0, false
}
