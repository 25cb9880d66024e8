// Package state is the leader's copy of the store: the view, and the revision at which each of its rows last changed.
//
// Changes are collected in a Batch, written as rows (rows.go), and applied when they are committed. The revisions tell any leader
// which rows a node lacks (audience.go).
//
// A commit is not atomic: after a failure, any prefix of its rows may have been written. So rows are written in an order in which
// each prefix makes sense.
//
// A topic is one table of the view. A tombstone is what stays of a removed row, so that nodes can be told of the removal. A
// topic's horizon is the revision up to which its tombstones have been deleted.
package state

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/auditlog"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// format is the version of the stored rows. Rows of earlier versions can be read too.
	format  = 6
	headKey = "head"
	// KeptTombstones is how many removed rows of a topic are remembered. A node that has missed more gets a full view.
	KeptTombstones = 4096
)

// The head is the first row of every commit, and holds the counters. So even a partly written commit never stores a row without
// the counter that numbered it.
type head struct {
	Format   int
	LastKey  uint64        // the key of the newest query
	Horizons [topics]int64 // by topic: tombstones up to this revision have been deleted

	// Version is the cluster version in which this commit's rows are written. It is here because an old program may be unable to
	// read any other row.
	Version version.Cluster `cbor:",omitempty"`

	LastIncarnation int64    `cbor:",omitempty"`
	Alarm           string   `cbor:",omitempty"` // why the coordinators have stopped for good
	Authors         []author `cbor:",omitempty"` // the terms that have committed the newest revisions, oldest first (authors.go)
}

// A State is everything in the store: the view, and the revision at which each of its rows last changed.
type State struct {
	View     view.View
	Queries  *querylog.Log
	Progress Progress
	Audit    auditlog.Log // unlike the rest, this already has the entries of a commit in flight
	head     head
	history  [topics]history
	shelves  map[city.StationID]shelf
	retired  []string // the keys of rows that the next commit deletes
}

// A history is one topic's changes.
type history struct {
	newest     map[string]change
	changes    []change // in order of revision; superseded changes are removed from time to time
	tombstones int      // how many of newest are removals
}

// A change is the writing or the removal of one row.
type change struct {
	Id       string
	Revision int64
	Removed  bool
}

// Load decodes the rows of a store. It is slow for a large one, so it runs outside the event loop.
func Load(rows []etcd.Row) (*State, error) {
	s := &State{head: head{Format: format}}
	var found loaded
	var unreadable error
	for _, row := range rows {
		if err := s.load(&found, row); err != nil && unreadable == nil {
			unreadable = fmt.Errorf("stored row %q: %w", row.Key, err)
		}
	}
	if s.head.Format > format {
		return nil, fmt.Errorf("the stored rows have format %d, and this version reads %d", s.head.Format, format)
	}
	if found.Cluster != nil {
		s.head.Version = max(s.head.Version, found.Cluster.Version)
	}
	if err := version.Program.Check(s.head.Version); err != nil && len(rows) > 0 {
		return nil, err
	}
	s.head.Format = format
	if unreadable != nil {
		return nil, unreadable
	}
	for t := range s.history {
		slices.SortStableFunc(s.history[t].changes, func(a, b change) int { return cmp.Compare(a.Revision, b.Revision) })
	}
	s.unshelve(&found)
	s.upgradeCluster(&found)
	var err error
	if s.Queries, err = querylog.Load(found.segments, found.singles, s.head.Horizons[QueryTopic]); err != nil {
		return nil, err
	}
	return s, s.View.Apply(&found.Update)
}

// loaded is what Load has found so far.
type loaded struct {
	view.Update
	segments []etcd.Row
	singles  []querylog.Change
	epochs   []epoch.Epoch
}

func (s *State) load(snapshot *loaded, row etcd.Row) error {
	if s.retire(row.Key) {
		return nil
	} else if strings.HasPrefix(row.Key, auditlog.Prefix) {
		return s.Audit.Load(row)
	} else if strings.HasPrefix(row.Key, querylog.Prefix) {
		snapshot.segments = append(snapshot.segments, row)
		return nil
	}
	revision, value, err := splitRow(row)
	if err != nil {
		return err
	}
	snapshot.Revision = max(snapshot.Revision, revision)
	if row.Key == headKey {
		return decoding.Unmarshal(value, &s.head)
	}
	if taken, err := s.Progress.load(row.Key, value); taken {
		return err
	}
	if id, isQuery := strings.CutPrefix(row.Key, querylog.SinglePrefix); isQuery {
		return snapshot.addSingle(id, revision, value)
	}
	if strings.HasPrefix(row.Key, EpochPrefix) {
		snapshot.epochs = append(snapshot.epochs, epoch.Epoch{})
		return decoding.Unmarshal(value, &snapshot.epochs[len(snapshot.epochs)-1])
	}
	name, id, _ := strings.Cut(row.Key, "/")
	t := slices.Index(topicNames[:], name)
	if t < 0 {
		return nil // a topic that a newer version added
	}
	s.history[t].record(change{Id: id, Revision: revision, Removed: len(value) == 0})
	if len(value) == 0 {
		return nil
	}
	return tables[t].decode(&snapshot.Update, id, value)
}

// Bootstrapped reports whether the cluster has been created.
func (s *State) Bootstrapped() bool { return s.View.City != nil }

func (h *history) record(c change) {
	if h.newest == nil {
		h.newest = map[string]change{}
	}
	if h.newest[c.Id].Removed {
		h.tombstones--
	}
	if c.Removed {
		h.tombstones++
	}
	h.newest[c.Id] = c
	h.changes = append(h.changes, c)
	if len(h.changes) > 2*len(h.newest)+64 {
		h.changes = slices.DeleteFunc(h.changes, func(c change) bool { return h.newest[c.Id] != c })
	}
}

// after returns the changes since a revision, including some that later changes have superseded.
func (h *history) after(revision int64) []change {
	return h.changes[sort.Search(len(h.changes), func(i int) bool { return h.changes[i].Revision > revision }):]
}

// last returns the revision of the last change, or 0.
func (h *history) last() int64 {
	if len(h.changes) == 0 {
		return 0
	}
	return h.changes[len(h.changes)-1].Revision
}

// A Batch is the changes of one commit.
type Batch struct {
	view.Update
	Queries  *querylog.Batch
	Progress Progress // the parts that change
	head     head
	expired  [topics][]string // the ids of tombstones to delete
	retired  []string
	base     *State
	shelves  map[city.StationID]shelf // the shelves that the batch's rows change
}

// NewBatch returns an empty batch for the next revision.
func (s *State) NewBatch() *Batch {
	return &Batch{Update: view.Update{Since: -1, Revision: s.View.Revision + 1}, Queries: s.Queries.NewBatch(s.View.Revision + 1), head: s.head, retired: s.retired, base: s}
}

// ExpireTombstones makes a batch delete the oldest tombstones of any topic that has too many.
func (s *State) ExpireTombstones(b *Batch) {
	for t := range topics {
		h := &s.history[t]
		if h.tombstones < KeptTombstones*5/4 {
			continue
		}
		rewritten := map[string]bool{}
		tables[t].each(&b.Update, func(id string, _ any) { rewritten[id] = true })
		for _, c := range h.changes {
			due := h.tombstones-len(b.expired[t]) > KeptTombstones
			if due && c.Removed && h.newest[c.Id] == c && !rewritten[c.Id] {
				b.expired[t] = append(b.expired[t], c.Id)
				b.head.Horizons[t] = max(b.head.Horizons[t], c.Revision)
			}
		}
	}
}

// Changes reports whether a batch has anything to write.
func (s *State) Changes(b *Batch) bool {
	return b.head.Alarm != s.head.Alarm || b.Cluster != nil || Touched(b.Nodes) || Touched(b.Groups) || Touched(b.Homes) || Touched(b.Layouts) ||
		!b.Queries.Empty() || Touched(b.Plan) || Touched(b.Deliveries) || Touched(b.Records)
}

// Touched reports whether any row of a table is put or dropped.
func Touched[K comparable, V any](c view.Changes[K, V]) bool { return len(c.Put)+len(c.Drop) > 0 }

// Rows returns what the store must write, in order.
func (b *Batch) Rows() []etcd.Row {
	b.head.Horizons[QueryTopic], b.head.Version = b.Queries.Horizon, b.base.View.Cluster.Version
	b.shelves = map[city.StationID]shelf{}
	rows := []etcd.Row{encodeRow(headKey, b.Revision, b.head)}
	for _, key := range b.retired {
		rows = append(rows, etcd.Row{Key: key})
	}
	for _, key := range ended.KeysOf(b.Records.Put) { // These go ahead of the queries, so that a partly written commit ends no query without a record.
		rows = append(rows, encodeRow(rowKey(recordTopic, key), b.Revision, b.Records.Put[key]))
	}
	for _, t := range writeOrder {
		for _, id := range b.expired[t] {
			rows = append(rows, etcd.Row{Key: rowKey(t, id)})
		}
		tables[t].each(&b.Update, func(id string, value any) {
			if t == GroupTopic {
				rows = append(rows, b.groupRows(id, value)...)
			} else if t != recordTopic || value == nil || !ended.IsRecord(id) {
				rows = append(rows, encodeRow(rowKey(t, id), b.Revision, value))
			}
		})
		if t == QueryTopic {
			rows = append(rows, b.Queries.Rows()...)
		}
	}
	return rows
}

// Apply updates the state with a batch that has been committed.
func (s *State) Apply(b *Batch) error {
	s.head, s.retired = b.head, nil
	s.Queries.Apply(b.Queries)
	maps.Copy(s.shelves, b.shelves)
	for t := range topics {
		h := &s.history[t]
		for _, id := range b.expired[t] {
			delete(h.newest, id)
			h.tombstones--
		}
		tables[t].each(&b.Update, func(id string, value any) {
			h.record(change{Id: id, Revision: b.Revision, Removed: value == nil})
		})
	}
	return s.View.Apply(&b.Update)
}

// NextKey gives out the key for a new query.
func (b *Batch) NextKey() uint64 {
	b.head.LastKey++
	return b.head.LastKey
}

// SkipKeysUntil makes the keys of all later queries greater than any that were given out before some time. It moves the counter
// on to that time in microseconds, since no cluster makes a query each microsecond.
func (b *Batch) SkipKeysUntil(millis int64) {
	const most = 1<<53 - 1<<40 // Whatever the clock says, keys must stay below 2^53, which JavaScript can hold.
	b.head.LastKey = max(b.head.LastKey, uint64(min(max(millis, 0), most/1000))*1000)
}

// NextIncarnation gives out an incarnation above all earlier ones, and at least the given one.
func (b *Batch) NextIncarnation(least int64) int64 {
	b.head.LastIncarnation = max(b.head.LastIncarnation+1, least)
	return b.head.LastIncarnation
}

// NoteIncarnation makes all later incarnations greater than one that was given out before.
func (b *Batch) NoteIncarnation(old int64) { b.head.LastIncarnation = max(b.head.LastIncarnation, old) }

// RaiseAlarm stops the coordinators for good.
func (b *Batch) RaiseAlarm(reason string) { b.head.Alarm = reason }

// Alarm says why the coordinators have stopped for good, or is empty.
func (s *State) Alarm() string { return s.head.Alarm }

// LastKey returns a key that is at least as great as every query's.
func (s *State) LastKey() uint64 { return s.head.LastKey }

// LastChange returns the revision at which a topic last changed, or 0.
func (s *State) LastChange(t Topic) int64 { return s.history[t].last() }

// RevisionOf returns the revision at which a row last changed, or 0.
func (s *State) RevisionOf(t Topic, id string) int64 { return s.history[t].newest[id].Revision }

// MayHaveChanged reports whether a row has changed since a revision, or its tombstone may have been deleted since.
func (s *State) MayHaveChanged(t Topic, id string, revision int64) bool {
	return cmp.Or(s.RevisionOf(t, id), s.head.Horizons[t]) > revision
}

// ChangedAfter yields the newest change of each row of a topic that has changed since a revision.
func (s *State) ChangedAfter(t Topic, revision int64) iter.Seq[change] {
	h := &s.history[t]
	return func(yield func(change) bool) {
		for _, c := range h.after(revision) {
			if h.newest[c.Id] == c && !yield(c) {
				return
			}
		}
	}
}

// CopyRow adds a row to an update, or drops it there if it does not exist.
func (s *State) CopyRow(u *view.Update, t Topic, id string) { tables[t].copy(u, &s.View, id) }
