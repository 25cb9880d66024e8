package router

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// routes is a router's guess at who owns a slot in a second: the cell's home, unless it knows of a slot transfer.
//
// It expects the plan to be carried out. A wrong guess corrects itself: when another group replies
// NotOwner the router tries the home, and when the home does, its reply lists all the cell's transfers.
type routes struct {
	view      *view.View
	transfers map[grid.Cell][]ownership.Transfer
	movedFrom map[city.ShardID]reading.Second // of a moving shard: the second from which its new home is tried first
	pruned    reading.Second
	homeLanes homeLanes
}

func newRoutes(v *view.View) routes {
	r := routes{view: v, movedFrom: map[city.ShardID]reading.Second{}, transfers: map[grid.Cell][]ownership.Transfer{}, homeLanes: newHomeLanes(&v.City.Grid)}
	for cell := range v.Plan {
		r.expect(cell, 0)
	}
	return r
}

func (r *routes) owner(cell grid.Cell, vehicle uint64, second reading.Second) city.StationID {
	return ownerBy(r.transfers[cell], r.home(cell, second), vehicle, second)
}

// ownerBy returns the group to which a cell's transfers give a vehicle's slot, or else its home.
func ownerBy(transfers []ownership.Transfer, home city.StationID, vehicle uint64, second reading.Second) city.StationID {
	slot := reading.SlotOf(vehicle)
	for i := range transfers {
		if t := &transfers[i]; t.Slots&slot != 0 && t.Covers(second) {
			return t.To
		}
	}
	return home
}

// expect assumes that a cell's plan is in force from a second on: transfers that the plan no longer has end there, and new ones
// begin there.
func (r *routes) expect(cell grid.Cell, from reading.Second) {
	plan := r.view.Plan[cell]
	var transfers []ownership.Transfer
	var kept reading.Slots
	for _, t := range r.transfers[cell] {
		if unwanted := t.Slots &^ plan.SlotsFor(t.To); t.Open() && unwanted != 0 {
			transfers = append(transfers, ownership.Transfer{Cell: cell, Slots: unwanted, To: t.To, From: t.From, Until: from})
			t.Slots &^= unwanted
		}
		if t.Open() {
			kept |= t.Slots
		}
		transfers = append(transfers, t)
	}
	for _, t := range plan.Transfers {
		transfers = append(transfers, ownership.Transfer{Cell: cell, Slots: t.Slots &^ kept, To: t.To, From: from, Until: ownership.Forever})
	}
	r.set(cell, transfers)
}

// end stops sending a cell's readings to a group that has replied NotOwner for a second.
func (r *routes) end(cell grid.Cell, group city.StationID, second reading.Second) {
	transfers := r.transfers[cell]
	for i := range transfers {
		if transfers[i].To == group && transfers[i].Covers(second) {
			transfers[i].Until = second
		}
	}
	r.set(cell, transfers)
}

func (r *routes) set(cell grid.Cell, transfers []ownership.Transfer) {
	r.transfers[cell] = slices.DeleteFunc(transfers, func(t ownership.Transfer) bool { return t.Slots == 0 || t.From >= t.Until })
	if len(r.transfers[cell]) == 0 {
		delete(r.transfers, cell)
		delete(r.homeLanes.lent, cell)
	} else {
		r.homeLanes.noteLent(cell, r.transfers[cell])
	}
}

// LearnTransfers replaces the guess about a cell by what its home says. Transfers of other cells are skipped.
func (r *Router) LearnTransfers(cell grid.Cell, transfers []ownership.Transfer) {
	r.routes.set(cell, slices.DeleteFunc(slices.Clone(transfers), func(t ownership.Transfer) bool { return t.Cell != cell }))
}

// PruneTransfers drops, every few seconds, the transfers that ended before the resend horizon.
func (r *Router) PruneTransfers(now node.Now) {
	const every = 10
	second := r.Schedule.Second(now)
	if second/every == r.routes.pruned/every {
		return
	}
	r.routes.pruned = second
	horizon := second - reading.Second(r.View.City.ResendHorizonS)
	for _, cell := range slices.Collect(maps.Keys(r.routes.transfers)) {
		r.routes.set(cell, slices.DeleteFunc(r.routes.transfers[cell], func(t ownership.Transfer) bool { return t.Until < horizon }))
	}
}
