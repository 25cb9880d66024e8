package gateway

import (
	"iter"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A Listed is what a search needs of a query. The rows are contiguous in memory, so a million are scanned in a few milliseconds.
type Listed struct {
	Query *Query
	ID    string
	Box   grid.Box
	Text  string // its id and name, folded

	Labels    labels.Set
	Backfills bool
	OnNetwork bool
	nameAt    int32
}

func listed(q *Query) Listed {
	if q.Once {
		return Listed{}
	}
	id := search.Fold(q.ID) + " "
	l := Listed{Query: q, ID: q.ID, Box: area.Bounds(q.Area), Text: id + search.Fold(q.Name), Labels: q.Labels, Backfills: q.BackfillFrom != 0, OnNetwork: q.Network != ""}
	if q.Name != "" {
		l.nameAt = int32(len(id))
	}
	return l
}

// Name is the part of the text by which people know the query.
func (l *Listed) Name() string { return l.Text[l.nameAt:] }

// KeepsHistory reports whether the query's readings are summed in bins.
func (l *Listed) KeepsHistory() bool { return l.Query.KeepsHistory() }

// A Listing is the standing queries at one moment. It never changes, so any goroutine may read it. The gateway's own listing is copied on
// write, a block at a time.
type Listing struct {
	blocks  []*listedBlock
	version int // blocks of earlier versions are shared with other listings, and are copied before they are changed
}

type listedBlock struct {
	version int
	rows    [listedPerBlock]Listed // by their rings' indexes
}

const listedPerBlock = 255

// Listing returns the standing queries, without visiting them.
func (g *Gateway) Listing() Listing {
	g.listing.version++
	return Listing{blocks: slices.Clone(g.listing.blocks)}
}

// row returns a row for changing.
func (l *Listing) row(index int32) *Listed {
	i := int(index / listedPerBlock)
	if i == len(l.blocks) {
		l.blocks = append(l.blocks, &listedBlock{version: l.version})
	} else if l.blocks[i].version != l.version {
		l.blocks[i] = &listedBlock{l.version, l.blocks[i].rows}
	}
	return &l.blocks[i].rows[index%listedPerBlock]
}

// swapOut puts the last row in the place of another.
func (l *Listing) swapOut(index, last int32) {
	*l.row(index) = *l.row(last)
	*l.row(last) = Listed{}
}

// All yields the queries, in no order.
func (l Listing) All() iter.Seq[*Listed] {
	return func(yield func(*Listed) bool) {
		for _, block := range l.blocks {
			for i := range block.rows {
				if row := &block.rows[i]; row.Query != nil && !yield(row) {
					return
				}
			}
		}
	}
}

// Where returns the queries that are wanted, in no order.
func (l Listing) Where(wanted func(*Listed) bool) (queries []*Query) {
	for row := range l.All() {
		if wanted(row) {
			queries = append(queries, row.Query)
		}
	}
	return queries
}

// Standing returns the rows of the standing queries, or only of queries that ask for a backfill. Any goroutine may iterate over the result.
func (g *Gateway) Standing(backfillsOnly bool) iter.Seq[*view.Query] {
	listing := g.Listing()
	return func(yield func(*view.Query) bool) {
		for row := range listing.All() {
			if (row.Backfills || !backfillsOnly) && !yield(&row.Query.Query) {
				return
			}
		}
	}
}
