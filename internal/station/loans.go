package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// This file lends and borrows the slots of hot cells. The plan only advises a cell's home which slots to lend to whom. In each
// round the home's writer logs those loans in each further second up to its mark, and tells the borrowers once the entries are
// durable. So when the plan changes or the home falls silent, the loans simply run out. Package ledger says why a slot never has
// two owners.

const (
	// loanNotice is how long before a second begins its slots must be lent, so that the borrower hears of the loan before the
	// routers send it readings.
	loanNotice = 100 * time.Millisecond
	// maxOffered bounds the loans that a borrower keeps from one home.
	maxOffered = 1 << 14
)

// lending is a writer's part in loans.
type lending struct {
	planned []frame.Transfer     // the loans that the plan wants of the writer's home cells, in order of cell
	offer   []ownership.Transfer // the loans of the open seconds, which are to be sent once the log is durable up to offerAt
	offerAt uint64
}

// followPlan reads the plan's loans of the writer's cells, and logs any new ones without waiting for a round.
func (w *writer) followPlan(now node.Now) {
	v := w.station.view
	w.planned = nil
	for _, cell := range slices.Sorted(maps.Keys(v.Plan)) {
		if slices.Contains(w.shards, v.City.Shard(cell)) {
			for _, t := range v.Plan[cell].Transfers {
				w.planned = append(w.planned, frame.Transfer{Cell: cell, Slots: t.Slots, To: t.To})
			}
		}
	}
	w.lendAndTake(now)
}

// lendAndTake logs the planned loans, and the loans that other homes have offered, in each open second that lacks them.
func (w *writer) lendAndTake(now node.Now) {
	s, g := w.station, w.group
	w.takeShards()
	firstLent := reading.SecondOf(s.schedule.Clock(now)+loanNotice.Milliseconds()) + 1
	maps.DeleteFunc(g.offers, func(_ city.StationID, offer []ownership.Transfer) bool {
		return !slices.ContainsFunc(offer, func(t ownership.Transfer) bool { return t.Until > s.schedule.Sealable(s.schedule.Clock(now)) })
	})
	for at := w.closed + 1; at <= w.seat.Mark() && len(w.planned)+len(g.offers) > 0; at++ {
		var loans []frame.Transfer
		if at >= firstLent { // A loan to the group itself would take the slots of a cell whose home it is not.
			loans = slices.DeleteFunc(slices.Clone(w.planned), func(t frame.Transfer) bool { return t.To == g.id })
		}
		for _, home := range slices.Sorted(maps.Keys(g.offers)) {
			for _, t := range g.offers[home] {
				if t.Covers(at) {
					loans = append(loans, frame.Transfer{Cell: t.Cell, Slots: t.Slots, To: g.id})
				}
			}
		}
		if second := w.second(at); second != nil && len(loans) > 0 {
			second.AddLoans(loans, w.append)
		}
	}
	if w.offer == nil {
		w.offer, w.offerAt = w.lent(nil, func(grid.Cell) bool { return true }), w.appended
	}
}

// lent appends the open seconds' loans of the wanted cells, joining the loans of consecutive seconds.
func (w *writer) lent(loans []ownership.Transfer, wanted func(grid.Cell) bool) []ownership.Transfer {
	for _, at := range slices.Sorted(maps.Keys(w.open)) {
		if second := w.open[at]; second != nil {
			loans = appendLent(loans, second, wanted)
		}
	}
	return loans
}

// appendLent appends one second's loans of the wanted cells, and extends those in the list that the second continues.
func appendLent(loans []ownership.Transfer, second *ledger.Second, wanted func(grid.Cell) bool) []ownership.Transfer {
	for _, loan := range second.Lent() {
		continues := func(t ownership.Transfer) bool {
			return t.Cell == loan.Cell && t.To == loan.To && t.Slots == loan.Slots && t.From <= second.At && second.At <= t.Until
		}
		if i := slices.IndexFunc(loans, continues); i >= 0 {
			loans[i].Until = max(loans[i].Until, second.At+1)
		} else if wanted(loan.Cell) {
			loans = append(loans, ownership.Transfer{Cell: loan.Cell, Slots: loan.Slots, To: loan.To, From: second.At, Until: second.At + 1})
		}
	}
	return loans
}

// offerLoans tells the borrowers' members of the loans, once they are durable.
func (w *writer) offerLoans(now node.Now) {
	if w.offer == nil || !w.isDurable(w.offerAt) {
		return
	}
	s, borrowers := w.station, map[city.StationID][]ownership.Transfer{}
	for _, t := range w.offer {
		borrowers[t.To] = append(borrowers[t.To], t)
	}
	w.offer = nil
	for _, to := range slices.Sorted(maps.Keys(borrowers)) {
		m := &wire.Loans{Home: w.group.id, To: to, Loans: borrowers[to]}
		if len(s.view.MembersOf(to)) == 0 {
			s.router.LookUp(now, []city.StationID{to})
		}
		for _, id := range s.view.StationsOf(to) {
			if id == s.ID {
				s.receiveLoans(now, s.name, m)
			} else {
				s.Env.Send(id.Name(), m)
			}
		}
	}
}

// receiveLoans keeps the loans that a home has made to one of this station's groups, if the sender is a station of that home and
// the cells are the home's to lend. Every member keeps them, so that a new writer need not wait for the next offer.
func (s *Station) receiveLoans(now node.Now, from string, m *wire.Loans) {
	c, g := s.view.City, s.findGroup(m.To)
	foreign := func(t ownership.Transfer) bool {
		return int(t.Cell) >= c.Grid.Cells() || !s.view.Homes.At(c.Shard(t.Cell), t.From).Has(m.Home) || !s.view.Homes.At(c.Shard(t.Cell), t.Until-1).Has(m.Home)
	}
	if g == nil || m.Home == m.To || len(m.Loans) > maxOffered || slices.ContainsFunc(m.Loans, foreign) {
		return
	}
	if sender, _ := city.StationNamed(from); !slices.Contains(s.view.StationsOf(m.Home), sender) {
		s.router.LookUp(now, []city.StationID{m.Home})
		return
	}
	g.offers[m.Home] = m.Loans
	// A loan that only renews an earlier one is for a second far ahead, and is logged in the next round. But the readings of a
	// new loan are about to come, so it is logged at once.
	for _, t := range m.Loans {
		if w := g.writerOf(t.From); w != nil && t.From > w.closed && w.second(t.From) != nil && w.second(t.From).Owned(t.Cell)&t.Slots != t.Slots {
			w.lendAndTake(now)
		}
	}
}

// loansOf returns the loans of some cells whose readings the group has just refused as not its own, so that the router can send
// them to the right group. The loans of that second are final. The later ones are a guess: a loan that the plan still wants is
// reported without an end, since it will probably be renewed.
func (g *group) loansOf(second *ledger.Second, cells []grid.Cell) []ownership.Transfer {
	if len(cells) == 0 {
		return nil
	}
	wanted := func(cell grid.Cell) bool { _, found := slices.BinarySearch(cells, cell); return found }
	loans := appendLent(nil, second, wanted)
	w := g.newestWriter()
	if w == nil {
		return loans
	}
	loans = w.lent(loans, wanted)
	newest := second.At
	for _, t := range loans {
		newest = max(newest, t.Until)
	}
	for i, t := range loans {
		if t.Until == newest && t.Until > w.closed && g.station.view.Plan[t.Cell].SlotsFor(t.To) == t.Slots {
			loans[i].Until = ownership.Forever
		}
	}
	return loans
}
