package httpapi

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestOnlyATokenThatMayAskIsShownTheCellOfALoneVehicle(t *testing.T) {
	r := newHarnessWithTokens(t)
	reader, err := r.as("root").CreateToken(t.Context(), "reader", api.Grant{Rights: []string{api.RightRead}})
	r.must(err)
	r.mu.Lock()
	r.commit(&view.Update{Layouts: view.Changes[int64, view.Layout]{Put: map[int64]view.Layout{1: {Territories: []view.Territory{{Mergers: []string{"merger"}}}}}}})
	r.mu.Unlock()
	h := r.gateways[0]
	r.must(h.catchUp(t.Context()))
	h.Do(func(now node.Now) { // The gateway keeps this reply, since its time stands still.
		h.CellSpeeds(now, func(*wire.CellSpeedsReply) {})
		h.Receive(now, "merger", &wire.CellSpeedsReply{ID: 1, Cells: []grid.Cell{7, 8}, Counts: []uint32{3, 30}, Medians: []reading.Speed{100, 200}})
	})
	for token, want := range map[string][]uint32{reader.Secret: {8}, "root": {7, 8}} {
		cells, err := r.as(token).Cells(t.Context())
		if r.must(err); !slices.Equal(cells.Cell, want) || len(cells.Count) != len(want) || len(cells.MedianMPS) != len(want) {
			t.Errorf("got %+v, want cells %v", cells, want)
		}
	}
}

func TestRepeatingAnothersQueryNamesItsRealOwner(t *testing.T) {
	r := newHarnessWithTokens(t)
	for _, name := range []string{"first", "second"} {
		q, err := r.tenant(name, api.Limits{}).PutQuery(t.Context(), "q", someQuery())
		if r.must(err); q.Owner != "first" {
			t.Errorf("%s is told that the owner is %q", name, q.Owner)
		}
	}
}
