// Package orders tells the stations which queries their packed frames must serve (see package form).
//
// A Book indexes some queries by the homes that they touch. A Sender keeps the stations' orders for live frames in step
// with the book of the standing queries. A fetch carries its orders with it.
//
// An order lists, for one home, the queries that need only some of its readings, and gives the strictest error bound among those that
// need them all. A station that packs a frame may leave out or round whatever no query in its order needs.
package orders

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A Book is what some queries need of each home in a territory.
type Book struct {
	city      *city.City
	territory *coverage.Territory
	members   map[*query.State]bool
	fixed     [][]*query.State          // further members
	homes     map[city.StationID]*needs // nil until it is first needed, which it never is with plain frames
	additions int
}

// needs are the queries that touch one home.
type needs struct {
	partial []*query.State  // the queries that need only some of the home's readings, in order of key
	bounds  map[float64]int // how many of the other queries have each error bound
}

// NewBook returns a book without queries.
func NewBook(c *city.City, t *coverage.Territory) *Book {
	return &Book{city: c, territory: t, members: map[*query.State]bool{}}
}

// BookOf returns a book of some lists of queries, which must not change. It takes no time for each until the book is needed.
func BookOf(c *city.City, t *coverage.Territory, lists [][]*query.State) *Book {
	return &Book{city: c, territory: t, fixed: lists}
}

func (b *Book) sorted() []*query.State {
	all := slices.AppendSeq(slices.Concat(b.fixed...), maps.Keys(b.members))
	slices.SortFunc(all, query.ByKey)
	return slices.CompactFunc(all, func(p, q *query.State) bool { return p.Key == q.Key })
}

// Add adds a query that is not in the book.
func (b *Book) Add(q *query.State) {
	b.members[q] = true
	b.additions++
	if b.homes != nil {
		b.index(q)
	}
}

func (b *Book) index(q *query.State) {
	for home, needsAll := range q.Homes(b.territory) {
		n := b.homes[home]
		if n == nil {
			n = &needs{bounds: map[float64]int{}}
			b.homes[home] = n
		}
		if needsAll {
			n.bounds[q.PaneEpsilon]++
		} else {
			i, _ := slices.BinarySearchFunc(n.partial, q, query.ByKey)
			n.partial = slices.Insert(n.partial, i, q)
		}
	}
}

// Remove removes a query, if it is there.
func (b *Book) Remove(q *query.State) {
	if !b.members[q] {
		return
	}
	delete(b.members, q)
	if b.homes == nil {
		return
	}
	for home, needsAll := range q.Homes(b.territory) {
		if n := b.homes[home]; !needsAll {
			n.partial = slices.DeleteFunc(n.partial, func(other *query.State) bool { return other == q })
		} else {
			n.bounds[q.PaneEpsilon]--
			if n.bounds[q.PaneEpsilon] == 0 {
				delete(n.bounds, q.PaneEpsilon)
			}
		}
	}
}

// Additions counts the queries that were ever added.
func (b *Book) Additions() int { return b.additions }

func (b *Book) needsOf(home city.StationID) needs {
	if b.homes == nil {
		b.homes = map[city.StationID]*needs{}
		for _, q := range b.sorted() {
			b.index(q)
		}
	}
	if n := b.homes[home]; n != nil {
		return *n
	}
	return needs{}
}

func (n needs) strictest() float64 {
	strictest := float64(form.NoBound)
	for bound := range maps.Keys(n.bounds) {
		strictest = min(strictest, bound)
	}
	return strictest
}

// Entries returns about how many entries the panes of a home have in a second, if they spend all of their queries' bounds.
func (b *Book) Entries(home city.StationID) int {
	const most = 500 // a second's readings seldom have more distinct speeds
	n := b.needsOf(home)
	entries := min(1/(2*n.strictest()), most)
	for _, q := range n.partial {
		entries += min(1/(2*q.PaneEpsilon), most)
	}
	return int(entries)
}

// Accepts reports whether every one of the queries can use a part.
func (b *Book) Accepts(p *form.Part) bool {
	n := b.needsOf(p.Home)
	if _, ok := p.Use(0, n.strictest(), true); !ok && len(n.bounds) > 0 {
		return false
	}
	return !slices.ContainsFunc(n.partial, func(q *query.State) bool {
		_, ok := p.Use(q.Key, q.PaneEpsilon, false)
		return !ok
	})
}

// order returns the order for one of the territory's homes, with the queries for which unknown is true.
func (b *Book) order(home city.StationID, unknown func(key uint64) bool) form.Order {
	n := b.needsOf(home)
	o := form.Order{Home: home, Corners: form.CornersOf(&b.city.Grid, b.territory.CellsOf(home))}
	o.Strictest = n.strictest()
	for _, q := range n.partial {
		o.Keys = append(o.Keys, q.Key)
		if unknown(q.Key) {
			o.Define(&b.city.Grid, q.ForPanes())
		}
	}
	return o
}

// Orders implements fetch.Book.
func (b *Book) Orders(cells []grid.CellRange) []byte {
	var orders []form.Order
	for _, span := range cells {
		for cell := span.First; cell <= span.Last; cell++ {
			home := b.city.Shard(cell)
			if !slices.ContainsFunc(orders, func(o form.Order) bool { return o.Home == home }) {
				orders = append(orders, b.order(home, func(uint64) bool { return true }))
			}
		}
	}
	return form.EncodeOrders(orders...)
}
