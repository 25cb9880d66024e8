package fetch

import (
	"bytes"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Orders are one group's orders for thinning, each cell's encoded.
type Orders map[grid.Cell][]byte

// beyond returns, end to end, the orders that are not among the old ones.
func (o Orders) beyond(old Orders) (encoded []byte) {
	for _, cell := range slices.Sorted(maps.Keys(o)) {
		if !bytes.Equal(o[cell], old[cell]) {
			encoded = append(encoded, o[cell]...)
		}
	}
	return encoded
}

// Order sets the orders of all groups. A query that comes or goes changes those of few cells, and only they are sent.
// An order that is withdrawn takes a whole Follow, unless the cell has only moved: then the group has nothing to apply it to.
func (s *Fetcher) Order(orders map[city.StationID]Orders) {
	ordered := Orders{}
	for _, o := range orders {
		maps.Copy(ordered, o)
	}
	for _, m := range s.members {
		for _, g := range m.groups {
			changed := orders[g.id].beyond(g.orders)
			if ordered.lacksAny(g.orders) || len(changed) > 0 && !s.env.Send(m.name, &wire.UpdateThinning{Group: g.id, Thinning: changed}) {
				m.due = 0
			}
		}
	}
	for id, g := range s.groups {
		g.orders = orders[id]
	}
}

func (o Orders) lacksAny(others Orders) bool {
	for cell := range others {
		if o[cell] == nil {
			return true
		}
	}
	return false
}
