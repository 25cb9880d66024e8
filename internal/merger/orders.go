package merger

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// thinningOrders tell the stations how to thin the cells for which the plan has an error budget. It is
// safe for a station to follow an outdated order: a query that cannot use a thinned share fetches the exact one.
type thinningOrders struct {
	byCell   map[grid.Cell]order
	stale    bool
	nextSend time.Duration // orders can be large, so changes are batched
}

type order struct {
	errorBudget float64
	encoded     []byte
}

const ordersEvery = 250 * time.Millisecond

// invalidate forgets the orders for the cells of a query that was added or removed.
func (o *thinningOrders) invalidate(q *query.State) {
	for cell := range o.byCell {
		if q.Compiled.Cover.Touches(cell) {
			delete(o.byCell, cell)
			o.stale = true
		}
	}
}

// send sends each cell's order to its home, and to the destinations of its slot transfers.
func (o *thinningOrders) send(now node.Now, v *view.View, engines []*engine, fetcher *fetch.Fetcher) {
	if !o.stale || now.Mono < o.nextSend {
		return
	}
	old := o.byCell
	*o = thinningOrders{byCell: map[grid.Cell]order{}, nextSend: now.Mono + ordersEvery}
	byGroup := map[city.StationID]fetch.Orders{}
	for cell, plan := range v.Plan {
		if plan.ErrorBudget <= 0 || !slices.ContainsFunc(engines, func(e *engine) bool { return e.territory.Has(cell) }) {
			continue
		}
		current := old[cell]
		if current.errorBudget != plan.ErrorBudget {
			current = order{plan.ErrorBudget, thinning.AppendOrder(nil, cell, plan.ErrorBudget, queriesTouching(engines, cell))}
		}
		o.byCell[cell] = current
		groups := []city.StationID{v.City.Home(cell)}
		for _, transfer := range plan.Transfers {
			groups = append(groups, transfer.To)
		}
		for _, group := range groups {
			if byGroup[group] == nil {
				byGroup[group] = fetch.Orders{}
			}
			byGroup[group][cell] = current.encoded
		}
	}
	fetcher.Order(byGroup)
}

// queriesTouching returns the queries that touch a cell, in any of the engines, in order of key.
func queriesTouching(engines []*engine, cell grid.Cell) (queries []*pane.Query) {
	for _, e := range engines {
		if e.territory.Has(cell) {
			queries = append(queries, e.live.Touching(cell)...)
		}
	}
	slices.SortStableFunc(queries, func(a, b *pane.Query) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(queries, func(a, b *pane.Query) bool { return a.Key == b.Key })
}
