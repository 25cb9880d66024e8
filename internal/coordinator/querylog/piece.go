package querylog

import (
	"sort"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/querypack"
)

// A piece ends with the first commit that takes it over either limit. Skipped entries count too.
const (
	pieceEntries = 4096
	pieceBytes   = 1 << 20
)

// A Selection is the entries that a node needs in order to have the queries as of some revision.
type Selection struct {
	AsOf int64 // the revision whose queries the node is to have; at least WholeFrom
	// Began says that the node has no query that was deleted up to this revision, and so needs no earlier tombstone. It is at
	// least the horizon.
	Began int64
	// Area chooses the queries whose bounding boxes overlap it. They then come without text. With nil, all come whole.
	Area *grid.Box
}

// has reports whether an entry is selected. Tombstones are selected whatever their area, since the query that the node has may be
// an earlier one with that id, in another place.
func (sel *Selection) has(e *entry) bool {
	if e.tombstone {
		return e.revision > sel.Began
	}
	return (sel.Area == nil || overlap(sel.Area, &e.box)) && (e.died == 0 || e.died > sel.AsOf)
}

// overlap is Box.Overlaps with one branch in place of four. Each of those would be hard to predict, and every query is tested for
// every merger.
func overlap(a, b *grid.Box) bool {
	return (int64(a.Max.X)-int64(b.Min.X))|(int64(b.Max.X)-int64(a.Min.X))|(int64(a.Max.Y)-int64(b.Min.Y))|(int64(b.Max.Y)-int64(a.Min.Y)) >= 0
}

// WholeFrom returns the oldest revision as of which the queries can still be listed. Compaction has removed entries that counted
// before then.
func (l *Log) WholeFrom() int64 { return l.wholeFrom }

// Piece returns the selected entries of the next few commits after a revision, and the revision through which it has looked.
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
		found := false
		for i := range s.entries {
			if e := &s.entries[i]; after < e.revision && e.revision <= through && sel.has(e) {
				records, found, bytes = append(records, s.record(i)), true, bytes+len(s.record(i))
			} else if sel.Area == nil {
				records = append(records, nil)
			}
		}
		if sel.Area == nil { // The text cannot be divided, so each segment makes a page.
			if found {
				pages, bytes = append(pages, querypack.Join(records, s.text())), bytes+len(s.text())
			}
			records = records[:0]
		}
		entries += len(s.entries)
		if entries >= pieceEntries || bytes >= pieceBytes {
			through = min(through, s.entries[len(s.entries)-1].revision)
		}
	}
	if len(records) > 0 {
		pages = append(pages, querypack.Join(records, nil))
	}
	return pages, through
}
