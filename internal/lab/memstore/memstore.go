// Package memstore stands in for etcd where coordinators are simulated.
package memstore

import (
	"errors"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/etcd"
)

// A Store is rows in memory, which only the newest term can write. The zero Store is empty.
type Store struct {
	Rows    map[string][]byte
	Commits int // that wrote something

	term *Term
}

// A Term is a coordinator.Store.
type Term struct {
	store *Store
	tear  int // the number of rows after which the next commit fails; negative for never
}

// ErrTorn is the error of a commit that was cut short.
var ErrTorn = errors.New("the store did not reply")

// Elect ends the current term without telling its holder. It returns a new term and the stored rows.
func (s *Store) Elect() (*Term, []etcd.Row) {
	if s.Rows == nil {
		s.Rows = map[string][]byte{}
	}
	s.term = &Term{store: s, tear: -1}
	var rows []etcd.Row
	for _, key := range slices.Sorted(maps.Keys(s.Rows)) {
		rows = append(rows, etcd.Row{Key: key, Value: s.Rows[key]})
	}
	return s.term, rows
}

// Holds reports whether the term can still write.
func (t *Term) Holds() bool { return t != nil && t.store.term == t }

// Tear makes the next commit that writes anything fail after so many rows, or after all if it has fewer.
func (t *Term) Tear(rows int) { t.tear = rows }

// Commit implements coordinator.Store.
func (t *Term) Commit(rows []etcd.Row) error {
	if !t.Holds() {
		return etcd.ErrDeposed
	}
	if len(rows) == 0 {
		return nil
	}
	var err error
	if t.tear >= 0 {
		rows = rows[:min(t.tear, len(rows))]
		err = ErrTorn
		t.tear = -1
	}
	for _, row := range rows {
		t.store.Rows[row.Key] = row.Value
		if len(row.Value) == 0 {
			delete(t.store.Rows, row.Key)
		}
	}
	t.store.Commits++
	return err
}

// Resign implements coordinator.Store.
func (t *Term) Resign() {
	if t.Holds() {
		t.store.term = nil
	}
}

// MaxRowBytes implements coordinator.Store.
func (t *Term) MaxRowBytes() int { return 1 << 20 }
