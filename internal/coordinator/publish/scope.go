package publish

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file walks the graph of interests from one station, and makes that station's update.

const (
	homeScope = iota
	groupScope
	stationScope
	scopeKinds
)

// A scope is the vertices that concern a station in one way: as homes, as groups, or as stations. It records its members by
// marking them, which is several times faster than a map.
type scope struct {
	kind, walk int
	vertices   []*vertex
}

// A mark says which walk has last reached a vertex, and the revision since which the vertex has concerned that walk's station, at
// the latest.
type mark struct {
	walk  int
	since int64
}

func (s *scope) add(v *vertex, since int64) {
	if m := &v.marks[s.kind]; m.walk != s.walk {
		*m = mark{s.walk, since}
		s.vertices = append(s.vertices, v)
	} else {
		m.since = min(m.since, since)
	}
}

func (s *scope) all(yield func(v *vertex, since int64) bool) {
	for _, v := range s.vertices {
		if !yield(v, v.marks[s.kind].since) {
			return
		}
	}
}

// walk fills the scopes for a station.
func (x *interests) walk(self *vertex) {
	v := &x.state.View
	for kind, old := range x.scopes {
		x.scopes[kind] = scope{kind, old.walk + 1, old.vertices[:0]}
	}
	homes, groups, stations := &x.scopes[homeScope], &x.scopes[groupScope], &x.scopes[stationScope]
	if self.near == nil {
		self.near = append(x.verticesOf(v.City.Nearest(self.id, v.Cluster.Neighbourhood)), self)
	}
	for _, shard := range self.near {
		homes.add(shard, 0)
		for _, e := range shard.keepers {
			homes.add(e.to, e.since)
		}
	}
	for _, own := range self.namedBy {
		homes.add(own.to, own.since)
		for _, shard := range own.to.shards {
			since := max(own.since, shard.since)
			homes.add(shard.to, since)
			for _, e := range shard.to.keepers {
				homes.add(e.to, max(since, e.since))
			}
		}
	}
	for home, since := range homes.all {
		for _, e := range home.destinations {
			groups.add(e.to, max(since, e.since))
		}
	}
	for _, own := range self.namedBy {
		for _, e := range own.to.sources {
			homes.add(e.to, max(own.since, e.since))
		}
	}
	for home, since := range homes.all {
		groups.add(home, since)
	}
	for group, since := range groups.all {
		stations.add(group, since)
		for _, e := range group.names {
			stations.add(e.to, max(since, e.since))
		}
	}
}

// follow makes a station a follower of the groups in its scope, which only grows.
func (x *interests) follow(m *recipient) {
	groups := x.scopes[groupScope].vertices
	if len(groups) == m.follows {
		return
	}
	for _, group := range groups {
		if m.follows == 0 || !slices.Contains(group.followers, m) {
			group.followers = append(group.followers, m)
		}
	}
	m.follows = len(groups)
}

// encoded returns a row from a cache, which it fills. It returns nil if the row does not exist.
func encoded[K comparable, V any](cache *[]byte, rows map[K]V, key K) []byte {
	if *cache == nil {
		if row, exists := rows[key]; exists {
			*cache = wire.EncodeRow(key, row)
		}
	}
	return *cache
}

// update is state.State.Update for one station with a partial view. A row is sent if it has changed after since, or has only come
// to concern the station after since. The cluster's row goes without the city file, which is large and never changes. The result
// is valid until the next call.
func (x *interests) update(m *recipient, since int64) *view.Update {
	s, v := x.state, &x.state.View
	x.walk(x.vertex(m.Station))
	x.follow(m)
	u := s.NewUpdate(since, s.PartialNewest())
	u.Groups.Encoded, u.Nodes.Encoded = x.groupRows[:0], x.nodeRows[:0]
	if s.LastChange(state.ClusterTopic) > since {
		u.Cluster = new(v.Cluster)
		u.Cluster.City = city.File{}
	}
	for group, concerns := range x.scopes[groupScope].all {
		if max(concerns, group.group) > since {
			u.Groups.Encoded = append(u.Groups.Encoded, encoded(&group.groupRow, v.Groups, group.id)...)
		}
	}
	for station, concerns := range x.scopes[stationScope].all {
		if station.node > 0 && max(concerns, station.node) > since {
			u.Nodes.Encoded = append(u.Nodes.Encoded, encoded(&station.nodeRow, v.Nodes, station.name)...)
			if station.nodeRow == nil {
				u.Nodes.Drop = append(u.Nodes.Drop, station.name)
			}
		}
	}
	x.groupRows, x.nodeRows = u.Groups.Encoded, u.Nodes.Encoded
	addNodes := func(names []string, concerns int64) {
		if max(concerns, x.centreChanged) <= since {
			return
		}
		for _, name := range names {
			if _, added := u.Nodes.Put[name]; !added && max(concerns, s.RevisionOf(state.NodeTopic, name)) > since {
				s.CopyRow(u, state.NodeTopic, name)
			}
		}
	}
	addNodes(x.coordinators, 0)
	for home, concerns := range x.scopes[homeScope].all {
		addNodes(home.mergers, max(concerns, s.LastChange(state.LayoutTopic)))
		for cell, revision := range home.planned {
			if max(concerns, revision) <= since {
				continue
			}
			if row, exists := v.Plan[cell]; exists {
				state.Put(&u.Plan, cell, row)
			} else if revision > since && since > 0 {
				u.Plan.Drop = append(u.Plan.Drop, cell)
			}
		}
	}
	for c := range s.ChangedAfter(state.HomeTopic, since) {
		s.CopyRow(u, state.HomeTopic, c.Id)
	}
	for c := range s.ChangedAfter(state.TokenTopic, since) {
		s.CopyRow(u, state.TokenTopic, c.Id)
	}
	slices.Sort(u.Nodes.Drop)
	slices.Sort(u.Plan.Drop)
	return u
}
