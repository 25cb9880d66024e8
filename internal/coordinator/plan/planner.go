package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Mode says which controls the planner may use.
type Mode string

const (
	Off       Mode = "off"
	Fractions Mode = "fractions"
	Full      Mode = "full" // fractions and allowances
)

// Settings are the operator's choices.
type Settings struct {
	Mode        Mode
	ErrorBudget float64 // the part of each query's bound that a thinned cell may spend
}

// Marks, as parts of a station's limit. The gaps between them are what keeps the plan from flapping.
const (
	highMark   = 0.8  // above it, load is moved off
	targetMark = 0.6  // down to here, and onto others up to here
	gentleMark = 0.25 // but first only up to here, for a taker's own frames queue behind those that it borrows
	lastResort = 0.7
	lowMark    = 0.45 // up to here, loans are taken back
)

const (
	replanGap = 20 * time.Millisecond
	never     = time.Duration(1 << 62)
)

// A Planner decides what fraction of each cell each station processes, and which cells may be thinned.
//
// It works from changes. A report costs it a few sums, and marks the station if it is near a
// limit. A re-plan looks at the marked stations and at the cells that already have a plan,
// and never at the rest of the cells or at the queries that are elsewhere.
//
// Reports trail the plan by a second or two. So the planner judges a station by its measured use
// plus the shift that the plan has yet to bring, and does not shed the same load twice.
type Planner struct {
	settings Settings
	city     *city.City
	atlas    *Topology
	view     *view.View
	bounds   bounds

	stations map[city.StationID]*station
	groups   map[city.StationID]*group
	ordered  []*group // by id

	busiest *station // whose pace is the best guess at an idle station's
	marked  []*station
	began   time.Duration // at the first report
	last    time.Duration // re-plan

	moving map[grid.Cell]*motion
	wanted map[grid.Cell]time.Duration // when each allowance was last called for
}

// NewPlanner returns a planner that follows v, and must be shown each change of it, starting with the whole.
func NewPlanner(settings Settings, c *city.City, atlas *Topology, v *view.View) *Planner {
	return &Planner{
		settings: settings, city: c, atlas: atlas, view: v, bounds: newBounds(&c.Grid), began: never,
		stations: map[city.StationID]*station{}, groups: map[city.StationID]*group{},
		moving: map[grid.Cell]*motion{}, wanted: map[grid.Cell]time.Duration{},
	}
}

// ApplyView says that the view has changed by u.
func (p *Planner) ApplyView(u *view.Update) {
	for _, id := range u.Queries.Drop {
		p.bounds.remove(id)
	}
	for id, q := range u.Queries.Put {
		p.bounds.add(id, &q)
	}
	if len(u.Groups.Put)+len(u.Groups.Drop)+len(u.Nodes.Put) > 0 {
		p.linkGroups()
	}
}

func (p *Planner) linkGroups() {
	for _, s := range p.stations {
		s.groups = s.groups[:0]
	}
	p.ordered = p.ordered[:0]
	for _, id := range slices.Sorted(maps.Keys(p.view.Groups)) {
		g := p.group(id)
		g.members, g.draining = g.members[:0], false
		for _, m := range p.view.Groups[id].Members {
			s := p.station(m)
			g.members, s.groups = append(g.members, s), append(s.groups, g)
			g.draining = g.draining || p.view.Nodes[m.Name()].Draining
		}
		p.ordered = append(p.ordered, g)
	}
}

func (p *Planner) station(id city.StationID) *station {
	s := p.stations[id]
	if s == nil {
		s = &station{site: p.atlas.site(id), at: -never, relieved: -never, growth: 1, limit: [...]float64{1, 1}}
		p.stations[id] = s
	}
	return s
}

func (p *Planner) group(id city.StationID) *group {
	g := p.groups[id]
	if g == nil {
		g = &group{id: id, own: p.station(id), calm: never, returned: -never, hold: leastHold}
		p.groups[id] = g
	}
	return g
}

// RecordLoad takes a station's load, and keeps it.
func (p *Planner) RecordLoad(now time.Duration, id city.StationID, load *wire.StationLoad) {
	p.began = min(p.began, now)
	s, best := p.station(id), 0.0
	if p.busiest != nil && p.busiest != s {
		best = p.busiest.pace
	}
	s.take(now, load, best)
	if b := p.busiest; b == nil || !b.fresh(now) || s.work.cost(cpu) > b.work.cost(cpu) {
		p.busiest = s
	}
	for i := range load.Groups {
		said := &load.Groups[i]
		if row, exists := p.view.Groups[said.Group]; exists && said.Leading && said.Epoch == row.Epoch {
			p.group(said.Group).take(now, s, said)
		}
	}
	pressed := max(s.use[cpu]/s.limit[cpu], s.use[uplink]/s.limit[uplink]) * s.growth
	if !s.marked && p.settings.Mode != Off && (pressed > targetMark || s.unrelieved || p.slowToDeliver(s, soonEnough)) {
		s.marked, p.marked = true, append(p.marked, s)
	}
}

// Due is when Replan should next be called.
func (p *Planner) Due() time.Duration {
	switch {
	case len(p.marked) > 0:
		return p.last + replanGap
	case len(p.view.Plan) > 0:
		return p.last + time.Second
	}
	return never
}

// Replan returns changes to the view's plan. They must be in the view before it is called again.
func (p *Planner) Replan(now time.Duration) view.Changes[grid.Cell, view.CellPlan] {
	p.last = now
	d := p.newDraft(now)
	if p.settings.Mode == Off {
		return view.Changes[grid.Cell, view.CellPlan]{Drop: d.planned}
	}
	// One re-plan takes a bounded time. The stations that are left over come first in the next.
	const searches = 16
	for len(p.marked) > 0 && d.searches < searches {
		s := p.marked[0]
		p.marked, s.marked = p.marked[1:], false
		d.relieve(s)
		d.allow(s)
	}
	if now-p.began > staleAfter { // by then, whoever has not reported is missing
		d.recall()
		d.giveBack()
		d.withdrawAllowances()
	}
	return d.changes()
}

// StillOverloaded is the number of stations that are above the high mark although all that could be moved has been.
func (p *Planner) StillOverloaded() (n int) {
	for _, s := range p.stations {
		if s.unrelieved && s.fresh(p.last) {
			n++
		}
	}
	return n
}

// Held returns what a group last said of a cell.
func (p *Planner) Held(group city.StationID, cell grid.Cell) wire.CellLoad {
	if g := p.groups[group]; g != nil {
		return g.holds(cell)
	}
	return wire.CellLoad{}
}
