// Package querylog is the queries as the coordinators store them: a log of changes, in packed segments.
//
// An entry of the log is a query, or the tombstone of one, with the revision that wrote it. The last entry with an id counts. A
// commit appends segments, each of which is one row of the store and has up to some hundred entries. The leader keeps them
// packed, with an index. So a new leader reads only thousands of rows for a million queries, and sends a node the changes since
// any revision by copying bytes (piece.go).
//
// A commit may be cut short after any row, and the log is whole after each. Later commits compact the log (clean.go).
//
// # Words
//
//   - An entry is dead once it is no longer needed: a query that was replaced or deleted, or a tombstone that the horizon has
//     passed.
//   - The horizon is the revision up to which tombstones may be gone. A node whose view is older needs all the queries anew.
//   - A deleted row is an entry, under a special id, for a deleted query whose last bins history has yet to store.
//   - A query's text is its Name and Request, which only gateways need.
package querylog

import (
	"iter"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A Log is the committed queries.
type Log struct {
	segments []*segment // in order
	newest   map[string]place
	last     int64 // the revision of the newest entry

	usage       Usage
	costs       map[string]int // the total cost of each owner's queries
	once        map[string]Dates
	unconfirmed map[string]Dates
	onNetworks  []string // the ids of the queries on networks, and of their deleted rows

	horizon    int64 // the tombstones up to this revision are dead
	tombstones int   // how many tombstones are not dead
	purging    int64 // the revision to which the horizon moves once the compaction for that is done
	wholeFrom  int64 // the log has every entry that counted at this revision or a later one

	leftOver leftOver

	// The segment that was last unpacked. Requests tend to name queries in the order in which they were made.
	unpacked *segment
	queries  []*view.Query
}

// Usage is what some queries take, deleted rows included.
type Usage struct {
	Queries int
	Deleted int // how many of Queries are deleted rows
	Bytes   int // by control.Size
	Kept    int // bytes at each gateway
}

func (u *Usage) add(s summary, times int) {
	u.Queries, u.Bytes, u.Kept = u.Queries+times, u.Bytes+times*s.size, u.Kept+times*s.kept
	if s.deleted {
		u.Deleted += times
	}
}

// Len is the number of queries that are not deleted.
func (l *Log) Len() int { return l.usage.Queries - l.usage.Deleted }

// Usage returns what the queries take.
func (l *Log) Usage() Usage { return l.usage }

// LastChange returns the revision at which a query was last made or deleted, or 0.
func (l *Log) LastChange() int64 { return max(l.last, l.horizon) }

// MayHaveChanged reports whether a query has changed since a revision, or its tombstone may have been removed since.
func (l *Log) MayHaveChanged(id string, revision int64) bool {
	if p, exists := l.find(id); exists {
		return p.entry().revision > revision
	}
	p, known := l.newest[id]
	return l.horizon > revision || known && p.entry().revision > revision
}

// Dates are the fields of a query that say when it expires, or must be dated again.
type Dates struct {
	Created, Patience int64
	FirstEnd          reading.Second
}

// Once yields the one-off queries, by id.
func (l *Log) Once() iter.Seq2[string, Dates] { return maps.All(l.once) }

// Unconfirmed yields the standing queries whose dates are not Confirmed.
func (l *Log) Unconfirmed() iter.Seq2[string, Dates] { return maps.All(l.unconfirmed) }

func (l *Log) find(id string) (_ place, exists bool) {
	p, known := l.newest[id]
	return p, known && !p.entry().tombstone
}

// Peek returns a query without its Name and Request, or nil.
func (l *Log) Peek(id string) *view.Query {
	if p, exists := l.find(id); exists {
		return p.peek()
	}
	return nil
}

// Get returns a query, which must not be changed, or nil.
func (l *Log) Get(id string) *view.Query {
	p, exists := l.find(id)
	if !exists {
		return nil
	}
	if l.unpacked != p.segment {
		l.unpacked, l.queries = p.segment, must(p.segment.page.Unpack())
	}
	return l.queries[p.index]
}

// append adds a segment to the log and its index.
func (l *Log) append(s *segment) {
	l.segments = append(l.segments, s)
	for i, q := range s.summaries {
		p, e := place{s, i}, &s.entries[i]
		if old, exists := l.find(q.id); exists {
			l.count(summarize(old.peek(), int(old.entry().size)), -1)
			old.segment.kill(old.entry(), e.revision)
		}
		l.newest[q.id], l.last = p, e.revision
		if !e.tombstone {
			l.count(q, 1)
		} else {
			l.tombstones++
			if e.revision <= l.horizon {
				l.expire(p, q.id)
			}
		}
	}
	s.summaries = nil
}

// count adds a query to the totals and the indexes if times is 1, and takes it out if times is -1.
func (l *Log) count(q summary, times int) {
	l.usage.add(q, times)
	l.costs[q.owner] += times * q.cost
	if l.costs[q.owner] == 0 {
		delete(l.costs, q.owner)
	}
	if q.onNetwork && times < 0 {
		l.onNetworks = slices.DeleteFunc(l.onNetworks, func(id string) bool { return id == q.id })
	} else if q.onNetwork {
		l.onNetworks = append(l.onNetworks, q.id)
	}
	if times < 0 {
		delete(l.once, q.id)
		delete(l.unconfirmed, q.id)
	} else if q.once {
		l.once[q.id] = q.dates
	} else if !q.confirmed {
		l.unconfirmed[q.id] = q.dates
	}
}

// must is for decoding bytes that have been read before, or were packed by this process, and so cannot be malformed. The store's
// digest guards against damage.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
