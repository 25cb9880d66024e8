package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Mode says which controls the planner may use.
type Mode string

const (
	Off       Mode = "off"
	Fractions Mode = "fractions" // loans, and compact frames, which are exact
	Full      Mode = "full"      // those, and panes too
)

// Settings are the operator's choices.
type Settings struct {
	Mode        Mode
	ErrorBudget float64    // the part of each query's bound that stations may spend on panes
	Form        *view.Form // if set, every group delivers in this form, whatever the mode

	// RegroupAfter is for how long a load must last before shards move for it. Only tests change its default.
	RegroupAfter time.Duration
}

// Watermarks, as fractions of a station's limit. The gaps between them keep the plan from flapping.
const (
	highMark       = 0.8  // load is moved off a station above this mark
	targetMark     = 0.6  // load is moved until the station is down to this mark; destinations are filled up to it
	preferredMark  = 0.25 // destinations are first filled only to this, because transferred slots delay their own frames
	lastResortMark = 0.7  // destinations are filled up to this if the station would otherwise stay above the high mark
	lowMark        = 0.45 // slots return as long as their home stays below this
)

const (
	replanGap = 20 * time.Millisecond
	never     = time.Duration(1 << 62)
)

// A Planner decides what fraction of each cell each station processes, and in what form each group delivers.
//
// It is incremental. A heartbeat costs a few additions, and queues the station if it is near a limit. Replan looks only at
// queued stations and at cells that already have a plan.
//
// Heartbeats lag the plan by a second or two. So a station's load is its measured use plus the change that the plan has yet
// to cause. This keeps the planner from moving the same load twice.
type Planner struct {
	settings Settings
	city     *city.City
	topology *Topology
	view     *view.View

	stations map[city.StationID]*station
	groups   map[city.StationID]*group
	ordered  []*group // by id

	busiest *station // its coresPerCost is the best estimate for an idle station
	queued  []*station
	started time.Duration // when the first heartbeat came
	last    time.Duration // when Replan last ran

	moving map[grid.Cell]*pendingMove
	links  map[string]linkReport // by merger
	shards shardRates

	hasHubs bool // the cluster had hubs at the last survey
}

// NewPlanner returns a planner that reads v. Call ApplyView with a snapshot of v, and then with every change.
func NewPlanner(settings Settings, c *city.City, topology *Topology, v *view.View) *Planner {
	return &Planner{
		settings: settings, city: c, topology: topology, view: v, started: never,
		stations: map[city.StationID]*station{}, groups: map[city.StationID]*group{},
		moving: map[grid.Cell]*pendingMove{}, links: map[string]linkReport{},
	}
}

// ApplyView says that the view has changed by u.
func (p *Planner) ApplyView(u *view.Update) {
	relink := len(u.Groups.Drop) > 0
	for id, row := range u.Groups.Put {
		g := p.groups[id]
		relink = relink || g == nil || row.Retired || g.own.id != row.UsualWriter(id) || !slices.EqualFunc(g.members, row.Members, func(s *station, id city.StationID) bool { return s.id == id })
	}
	if relink {
		p.linkGroups()
		return
	}
	for _, n := range u.Nodes.Put {
		if s := p.stations[n.Station]; s != nil && n.Role == view.Station {
			for _, g := range s.groups {
				p.noteDraining(g)
			}
		}
	}
}

func (p *Planner) noteDraining(g *group) {
	g.draining = slices.ContainsFunc(g.members, func(s *station) bool { return p.view.Nodes[s.id.Name()].Draining })
}

func (p *Planner) linkGroups() {
	for _, s := range p.stations {
		s.groups = s.groups[:0]
	}
	p.ordered = p.ordered[:0]
	for _, id := range slices.Sorted(maps.Keys(p.view.Groups)) {
		g := p.group(id)
		g.members, g.own = g.members[:0], p.station(p.view.Groups[id].UsualWriter(id))
		if p.view.Groups[id].Retired {
			continue
		}
		for _, m := range p.view.Groups[id].Members {
			s := p.station(m)
			g.members = append(g.members, s)
			s.groups = append(s.groups, g)
		}
		p.noteDraining(g)
		p.ordered = append(p.ordered, g)
	}
}

func (p *Planner) station(id city.StationID) *station {
	s := p.stations[id]
	if s == nil {
		s = &station{site: p.topology.site(id), at: -never, growth: 1, limit: [...]float64{1, 1, 1}}
		p.stations[id] = s
	}
	return s
}

func (p *Planner) group(id city.StationID) *group {
	g := p.groups[id]
	if g == nil {
		g = &group{id: id, own: p.station(id), idleSince: never, returnedAt: -never, hold: minHold}
		p.groups[id] = g
	}
	return g
}

// RecordLoad takes the load in a station's heartbeat, and keeps a reference to it. It queues the station for Replan if that is
// near a limit.
func (p *Planner) RecordLoad(now time.Duration, id city.StationID, load *wire.StationLoad) {
	s := p.station(id)
	s.noteLimits(load, p.hasHubs)
	if load.Starting {
		return
	}
	p.started = min(p.started, now)
	best := 0.0
	if p.busiest != nil && p.busiest != s {
		best = p.busiest.coresPerCost
	}
	s.record(now, load, best)
	if b := p.busiest; b == nil || !b.fresh(now) || s.work.cost(cpu) > b.work.cost(cpu) {
		p.busiest = s
	}
	for i := range load.Groups {
		reported := &load.Groups[i]
		if _, exists := p.view.Groups[reported.Group]; exists && reported.Leading {
			p.group(reported.Group).record(now, s, reported)
		}
	}
	expected := s.fullest() * s.growth
	if !s.queued && p.settings.Mode != Off && (expected > targetMark || s.overloaded) {
		s.queued = true
		p.queued = append(p.queued, s)
	}
}

// Due is when Replan should next be called.
func (p *Planner) Due() time.Duration {
	switch {
	case len(p.queued) > 0:
		return p.last + replanGap
	case len(p.view.Plan) > 0:
		return p.last + time.Second
	}
	return never
}

// Replan returns changes to the view's plan. They must be in the view before it is called again.
func (p *Planner) Replan(now time.Duration) view.Changes[grid.Cell, view.CellPlan] {
	p.last = now
	pr := p.newProposal(now)
	if p.settings.Mode == Off {
		return view.Changes[grid.Cell, view.CellPlan]{Drop: pr.planned}
	}
	// One re-plan takes a bounded time. The stations that are left over come first in the next.
	const searches = 16
	for len(p.queued) > 0 && pr.searches < searches {
		s := p.queued[0]
		p.queued = p.queued[1:]
		s.queued = false
		pr.relieve(s)
	}
	if now-p.started > limits.LoadStaleAfter { // by then, a station that has sent no heartbeat is down
		pr.cancelSilent()
		pr.transferBack()
	}
	return pr.changes()
}

// StillOverloaded is the number of stations that are above the high mark although all that could be moved has been.
func (p *Planner) StillOverloaded() (n int) {
	for _, s := range p.stations {
		if s.overloaded && s.fresh(p.last) {
			n++
		}
	}
	return n
}

// Held returns the load that a group last reported for a cell.
func (p *Planner) Held(group city.StationID, cell grid.Cell) wire.CellLoad {
	if g := p.groups[group]; g != nil {
		return g.cellLoad(cell)
	}
	return wire.CellLoad{}
}
