package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// In a large city a station's view is partial: it has only the groups, nodes and plan that concern the station, each as it was at
// the view's revision. The station looks up the members of any other group when it has readings for that group.

// Partial reports whether stations' views are partial.
func (v *View) Partial() bool { return v.Cluster.Neighbourhood > 0 }

// A Directory is what is needed to send readings to some groups. It is only a hint, and is not saved.
type Directory struct {
	Members map[city.StationID][]city.StationID // as from StationsOf
	Nodes   map[string]Node
}

// LookUp returns a directory of the given groups, skipping groups that the view lacks. It
// includes each group's own station, member or not, unless the station is forgotten.
func (v *View) LookUp(groups []city.StationID) Directory {
	d := Directory{Members: map[city.StationID][]city.StationID{}, Nodes: map[string]Node{}}
	for _, id := range groups {
		_, listed := v.Groups[id]
		if _, joined := v.Nodes[id.Name()]; !listed && !joined {
			continue
		}
		d.Members[id] = v.StationsOf(id)
		for _, station := range append(v.StationsOf(id), id) {
			if n, joined := v.Nodes[station.Name()]; joined {
				d.Nodes[n.Name] = n
			}
		}
	}
	return d
}

// LookUpAll also lists the groups that the view lacks, with no members. Only the coordinators may: another node may not have heard of them yet.
func (v *View) LookUpAll(groups []city.StationID) Directory {
	d := v.LookUp(groups)
	if v.City == nil {
		return d
	}
	for _, id := range groups {
		d.Members[id] = v.StationsOf(id)
		if n, joined := v.Nodes[id.Name()]; joined {
			d.Nodes[n.Name] = n
		}
	}
	return d
}

// Learn adds to the directory of distant groups.
func (v *View) Learn(d Directory) {
	apply(&v.Distant.Members, &Changes[city.StationID, []city.StationID]{Put: d.Members}, false)
	apply(&v.Distant.Nodes, &Changes[string, Node]{Put: d.Nodes}, false)
}

// MembersOf returns a group's members, from its row or else as they were last looked up.
func (v *View) MembersOf(group city.StationID) []city.StationID {
	if g, listed := v.Groups[group]; listed {
		return g.Members
	}
	return v.Distant.Members[group]
}

// HasPartIn reports whether a station is known to have had a part in a group within the retention.
func (v *View) HasPartIn(name string, group city.StationID) bool {
	is := func(id city.StationID) bool { return id.Name() == name }
	return slices.ContainsFunc(v.MembersOf(group), is) || slices.ContainsFunc(v.Groups[group].Stations(), is)
}

// Bans reports whether an operator has refused a name. A stolen station does not stop when it is told to, so no node may listen to it.
func (v *View) Bans(name string) bool {
	return v.Nodes[name].Banned || slices.Contains(v.Banned, name)
}

// MayLead reports whether the named station is known to be among StationsOf the group, and so may be its writer.
func (v *View) MayLead(name string, group city.StationID) bool {
	is := func(id city.StationID) bool { return id.Name() == name }
	return slices.ContainsFunc(v.MembersOf(group), is) || slices.ContainsFunc(v.Groups[group].Leaving, is)
}

// AddressOf returns the address of the latest process that is known to hold a name, or "".
func (v *View) AddressOf(name string) string {
	n := v.Nodes[name]
	if distant := v.Distant.Nodes[name]; distant.Incarnation > n.Incarnation {
		return distant.Address
	}
	return n.Address
}

// StationsOf returns the stations that may act for a group now: its members, and the members of its epochs that are not closed.
func (v *View) StationsOf(group city.StationID) []city.StationID {
	return slices.Concat(v.MembersOf(group), v.Groups[group].Leaving)
}
