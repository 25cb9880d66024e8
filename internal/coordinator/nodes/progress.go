package nodes

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file answers questions about groups from the last heartbeats of their members.

// recordStation keeps a station's load, and notes which groups it leads.
func (r *Registry) recordStation(now node.Now, m *Member, load *wire.StationLoad) {
	m.Load = load
	if load.Received > 0 {
		r.LastReading = now.Mono
	}
	for _, g := range load.Groups {
		if _, exists := r.view.Groups[g.Group]; exists && g.Leading {
			r.leads[g.Group] = m.Station
		}
	}
}

// Report returns a station's last status for a group, or nil unless it is alive and has a part in it.
func (r *Registry) Report(now node.Now, station, group city.StationID) *wire.GroupLoad {
	if m := r.ByID[station]; m != nil && m.Alive(now) && m.Load != nil {
		for i := range m.Load.Groups {
			if g := &m.Load.Groups[i]; g.Group == group {
				return g
			}
		}
	}
	return nil
}

// GroupLeader returns the station that says that it is a group's writer, and its report, which is nil if no live station says so.
// If several do, the one with the newest seal wins.
func (r *Registry) GroupLeader(now node.Now, group city.StationID) (leader city.StationID, reported *wire.GroupLoad) {
	for _, id := range append(slices.Clip(r.view.Groups[group].Members), r.leads[group]) {
		if g := r.Report(now, id, group); g != nil && g.Leading && (reported == nil || g.Sealed > reported.Sealed) {
			leader, reported = id, g
		}
	}
	return leader, reported
}

// Voters returns the members of a group's running epoch: those that its writer lists, and that say so themselves.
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

// NewestSeal returns the newest second that a member of a group, alive or not, has reported as sealed.
func (r *Registry) NewestSeal(group city.StationID) (sealed reading.Second) {
	for _, id := range r.view.Groups[group].Members {
		if m := r.ByID[id]; m != nil && m.Load != nil {
			for _, g := range m.Load.Groups {
				if g.Group == group {
					sealed = max(sealed, g.Sealed)
				}
			}
		}
	}
	return sealed
}

// HasWork reports whether a node is in a group or a layout, or still has frames or logs that others may lack.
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
	return m.Alive(now) && m.Load != nil && m.Load.PendingHandoffs > 0
}
