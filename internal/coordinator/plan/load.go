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
	// switching is the punctual readings a second that a hub writes. If the hub dies, answers wait while its backup decodes the
	// readings of the open seconds and sends them to the spare.
	switching
	resources
)

func (r resource) String() string { return [...]string{"CPU", "uplink", "time for a switch"}[r] }

// work is readings a second, by what a station does with them.
type work struct{ received, forwarded, owned, replicated float64 }

func (w work) plus(v work, times float64) work {
	return work{w.received + times*v.received, w.forwarded + times*v.forwarded, w.owned + times*v.owned, w.replicated + times*v.replicated}
}

// unitCosts are what one reading costs: uplink in bytes, and CPU in relative units. They only predict the effect of a move.
// Actual use is measured, so later heartbeats correct any error.
var unitCosts = [resources]work{
	cpu:       {received: 1, forwarded: 0.3, owned: 1.6, replicated: 0.5}, // a backup takes about 0.3 of what a writer does, and a spare 0.25
	uplink:    {forwarded: 16, owned: 32},                                 // as in a surge, whose vehicles are new to the dictionary; known ones take about 20
	switching: {owned: 1},
}

func (w work) cost(r resource) float64 {
	p := unitCosts[r]
	return w.received*p.received + w.forwarded*p.forwarded + w.owned*p.owned + w.replicated*p.replicated
}

const (
	// A slot transfer takes about this long to have an effect, so a rising load is extrapolated this far.
	lookAhead = 2.5 // seconds
	// Above this fraction of a limit, measured use understates demand.
	saturated = 0.9
	// An extra heartbeat that comes within this time of another repeats its rates.
	repeatedWithin = 400 * time.Millisecond
	// A hub that has stalled for a moment catches up at twice its rate, which looks like the start of a surge. A slow switch does
	// no harm while the hub lives. So a hub lends slots for the sake of switching only after switchingLasts heartbeats in a row
	// above the high mark.
	switchingLasts = 3
)

// A station is what the planner knows of one station's load and limits.
type station struct {
	*site
	groups []*group // of which it is a member

	at           time.Duration // of its last heartbeat
	reported     bool
	hasLimits    bool // the station has told this leader its limits
	work         work
	use          [resources]float64 // as measured, or as it would be with no limit
	limit        [resources]float64
	coresPerCost float64 // converts work.cost to cores

	busy   int     // consecutive heartbeats in which it had received readings
	growth float64 // the factor by which its cells' load is expected to grow

	slowToSwitch int // consecutive heartbeats in which it was above the high mark of switching

	delta work // how its work will differ from its heartbeat once the plan takes effect

	overloaded bool // above the high mark although nothing more can be moved
	queued     bool // in Planner.queued
}

func (s *station) fresh(now time.Duration) bool {
	return s.reported && now-s.at <= limits.LoadStaleAfter
}

// utilization is the fraction of a limit that some work uses.
func (s *station) utilization(r resource, w work) float64 {
	if r == cpu {
		return w.cost(r) * s.coresPerCost / s.limit[r]
	}
	return w.cost(r) / s.limit[r]
}

// projected is the fraction of a limit that the station will use under the plan.
func (s *station) projected(r resource) float64 {
	return s.use[r]/s.limit[r] + s.utilization(r, s.delta)
}

// worst returns the resource with the highest projected use, of those that the station may be relieved of.
func (s *station) worst() (worst resource, _ float64) {
	for r := range resources {
		if s.projected(r) > s.projected(worst) && (r != switching || s.slowToSwitch >= switchingLasts) {
			worst = r
		}
	}
	return worst, s.projected(worst)
}

// fullest returns the highest fraction of a limit that the station uses now.
func (s *station) fullest() (fraction float64) {
	for r := range resources {
		fraction = max(fraction, s.use[r]/s.limit[r])
	}
	return fraction
}

// room is how many times w the station can add before any resource reaches the ceiling, a fraction of its limit.
func (s *station) room(w work, ceiling float64) float64 {
	room := math.Inf(1)
	for r := range resources {
		if utilization := s.utilization(r, w); utilization > 0 {
			room = min(room, (ceiling-s.projected(r))/utilization)
		}
	}
	return max(room, 0)
}

func (s *station) noteLimits(load *wire.StationLoad, isHub bool) {
	s.limit = [resources]float64{cpu: load.CPULimit, uplink: load.UplinkLimit}
	if isHub {
		s.limit[switching] = mostHubReadings
	}
	for r := range resources {
		if !(s.limit[r] > 0) {
			s.limit[r] = math.Inf(1)
		}
	}
	s.hasLimits = true
}

// record takes a heartbeat. best is the busiest station's coresPerCost, which fixed overhead distorts least, and which is used
// for a station that is nearly idle.
func (s *station) record(now time.Duration, load *wire.StationLoad, best float64) {
	// Readings that admission control has shed cost almost nothing, and would look like a steep rise in very cheap readings.
	w := work{received: float64(load.Received - load.RefusedUnread), replicated: float64(load.Replicated)}
	punctual := 0.0
	for _, g := range load.Groups {
		w.owned += float64(g.Readings)
		punctual += float64(max(0, g.Readings-g.Delayed))
	}
	w.forwarded = max(0, w.received-w.owned)
	if punctual <= highMark*s.limit[switching] {
		s.slowToSwitch = 0
	} else if now-s.at >= repeatedWithin {
		s.slowToSwitch++
	}
	s.predictGrowth(now, w.received)
	s.at = now
	s.reported = true
	s.work = w
	s.use = [...]float64{load.CPU, load.Uplink, punctual}
	s.coresPerCost = load.CPU / max(w.cost(cpu), 1)
	if load.CPU < s.limit[cpu]/3 && best > 0 {
		s.coresPerCost = min(s.coresPerCost, best)
	}
	s.estimateDemand(min(1, float64(load.Refused)/max(float64(load.Received), w.owned, 1)))
}

// predictGrowth assumes that a steep rise will continue, because waiting for a second heartbeat to confirm it would make the
// transfer too late. A rise from zero is only a start-up, and is ignored.
func (s *station) predictGrowth(now time.Duration, received float64) {
	if now-s.at < repeatedWithin {
		return
	}
	s.busy++
	if !s.fresh(now) || received == 0 {
		s.busy = 0
	}
	rise := (received - s.work.received) / (now - s.at).Seconds()
	s.growth = 1
	if s.busy > 2 && rise > received/8 {
		s.growth += lookAhead * min(1, rise/received)
	}
}

// estimateDemand raises the measured use of a station that cannot keep up, since use cannot exceed the limit although demand
// does. refused is the fraction of readings that it has turned away.
func (s *station) estimateDemand(refused float64) {
	for _, r := range []resource{cpu, uplink} {
		if s.use[r] >= saturated*s.limit[r] || refused > 0.01 && s.use[r] >= targetMark*s.limit[r] {
			s.use[r] = max(s.use[r], s.limit[r]) * (1.1 + refused)
		}
	}
	s.use[uplink] = max(s.use[uplink], s.work.cost(uplink)) // measured sending lags demand by at least a round
}

// A group is what the planner knows of one group's load and loans.
type group struct {
	id      city.StationID
	own     *station // its usual writer, which receives the readings of its cells unless it is a hub
	members []*station

	leader   *station
	at       time.Duration // of its leader's last heartbeat
	readings float64
	cells    []wire.CellLoad
	shards   []wire.ShardLoad
	voters   int
	draining bool // one of its members is being drained

	held  map[grid.Cell]wire.CellLoad // cells, indexed when first needed
	rates map[grid.Cell]float64       // the readings a second of its home cells, whoever owns their slots; worked out when first needed

	cellsOut, cellsIn []grid.Cell // the cells with slots transferred from this group, and to it

	idleSince  time.Duration // since when all its members have had spare capacity
	returnedAt time.Duration // when slots last came back to it
	hold       time.Duration // how long it must have spare capacity before slots come back

	formNeededAt time.Duration // when it last needed a form of delivery as small as its present one
	entries      float64       // as in wire.LinkLoad
}

func (g *group) record(now time.Duration, leader *station, load *wire.GroupLoad) {
	g.leader = leader
	g.at = now
	g.readings = float64(load.Readings)
	g.cells, g.shards = load.Cells, load.Shards
	g.voters = len(load.Members)
	g.held = nil
	g.rates = nil
}

func (g *group) fresh(now time.Duration) bool {
	return g.leader != nil && now-g.at <= limits.LoadStaleAfter
}

// cellLoad returns the load that the group last reported for a cell.
func (g *group) cellLoad(cell grid.Cell) wire.CellLoad {
	if g.held == nil {
		g.held = make(map[grid.Cell]wire.CellLoad, len(g.cells))
		for _, c := range g.cells {
			g.held[c.Cell] = c
		}
	}
	return g.held[cell]
}

// workOf is what a member does with each of the group's readings.
func (g *group) workOf(member *station) work {
	if member == g.leader {
		return work{owned: 1}
	}
	return work{replicated: 1}
}

// room is how many more readings a second all its members can take before any reaches the ceiling.
func (g *group) room(ceiling float64) float64 {
	room := math.Inf(1)
	for _, m := range g.members {
		room = min(room, m.room(g.workOf(m), ceiling))
	}
	return room
}

// healthy reports whether a group may be given more slots.
func (g *group) healthy(now time.Duration) bool {
	return g.fresh(now) && g.voters >= len(g.members) && !g.draining &&
		!slices.ContainsFunc(g.members, func(m *station) bool { return !m.fresh(now) })
}

func (g *group) overlaps(h *group) bool {
	return slices.ContainsFunc(g.members, func(m *station) bool { return slices.Contains(h.members, m) })
}
