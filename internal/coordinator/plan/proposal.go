package plan

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A proposal is one run of the planner: the edits made so far. It also updates each station's delta to match them.
type proposal struct {
	planner *Planner
	now     time.Duration
	planned []grid.Cell // the cells that have a plan in the view, in order
	edited  map[grid.Cell]*view.CellPlan

	searches int
}

// A share is the slots of one cell that the plan gives to one group.
type share struct {
	cell     grid.Cell
	owner    *group
	home     *group
	slots    reading.Slots
	readings float64
}

// A pendingMove is a cell whose slot transfers the heartbeats may not show yet. Its owners send heartbeats at different
// times, so their sum would be too low or too high. The cell's rate from before the move is used instead.
type pendingMove struct {
	at       time.Duration // of the last move
	rate     float64
	received float64  // the readings a second that the home's station received when rate was measured
	sources  []*group // groups that may still report readings that the plan has moved away
}

// settleAfter is how long it takes for a move to show in every heartbeat.
const settleAfter = 3500 * time.Millisecond

func (p *Planner) newProposal(now time.Duration) *proposal {
	pr := &proposal{planner: p, now: now, planned: slices.Sorted(maps.Keys(p.view.Plan)), edited: map[grid.Cell]*view.CellPlan{}}
	for _, g := range p.ordered {
		g.cellsOut = g.cellsOut[:0]
		g.cellsIn = g.cellsIn[:0]
		g.own.delta = work{}
		for _, m := range g.members {
			m.delta = work{}
		}
	}
	for _, g := range p.ordered {
		if growth := pr.growth(g); growth > 1 {
			g.own.delta.received += (growth - 1) * g.own.work.received
			pr.addLoad(g, g, (growth-1)*g.readings)
		}
	}
	maps.DeleteFunc(p.moving, func(_ grid.Cell, m *pendingMove) bool { return now-m.at > settleAfter })
	cells := slices.AppendSeq(slices.Clone(pr.planned), maps.Keys(p.moving))
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		pr.applyPlanned(cell)
	}
	return pr
}

// applyPlanned adds to each owner's delta the difference between its planned part of a cell and what it reported.
func (pr *proposal) applyPlanned(cell grid.Cell) {
	home := pr.home(cell)
	if pr.row(cell).SlotsFor(home.id) != 0 { // The cell's shard has moved to its borrower.
		e := pr.edit(cell)
		e.Transfers = slices.DeleteFunc(e.Transfers, func(t view.Transfer) bool { return t.To == home.id })
	}
	transfers := pr.row(cell).Transfers
	owners := []*group{home}
	if len(transfers) > 0 {
		home.cellsOut = append(home.cellsOut, cell)
	}
	for _, transfer := range transfers {
		g := pr.planner.group(transfer.To)
		g.cellsIn = append(g.cellsIn, cell)
		owners = append(owners, g)
	}
	if m := pr.planner.moving[cell]; m != nil {
		owners = append(owners, m.sources...)
	}
	for i, g := range owners {
		if len(owners) > 1 && home.fresh(pr.now) && slices.Index(owners, g) == i {
			pr.addLoad(g, home, pr.share(g, cell).readings-float64(g.cellLoad(cell).Readings)*pr.growth(g))
		}
	}
}

func (pr *proposal) home(cell grid.Cell) *group {
	return pr.planner.group(pr.planner.view.Homes.Of(pr.planner.city.Shard(cell)).Newest())
}

// growth returns the factor by which a group's load is expected to grow. It is 1 while the group's station is nearly idle.
func (pr *proposal) growth(g *group) float64 {
	s := g.own
	if s.growth > 1 && s.fresh(pr.now) && s.fullest() > preferredMark {
		return s.growth
	}
	return 1
}

// rate is the readings a second that a whole cell is expected to have.
func (pr *proposal) rate(cell grid.Cell) float64 {
	home := pr.home(cell)
	if m := pr.planner.moving[cell]; m != nil {
		return m.rate * (home.own.work.received + 1) / (m.received + 1) * pr.growth(home)
	}
	rate, known := home.rates[cell]
	if !known {
		rate = float64(home.cellLoad(cell).Readings)
		for _, transfer := range pr.planner.view.Plan[cell].Transfers {
			rate += float64(pr.planner.group(transfer.To).cellLoad(cell).Readings)
		}
		if home.rates == nil {
			home.rates = map[grid.Cell]float64{}
		}
		home.rates[cell] = rate
	}
	return rate * pr.growth(home)
}

// addLoad gives a group more readings from a home's cells. If the group is not the home, the home station must forward them.
func (pr *proposal) addLoad(g, home *group, readings float64) {
	for _, m := range g.members {
		m.delta = m.delta.plus(g.workOf(m), readings)
	}
	if g != home {
		home.own.delta.forwarded += readings
	}
}

func (pr *proposal) row(cell grid.Cell) view.CellPlan {
	if e := pr.edited[cell]; e != nil {
		return *e
	}
	return pr.planner.view.Plan[cell]
}

func (pr *proposal) edit(cell grid.Cell) *view.CellPlan {
	e := pr.edited[cell]
	if e == nil {
		e = new(pr.planner.view.Plan[cell])
		e.Transfers = slices.Clone(e.Transfers)
		pr.edited[cell] = e
	}
	return e
}

func (pr *proposal) share(g *group, cell grid.Cell) share {
	s := share{cell: cell, owner: g, home: pr.home(cell)}
	if s.home == g {
		s.slots = reading.AllSlots
	}
	for _, transfer := range pr.row(cell).Transfers {
		s.slots &^= transfer.Slots
		if transfer.To == g.id {
			s.slots |= transfer.Slots
		}
	}
	s.readings = pr.rate(cell) * s.slots.Fraction()
	return s
}

// shares returns the group's shares of cells that are known to have readings.
func (pr *proposal) shares(g *group) (shares []share) {
	cells := slices.Clone(g.cellsIn)
	for _, c := range g.cells {
		if int(c.Cell) < pr.planner.city.Grid.Cells() {
			cells = append(cells, c.Cell)
		}
	}
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		if s := pr.share(g, cell); s.readings > 0 {
			shares = append(shares, s)
		}
	}
	return shares
}

func (s *share) count() int { return bits.OnesCount64(uint64(s.slots)) }

// move gives n slots of a share to another group, and leaves all other slots where they are.
func (pr *proposal) move(s *share, n int, to *group) {
	readings := s.readings * float64(n) / float64(s.count())
	rest := s.slots
	for range n {
		rest &= rest - 1
	}
	moved := s.slots &^ rest
	s.slots = rest
	s.readings = s.readings - readings

	pr.addLoad(s.owner, s.home, -readings)
	pr.addLoad(to, s.home, readings)
	pr.recordMove(s)

	e := pr.edit(s.cell)
	if to != s.home && !slices.ContainsFunc(e.Transfers, func(l view.Transfer) bool { return l.To == to.id }) {
		e.Transfers = append(e.Transfers, view.Transfer{To: to.id})
		to.cellsIn = append(to.cellsIn, s.cell)
	}
	for i := range e.Transfers {
		e.Transfers[i].Slots &^= moved
		if e.Transfers[i].To == to.id {
			e.Transfers[i].Slots |= moved
		}
	}
	e.Transfers = slices.DeleteFunc(e.Transfers, func(l view.Transfer) bool { return l.Slots == 0 })
}

func (pr *proposal) recordMove(s *share) {
	m := pr.planner.moving[s.cell]
	if m == nil {
		m = &pendingMove{rate: pr.rate(s.cell) / pr.growth(s.home), received: s.home.own.work.received}
		pr.planner.moving[s.cell] = m
	}
	m.at = pr.now
	if !slices.Contains(m.sources, s.owner) {
		m.sources = append(m.sources, s.owner)
	}
}

func (pr *proposal) changes() (c view.Changes[grid.Cell, view.CellPlan]) {
	for _, cell := range slices.Sorted(maps.Keys(pr.edited)) {
		e := pr.edited[cell]
		if len(e.Transfers) == 0 {
			c.Drop = append(c.Drop, cell)
			continue
		}
		if c.Put == nil {
			c.Put = map[grid.Cell]view.CellPlan{}
		}
		c.Put[cell] = *e
	}
	return c
}
