package catalog

import (
	"fmt"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	// The oldest records of ended queries are dropped beyond maxEnded queries or maxEndedBytes. Only long labels or ids reach the limit in bytes.
	maxEnded, maxEndedBytes = 1 << 15, 16 << 20
	// endedRecordBytes is the size at which a commit begins another record.
	endedRecordBytes = 32 << 10
)

// An endedLog writes the records of package ended, and drops the oldest.
type endedLog struct {
	records        []endedRecord // the committed records, oldest first
	queries, bytes int           // totals over records

	batch   *state.Batch // the newest batch in which a query has ended
	written int          // how many of that batch's records are full
}

type endedRecord struct {
	key            string
	queries, bytes int
}

// note records that a query ends at the given time, if that takes it out of any stream. next is the query that takes over its id, or nil.
func (l *endedLog) note(b *state.Batch, q, next *view.Query, millis int64) {
	if !q.LeavesStreams(next) {
		return
	}
	if l.batch != b {
		l.batch, l.written = b, 0
		l.dropOldest(b)
	}
	e := ended.Of(q, next, reading.SecondOf(millis), area.Digest(q.Area), area.Bounds(q.Area))
	key := fmt.Sprintf("%s%016x-%04x", ended.RecordPrefix, b.Revision, l.written)
	state.Put(&b.Records, key, e.Append(b.Records.Put[key]))
	if len(b.Records.Put[key]) >= endedRecordBytes {
		l.written++
	}
}

func (l *endedLog) dropOldest(b *state.Batch) {
	queries, bytes := l.queries, l.bytes
	for _, r := range l.records {
		queries, bytes = queries-r.queries, bytes-r.bytes
		if queries < maxEnded && bytes < maxEndedBytes {
			return
		}
		state.Drop(&b.Records, r.key)
	}
}

func (l *endedLog) applyView(u *view.Update) {
	for _, key := range u.Records.Drop {
		if ended.IsRecord(key) { // Records are dropped oldest first, so this is the first of the list.
			l.queries, l.bytes, l.records = l.queries-l.records[0].queries, l.bytes-l.records[0].bytes, l.records[1:]
		}
	}
	for _, key := range ended.KeysOf(u.Records.Put) {
		r := endedRecord{key, len(ended.Decode(u.Records.Put[key])), len(u.Records.Put[key])}
		l.queries, l.bytes, l.records = l.queries+r.queries, l.bytes+r.bytes, append(l.records, r)
	}
}
