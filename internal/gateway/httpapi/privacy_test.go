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
		r.must(err)
		if !slices.Equal(cells.Cell, want) || len(cells.Count) != len(want) || len(cells.MedianMPS) != len(want) {
			t.Errorf("got %+v, want cells %v", cells, want)
		}
	}
}

func TestRepeatingAnothersQueryNamesItsRealOwner(t *testing.T) {
	r := newHarnessWithTokens(t)
	for _, name := range []string{"first", "second"} {
		q, err := r.tenant(name, api.Limits{}).PutQuery(t.Context(), "q", someQuery())
		r.must(err)
		if q.Owner != "first" {
			t.Errorf("%s is told that the owner is %q", name, q.Owner)
		}
	}
}

func TestUnderTheFloorAQuestionCannotTellOneReadingFromNone(t *testing.T) {
	r, end := newHarnessWithTokens(t), testStart-60
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.Archive, cluster.AdoptedTo = view.Archive{Days: 2, MinCount: 30, Before: end}, end
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	r.must(r.gateways[0].catchUp(t.Context()))
	r.archiveOneReading("test", end-60, end)
	tenant := r.tenant("planner", api.Limits{})
	for _, speed := range []float64{8, 10} { // The reading has 9.
		q := api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: end.Millis(), MinSpeedMPS: speed, MinCount: 30}
		a, err := tenant.Ask(t.Context(), q)
		r.must(err)
		if a.Status != api.Withheld {
			t.Errorf("from %v m/s it is %s", speed, a.Status)
		}
		a, err = r.as("root").Ask(t.Context(), q)
		r.must(err)
		if speed == 10 && a.Status != api.Empty {
			t.Errorf("an administrator is told %s", a.Status)
		}
	}
}
