package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// statusWaits reports whether a new leader should give its stations their turn to call, before it says that some are down.
func (l *leader) statusWaits(now node.Now) bool {
	return now.Mono-l.registry.Started < nodes.TickInterval &&
		slices.ContainsFunc(l.registry.All, func(m *nodes.Member) bool { return m.Role == view.Station && m.Listed && !m.Reported() })
}

func (l *leader) status(now node.Now) *api.ClusterStatus {
	v := &l.state.View
	s := &api.ClusterStatus{
		Cluster: v.Cluster.ID, Leader: l.config.Self.Name, Revision: v.Revision, ClusterVersion: int(v.Cluster.Version.OrFirst()),
		TimeMS: l.clock.Millis(now), FirstMS: v.Cluster.First.Millis(), Queries: l.state.Queries.Len(), Graces: control.GracesOf(v).Graces, LateS: control.LateOf(v).LateS,
	}
	for _, m := range slices.SortedFunc(slices.Values(l.registry.All), func(m, n *nodes.Member) int {
		return cmp.Or(cmp.Compare(m.Role, n.Role), cmp.Compare(len(m.Name), len(n.Name)), cmp.Compare(m.Name, n.Name))
	}) {
		s.Nodes = append(s.Nodes, l.nodeStatus(now, m))
	}
	for _, id := range slices.Sorted(maps.Keys(v.Groups)) {
		if !v.Groups[id].Retired {
			s.Groups = append(s.Groups, l.groupStatus(now, id))
		}
	}
	s.Coordinators = l.config.coordinators()
	s.Masks, s.MasksUnsure = control.MasksOf(v), v.Cluster.MasksUnsure != 0
	s.Refusals = l.refusals(now)
	s.LastReadingMS = s.TimeMS - (now.Mono - l.registry.LastReading).Milliseconds()
	s.HistoryWaits = l.epochs.AwaitsStation(now) || l.layouts.awaitReadings()
	for _, source := range v.Cluster.Sources {
		s.Sources = append(s.Sources, api.SourceStatus{Name: source.Name, Silent: source.Silent, Token: source.Token})
	}
	for _, id := range slices.Sorted(maps.Keys(v.Layouts)) {
		layout := api.LayoutStatus{Layout: id, CaughtUp: l.layouts.caughtUp(now, id)}
		for _, t := range v.Layouts[id].Territories {
			layout.Territories = append(layout.Territories, api.TerritoryStatus{Mergers: t.Mergers, Homes: len(t.Homes)})
		}
		s.Layouts = append(s.Layouts, layout)
	}
	return s
}

func (l *leader) refusals(now node.Now) api.Refusals {
	var sum wire.Refusals
	for _, m := range l.registry.All {
		if m.Load != nil && m.Alive(now) {
			sum.Add(m.Load.Recent)
		}
	}
	if sum.Late+sum.Misdated+sum.Invalid == 0 {
		return api.Refusals{}
	}
	return api.Refusals(sum)
}

// whileDown tells an operator what is being done about a merger or a gateway.
var whileDown = map[view.Role]string{
	view.Merger:  "It is down. The other merger of its pair answers alone, and if it stays away its work goes to the mergers that are up.",
	view.Gateway: "It is down. Its clients must use another gateway until it is started again.",
}

// hasLivePartner reports whether some layout pairs a merger with one that is up.
func (l *leader) hasLivePartner(now node.Now, m *nodes.Member) bool {
	for _, layout := range l.state.View.Layouts {
		for _, t := range layout.Territories {
			answers := func(other *nodes.Member) bool { return slices.Contains(t.Mergers, other.Name) && other.Alive(now) }
			if slices.Contains(t.Mergers, m.Name) && slices.ContainsFunc(l.registry.All, answers) {
				return true
			}
		}
	}
	return false
}

// notableAlertLagMS is more than a rule is behind while it waits for one turn.
const notableAlertLagMS = 10_000

func (l *leader) nodeStatus(now node.Now, m *nodes.Member) api.NodeStatus {
	s := api.NodeStatus{
		Name: m.Name, Role: string(m.Role), HTTP: m.HTTP, Machine: m.Machine, Zone: m.Zone, NewestVersion: int(m.Versions.Newest.OrFirst()),
		Alive: m.Alive(now), SilentMS: (now.Mono - m.LastSeen).Milliseconds(),
		Banned: m.Banned, Draining: m.Draining, Drained: l.registry.Drained(now, m),
	}
	if m.Role == view.Station {
		s.Repair = l.epochs.DescribeStation(now, m)
	} else if s.Alive && m.AlertLagMS >= notableAlertLagMS {
		s.Repair = fmt.Sprintf("Its alert rules are %d s behind their answers. If that grows, give the gateways more cores, or have the rules match fewer segments.", m.AlertLagMS/1000)
	} else if !s.Alive && now.Mono-m.LastSeen > limits.NodeTimeout {
		s.Repair = whileDown[m.Role]
		if m.Role == view.Merger && !l.hasLivePartner(now, m) {
			s.Repair = "It is down, and no other merger of its pair is up. No speeds are worked out for any area that they had, until one is back or their work has gone to others."
		} else if m.Role == view.Coordinator {
			s.Repair = l.config.describeSilentCoordinator(m.Name)
		}
		if m.Role != view.Coordinator && !m.Reported() {
			s.Repair += " This leader has not heard it yet. If folders of other nodes have been put back from old copies, it may be the only node that can show that."
		}
	}
	if !s.Alive {
		return s
	}
	s.SkewMS, s.InTouch, s.InTouchMS = l.clock.Skew(m.ClockOffset+m.Leap), m.InTouch, m.InTouchMS
	s.History = m.History
	if m.Role == view.Coordinator {
		s.History = l.archiveDifference(now, m)
	}
	if r := m.Load; r != nil {
		if r.AwaitsArchive {
			s.History = "Its disk is nearly full, and it keeps readings that the archive or history still lacks. It sheds new ones until those catch up or the disk has room. " +
				"To give up the old ones instead, turn the archive off and set history_hold_s."
		}
		s.Load = &api.Load{
			Station: int32(m.Station), CPU: r.CPU, CPULimit: r.CPULimit, Uplink: r.Uplink, UplinkLimit: r.UplinkLimit,
			Received: r.Received, Replicated: r.Replicated, Refused: r.Refused, Rejected: r.Rejected,
		}
		for _, g := range r.Groups {
			s.Load.Owned += g.Readings
		}
	}
	return s
}

func (l *leader) groupStatus(now node.Now, id city.StationID) api.GroupStatus {
	g := l.state.View.Groups[id]
	s := api.GroupStatus{Group: int32(id), Voting: []int32{}, Shards: []int32{}}
	for _, shard := range g.Homes() {
		if l.state.View.City.HasShard(shard) {
			s.Shards = append(s.Shards, int32(shard))
		}
	}
	if n := len(g.Epochs); n > 0 {
		s.Epoch = g.Epochs[n-1].Number
	}
	for _, m := range g.Members {
		s.Members = append(s.Members, int32(m))
		if reported := l.registry.Report(now, m, id); reported != nil && reported.Voting {
			s.Voting = append(s.Voting, int32(m))
			if reported.Copying {
				s.Copying = append(s.Copying, int32(m))
			}
		}
	}
	for _, station := range slices.Compact(slices.Sorted(slices.Values(g.Stations()))) {
		if !slices.Contains(g.Members, station) {
			s.Former = append(s.Former, int32(station))
		}
	}
	s.SealedMS = max(l.registry.NewestSeal(id)+1, g.First).Millis()
	s.LagMS = l.clock.Millis(now) - s.SealedMS
	if leader, reported := l.registry.GroupLeader(now, id); reported != nil {
		s.Leader = leader.Name()
		s.Readings = reported.Readings
		s.LagMS -= min(now.Mono-l.registry.ByID[leader].LastSeen, nodes.TickInterval).Milliseconds()
	}
	s.LagMS = max(s.LagMS, 0)
	s.Repair = l.epochs.DescribeGroup(now, id)
	return s
}

func (l *leader) plan(now node.Now) *api.Plan {
	v := &l.state.View
	p := &api.Plan{Mode: string(l.config.Plan.Mode), Cells: []api.CellPlan{}, Deliveries: l.planner.Deliveries(now.Mono), Link: l.planner.Link(now.Mono)}
	for _, cell := range slices.Sorted(maps.Keys(v.Plan)) {
		row, home := v.Plan[cell], v.Homes.Of(v.City.Shard(cell)).Newest()
		c := api.CellPlan{
			Cell: uint32(cell), BBox: v.City.Grid.Bounds(cell).Degrees(), Home: int32(home),
			Reason: row.Reason,
		}
		add := func(station city.StationID, slots reading.Slots) {
			held := l.planner.Held(station, cell)
			c.Readings += held.Readings
			c.Fractions = append(c.Fractions, api.Fraction{Station: int32(station), Fraction: slots.Fraction(), Held: held.Slots.Fraction(), Readings: held.Readings})
		}
		atHome := reading.AllSlots
		for _, transfer := range row.Transfers {
			atHome &^= transfer.Slots
		}
		add(home, atHome)
		for _, transfer := range row.Transfers {
			add(transfer.To, transfer.Slots)
		}
		p.Cells = append(p.Cells, c)
	}
	return p
}
