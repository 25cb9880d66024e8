package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file answers questions about groups from the last heartbeats of their members.

// A leadership is the station that last said it leads a group. The view may no longer list it as a member.
type leadership struct {
	station city.StationID
	at      time.Duration
}

// recordStation keeps a station's load, and notes which groups it leads.
func (r *registry) recordStation(now node.Now, m *member, load *wire.StationLoad) {
	m.station = load
	for _, g := range load.Groups {
		if g.Lost || g.Stopped || len(g.Awaited) > 0 {
			r.quietFrom = now.Mono + limits.NodeTimeout
		}
		if row, exists := r.view.Groups[g.Group]; exists && g.Leading && g.Epoch == row.Epoch {
			r.leads[g.Group] = leadership{m.Station, now.Mono}
		}
	}
}

// progress returns a station's last status for a group, or nil unless it is alive and has the log of the current epoch.
func (r *registry) progress(now node.Now, station, group city.StationID) *wire.GroupLoad {
	return r.progressIn(now, station, group, r.view.Groups[group].Epoch)
}

// progressIn is progress for the log of any epoch.
func (r *registry) progressIn(now node.Now, station, group city.StationID, epoch uint32) *wire.GroupLoad {
	if m := r.byID[station]; m != nil && m.alive(now) && m.station != nil {
		for i := range m.station.Groups {
			if g := &m.station.Groups[i]; g.Group == group && g.Epoch == epoch {
				return g
			}
		}
	}
	return nil
}

// reports returns the last status of one of a group's logs from each of its members that has one.
func (r *registry) reports(now node.Now, group city.StationID, log view.Group) (reports []*wire.GroupLoad) {
	for _, station := range log.Members {
		if g := r.progressIn(now, station, group, log.Epoch); g != nil {
			reports = append(reports, g)
		}
	}
	return reports
}

// mostReport reports whether test is true of the statuses of most of a log's members.
func (r *registry) mostReport(now node.Now, group city.StationID, log view.Group, test func(*wire.GroupLoad) bool) bool {
	passed := slices.DeleteFunc(r.reports(now, group, log), func(g *wire.GroupLoad) bool { return !test(g) })
	return 2*len(passed) > len(log.Members)
}

// groupLeader returns the station that says it leads a group. If several do, it is the one with the newest seal.
func (r *registry) groupLeader(now node.Now, group city.StationID) (leader city.StationID, reported *wire.GroupLoad) {
	for _, id := range append(slices.Clip(r.view.Groups[group].Members), r.leads[group].station) {
		if g := r.progress(now, id, group); g != nil && g.Leading && (reported == nil || g.Sealed > reported.Sealed) {
			leader, reported = id, g
		}
	}
	return leader, reported
}

// voters returns the members that have caught up, according to both themselves and their leader.
func (r *registry) voters(now node.Now, group city.StationID) (voters []city.StationID) {
	if _, reported := r.groupLeader(now, group); reported != nil {
		for _, id := range reported.Members {
			if g := r.progress(now, id, group); g != nil && g.Voting {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

// newestSeconds returns the newest second that a member of a group, alive or not, has reported as sealed,
// and the newest that is sealed or has readings.
func (r *registry) newestSeconds(group city.StationID) (sealed, used reading.Second) {
	for _, id := range r.view.Groups[group].Members {
		if m := r.byID[id]; m != nil && m.station != nil {
			for _, g := range m.station.Groups {
				if g.Group == group {
					sealed = max(sealed, g.Sealed)
					used = max(used, g.Sealed, g.Newest)
				}
			}
		}
	}
	return sealed, used
}

// hasWork reports whether a node is in a group or a layout, or still has a log or frames to hand off. A station keeps a log
// until the group has removed it, which happens once its successor has caught up.
func (r *registry) hasWork(now node.Now, m *member) bool {
	for _, layout := range r.view.Layouts {
		if inLayout(layout, m.Name) {
			return true
		}
	}
	if m.Role != view.Station {
		return false
	}
	for id, g := range r.view.Groups {
		if slices.Contains(g.Members, m.Station) || r.progress(now, m.Station, id) != nil {
			return true
		}
	}
	return m.alive(now) && m.station != nil && (m.station.PendingHandoffs > 0 || slices.ContainsFunc(m.station.Groups, func(g wire.GroupLoad) bool { return g.Stopped }))
}

func (r *registry) clusterState(now node.Now) plan.ClusterState {
	s := plan.ClusterState{
		Groups: r.view.Groups,
		Health: make(map[city.StationID]plan.Health, len(r.byID)),
		Voters: func(group city.StationID) []city.StationID { return r.voters(now, group) },
	}
	for id, m := range r.byID {
		s.Health[id] = r.health(now, m)
	}
	return s
}
