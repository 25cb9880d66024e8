package plan

import (
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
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

// A motion is a cell whose hand-overs the reports may not show yet. Its owners report at different
// times, so their readings add up to too few or too many, and its rate is carried over from before.
type motion struct {
	at     time.Duration // of the last move
	rate   float64
	heard  float64  // by its home's station when the rate was taken
	givers []*group // that may still report readings which the plan has taken from them
}

// settleAfter is the time from a move until every report is of a second after it.
const settleAfter = 3500 * time.Millisecond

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
			d.shift(g, g, (growth-1)*g.readings)
		}
	}
	maps.DeleteFunc(p.moving, func(_ grid.Cell, m *motion) bool { return now-m.at > settleAfter })
	cells := slices.AppendSeq(slices.Clone(d.planned), maps.Keys(p.moving))
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		d.expect(cell)
	}
	return d
}

// expect shifts each owner of a cell from what it reported to what the plan gives it.
func (d *draft) expect(cell grid.Cell) {
	home, loans := d.home(cell), d.view.Plan[cell].Transfers
	owners := []*group{home}
	if len(loans) > 0 {
		home.lends = append(home.lends, cell)
	}
	for _, loan := range loans {
		g := d.group(loan.To)
		g.borrows, owners = append(g.borrows, cell), append(owners, g)
	}
	if m := d.moving[cell]; m != nil {
		owners = append(owners, m.givers...)
	}
	for i, g := range owners {
		if len(owners) > 1 && home.fresh(d.now) && slices.Index(owners, g) == i {
			d.shift(g, home, d.share(g, cell).readings-float64(g.holds(cell).Readings)*d.growth(g))
		}
	}
}

func (d *draft) home(cell grid.Cell) *group { return d.group(d.city.Home(cell)) }

// growth is believed only of a station that already feels it.
func (d *draft) growth(g *group) float64 {
	s := g.own
	if s.growth > 1 && s.fresh(d.now) && max(s.use[cpu]/s.limit[cpu], s.use[uplink]/s.limit[uplink]) > gentleMark {
		return s.growth
	}
	return 1
}

// rate is the readings a second that a whole cell is expected to have.
func (d *draft) rate(cell grid.Cell) float64 {
	home := d.home(cell)
	if m := d.moving[cell]; m != nil {
		return m.rate * (home.own.work.heard + 1) / (m.heard + 1) * d.growth(home)
	}
	rate, known := home.rates[cell]
	if !known {
		rate = float64(home.holds(cell).Readings)
		for _, loan := range d.view.Plan[cell].Transfers {
			rate += float64(d.group(loan.To).holds(cell).Readings)
		}
		if home.rates == nil {
			home.rates = map[grid.Cell]float64{}
		}
		home.rates[cell] = rate
	}
	return rate * d.growth(home)
}

// shift gives a group more readings to own, of a home's cells. If that is another group, its station has to forward them.
func (d *draft) shift(g, home *group, readings float64) {
	for _, m := range g.members {
		m.shift = m.shift.plus(g.role(m), readings)
	}
	if g != home {
		home.own.shift.forwarded += readings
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
		if e.Transfers = slices.Clone(e.Transfers); len(e.Transfers) > 0 {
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
	for _, loan := range d.row(cell).Transfers {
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

	d.shift(s.owner, s.home, -readings)
	d.shift(to, s.home, readings)
	d.noteMotion(s)

	e := d.edit(s.cell)
	if to != s.home && !slices.ContainsFunc(e.Transfers, func(l view.Transfer) bool { return l.To == to.id }) {
		e.Transfers, to.borrows = append(e.Transfers, view.Transfer{To: to.id}), append(to.borrows, s.cell)
	}
	for i := range e.Transfers {
		if e.Transfers[i].Slots &^= moved; e.Transfers[i].To == to.id {
			e.Transfers[i].Slots |= moved
		}
	}
	e.Transfers = slices.DeleteFunc(e.Transfers, func(l view.Transfer) bool { return l.Slots == 0 })
}

func (d *draft) noteMotion(s *share) {
	m := d.moving[s.cell]
	if m == nil {
		m = &motion{rate: d.rate(s.cell) / d.growth(s.home), heard: s.home.own.work.heard}
		d.moving[s.cell] = m
	}
	if m.at = d.now; !slices.Contains(m.givers, s.owner) {
		m.givers = append(m.givers, s.owner)
	}
}

func (d *draft) changes() (c view.Changes[grid.Cell, view.CellPlan]) {
	for _, cell := range slices.Sorted(maps.Keys(d.edited)) {
		e := d.edited[cell]
		var reasons []string
		if len(e.Transfers) > 0 {
			reasons = append(reasons, e.whyLent)
		}
		if e.ErrorBudget > 0 {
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
