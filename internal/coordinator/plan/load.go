package plan

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A resource is something that a station can run out of.
type resource int

const (
	cpu    resource = iota // cores
	uplink                 // bytes a second
	resources
)

func (r resource) String() string { return [...]string{"CPU", "uplink"}[r] }

// work is readings a second, by what a station does with them.
type work struct{ heard, forwarded, owned, followed float64 }

func (w work) plus(v work, times float64) work {
	return work{w.heard + times*v.heard, w.forwarded + times*v.forwarded, w.owned + times*v.owned, w.followed + times*v.followed}
}

// prices are what a reading costs: of the uplink in bytes, and of the CPU in proportion. They only predict the
// effect of a move. What a station uses is measured, so a wrong price is put right by its next reports.
var prices = [resources]work{
	cpu:    {heard: 1, forwarded: 0.3, owned: 1.6, followed: 1.2},
	uplink: {forwarded: 16, owned: 45},
}

func (w work) cost(r resource) float64 {
	p := prices[r]
	return w.heard*p.heard + w.forwarded*p.forwarded + w.owned*p.owned + w.followed*p.followed
}

const (
	// A report says nothing about a station once it is this old.
	staleAfter = limits.LoadStaleAfter
	// A hand-over shows in the reports only after about this long, so a rising load is planned for as it will be then.
	lookAhead = 2.5 // seconds
	// At this part of a limit, use no longer tells demand.
	saturated = 0.9
	// A limit that was learnt from refusals is believed for this long.
	learntFor = time.Minute
)

// A station is what the planner knows of one.
type station struct {
	*site
	groups []*group // of which it is a member

	at       time.Duration // of its last report
	reported bool
	work     work
	use      [resources]float64 // as measured, or as it would be with no limit
	limit    [resources]float64
	learnt   float64 // cores at which it refused readings, if below its limit
	learntAt time.Duration
	pace     float64 // cores for a unit of work's cost

	busy   int     // reports in a row in which it heard anything
	growth float64 // the factor by which its cells' load is expected to grow

	shift work // how its work will differ from its report, once the plan is in force

	relieved   time.Duration // when load was last moved off it
	unrelieved bool
	marked     bool
}

func (s *station) fresh(now time.Duration) bool { return s.reported && now-s.at <= staleAfter }

// strain is the part of a limit that some work takes.
func (s *station) strain(r resource, w work) float64 {
	if r == cpu {
		return w.cost(r) * s.pace / s.limit[r]
	}
	return w.cost(r) / s.limit[r]
}

// pressure is the part of a limit that the station will use under the plan.
func (s *station) pressure(r resource) float64 { return s.use[r]/s.limit[r] + s.strain(r, s.shift) }

// worst returns the resource that is under most pressure.
func (s *station) worst() (resource, float64) {
	if s.pressure(uplink) > s.pressure(cpu) {
		return uplink, s.pressure(uplink)
	}
	return cpu, s.pressure(cpu)
}

// room is how many times it can take on some work before it reaches a part of any limit.
func (s *station) room(w work, ceiling float64) float64 {
	room := math.Inf(1)
	for r := range resources {
		if strain := s.strain(r, w); strain > 0 {
			room = min(room, (ceiling-s.pressure(r))/strain)
		}
	}
	return max(room, 0)
}

// take notes a report. Best is the pace of the busiest station, in which the cost of merely running counts least.
func (s *station) take(now time.Duration, load *wire.StationLoad, best float64) {
	// What it refused unheard comes again and again, and would pass for a steep rise in very cheap readings.
	w := work{heard: float64(load.Received - load.RefusedUnread), followed: float64(load.Replicated)}
	for _, g := range load.Groups {
		w.owned += float64(g.Readings)
	}
	w.forwarded = max(0, w.heard-w.owned)
	s.takeRise(now, w.heard)
	s.at, s.reported, s.work = now, true, w
	s.use, s.limit = [...]float64{load.CPU, load.Uplink}, [...]float64{load.CPULimit, load.UplinkLimit}
	for r := range resources {
		if !(s.limit[r] > 0) {
			s.limit[r] = math.Inf(1)
		}
	}
	if s.pace = load.CPU / max(w.cost(cpu), 1); load.CPU < s.limit[cpu]/3 && best > 0 {
		s.pace = min(s.pace, best)
	}
	s.takeDemand(now, min(1, float64(load.Refused)/max(float64(load.Received), w.owned, 1)))
}

// takeRise expects a steep rise to go on, for by the time that a second report confirms it the hand-over
// comes too late. A load that rises from nothing has only been switched on.
func (s *station) takeRise(now time.Duration, heard float64) {
	if now-s.at < 400*time.Millisecond {
		return // a report out of turn repeats the last rates
	}
	if s.busy++; !s.fresh(now) || heard == 0 {
		s.busy = 0
	}
	rise := (heard - s.work.heard) / (now - s.at).Seconds()
	if s.growth = 1; s.busy > 2 && rise > heard/8 {
		s.growth += lookAhead * min(1, rise/heard)
	}
}

// takeDemand corrects the measures of a station that cannot keep up.
func (s *station) takeDemand(now time.Duration, refused float64) {
	full := false
	for r := range resources {
		if s.use[r] >= saturated*s.limit[r] || refused > 0.01 && s.use[r] >= targetMark*s.limit[r] {
			full, s.use[r] = true, max(s.use[r], s.limit[r])*(1.1+refused)
		}
	}
	s.use[uplink] = max(s.use[uplink], s.work.cost(uplink)) // what is offered is sent a round later, if at all
	// It refuses readings within its limits, so it has one that it does not know of, such as a slow disk or a shared core.
	if !full && refused > 0.01 && s.use[cpu] > 0 && now-s.relieved > staleAfter {
		s.learnt, s.learntAt = s.use[cpu]/(1+refused), now
	}
	if s.learnt > 0 && now-s.learntAt < learntFor {
		s.limit[cpu] = min(s.limit[cpu], s.learnt)
	}
}

// A group is what the planner knows of one.
type group struct {
	id      city.StationID
	own     *station // which hears its cells
	members []*station

	leader   *station
	at       time.Duration // of its leader's last report
	readings float64
	cells    []wire.CellLoad
	voters   int
	draining bool // one of its members is

	held  map[grid.Cell]wire.CellLoad // cells, indexed when first needed
	rates map[grid.Cell]float64       // of its own cells, whoever owns them; worked out when first needed

	lends, borrows []grid.Cell

	calm     time.Duration // since when all its members have had room to spare
	returned time.Duration // when it last took loans back
	hold     time.Duration // for how long it must be calm first
}

func (g *group) take(now time.Duration, leader *station, load *wire.GroupLoad) {
	g.leader, g.at, g.readings, g.cells, g.voters = leader, now, float64(load.Readings), load.Cells, len(load.Members)
	g.held, g.rates = nil, nil
}

func (g *group) fresh(now time.Duration) bool { return g.leader != nil && now-g.at <= staleAfter }

// holds returns what the group last said of a cell.
func (g *group) holds(cell grid.Cell) wire.CellLoad {
	if g.held == nil {
		g.held = make(map[grid.Cell]wire.CellLoad, len(g.cells))
		for _, c := range g.cells {
			g.held[c.Cell] = c
		}
	}
	return g.held[cell]
}

// role is what a member does with each of the group's readings.
func (g *group) role(member *station) work {
	if member == g.leader {
		return work{owned: 1}
	}
	return work{followed: 1}
}

// room is how many more readings a second all its members can take before any reaches a part of a limit.
func (g *group) room(ceiling float64) float64 {
	room := math.Inf(1)
	for _, m := range g.members {
		room = min(room, m.room(g.role(m), ceiling))
	}
	return room
}

// sound reports whether a group can be trusted with more.
func (g *group) sound(now time.Duration) bool {
	return g.fresh(now) && g.voters >= len(g.members) && !g.draining &&
		!slices.ContainsFunc(g.members, func(m *station) bool { return !m.fresh(now) })
}

func (g *group) overlaps(h *group) bool {
	return slices.ContainsFunc(g.members, func(m *station) bool { return slices.Contains(h.members, m) })
}
