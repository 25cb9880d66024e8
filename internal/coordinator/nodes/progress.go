package nodes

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
func (r *Registry) recordStation(now node.Now, m *Member, load *wire.StationLoad) {
	m.Load = load
	for _, g := range load.Groups {
		if g.Lost || g.Stopped || len(g.Awaited) > 0 || len(g.Jumps) > 0 {
			r.quietFrom = now.Mono + limits.NodeTimeout
		}
		if row, exists := r.view.Groups[g.Group]; exists && g.Leading && g.Epoch == row.Epoch {
			r.leads[g.Group] = leadership{m.Station, now.Mono}
		}
	}
}

// Report returns a station's last status for a group, or nil unless it is alive and has the log of the current epoch.
func (r *Registry) Report(now node.Now, station, group city.StationID) *wire.GroupLoad {
	return r.ReportIn(now, station, group, r.view.Groups[group].Epoch)
}

// ReportIn is Report for the log of any epoch.
func (r *Registry) ReportIn(now node.Now, station, group city.StationID, epoch uint32) *wire.GroupLoad {
	if m := r.ByID[station]; m != nil && m.Alive(now) && m.Load != nil {
		for i := range m.Load.Groups {
			if g := &m.Load.Groups[i]; g.Group == group && g.Epoch == epoch {
				return g
			}
		}
	}
	return nil
}

// Reports returns the last status of one of a group's logs from each of its members that has one.
func (r *Registry) Reports(now node.Now, group city.StationID, log view.Group) (reports []*wire.GroupLoad) {
	for _, station := range log.Members {
		if g := r.ReportIn(now, station, group, log.Epoch); g != nil {
			reports = append(reports, g)
		}
	}
	return reports
}

// MostReport reports whether test is true of the statuses of most of a log's members.
func (r *Registry) MostReport(now node.Now, group city.StationID, log view.Group, test func(*wire.GroupLoad) bool) bool {
	passed := slices.DeleteFunc(r.Reports(now, group, log), func(g *wire.GroupLoad) bool { return !test(g) })
	return 2*len(passed) > len(log.Members)
}

// GroupLeader returns the station that says it leads a group. If several do, it is the one with the newest seal.
func (r *Registry) GroupLeader(now node.Now, group city.StationID) (leader city.StationID, reported *wire.GroupLoad) {
	for _, id := range append(slices.Clip(r.view.Groups[group].Members), r.leads[group].station) {
		if g := r.Report(now, id, group); g != nil && g.Leading && (reported == nil || g.Sealed > reported.Sealed) {
			leader, reported = id, g
		}
	}
	return leader, reported
}

// Voters returns the members that have caught up, according to both themselves and their leader.
func (r *Registry) Voters(now node.Now, group city.StationID) (voters []city.StationID) {
	if _, reported := r.GroupLeader(now, group); reported != nil {
		for _, id := range reported.Members {
			if g := r.Report(now, id, group); g != nil && g.Voting {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

// NewestSeconds returns the newest second that a member of a group, alive or not, has reported as sealed,
// and the newest that is sealed or has readings.
func (r *Registry) NewestSeconds(group city.StationID) (sealed, used reading.Second) {
	for _, id := range r.view.Groups[group].Members {
		if m := r.ByID[id]; m != nil && m.Load != nil {
			for _, g := range m.Load.Groups {
				if g.Group == group {
					sealed = max(sealed, g.Sealed)
					used = max(used, g.Sealed, g.Newest)
				}
			}
		}
	}
	return sealed, used
}

// HasWork reports whether a node is in a group or a layout, or still has a log or frames to hand off. A station keeps a log
// until the group has removed it, which happens once the member that replaces it has caught up.
func (r *Registry) HasWork(now node.Now, m *Member) bool {
	for _, layout := range r.view.Layouts {
		if layout.Has(m.Name) {
			return true
		}
	}
	if m.Role != view.Station {
		return false
	}
	for id, g := range r.view.Groups {
		if slices.Contains(g.Members, m.Station) || r.Report(now, m.Station, id) != nil || m.Alive(now) && g.HasUnclosedEpochOn(m.Station) {
			return true
		}
	}
	return m.Alive(now) && m.Load != nil && (m.Load.PendingHandoffs > 0 || slices.ContainsFunc(m.Load.Groups, func(g wire.GroupLoad) bool { return g.Stopped }))
}

// ClusterState is the input for placing groups.
func (r *Registry) ClusterState(now node.Now) plan.ClusterState {
	s := plan.ClusterState{
		Groups: r.view.Groups,
		Health: make(map[city.StationID]plan.Health, len(r.ByID)),
		Voters: func(group city.StationID) []city.StationID { return r.Voters(now, group) },
	}
	for id, m := range r.ByID {
		s.Health[id] = r.Health(now, m)
	}
	return s
}

// LastLed returns when a station last said that it leads a group, or else when the term began.
func (r *Registry) LastLed(group city.StationID) time.Duration {
	return max(r.leads[group].at, r.Started)
}

// AnyLogInTrouble reports whether a live station may have said that a log is lost, is stopped, waits for a member or has had an outage.
func (r *Registry) AnyLogInTrouble(now node.Now) bool { return now.Mono <= r.quietFrom }
