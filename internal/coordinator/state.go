package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// format is the version of the stored rows.
	format  = 2
	headKey = "head"
	// keptRemovals is how many removed rows of a topic are remembered. A node that has missed more gets the whole view.
	keptRemovals = 4096
)

// The head is the first row of every commit, so that no later row can outlive a counter that it drew from.
type head struct {
	Format   int
	LastKey  uint64        // the newest query's
	Horizons [topics]int64 // what changed in a topic up to this revision is no longer all known
}

// A State is everything in the store: the view, and the revision at which each of its rows last changed.
type State struct {
	view    view.View
	head    head
	history [topics]history
}

// A history is one topic's changes.
type history struct {
	newest   map[string]change
	changes  []change // in order of revision; those that are no longer the newest of their row are swept out at times
	removals int      // among the newest
}

type change struct {
	id       string
	revision int64
	removed  bool
}

// Load decodes the rows of a store. It is slow for a large one, and touches nothing else.
func Load(rows []etcd.Row) (*State, error) {
	s := &State{head: head{Format: format}}
	var whole view.Update
	var unreadable error
	for _, row := range rows {
		if err := s.load(&whole, row); err != nil && unreadable == nil {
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
	return s, s.view.Apply(&whole)
}

func (s *State) load(whole *view.Update, row etcd.Row) error {
	revision, value, err := splitRow(row)
	if err != nil {
		return err
	}
	whole.Revision = max(whole.Revision, revision)
	if row.Key == headKey {
		return decoding.Unmarshal(value, &s.head)
	}
	name, id, _ := strings.Cut(row.Key, "/")
	t := slices.Index(topicNames[:], name)
	if t < 0 {
		return nil // a newer version's
	}
	s.history[t].note(change{id, revision, len(value) == 0})
	if len(value) == 0 {
		return nil
	}
	return tables[t].decode(whole, id, value)
}

func (s *State) founded() bool { return s.view.City != nil }

func (h *history) note(c change) {
	if h.newest == nil {
		h.newest = map[string]change{}
	}
	if h.newest[c.id].removed {
		h.removals--
	}
	if c.removed {
		h.removals++
	}
	h.newest[c.id], h.changes = c, append(h.changes, c)
	if len(h.changes) > 2*len(h.newest)+64 {
		h.changes = slices.DeleteFunc(h.changes, func(c change) bool { return h.newest[c.id] != c })
	}
}

// after returns the changes since a revision, among them some that are no longer the newest.
func (h *history) after(revision int64) []change {
	return h.changes[sort.Search(len(h.changes), func(i int) bool { return h.changes[i].revision > revision }):]
}

// A batch is the changes of one commit.
type batch struct {
	view.Update
	head      head
	forgotten [topics][]string // removed rows that are no longer remembered
	bytes     int
}

func (s *State) newBatch() *batch {
	return &batch{Update: view.Update{Since: -1, Revision: s.view.Revision + 1}, head: s.head}
}

// forgetRemovals adds the oldest removals to a batch that is about to be written.
func (s *State) forgetRemovals(b *batch) {
	for t := range topics {
		h := &s.history[t]
		if h.removals < keptRemovals*5/4 {
			continue
		}
		rewritten := map[string]bool{}
		tables[t].each(&b.Update, func(id string, _ any) { rewritten[id] = true })
		for _, c := range h.changes {
			if c.removed && h.newest[c.id] == c && !rewritten[c.id] && h.removals-len(b.forgotten[t]) > keptRemovals {
				b.forgotten[t] = append(b.forgotten[t], c.id)
				b.head.Horizons[t] = max(b.head.Horizons[t], c.revision)
			}
		}
	}
}

// changes reports whether a batch has anything to write.
func (s *State) changes(b *batch) bool {
	return b.head != s.head || b.Cluster != nil || touched(b.Nodes) || touched(b.Groups) || touched(b.Layouts) ||
		touched(b.Queries) || touched(b.Plan) || touched(b.Records)
}

func touched[K comparable, V any](c view.Changes[K, V]) bool { return len(c.Put)+len(c.Drop) > 0 }

func (b *batch) rows() []etcd.Row {
	rows := []etcd.Row{encodeRow(headKey, b.Revision, b.head)}
	for t := range topics {
		for _, id := range b.forgotten[t] {
			rows = append(rows, etcd.Row{Key: rowKey(t, id)})
		}
		tables[t].each(&b.Update, func(id string, value any) { rows = append(rows, encodeRow(rowKey(t, id), b.Revision, value)) })
	}
	return rows
}

// apply takes in a batch that has been written.
func (s *State) apply(b *batch) error {
	s.head = b.head
	for t := range topics {
		h := &s.history[t]
		for _, id := range b.forgotten[t] {
			delete(h.newest, id)
			h.removals--
		}
		tables[t].each(&b.Update, func(id string, value any) { h.note(change{id, b.Revision, value == nil}) })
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
	return a != stations || t != layoutTopic && t != queryTopic && t != recordTopic
}

// horizon is the oldest revision from which an audience can be brought up to date with changes alone.
func (s *State) horizon(a audience) (horizon int64) {
	for t := range topics {
		if a.sees(t) {
			horizon = max(horizon, s.head.Horizons[t])
		}
	}
	return horizon
}

// newest is the revision that an audience's views should have: for stations, that of the last change that they see.
func (s *State) newest(a audience) int64 {
	if a != stations {
		return s.view.Revision
	}
	newest := s.horizon(a)
	for t := range topics {
		if changes := s.history[t].changes; a.sees(t) && len(changes) > 0 {
			newest = max(newest, changes[len(changes)-1].revision)
		}
	}
	return newest
}

// update brings a view of the audience from a revision, which is 0 or not before the horizon, to the newest.
// It shares nothing with the state that will ever change.
func (s *State) update(a audience, since int64) (u *view.Update, rows int) {
	u = &view.Update{Since: since, Revision: s.newest(a)}
	for t := range topics {
		if !a.sees(t) {
			continue
		}
		h := &s.history[t]
		for _, c := range h.after(since) {
			if h.newest[c.id] == c && !(c.removed && since == 0) {
				tables[t].copy(u, &s.view, c.id)
				rows++
			}
		}
	}
	if a == mergers {
		for id, q := range u.Queries.Put {
			q.Request = nil
			u.Queries.Put[id] = q
		}
	}
	return u, rows
}
