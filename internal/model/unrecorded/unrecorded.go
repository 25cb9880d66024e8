// Package unrecorded is what the coordinators keep of the queries that were deleted before history had their last bins.
// From that, any merger can make those bins, even one that started afterwards.
package unrecorded

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A record lists some queries whose bins have the same end, and never changes.
//
// It is stored ahead of their deletion. So after a commit that was cut short it may name a query that goes on.
const prefix = "unrecorded-queries/"

// Key returns that of one of a commit's records. The keys sort by the end.
func Key(end reading.Second, revision int64, number int) string {
	return fmt.Sprintf("%s%016x-%016x-%04x", prefix, end, revision, number)
}

// IsRecord reports whether a record's key is one of those.
func IsRecord(key string) bool { return strings.HasPrefix(key, prefix) }

// EndOf returns the end of the last bin of the queries in a record.
func EndOf(key string) (end reading.Second) {
	_, _ = fmt.Sscanf(key, prefix+"%x", &end)
	return end
}

// KeysOf returns the keys of those among some records, in order.
func KeysOf(records map[string][]byte) (keys []string) {
	for key := range records {
		if IsRecord(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Encode returns a query's entry. A record is any number of those.
func Encode(q *view.Query) []byte {
	packed := querypack.RecordOf(q)
	return append(binary.AppendUvarint(nil, uint64(len(packed))), packed...)
}

// Decode returns the queries of a record, as far as it can be read.
func Decode(record []byte) (queries []*view.Query) {
	for {
		size, n := binary.Uvarint(record)
		if n <= 0 || size > uint64(len(record)-n) {
			return queries
		}
		if q, err := querypack.Record(record[n:][:size]).Read(); err == nil {
			queries = append(queries, q)
		}
		record = record[n:][size:]
	}
}
