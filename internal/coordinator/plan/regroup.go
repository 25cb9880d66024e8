package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
)

// A group costs its stations the same rounds, syncs and messages however few readings it has. So where uplinks are wide, a few
// groups keep all shards, on stations that are then called hubs, and the others only forward. Where they are narrow or not known,
// each station's group keeps its own shard. A data centre has a group for each station. See journal/groups.md.

const (
	// A hub needs a whole core, and an uplink of hubUplink bytes a second. It uses a sixth of the uplink, which leaves room for a surge.
	hubUplink = 200e6 / 8
	// A hub is planned for hubReadings readings a second, or for fewer if its frames would then take over hubFrameTime seconds to send.
	hubReadings, hubFrameTime = 100_000, 0.01
	// A hub lends slots as it nears mostHubReadings a second, though it could bear more, so that its death delays answers no
	// longer than an ordinary station's would.
	mostHubReadings = 3 * hubReadings
	// However quiet the shards are, hubs have on average at most shardsPerHub of them, since all those shards' answers wait when
	// a hub fails.
	shardsPerHub = 16
	// There are at least leastHubs hubs. With fewer, a surge would have too few groups to borrow it.
	leastHubs = 12

	// The number of hubs changes only when it is too high or too low by these factors, which keeps it from flapping.
	tooManyHubs, tooFewHubs = 1.5, 1.25
	// Shards are evened out when the busiest group has busyHub times a hub's planned readings, or in a data centre busyInCentre
	// readings a second, and the busiest would then have no more than the fraction worthwhile of that.
	busyHub, busyInCentre, worthwhile = 1.5, 20_000, 0.7
)

// A Grouping is the groups that should have the shards.
type Grouping struct {
	Groups []WantedGroup
	Placed bool // the planner chooses these groups' usual members, as in view.Group
	Reason string
}

// A WantedGroup is one of the groups that the planner wants.
type WantedGroup struct {
	ID     city.GroupID
	Shards []city.ShardID // in order
	New    bool           // it has no members yet
	Writer city.StationID // the station that is to write a new group
}

// A fleet is the stations that may have seats, and how many groups suit them.
type fleet struct {
	hosts  []*site // the stations whose uplinks are wide enough for a hub
	groups int     // 0 if each shard should have the group of its own station
	busy   float64 // the readings a second above which a group is worth relieving
}

// hubCapacity returns the readings a second that a station would be planned for as a hub, or 0 if it cannot be one.
func (p *Planner) hubCapacity(id city.StationID) float64 {
	width, cores := math.Inf(1), 1.0
	if s := p.station(id); s.hasLimits {
		width, cores = s.limit[uplink], s.limit[cpu]
	}
	if math.IsInf(width, 1) && !p.city.InDataCentre() {
		width = p.city.UplinkMbit * 1e6 / 8
	}
	if !p.city.InDataCentre() && (width < hubUplink || cores < 1) {
		return 0
	}
	return min(hubReadings, width*hubFrameTime/plainBytes)
}

// survey works out which stations can be hubs, and how many groups there should be. It is given all the stations that are listed
// and are not leaving, whether or not they are up, so that an outage changes no group.
func (p *Planner) survey(stations []city.StationID) (f fleet) {
	capacity, shards := float64(hubReadings), p.topology.shards
	for _, id := range slices.Sorted(slices.Values(stations)) {
		if own := p.hubCapacity(id); own > 0 {
			f.hosts, capacity = append(f.hosts, p.topology.site(id)), min(capacity, own)
		}
	}
	needed := max(leastHubs, (len(shards)+shardsPerHub-1)/shardsPerHub, int(math.Ceil(total(shards, p.shards.of)/capacity)))
	active := len(p.currentGroups())
	hasHubs := active < len(shards)
	f.busy, p.hasHubs = busyHub*capacity, hasHubs && !p.city.InDataCentre()
	switch {
	case p.city.InDataCentre():
		f.groups, f.busy = min(len(f.hosts), len(shards)), busyInCentre
	case p.settings.Mode == Off || p.city.CentreMbit > 0: // No hubs. Behind a link of stated width frames are packed, and packing all of a hub's would delay its answers.
	case hasHubs && needed < len(shards) && 2*len(f.hosts) >= needed && len(f.hosts) >= city.GroupSize:
		f.groups = min(needed, max(len(f.hosts), active))
		if float64(active) < tooManyHubs*float64(f.groups) && float64(f.groups) < tooFewHubs*float64(active) {
			f.groups = active
		}
	case 2*needed <= len(shards) && len(f.hosts) >= needed:
		f.groups = needed
	}
	for _, id := range stations {
		p.topology.site(id).narrow = f.groups > 0 && p.hubCapacity(id) == 0
	}
	return f
}

// currentGroups returns the shards of each group that has any.
func (p *Planner) currentGroups() map[city.GroupID][]*site {
	groups := map[city.GroupID][]*site{}
	for _, s := range p.topology.shards {
		home := p.view.Homes.Of(s.id).Newest()
		groups[home] = append(groups[home], s)
	}
	return groups
}

// FirstGroups returns the groups of a new cluster and their seats, or nothing if each station should have a group of its own.
func (p *Planner) FirstGroups(present []city.StationID) (groups []WantedGroup, seats map[city.StationID][]city.StationID) {
	f := p.survey(present)
	if f.groups == 0 {
		return nil, nil
	}
	groups = p.assign(divide(slices.Clone(p.topology.shards), f.groups, evenWeight), f, nil)
	var writers []city.StationID
	for _, g := range groups {
		writers = append(writers, g.Writer)
	}
	return groups, p.topology.NewSeating(writers).seatEach()
}

// Regroup is called once a second, with the stations that may have seats. It returns a new grouping if that would do much better
// than the view's, and otherwise nil. steady says for how long the stations have been the same, with no shard moving.
func (p *Planner) Regroup(now time.Duration, stations []city.StationID, steady time.Duration) *Grouping {
	p.sampleShards(now)
	f, current, patience := p.survey(stations), p.currentGroups(), p.settings.regroupAfter()
	settled := steady >= patience && p.shards.lasts()
	switch {
	case len(stations) < city.GroupSize:
	case p.city.InDataCentre() && f.groups != len(current) && steady >= patience/12:
		return &Grouping{p.assign(p.divide(f.groups), f, current), true, "stations have come or gone"}
	case !settled:
	case f.groups == 0 && slices.ContainsFunc(p.topology.shards, func(s *site) bool { return p.view.Homes.Of(s.id).Newest() != s.id }):
		return &Grouping{p.ownGroups(), false, "too few stations are known to have the uplink and the core for a hub"}
	case f.groups == 0:
	case f.groups != len(current):
		return &Grouping{p.assign(p.divide(f.groups), f, current), true, "the load needs another number of hubs"}
	default:
		parts, busiest := p.divide(f.groups), p.mostReadings(slices.Collect(maps.Values(current)))
		if busiest > f.busy && p.mostReadings(parts) <= worthwhile*busiest {
			return &Grouping{p.assign(parts, f, current), true, "one group has far more readings than the others"}
		}
	}
	return nil
}

// divide cuts the shards into parts with about equally many readings. Quiet shards count for a little too, since they may become
// busy.
func (p *Planner) divide(parts int) [][]*site {
	shards := slices.Clone(p.topology.shards)
	least := 1 + total(shards, p.shards.of)/float64(len(shards))/5
	return divide(shards, parts, func(s *site) float64 { return p.shards.of(s) + least })
}

func (p *Planner) mostReadings(parts [][]*site) (most float64) {
	for _, part := range parts {
		most = max(most, total(part, p.shards.of))
	}
	return most
}

func (p *Planner) ownGroups() (groups []WantedGroup) {
	for _, s := range p.topology.shards {
		groups = append(groups, WantedGroup{ID: s.id, Shards: []city.ShardID{s.id}, New: len(p.view.Groups[s.id].Members) == 0, Writer: s.id})
	}
	return groups
}

// assign gives each part to the group that has most of it already, or else to an idle group, or to a new one.
func (p *Planner) assign(parts [][]*site, f fleet, current map[city.GroupID][]*site) []WantedGroup {
	groups, taken, writes := make([]WantedGroup, len(parts)), map[city.GroupID]bool{}, map[city.StationID]int{}
	mayKeep := func(id city.GroupID) bool {
		row := p.view.Groups[id]
		return !taken[id] && len(row.Members) > 0 && !row.Retired
	}
	keep := func(i int, id city.GroupID) {
		groups[i].ID, groups[i].New, taken[id] = id, false, true
		writes[p.view.Groups[id].UsualWriter(id)]++
	}
	for i, part := range parts {
		for _, s := range part {
			groups[i].Shards = append(groups[i].Shards, s.id)
		}
		slices.Sort(groups[i].Shards)
		groups[i].New = true
	}
	for _, o := range p.overlaps(parts, current) {
		if groups[o.part].New && mayKeep(o.group) {
			keep(o.part, o.group)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.view.Groups)) {
		if i := slices.IndexFunc(groups, func(g WantedGroup) bool { return g.New }); i >= 0 && mayKeep(id) {
			keep(i, id)
		}
	}
	for i := range groups {
		if g := &groups[i]; g.New {
			g.Writer = nearestFree(parts[i], f.hosts, writes)
			for g.ID = g.Writer; taken[g.ID] || len(p.view.Groups[g.ID].Members) > 0; {
				g.ID = (g.ID + 1) & math.MaxInt32
			}
			taken[g.ID] = true
			writes[g.Writer]++
		}
	}
	return groups
}

// An overlap is the readings of a part that a group has.
type overlap struct {
	part     int
	group    city.GroupID
	readings float64
}

// overlaps returns how much of each new part's load each current group has, the largest
// overlap first. Groups whose usual writer is too narrow for a hub come last.
func (p *Planner) overlaps(parts [][]*site, current map[city.GroupID][]*site) (all []overlap) {
	for i, part := range parts {
		sums := map[city.GroupID]float64{}
		for _, s := range part {
			sums[p.view.Homes.Of(s.id).Newest()] += 1 + p.shards.of(s)
		}
		for id, readings := range sums {
			if p.topology.site(p.view.Groups[id].UsualWriter(id)).narrow {
				readings = 0
			}
			if current[id] != nil {
				all = append(all, overlap{i, id, readings})
			}
		}
	}
	slices.SortFunc(all, func(a, b overlap) int {
		return cmp.Or(cmp.Compare(b.readings, a.readings), cmp.Compare(a.part, b.part), cmp.Compare(a.group, b.group))
	})
	return all
}

// nearestFree returns the host that is nearest to the middle of some shards, among the hosts that write the fewest groups.
func nearestFree(shards, hosts []*site, writes map[city.StationID]int) city.StationID {
	var middle site
	for _, s := range shards {
		middle.x, middle.y = middle.x+s.x/float64(len(shards)), middle.y+s.y/float64(len(shards))
	}
	return slices.MinFunc(hosts, func(a, b *site) int {
		return cmp.Or(cmp.Compare(writes[a.id], writes[b.id]), cmp.Compare(a.distance(&middle), b.distance(&middle)))
	}).id
}
