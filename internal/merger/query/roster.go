package query

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/quantile/pane"
)

// ByPlace compares queries so that neighbours come together, and find each other's readings in the CPU cache.
func ByPlace(a, b *State) int {
	return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.Key, b.Key))
}

// A Roster is a set of queries in order of place. A change moves only the queries of one neighbourhood. The zero Roster is empty.
type Roster struct {
	neighbourhoods [][]*State
	length         int
	all            []*State // nil after a change
}

// Add adds a query that is not in the roster.
func (r *Roster) Add(q *State) {
	near := r.around(q)
	i, _ := slices.BinarySearchFunc(*near, q, ByPlace)
	*near = slices.Insert(*near, i, q)
	r.length, r.all = r.length+1, nil
}

// Remove removes a query, if it is there.
func (r *Roster) Remove(q *State) {
	near := r.around(q)
	if i := slices.Index(*near, q); i >= 0 {
		*near = slices.Delete(*near, i, i+1)
		r.length, r.all = r.length-1, nil
	}
}

func (r *Roster) around(q *State) *[]*State {
	i := pane.Neighbourhood(q.place)
	r.neighbourhoods = append(r.neighbourhoods, make([][]*State, max(0, i+1-len(r.neighbourhoods)))...)
	return &r.neighbourhoods[i]
}

// Len is the number of queries.
func (r *Roster) Len() int { return r.length }

// All returns the queries. Neither the roster nor the caller ever changes that slice.
func (r *Roster) All() []*State {
	if r.all == nil {
		r.all = slices.Concat(r.neighbourhoods...)
	}
	return r.all
}

// ByNeighbourhood returns a copy of the list in which each neighbourhood's queries are together. Any goroutine may call it.
func ByNeighbourhood(queries []*State) []*State {
	var r Roster
	for _, q := range queries {
		near := r.around(q)
		*near = append(*near, q)
	}
	return r.All()
}

// A Rota is a round-robin cursor over a table's queries, in order of key. It hands out a few at a time, so that no call takes long
// however many there are.
type Rota struct{ next uint64 }

// Next returns up to n more of the queries, and whether they end a round. The caller must not change the slice, nor keep it.
func (r *Rota) Next(t *Table, n int) (queries []*State, last bool) {
	i, _ := t.search(r.next)
	if i+n >= len(t.admitted) {
		r.next = 0
		return t.admitted[i:], true
	}
	r.next = t.sortedKeys[i+n]
	return t.admitted[i : i+n], false
}

// RotaShare returns how many of a table's queries to visit each second, if a full round
// may take the given seconds. While there are few queries, all are visited.
func (t *Table) RotaShare(seconds int) int {
	const few = 8192
	return max(few, len(t.admitted)/max(seconds, 1))
}
