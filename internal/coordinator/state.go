package coordinator

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// format is the version of the stored rows.
	format  = 2
	headKey = "head"
	// keptTombstones is how many removed rows of a topic are remembered. A node that has missed more gets a full view.
	keptTombstones = 4096
)

// The head is the first row of every commit. So even a partly written commit never stores a row without the counter that
// numbered it.
type head struct {
	Format   int
	LastKey  uint64        // the key of the newest query
	Horizons [topics]int64 // by topic: tombstones up to this revision have been deleted

	TermStart       int64  `cbor:",omitempty"` // the first revision of the newest term
	EarlierTerms    []span `cbor:",omitempty"` // the revisions of the terms before it, as far as they are remembered
	LastIncarnation int64  `cbor:",omitempty"`
}

// A State is everything in the store: the view, and the revision at which each of its rows last changed.
type State struct {
	view    view.View
	head    head
	history [topics]history
}

// A history is one topic's changes.
type history struct {
	newest     map[string]change
	changes    []change // in order of revision; superseded changes are removed from time to time
	tombstones int      // how many of newest are removals
}

type change struct {
	id       string
	revision int64
	removed  bool

	// Of a query only.
	moved bool     // an earlier query with this id may have been somewhere else
	box   grid.Box // see boxOf
}

// Load decodes the rows of a store. It is slow for a large one, so it runs outside the event loop.
func Load(rows []etcd.Row) (*State, error) {
	s := &State{head: head{Format: format}}
	var snapshot view.Update
	var unreadable error
	for _, row := range rows {
		if err := s.load(&snapshot, row); err != nil && unreadable == nil {
			unreadable = fmt.Errorf("stored row %q: %w", row.Key, err)
		}
	}
	if s.head.Format != format {
		return nil, fmt.Errorf("the stored rows have format %d, and this version reads %d", s.head.Format, format)
	}
	if unreadable != nil {
		return nil, unreadable
	}
	for t := range s.history {
		slices.SortStableFunc(s.history[t].changes, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	}
	err := s.view.Apply(&snapshot)
	queries := &s.history[queryTopic]
	for i := range queries.changes {
		c := &queries.changes[i]
		q := s.view.Queries[c.id]
		c.box = boxOf(&q, s.view.City)
		c.moved = true
		queries.newest[c.id] = *c
	}
	return s, err
}

func (s *State) load(snapshot *view.Update, row etcd.Row) error {
	revision, value, err := splitRow(row)
	if err != nil {
		return err
	}
	snapshot.Revision = max(snapshot.Revision, revision)
	if row.Key == headKey {
		return decoding.Unmarshal(value, &s.head)
	}
	name, id, _ := strings.Cut(row.Key, "/")
	t := slices.Index(topicNames[:], name)
	if t < 0 {
		return nil // a topic that a newer version added
	}
	s.history[t].record(change{id: id, revision: revision, removed: len(value) == 0})
	if len(value) == 0 {
		return nil
	}
	return tables[t].decode(snapshot, id, value)
}

func (s *State) bootstrapped() bool { return s.view.City != nil }

func (h *history) record(c change) {
	if h.newest == nil {
		h.newest = map[string]change{}
	}
	if h.newest[c.id].removed {
		h.tombstones--
	}
	if c.removed {
		h.tombstones++
	}
	h.newest[c.id] = c
	h.changes = append(h.changes, c)
	if len(h.changes) > 2*len(h.newest)+64 {
		h.changes = slices.DeleteFunc(h.changes, func(c change) bool { return h.newest[c.id] != c })
	}
}

// after returns the changes since a revision, among them some that are no longer the newest.
func (h *history) after(revision int64) []change {
	return h.changes[sort.Search(len(h.changes), func(i int) bool { return h.changes[i].revision > revision }):]
}

// newestAfter yields the newest change of each row that has changed since a revision.
func (h *history) newestAfter(revision int64) iter.Seq[change] {
	return func(yield func(change) bool) {
		for _, c := range h.after(revision) {
			if h.newest[c.id] == c && !yield(c) {
				return
			}
		}
	}
}

// last returns the revision of the last change, or 0.
func (h *history) last() int64 {
	if len(h.changes) == 0 {
		return 0
	}
	return h.changes[len(h.changes)-1].revision
}

// A batch is the changes of one commit.
type batch struct {
	view.Update
	head    head
	expired [topics][]string // the ids of tombstones to delete

	added         querySize // of its new queries
	gatewayMemory int       // the least that any gateway has; 0 until a query has needed to know
}

func (s *State) newBatch() *batch {
	return &batch{Update: view.Update{Since: -1, Revision: s.view.Revision + 1}, head: s.head}
}

// expireTombstones makes a batch delete the oldest tombstones of any topic that has too many.
func (s *State) expireTombstones(b *batch) {
	for t := range topics {
		h := &s.history[t]
		if h.tombstones < keptTombstones*5/4 {
			continue
		}
		rewritten := map[string]bool{}
		tables[t].each(&b.Update, func(id string, _ any) { rewritten[id] = true })
		for _, c := range h.changes {
			if c.removed && h.newest[c.id] == c && !rewritten[c.id] && h.tombstones-len(b.expired[t]) > keptTombstones {
				b.expired[t] = append(b.expired[t], c.id)
				b.head.Horizons[t] = max(b.head.Horizons[t], c.revision)
			}
		}
	}
}

// changes reports whether a batch has anything to write.
func (s *State) changes(b *batch) bool {
	return b.head.TermStart != s.head.TermStart || b.Cluster != nil || touched(b.Nodes) || touched(b.Groups) || touched(b.Layouts) ||
		touched(b.Queries) || touched(b.Plan) || touched(b.Deliveries) || touched(b.Records)
}

func touched[K comparable, V any](c view.Changes[K, V]) bool { return len(c.Put)+len(c.Drop) > 0 }

func (b *batch) rows() []etcd.Row {
	rows := []etcd.Row{encodeRow(headKey, b.Revision, b.head)}
	for t := range topics {
		for _, id := range b.expired[t] {
			rows = append(rows, etcd.Row{Key: rowKey(t, id)})
		}
		tables[t].each(&b.Update, func(id string, value any) { rows = append(rows, encodeRow(rowKey(t, id), b.Revision, value)) })
	}
	return rows
}

// apply updates the state with a batch that has been committed.
func (s *State) apply(b *batch) error {
	s.head = b.head
	for t := range topics {
		h := &s.history[t]
		for _, id := range b.expired[t] {
			delete(h.newest, id)
			h.tombstones--
		}
		tables[t].each(&b.Update, func(id string, value any) {
			c := change{id: id, revision: b.Revision, removed: value == nil}
			if t == queryTopic {
				old, known := h.newest[id]
				c.box = old.box
				c.moved = old.moved
				if q, put := value.(view.Query); put {
					c.box = boxOf(&q, s.view.City)
					c.moved = known
				}
			}
			h.record(c)
		})
	}
	return s.view.Apply(&b.Update)
}

// An audience is the nodes that are sent the same rows.
type audience uint8

const (
	stations audience = iota
	mergers
	gateways
	audiences
)

func (a audience) sees(t topic) bool {
	return a != stations || t != layoutTopic && t != queryTopic && t != recordTopic && t != deliveryTopic
}

// oldestBase is the oldest revision from which an audience can be brought up to date with changes alone.
func (s *State) oldestBase(a audience) (oldestBase int64) {
	if a == mergers {
		oldestBase = s.history[layoutTopic].last()
	}
	for t := range topics {
		if a.sees(t) {
			oldestBase = max(oldestBase, s.head.Horizons[t])
		}
	}
	return oldestBase
}

// newest is the revision that an audience's views should have: for stations, that of the last change that they see in this term.
func (s *State) newest(a audience) int64 {
	if a != stations {
		return s.view.Revision
	}
	newest := max(s.oldestBase(a), s.head.TermStart)
	for t := range topics {
		if a.sees(t) {
			newest = max(newest, s.history[t].last())
		}
	}
	return newest
}

// update returns the changes that an audience needs after revision since, which must be 0 (a full view) or at least
// oldestBase. Queries are left out unless they overlap an area. The result shares no mutable memory with the state.
func (s *State) update(a audience, since int64, area grid.Box) (u *view.Update, rows int) {
	u = &view.Update{Since: since, Revision: s.newest(a)}
	for t := range topics {
		if !a.sees(t) {
			continue
		}
		h := &s.history[t]
		for _, c := range h.after(since) {
			elsewhere := t == queryTopic && !c.box.Overlaps(area)
			if elsewhere && !c.moved || since == 0 && (c.removed || elsewhere) || h.newest[c.id] != c {
				continue
			}
			if rows++; elsewhere {
				u.Queries.Drop = append(u.Queries.Drop, c.id)
			} else {
				tables[t].copy(u, &s.view, c.id)
			}
		}
	}
	if a == mergers {
		u.LastKey = s.head.LastKey
		for id, q := range u.Queries.Put {
			q.Name, q.Request = "", nil
			u.Queries.Put[id] = q
		}
	}
	return u, rows
}
