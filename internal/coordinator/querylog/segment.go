package querylog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	// Prefix begins the key of every segment's row.
	Prefix = "queries/"
	// segmentBytes bounds the control.Size of a segment's entries, unless it has only one. Looking one up unpacks them all.
	segmentBytes = 256 << 10
)

// A segment is some consecutive entries of the log. Once it is made, only its record of which entries are dead changes.
type segment struct {
	// A new segment has a single number. One that compaction has made covers the numbers of all the segments that it replaces.
	first, through uint64

	page    querypack.Page
	offsets []uint32
	entries []entry

	liveBytes, deadBytes int
	firstDeath           int64 // the earliest revision at which one of its queries was deleted or replaced, or 0

	summaries []summary // one for each entry, kept only until the segment is in the index
}

// An entry is what the log keeps unpacked about one change of a query.
type entry struct {
	revision  int64
	died      int64 // the revision from which it is not needed, or 0
	box       grid.Box
	size      uint32 // by control.Size
	tombstone bool
}

// A summary is what the index needs of an entry.
type summary struct {
	id, owner                string
	size, kept, cost         int
	once, confirmed, deleted bool
	onNetwork                bool
	dates                    Dates
}

func summarize(q *view.Query, size int) summary {
	if view.IsDeletedRow(q.ID) { // A deleted row has no owner and no cost, so that its owner can spend that again at once.
		return summary{id: q.ID, size: size, kept: q.Kept, confirmed: true, deleted: true, onNetwork: q.Network != ""}
	}
	return summary{id: q.ID, owner: q.Owner, size: size, kept: q.Kept, cost: q.Cost, once: q.Once, confirmed: q.Confirmed, onNetwork: q.Network != "", dates: Dates{q.Created, q.Patience, q.FirstEnd}}
}

// A place is where an entry is.
type place struct {
	segment *segment
	index   int
}

func (p place) entry() *entry     { return &p.segment.entries[p.index] }
func (p place) peek() *view.Query { return must(p.segment.record(p.index).Read()) }

func (s *segment) record(i int) querypack.Record {
	return querypack.Record(s.page[s.offsets[i]:s.offsets[i+1]])
}

func (s *segment) text() []byte { return s.page[s.offsets[len(s.entries)]:] }

func (s *segment) add(q *view.Query, revision int64, size uint32) {
	s.entries = append(s.entries, entry{revision: revision, box: area.Bounds(q.Area), size: size, tombstone: q.IsTombstone()})
	s.summaries = append(s.summaries, summarize(q, int(size)))
	s.liveBytes += int(size)
}

func (s *segment) kill(e *entry, revision int64) {
	e.died = revision
	s.liveBytes, s.deadBytes = s.liveBytes-int(e.size), s.deadBytes+int(e.size)
	if !e.tombstone {
		s.firstDeath = cmp.Or(s.firstDeath, revision)
	}
}

// A Change is an entry that is not packed.
type Change struct {
	Revision int64
	Query    *view.Query
}

func newSegment(first, through uint64, entries int) *segment {
	return &segment{first: first, through: through, entries: make([]entry, 0, entries), summaries: make([]summary, 0, entries)}
}

func pack(first, through uint64, changes []Change) *segment {
	s, queries := newSegment(first, through, len(changes)), make([]*view.Query, len(changes))
	for i, c := range changes {
		queries[i] = c.Query
		s.add(c.Query, c.Revision, uint32(control.Size(c.Query)))
	}
	s.page = querypack.Pack(queries)
	s.offsets = must(s.page.Split())
	return s
}

// packAfter packs changes into as many segments as they need, numbered after the existing segments in others.
func packAfter(others []*segment, changes []Change) (segments []*segment) {
	var number uint64
	if len(others) > 0 {
		number = others[len(others)-1].through + 1
	}
	for ; len(changes) > 0; number++ {
		n := 1
		for size := control.Size(changes[0].Query); n < len(changes); n++ {
			size += control.Size(changes[n].Query)
			if size > segmentBytes && changes[n].Query.ID != changes[n-1].Query.ID {
				break
			}
		}
		segments, changes = append(segments, pack(number, number, changes[:n])), changes[n:]
	}
	return segments
}

// A header comes before the page in a segment's row.
type header struct {
	Through   uint64
	Revisions []int64
	Sizes     []uint32
}

func (s *segment) key() string { return fmt.Sprintf("%s%016x", Prefix, s.first) }

func (s *segment) row() etcd.Row {
	h := header{Through: s.through}
	for i := range s.entries {
		h.Revisions, h.Sizes = append(h.Revisions, s.entries[i].revision), append(h.Sizes, s.entries[i].size)
	}
	return etcd.Row{Key: s.key(), Value: slices.Concat(must(cbor.Marshal(h)), s.page)}
}

// readSegment decodes a segment's row, and keeps the row's bytes.
func readSegment(row etcd.Row) (*segment, error) {
	var h header
	first, keyErr := strconv.ParseUint(strings.TrimPrefix(row.Key, Prefix), 16, 64)
	page, headerErr := cbor.UnmarshalFirst(row.Value, &h)
	offsets, pageErr := querypack.Page(page).Split()
	if err := cmp.Or(keyErr, headerErr, pageErr); err != nil {
		return nil, err
	}
	n := len(offsets) - 1
	if n == 0 || len(h.Revisions) != n || len(h.Sizes) != n {
		return nil, errors.New("its header does not match its queries")
	}
	s := newSegment(first, h.Through, n)
	s.page, s.offsets = page, offsets
	for i := range n {
		q, err := s.record(i).Read()
		if err != nil {
			return nil, err
		}
		s.add(q, h.Revisions[i], h.Sizes[i])
	}
	return s, nil
}
