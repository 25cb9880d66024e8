package catalog

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/unrecorded"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// maxUnrecordedBytes bounds what each merger and gateway is sent. It is enough for about a million small queries.
	maxUnrecordedBytes = 64 << 20
	// A record takes no further query beyond this size.
	unrecordedRecordBytes = 32 << 10
	// perRecord is about what a row takes besides its value.
	perRecord = 256
)

// An unrecordedLog writes the records of package unrecorded, and drops those whose bins history has.
type unrecordedLog struct {
	recorded reading.Second // history needs nothing that was due earlier; 0 while no merger has said so

	records map[string]unrecordedRecord // those that are committed
	bytes   int                         // their sum

	batch          *state.Batch // the newest that a query was deleted in
	written, added int          // how many full records it has, and the bytes of all
}

type unrecordedRecord struct {
	end   reading.Second
	bytes int
}

// NoteRecorded takes the due second before which history is written or given up, and forgets the deleted queries that had ended by then.
// If no merger has ever reported one, as without a store, no frames are held, and so they are of no use beyond the retention.
func (c *Catalog) NoteRecorded(now node.Now, b *state.Batch, recorded reading.Second) {
	if c.unrecorded.recorded = recorded; recorded == 0 && len(c.unrecorded.records) > 0 {
		recorded = c.City.Schedule.Retained(reading.SecondOf(c.endTime(now)))
	}
	c.unrecorded.dropUpTo(b, recorded)
}

// keepUnrecorded keeps those of some queries that are about to be deleted whose last bins history may lack. It refuses all if there is no room.
func (c *Catalog) keepUnrecorded(b *state.Batch, millis int64, queries ...*view.Query) *control.Failure {
	bin := reading.Second(c.City.HistoryBinS)
	end := c.City.Schedule.Open(millis) / bin * bin
	recorded := max(c.unrecorded.recorded, c.View.Cluster.Recorded)
	var entries [][]byte
	for _, q := range queries {
		if q.KeepsHistory() && end > max(recorded, q.FirstBin(bin)) {
			entries = append(entries, unrecorded.Encode(q))
		}
	}
	if c.unrecorded.add(b, end, entries) || recorded == 0 {
		return nil
	}
	return control.ErrOverLimit.WithDetail("history has yet to store the last bins of too many deleted queries; try again once it has. The status says what it waits for")
}

// add reports whether there was room.
func (l *unrecordedLog) add(b *state.Batch, end reading.Second, entries [][]byte) bool {
	if l.batch != b {
		l.batch, l.written, l.added = b, 0, 0
	}
	added := l.added
	for _, entry := range entries {
		added += len(entry)
	}
	if len(entries) > 0 && l.bytes+added > maxUnrecordedBytes {
		return false
	}
	l.added = added
	for _, entry := range entries {
		if size := len(b.Records.Put[unrecorded.Key(end, b.Revision, l.written)]); size > 0 && size+len(entry) > unrecordedRecordBytes {
			l.written++
		}
		key := unrecorded.Key(end, b.Revision, l.written)
		state.Put(&b.Records, key, append(b.Records.Put[key], entry...))
	}
	return true
}

func (l *unrecordedLog) dropUpTo(b *state.Batch, recorded reading.Second) {
	const atOnce = 1024
	var done []string
	for key, r := range l.records {
		if r.end <= recorded {
			done = append(done, key)
		}
	}
	slices.Sort(done)
	for _, key := range done[:min(len(done), atOnce)] {
		state.Drop(&b.Records, key)
	}
}

func (l *unrecordedLog) applyView(u *view.Update) {
	if l.records == nil {
		l.records = map[string]unrecordedRecord{}
	}
	for _, key := range u.Records.Drop {
		l.bytes -= l.records[key].bytes
		delete(l.records, key)
	}
	for _, key := range unrecorded.KeysOf(u.Records.Put) {
		r := unrecordedRecord{unrecorded.EndOf(key), perRecord + len(u.Records.Put[key])}
		l.bytes += r.bytes - l.records[key].bytes
		l.records[key] = r
	}
}
