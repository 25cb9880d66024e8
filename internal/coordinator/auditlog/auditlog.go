// Package auditlog is the leader's record of who changed what.
//
// Entries are packed into segments, each of which is one row of the coordinators' store. A commit writes them before the changes
// that they tell of, so no change is without its entry. A commit that fails ends the term, and the next leader loads the log
// afresh.
//
// Gateways copy the entries to the history store (stored.go). An entry is called stored once it is there, and only stored entries
// are ever dropped. While the history store fails, the log grows, and authors who add much are refused (charges.go).
package auditlog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
)

const (
	// Prefix begins the key of each segment.
	Prefix = "audit/"
	// KeptBytes is how many bytes of the newest entries the leader holds in memory, even after they are in the history store.
	KeptBytes = 64 << 20

	segmentBytes = 4 << 10 // the last segment is rewritten with each entry, until it has this size
	maxSubjects  = 500     // the most subjects of one entry, so that it fits any store's row
	pageBytes    = 256 << 10
)

// A Log is the entries that are kept. The zero value is empty.
type Log struct {
	segments []segment // in order of key
	bytes    int
	unsaved  int // how many of the last segments have changed since Flush

	stored      int64 // the number up to which the history store has the entries
	markUnsaved bool  // stored has changed since Flush
	charges
}

// A segment is one stored row of the audit log, with consecutive entries.
type segment struct {
	key      string
	Last     int64 // the number of its last entry
	LatestMS int64
	Entries  []byte         // in CBOR, one after another
	Charged  map[string]int `cbor:",omitempty"` // the entries' bytes, by author
}

// Load takes a stored row.
func (l *Log) Load(row etcd.Row) error {
	if row.Key == storedKey {
		var through int64
		err := cbor.Unmarshal(row.Value, &through)
		l.loadMark(through)
		return err
	}
	s := segment{key: row.Key}
	err := cbor.Unmarshal(row.Value, &s)
	at, _ := slices.BinarySearchFunc(l.segments, s.key, func(s segment, key string) int { return strings.Compare(s.key, key) })
	l.segments = slices.Insert(l.segments, at, s)
	l.bytes += len(s.Entries)
	if s.Last > l.stored {
		l.countAll(&s, 1)
	}
	return err
}

// Add numbers an entry and appends it, as several if it has many subjects.
func (l *Log) Add(e api.AuditEntry) {
	e.Detail = strings.ToValidUTF8(fmt.Sprintf("%.1000s", e.Detail), "?")
	for rest, first := e.Subjects, true; first || len(rest) > 0; rest, first = rest[len(e.Subjects):], false {
		e.Subjects = slices.Clone(rest[:min(len(rest), maxSubjects)])
		for i, subject := range e.Subjects {
			e.Subjects[i] = strings.ToValidUTF8(subject[:min(len(subject), 1000)], "?")
		}
		l.append(e)
	}
}

func (l *Log) append(e api.AuditEntry) {
	var last segment
	if len(l.segments) > 0 {
		last = l.segments[len(l.segments)-1]
	}
	e.Number = last.Last + 1
	if last.key == "" || len(last.Entries) >= segmentBytes {
		l.segments = append(l.segments, segment{key: fmt.Sprintf("%s%016x", Prefix, e.Number)})
		l.unsaved++
	}
	encoded, _ := cbor.Marshal(e) // it has only numbers and text
	s := &l.segments[len(l.segments)-1]
	s.Last, s.LatestMS, s.Entries = e.Number, max(s.LatestMS, e.TimeMS), append(s.Entries, encoded...)
	l.bytes, l.unsaved = l.bytes+len(encoded), max(l.unsaved, 1)
	l.charge(s, e.By, len(encoded))
}

// Flush returns the rows that the next commit must write. Those include the removal of old segments that are in the history
// store.
func (l *Log) Flush() (rows []etcd.Row) {
	for _, s := range l.segments[len(l.segments)-l.unsaved:] {
		value, _ := cbor.Marshal(s)
		rows = append(rows, etcd.Row{Key: s.key, Value: value})
	}
	if l.markUnsaved {
		value, _ := cbor.Marshal(l.stored)
		rows = append(rows, etcd.Row{Key: storedKey, Value: value})
	}
	for len(l.segments) > max(l.unsaved, 1) && l.segments[0].Last <= l.stored && l.bytes-len(l.segments[0].Entries) >= KeptBytes {
		rows = append(rows, etcd.Row{Key: l.segments[0].key})
		l.bytes -= len(l.segments[0].Entries)
		l.segments[0] = segment{}
		l.segments = l.segments[1:]
	}
	l.unsaved, l.markUnsaved = 0, false
	return rows
}

// Read returns a page of encoded entries, beginning with the first segment that has any from a start on. The page has whole
// segments, so some entries may be before the start.
func (l *Log) Read(start control.AuditStart) (entries []byte) {
	for i := 0; i < len(l.segments) && len(entries) < pageBytes; i++ {
		if s := &l.segments[i]; s.Last > start.After && s.LatestMS >= start.FromMS {
			entries = append(entries, s.Entries...)
		}
	}
	return entries
}

// Dropped returns the number of the newest entry that has been dropped here, and that only the history store has, or 0.
func (l *Log) Dropped() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	first, _ := strconv.ParseInt(strings.TrimPrefix(l.segments[0].key, Prefix), 16, 64)
	return first - 1
}
