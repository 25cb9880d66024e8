package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// routes is a hearer's guess at who owns a slot in a second: the cell's home, unless it knows of a loan.
//
// It expects the plan to be carried out from the next second on. A wrong guess corrects itself:
// a borrower that says NotMine sends the hearer to the home, and the home tells it all its loans.
type routes struct {
	view   *view.View
	loans  map[grid.Cell][]ownership.Transfer
	pruned reading.Second
}

func newRoutes(v *view.View) routes {
	r := routes{view: v, loans: map[grid.Cell][]ownership.Transfer{}}
	for cell := range v.Plan {
		r.expect(cell, 0)
	}
	return r
}

func (r *routes) owner(cell grid.Cell, vehicle uint64, second reading.Second) city.StationID {
	if len(r.loans) > 0 {
		loans, slot := r.loans[cell], reading.SlotOf(vehicle)
		for i := range loans {
			if loans[i].Slots&slot != 0 && loans[i].Covers(second) {
				return loans[i].To
			}
		}
	}
	return r.view.City.Home(cell)
}

// follow expects changes to the plan to be in force from a second on.
func (r *routes) follow(changes view.Changes[grid.Cell, view.CellPlan], from reading.Second) {
	for cell := range changes.Put {
		r.expect(cell, from)
	}
	for _, cell := range changes.Drop {
		r.expect(cell, from)
	}
}

func (r *routes) expect(cell grid.Cell, from reading.Second) {
	plan := r.view.Plan[cell]
	var loans []ownership.Transfer
	var kept reading.Slots
	for _, loan := range r.loans[cell] {
		if unwanted := loan.Slots &^ wanted(plan, loan.To); loan.Open() && unwanted != 0 {
			loans = append(loans, ownership.Transfer{Cell: cell, Slots: unwanted, To: loan.To, From: loan.From, Until: from})
			loan.Slots &^= unwanted
		}
		if loan.Open() {
			kept |= loan.Slots
		}
		loans = append(loans, loan)
	}
	for _, loan := range plan.Transfers {
		loans = append(loans, ownership.Transfer{Cell: cell, Slots: loan.Slots &^ kept, To: loan.To, From: from, Until: ownership.Forever})
	}
	r.set(cell, loans)
}

// wanted returns the slots of a cell that its plan lends to a group.
func wanted(plan view.CellPlan, group city.StationID) (slots reading.Slots) {
	for _, loan := range plan.Transfers {
		if loan.To == group {
			slots |= loan.Slots
		}
	}
	return slots
}

// learn takes a home's word for the loans in one of its cells. Those of other cells are skipped.
func (r *routes) learn(cell grid.Cell, loans []ownership.Transfer) {
	r.set(cell, slices.DeleteFunc(slices.Clone(loans), func(loan ownership.Transfer) bool { return loan.Cell != cell }))
}

// doubt stops sending a cell's readings to a borrower that has disowned some in a second.
func (r *routes) doubt(cell grid.Cell, borrower city.StationID, second reading.Second) {
	loans := r.loans[cell]
	for i := range loans {
		if loans[i].To == borrower && loans[i].Covers(second) {
			loans[i].Until = second
		}
	}
	r.set(cell, loans)
}

func (r *routes) set(cell grid.Cell, loans []ownership.Transfer) {
	r.loans[cell] = slices.DeleteFunc(loans, func(loan ownership.Transfer) bool { return loan.Slots == 0 || loan.From >= loan.Until })
	if len(r.loans[cell]) == 0 {
		delete(r.loans, cell)
	}
}

// forget drops, now and then, the loans that ended before the resend horizon.
func (r *routes) forget(now reading.Second) {
	const every = 10
	if now/every == r.pruned/every {
		return
	}
	r.pruned = now
	horizon := now - reading.Second(r.view.City.ResendHorizonS)
	for _, cell := range slices.Collect(maps.Keys(r.loans)) {
		r.set(cell, slices.DeleteFunc(r.loans[cell], func(loan ownership.Transfer) bool { return loan.Until < horizon }))
	}
}
