// Package ended is what the coordinators remember of the queries that were deleted, replaced or given other labels. From these
// records any gateway, even one that started afterwards, can tell a subscriber which windows it has missed.
package ended

import (
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// RecordPrefix begins the key of each record that lists some. The keys sort by age, and a record never changes.
//
// A record is stored ahead of the changes that it tells of. So after a commit that was cut short it may name a query that goes on.
const RecordPrefix = "ended-queries/"

// IsRecord reports whether a key is that of a record of ended queries.
func IsRecord(key string) bool { return strings.HasPrefix(key, RecordPrefix) }

// KeysOf returns the keys of the records of ended queries, oldest first.
func KeysOf(records map[string][]byte) (keys []string) {
	for key := range records {
		if IsRecord(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// A Query is as much of one generation of a query as a gap states.
type Query struct {
	_ struct{} `cbor:",toarray"`

	ID              string
	Key             uint64
	Created         int64
	FirstEnd, Delay reading.Second
	Window, Refresh int
	Epsilon         float64
	Changed         *view.Change
	Labels          map[string]string
	Digest          string   // of its area
	Bounds          grid.Box // of its area

	Until      reading.Second // when it ended
	Relabelled bool           // it goes on, under other labels
}

// networkLabel is a hidden label whose value is the name of the query's network. It is no field, because stored records have a fixed number
// of those. No selector can name it.
const networkLabel = "(network)"

// Of describes a query that ends at until, and whose area has the given digest and bounds. next is the query that takes its id, or nil.
func Of(q, next *view.Query, until reading.Second, digest string, bounds grid.Box) Query {
	labels := q.Description().Labels
	if q.Network != "" {
		labels = map[string]string{networkLabel: q.Network}
		maps.Copy(labels, q.Description().Labels)
	}
	return Query{
		ID: q.ID, Key: q.Key, Created: q.Created, FirstEnd: q.FirstEnd, Delay: q.Delay, Window: q.Window, Refresh: q.Refresh,
		Epsilon: q.Epsilon, Changed: q.Changed, Labels: labels, Digest: digest, Bounds: bounds,
		Until: until, Relabelled: next != nil && next.FirstKey() == q.FirstKey(),
	}
}

// Row returns the query without its area, and without what only its answers need.
func (e *Query) Row() view.Query {
	return view.Query{
		ID: e.ID, Key: e.Key, Created: e.Created, FirstEnd: e.FirstEnd, Changed: e.Changed,
		Spec: view.Spec{Window: e.Window, Refresh: e.Refresh, Delay: e.Delay, Epsilon: e.Epsilon, Network: e.Labels[networkLabel]},
	}
}

// Append adds the query to a record.
func (e *Query) Append(record []byte) []byte {
	encoded, _ := cbor.Marshal(e) // every field can be encoded
	return append(record, encoded...)
}

// Decode returns the queries of a record.
func Decode(record []byte) (all []Query) {
	for len(record) > 0 {
		var e Query
		var err error
		if record, err = cbor.UnmarshalFirst(record, &e); err != nil {
			break // the store's digest guards against damage
		}
		all = append(all, e)
	}
	return all
}
