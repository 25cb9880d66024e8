package plan

import (
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/view"
)

// A draft is one re-plan: the plan as it is being changed, and with it every station's shift.
type draft struct {
	*Planner
	now     time.Duration
	planned []grid.Cell // in the view, in order
	edited  map[grid.Cell]*edit

	searches int
	takers   []*group // the sound groups with any room, once they have been listed
	listed   bool
}

type edit struct {
	view.CellPlan
	whyLent, whyThinned string
}

// A share is the slots of one cell that the plan gives to one group.
type share struct {
	cell     grid.Cell
	owner    *group
	home     *group
	slots    reading.Slots
	readings float64
}

func (p *Planner) newDraft(now time.Duration) *draft {
	d := &draft{Planner: p, now: now, planned: slices.Sorted(maps.Keys(p.view.Plan)), edited: map[grid.Cell]*edit{}}
	for _, g := range p.ordered {
		g.lends, g.borrows, g.own.shift = g.lends[:0], g.borrows[:0], work{}
		for _, m := range g.members {
			m.shift = work{}
		}
	}
	for _, g := range p.ordered {
		if growth := d.growth(g); growth > 1 {
			g.own.shift.heard += (growth - 1) * g.own.work.heard
			d.shift(g, nil, (growth-1)*g.readings)
		}
	}
	for _, cell := range d.planned {
		d.expect(cell)
	}
	return d
}

// expect shifts each owner of a planned cell from what it reported to what the plan gives it.
func (d *draft) expect(cell grid.Cell) {
	home, loans := d.home(cell), d.view.Plan[cell].Loans
	if len(loans) == 0 {
		return
	}
	home.lends = append(home.lends, cell)
	rate, atHome := d.rate(cell), reading.AllSlots
	for _, loan := range loans {
		g := d.group(loan.To)
		g.borrows, atHome = append(g.borrows, cell), atHome&^loan.Slots
		if home.fresh(d.now) {
			d.shift(g, home, rate*loan.Slots.Fraction()-float64(g.holds(cell).Readings)*d.growth(g))
		}
	}
	if home.fresh(d.now) {
		d.shift(home, nil, rate*atHome.Fraction()-float64(home.holds(cell).Readings)*d.growth(home))
	}
}

func (d *draft) home(cell grid.Cell) *group { return d.group(d.city.Home(cell)) }

// growth is believed only of a station that already feels it.
func (d *draft) growth(g *group) float64 {
	s := g.own
	if s.growth > 1 && s.fresh(d.now) && max(s.use[cpu]/s.limit[cpu], s.use[uplink]/s.limit[uplink]) > targetMark/2 {
		return s.growth
	}
	return 1
}

// rate is the readings a second that a whole cell is expected to have.
func (d *draft) rate(cell grid.Cell) float64 {
	home := d.home(cell)
	rate, known := home.rates[cell]
	if !known {
		// It is taken just after the home's report, so a borrower's may be older and miss what has only just moved.
		// The home's own readings, over the most that it can have owned meanwhile, are then the better guess.
		held := home.holds(cell)
		rate = float64(held.Readings)
		for _, loan := range d.view.Plan[cell].Loans {
			rate += float64(d.group(loan.To).holds(cell).Readings)
		}
		if before, lent := home.shares[cell]; lent && max(before, held.Slots.Fraction()) >= 0.25 {
			rate = max(rate, float64(held.Readings)/max(before, held.Slots.Fraction()))
		}
		if home.rates == nil {
			home.rates = map[grid.Cell]float64{}
		}
		home.rates[cell] = rate
	}
	return rate * d.growth(home)
}

// shift gives a group more readings to own. If they are borrowed, their lender's station has to forward them.
func (d *draft) shift(g, lender *group, readings float64) {
	for _, m := range g.members {
		m.shift = m.shift.plus(g.role(m), readings)
	}
	if lender != nil {
		lender.own.shift.forwarded += readings
	}
}

func (d *draft) row(cell grid.Cell) view.CellPlan {
	if e := d.edited[cell]; e != nil {
		return e.CellPlan
	}
	return d.view.Plan[cell]
}

const reasonBreak = "; "

func (d *draft) edit(cell grid.Cell) *edit {
	e := d.edited[cell]
	if e == nil {
		e = &edit{CellPlan: d.view.Plan[cell]}
		if e.Loans = slices.Clone(e.Loans); len(e.Loans) > 0 {
			e.whyLent, e.whyThinned, _ = strings.Cut(e.Reason, reasonBreak)
		} else {
			e.whyThinned = e.Reason
		}
		d.edited[cell] = e
	}
	return e
}

func (d *draft) share(g *group, cell grid.Cell) share {
	s := share{cell: cell, owner: g, home: d.home(cell)}
	if s.home == g {
		s.slots = reading.AllSlots
	}
	for _, loan := range d.row(cell).Loans {
		if s.slots &^= loan.Slots; loan.To == g.id {
			s.slots |= loan.Slots
		}
	}
	s.readings = d.rate(cell) * s.slots.Fraction()
	return s
}

// shares returns those of a group's shares that are known to have readings.
func (d *draft) shares(g *group) (shares []share) {
	cells := slices.Clone(g.borrows)
	for _, c := range g.cells {
		if int(c.Cell) < d.city.Grid.Cells() {
			cells = append(cells, c.Cell)
		}
	}
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		if s := d.share(g, cell); s.readings > 0 {
			shares = append(shares, s)
		}
	}
	return shares
}

func (s *share) count() int { return bits.OnesCount64(uint64(s.slots)) }

// move gives n slots of a share to another group, and leaves all other slots where they are.
func (d *draft) move(s *share, n int, to *group) {
	readings, rest := s.readings*float64(n)/float64(s.count()), s.slots
	for range n {
		rest &= rest - 1
	}
	moved := s.slots &^ rest
	s.slots, s.readings = rest, s.readings-readings

	lender := func(g *group) *group {
		if g == s.home {
			return nil
		}
		return s.home
	}
	d.shift(s.owner, lender(s.owner), -readings)
	d.shift(to, lender(to), readings)

	e := d.edit(s.cell)
	if to != s.home && !slices.ContainsFunc(e.Loans, func(l view.Loan) bool { return l.To == to.id }) {
		e.Loans, to.borrows = append(e.Loans, view.Loan{To: to.id}), append(to.borrows, s.cell)
	}
	for i := range e.Loans {
		if e.Loans[i].Slots &^= moved; e.Loans[i].To == to.id {
			e.Loans[i].Slots |= moved
		}
	}
	e.Loans = slices.DeleteFunc(e.Loans, func(l view.Loan) bool { return l.Slots == 0 })
}

func (d *draft) changes() (c view.Changes[grid.Cell, view.CellPlan]) {
	for _, cell := range slices.Sorted(maps.Keys(d.edited)) {
		e := d.edited[cell]
		var reasons []string
		if len(e.Loans) > 0 {
			reasons = append(reasons, e.whyLent)
		}
		if e.Allowance > 0 {
			reasons = append(reasons, e.whyThinned)
		}
		if e.Reason = strings.Join(reasons, reasonBreak); len(reasons) == 0 {
			c.Drop = append(c.Drop, cell)
			continue
		}
		if c.Put == nil {
			c.Put = map[grid.Cell]view.CellPlan{}
		}
		c.Put[cell] = e.CellPlan
	}
	return c
}
