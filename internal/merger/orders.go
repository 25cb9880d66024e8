package merger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// orders are the thinning that this merger asks for, in the cells that the plan gives an allowance.
// They may be stale at the stations: a query that cannot use a thinned share fetches the exact one.
type orders struct {
	byCell map[grid.Cell]order
	stale  bool
	next   time.Duration // orders can be large, so changes are sent together
}

type order struct {
	allowance float64
	encoded   []byte
}

const ordersEvery = 250 * time.Millisecond

// touch forgets the orders of the cells of a query that came or went.
func (o *orders) touch(q *standing) {
	for cell := range o.byCell {
		if q.compiled.Cover.Touches(cell) {
			delete(o.byCell, cell)
			o.stale = true
		}
	}
}

// giveOrders gives each cell's order to its home and to its borrowers.
func (m *Merger) giveOrders(now node.Now) {
	if !m.orders.stale || now.Mono < m.orders.next {
		return
	}
	old := m.orders.byCell
	m.orders = orders{byCell: map[grid.Cell]order{}, next: now.Mono + ordersEvery}
	cells := slices.DeleteFunc(slices.Sorted(maps.Keys(m.view.Plan)), func(cell grid.Cell) bool {
		return m.view.Plan[cell].ErrorBudget <= 0 || !slices.ContainsFunc(m.engines, func(e *engine) bool { return e.atlas.Has(cell) })
	})
	byGroup := map[city.StationID]fetch.Orders{}
	for _, cell := range cells {
		plan := m.view.Plan[cell]
		o := old[cell]
		if o.allowance != plan.ErrorBudget {
			o = order{plan.ErrorBudget, thinning.AppendOrder(nil, cell, plan.ErrorBudget, m.touching(cell))}
		}
		m.orders.byCell[cell] = o
		groups := []city.StationID{m.view.City.Home(cell)}
		for _, loan := range plan.Transfers {
			groups = append(groups, loan.To)
		}
		for _, group := range groups {
			if byGroup[group] == nil {
				byGroup[group] = fetch.Orders{}
			}
			byGroup[group][cell] = o.encoded
		}
	}
	m.supply.Order(byGroup)
}

// touching returns the queries that touch a cell, in any engine, in order of key.
func (m *Merger) touching(cell grid.Cell) (queries []*pane.Query) {
	for _, e := range m.engines {
		if e.atlas.Has(cell) {
			queries = append(queries, e.set.Touching(cell)...)
		}
	}
	slices.SortStableFunc(queries, func(a, b *pane.Query) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(queries, func(a, b *pane.Query) bool { return a.Key == b.Key })
}
