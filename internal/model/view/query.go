package view

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A Spec is what a query means: which readings it counts, in which windows, and what its answers say of them. It is immutable.
type Spec struct {
	// Parts, then rings (the outline first, holes after), then vertices, without the closing one.
	// A point is in the area when it is in any part.
	Area [][][]grid.Point
	// Network names the road network for whose every segment the query has an answer. Area is then the city's box.
	// Without Thresholds, each segment has its own limit as one, if that is known (roads.Map.Limit).
	Network string `cbor:",omitempty"`

	Quantiles []float64
	Window    int            // seconds
	Refresh   int            // seconds
	Delay     reading.Second `cbor:",omitempty"` // how long after their seal its windows wait for late readings
	Once      bool           // the first window is the only one, and may lie in the past
	Epsilon   float64
	Patience  int64  // milliseconds; see schedule.Schedule.Wait
	MinCount  uint64 // an answer over fewer readings is withheld
	// Floored withholds an answer over no readings too. The query's maker is bound by archive_min_count, and could otherwise tell one reading from none.
	Floored bool `cbor:",omitempty"`
	reading.Filter

	// Course is the centre lines of a corridor, if a reading is counted only when it heads along the nearest segment, or
	// against it. Where all segments ask for the same headings, the headings are in the Filter instead.
	Course  [][]grid.Point `cbor:",omitempty"`
	Against bool           `cbor:",omitempty"`

	Thresholds []reading.Speed `cbor:",omitempty"` // answers give the fraction of the readings above each of these speeds

	NoHistory bool `cbor:",omitempty"`
	// BackfillFrom is the start of a bin, back to which the query's history is made from the archive, or 0.
	BackfillFrom reading.Second `cbor:",omitempty"`
}

// RaiseToFloor binds a query to a least count, unless that is 0.
func (s *Spec) RaiseToFloor(least uint64) {
	s.MinCount, s.Floored = max(s.MinCount, least), s.Floored || least > 1
}

// NeedsHeading reports whether the query counts no reading that lacks one.
func (s *Spec) NeedsHeading() bool { return s.Filter.NeedsHeading() || len(s.Course) > 0 }

// KeepsHistory reports whether the query's readings are summed in bins.
func (s *Spec) KeepsHistory() bool { return !s.Once && !s.NoHistory }

// WindowsKept returns how many of the query's windows a gateway keeps, so that it has each for some seconds after its patience has ended.
func (s *Spec) WindowsKept(seconds int, times schedule.Schedule) int {
	if s.Once {
		return 1
	}
	return (seconds+int(times.Wait(s.Patience)/1000))/s.Refresh + 2
}

// Steps are the numbers of seconds, besides one, that a merger can count together. Shorter ones would save too little.
var Steps = [...]reading.Second{MaxStep, 30, 20, 15, 10, 5}

// MaxStep is the longest of the Steps.
const MaxStep = 60

// Step returns the longest of the Steps that divides the query's window, refresh and delay and the length of its bins, or else 1. A network
// query's delay need not be a multiple.
func (s *Spec) Step(binLength reading.Second) reading.Second {
	for _, step := range Steps {
		if !s.Once && s.Window%int(step) == 0 && s.Refresh%int(step) == 0 && (s.Delay%step == 0 || s.Network != "") && (s.NoHistory || binLength%step == 0) {
			return step
		}
	}
	return 1
}

// A Query is a Spec with its registration: a standing query, or with Once a one-off question. It never changes: a query that
// is changed, or made again under the same id, is a new one with a new Key. The API calls the key its generation.
type Query struct {
	ID  string
	Key uint64 // unique for all time
	Spec

	Created  int64          // Unix milliseconds
	FirstEnd reading.Second // the end of its first window
	// Confirmed says that the stations' clocks backed Created. Version 0.3.0 could date a query by the centre's alone.
	Confirmed bool `cbor:",omitempty"`

	// AsAsked says that its Request has the min_count that was asked for. Version 0.8.0 put archive_min_count in its place.
	AsAsked bool `cbor:",omitempty"`

	Changed *Change `cbor:",omitempty"` // nil unless it has taken the place of a query with the same area and filter

	Continues Continuation `cbor:",omitzero"`

	Owner string `cbor:",omitempty"` // the name of the token that made it; empty for the root
	Cost  int    `cbor:",omitempty"` // what it counts against that token's limit

	Memory int `cbor:",omitempty"` // the estimated bytes that it takes at a merger, used until a merger has measured them
	Kept   int `cbor:",omitempty"` // the bytes that it takes at each gateway, with its answers

	Name    string `cbor:",omitempty"` // for people; sent to gateways only
	Request []byte `cbor:",omitempty"` // the body that made it, in canonical JSON; sent to gateways only
}

// Tombstone returns what stands for a query's deletion in a list of changes.
func Tombstone(id string) *Query { return &Query{ID: id} }

// IsTombstone reports whether a query in a list of changes is one.
func (q *Query) IsTombstone() bool { return q.Key == 0 }

// A Change links a query to the earlier generations that it continues, and whose history it keeps.
type Change struct {
	Replaces     uint64 // the key of the query just before
	FirstKey     uint64 // the key of the original query
	FirstCreated int64  // when the original query was registered

	// Earlier is what the query was before, oldest first. Gateways need it to say which windows a subscriber has missed.
	Earlier []Generation `cbor:",omitempty"`
}

// A Continuation gives a query the history of another query that counted the same readings. The zero value gives no history.
type Continuation struct {
	Key   uint64 // under which those bins are kept
	Since int64  // in Unix milliseconds: this cluster records the bins that start later
}

// A Generation is the windows that a query had until it was changed.
type Generation struct {
	Key             uint64
	Window, Refresh int
	FirstEnd        reading.Second
	Until           reading.Second // windows that end later belong to the next generation
}

// maxGenerations bounds Change.Earlier. The oldest that is kept also stands for all before it.
const maxGenerations = 8

// standFor widens a generation so that its windows' ends include those of an older one. Every end is a multiple of its generation's
// refresh.
func (g *Generation) standFor(older Generation) {
	g.FirstEnd = min(g.FirstEnd, older.FirstEnd)
	for other := older.Refresh; other != 0; { // their greatest common divisor
		g.Refresh, other = other, g.Refresh%other
	}
}

// Earlier returns what the query was before its changes, oldest first.
// Version 0.3.0 did not record that. For its changes, one generation stands for every window that there may have been.
func (q *Query) Earlier() []Generation {
	switch {
	case q.Changed == nil:
		return nil
	case len(q.Changed.Earlier) > 0:
		return q.Changed.Earlier
	}
	first, until := reading.SecondOf(q.Changed.FirstCreated), min(reading.SecondOf(q.Created), q.FirstEnd-1)
	return []Generation{{Key: q.Changed.Replaces, Window: q.Window, Refresh: 1, FirstEnd: first, Until: until}}
}

// ChangeAt returns the Change for a query that replaces q, and has the windows that end after until.
func (q *Query) ChangeAt(until reading.Second) *Change {
	earlier := append(slices.Clone(q.Earlier()), Generation{Key: q.Key, Window: q.Window, Refresh: q.Refresh, FirstEnd: q.FirstEnd, Until: until})
	if len(earlier) > maxGenerations {
		earlier[1].standFor(earlier[0])
		earlier = earlier[1:]
	}
	return &Change{Replaces: q.Key, FirstKey: q.FirstKey(), FirstCreated: q.FirstCreated(), Earlier: earlier}
}

// FirstKey is the key that the query had before any change.
func (q *Query) FirstKey() uint64 {
	if q.Changed != nil {
		return q.Changed.FirstKey
	}
	return q.Key
}

// HistoryKey is the key under which the query's bins are kept.
func (q *Query) HistoryKey() uint64 { return cmp.Or(q.Continues.Key, q.FirstKey()) }

// HistorySince is the time after which this cluster records the query's bins.
func (q *Query) HistorySince() int64 { return cmp.Or(q.Continues.Since, q.FirstCreated()) }

// FirstCreated is when the query was registered, before any change. If that was dated ahead of a change, the change's date counts.
func (q *Query) FirstCreated() int64 {
	if q.Changed != nil {
		return min(q.Changed.FirstCreated, q.Created)
	}
	return q.Created
}

// FirstBin is the start of the query's first bin of history, in a city whose bins have a given length.
func (q *Query) FirstBin(length reading.Second) reading.Second {
	return (reading.SecondOf(q.HistorySince())/length + 1) * length
}

// Bytes is the least memory that the query takes in a view.
func (q *Query) Bytes() int {
	size := int(unsafe.Sizeof(*q)) + len(q.ID) + len(q.Name) + len(q.Request)
	for _, part := range q.Area {
		for _, ring := range part {
			size += len(ring) * int(unsafe.Sizeof(ring[0]))
		}
	}
	return size
}
