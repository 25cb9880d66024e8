package querylog

import (
	"sort"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/querypack"
)

// A piece ends with the first commit that takes it over either of these. Entries that are passed over count too.
const (
	pieceEntries = 4096
	pieceBytes   = 1 << 20
)

// A Selection is the entries that a node needs in order to have the queries as of some revision.
type Selection struct {
	AsOf  int64 // at least WholeFrom
	Began int64 // it has no query that was deleted up to this revision, which is at least the horizon
	// Wants chooses queries by their bounding boxes. They then come without text. With nil, all come whole.
	Wants func(grid.Box) bool
}

// Every tombstone is needed, since an id may be used again in a place that the node does not want.
func (sel *Selection) has(e *entry) bool {
	if e.tombstone {
		return e.revision > sel.Began
	}
	return (e.died == 0 || e.died > sel.AsOf) && (sel.Wants == nil || sel.Wants(e.box))
}

// WholeFrom is the oldest revision of this term as of which the queries are still known.
func (l *Log) WholeFrom() int64 { return l.wholeFrom }

// Piece returns the selected entries of the next few commits after a revision, and the revision up to which that is all.
func (l *Log) Piece(sel Selection, after int64) (pages []querypack.Page, through int64) {
	first := sort.Search(len(l.segments), func(i int) bool {
		entries := l.segments[i].entries
		return entries[len(entries)-1].revision > after
	})
	var records []querypack.Record
	entries, bytes, through := 0, 0, sel.AsOf
	for _, s := range l.segments[first:] {
		if s.entries[0].revision > through {
			break
		}
		var text []byte
		found := false
		records = records[:0]
		for i := range s.entries {
			if e := &s.entries[i]; after < e.revision && e.revision <= through && sel.has(e) {
				records, found = append(records, s.record(i)), true
			} else if sel.Wants == nil {
				records = append(records, nil)
			}
		}
		if sel.Wants == nil {
			text = s.text()
		}
		if found {
			pages = append(pages, querypack.Join(records, text))
			bytes += len(pages[len(pages)-1])
		}
		if entries += len(s.entries); entries >= pieceEntries || bytes >= pieceBytes {
			through = min(through, s.entries[len(s.entries)-1].revision)
		}
	}
	return pages, through
}
