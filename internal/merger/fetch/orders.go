package fetch

import (
	"bytes"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Orders tell one group which cells to thin and how. Each value is a cell's encoding by thinning.AppendOrder.
type Orders map[grid.Cell][]byte

// changedSince returns, concatenated, the orders that differ from the old ones.
func (o Orders) changedSince(old Orders) (encoded []byte) {
	for _, cell := range slices.Sorted(maps.Keys(o)) {
		if !bytes.Equal(o[cell], old[cell]) {
			encoded = append(encoded, o[cell]...)
		}
	}
	return encoded
}

// Order sets the thinning orders of all groups. Adding or removing a query changes the orders of few cells, so only
// those are sent. To withdraw an order the whole subscription is sent again. That is not needed if the cell has only
// moved to another group, because the old group then has no readings to apply the order to.
func (f *Fetcher) Order(orders map[city.StationID]Orders) {
	ordered := Orders{}
	for _, o := range orders {
		maps.Copy(ordered, o)
	}
	for _, m := range f.members {
		for _, g := range m.groups {
			changed := orders[g.id].changedSince(g.orders)
			if ordered.missesAny(g.orders) || len(changed) > 0 && !f.env.Send(m.name, &wire.UpdateThinning{Group: g.id, Thinning: changed}) {
				m.due = 0
			}
		}
	}
	for id, g := range f.groups {
		g.orders = orders[id]
	}
}

func (o Orders) missesAny(others Orders) bool {
	for cell := range others {
		if o[cell] == nil {
			return true
		}
	}
	return false
}
