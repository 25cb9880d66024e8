package publish

import (
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// In a large city each station is sent only the rows that concern it:
//   - its homes: its own groups, those that have lent slots to them, and its nearest neighbours' groups;
//   - the plan for its homes' cells, and their mergers;
//   - the destinations of its own and its neighbours' groups, which are the groups that they have lent slots to;
//   - the nodes that all those groups name, the coordinators, and the tokens.
//
// A shard brings the groups that have been its home, and one of the station's own groups brings their shards. The rows that say
// where each shard's home is go to all stations. Every update also names the banned stations, since any station can send to any
// other.
//
// This set follows from the view alone, and no group or station ever leaves it. A row enters it only through a change of another
// row. So the stored revisions tell any leader what a station at a given revision lacks, and a new leader sends no full views.

// interests is the state as a graph, in which the rows that concern a station are a few steps from its own.
type interests struct {
	state      *state.State
	registry   *nodes.Registry
	recipients recipients
	indexed    int64 // the revision up to which the graph is complete

	vertices            map[city.StationID]*vertex
	coordinators        []string
	banned              []string
	centreChanged       int64             // the last revision of any node but a station
	scopes              [scopeKinds]scope // the result of the last walk, whose memory the next station's reuses
	groupRows, nodeRows []byte            // buffers for an update's encoded rows, reused for each station
}

// A vertex is a station, and the shard and the group with the same id. Any of the three may be missing from the view.
type vertex struct {
	id          city.StationID
	name        string
	group, node int64 // the revisions of their rows

	groupRow, nodeRow []byte // encoded; nil until needed

	names, namedBy        []edge // the stations that the group's row names, and the groups whose rows name the station
	destinations, sources []edge
	keepers, shards       []edge              // the groups that have ever been the shard's home, and the shards that the group has ever had
	near                  []*vertex           // the station's nearest neighbours and itself; nil until needed
	planned               map[grid.Cell]int64 // the revision at which the plan last changed, for cells of this home
	mergers               []string

	followers []*recipient // the stations that the group concerns
	marks     [scopeKinds]mark
}

// An edge is known to have existed since a revision. It may be older, which only causes a row to be sent again.
type edge struct {
	to    *vertex
	since int64
}

func link(from, to *vertex, forward, back *[]edge, revision int64) {
	if !slices.ContainsFunc(*forward, func(e edge) bool { return e.to == to }) {
		*forward = append(*forward, edge{to, revision})
		*back = append(*back, edge{from, revision})
	}
}

func newInterests(s *state.State, r *nodes.Registry, all recipients) *interests {
	return &interests{state: s, registry: r, recipients: all, vertices: map[city.StationID]*vertex{}}
}

func (x *interests) vertex(id city.StationID) *vertex {
	if x.vertices[id] == nil {
		x.vertices[id] = &vertex{id: id, name: id.Name()}
	}
	return x.vertices[id]
}

func (x *interests) verticesOf(ids []city.StationID) []*vertex {
	vertices := make([]*vertex, len(ids))
	for i, id := range ids {
		vertices[i] = x.vertex(id)
	}
	return vertices
}

// catchUp adds the changes since its last call to the graph, and calls note for each station that they may concern. It reports
// true if they may concern all stations.
func (x *interests) catchUp(note func(*recipient)) (all bool) {
	s, v := x.state, &x.state.View
	noted := map[*vertex]bool{}
	noteFollowers := func(group *vertex) {
		if !noted[group] {
			noted[group] = true
			for _, m := range group.followers {
				note(m)
			}
		}
	}
	noteStation := func(station *vertex) {
		if m := x.recipients.of(x.registry.ByID[station.id]); m != nil {
			note(m)
		}
	}
	for c := range s.ChangedAfter(state.GroupTopic, x.indexed) {
		group := x.vertex(state.ParseKey[city.StationID](c.Id))
		x.addGroup(group, c.Revision)
		for _, e := range append(slices.Clip(group.destinations), edge{to: group}) {
			for _, named := range e.to.names {
				noteStation(named.to)
			}
		}
		noteFollowers(group)
	}
	for c := range s.ChangedAfter(state.HomeTopic, x.indexed) {
		shard := x.vertex(state.ParseKey[city.ShardID](c.Id))
		for _, group := range x.verticesOf(v.Homes.Ever(shard.id)) {
			link(shard, group, &shard.keepers, &group.shards, c.Revision)
		}
		all = true
	}
	for c := range s.ChangedAfter(state.PlanTopic, x.indexed) {
		cell := state.ParseKey[grid.Cell](c.Id)
		shard := x.vertex(v.City.Shard(cell))
		if shard.planned == nil {
			shard.planned = map[grid.Cell]int64{}
		}
		shard.planned[cell] = c.Revision
		noteFollowers(shard)
	}
	for c := range s.ChangedAfter(state.NodeTopic, x.indexed) {
		number, isStation := strings.CutPrefix(c.Id, "station-")
		if !isStation {
			x.centreChanged = c.Revision
		}
		switch role := v.Nodes[c.Id].Role; {
		case slices.Contains(x.coordinators, c.Id):
			all = true
		case role == view.Coordinator:
			x.coordinators = append(x.coordinators, c.Id)
			all = true
		case role == view.Merger:
			for _, home := range HomesOf(v, c.Id) {
				noteFollowers(x.vertex(home))
			}
		case isStation && (role == view.Station || c.Removed):
			station := x.vertex(state.ParseKey[city.StationID](number))
			station.node, station.nodeRow = c.Revision, nil
			x.noteBan(c.Id)
			noteStation(station)
			noteFollowers(station)
			for _, e := range station.namedBy {
				noteFollowers(e.to)
			}
		}
	}
	if s.LastChange(state.LayoutTopic) > x.indexed {
		x.addLayouts()
		all = true
	}
	all = all || max(s.LastChange(state.TokenTopic), s.LastChange(state.ClusterTopic)) > x.indexed
	x.indexed = v.Revision
	return all
}

// noteBan brings the list of banned stations up to date with one station's row.
func (x *interests) noteBan(name string) {
	x.banned = slices.DeleteFunc(x.banned, func(other string) bool { return other == name })
	if x.state.View.Nodes[name].Banned {
		x.banned = append(x.banned, name)
	}
}

// addGroup takes a group's row.
func (x *interests) addGroup(group *vertex, revision int64) {
	row := x.state.View.Groups[group.id]
	group.group, group.groupRow = revision, nil
	for _, station := range x.verticesOf(row.Recipients()) {
		link(group, station, &group.names, &station.namedBy, revision)
	}
	for _, to := range x.verticesOf(row.Destinations) {
		link(group, to, &group.destinations, &to.sources, revision)
	}
}

func (x *interests) addLayouts() {
	for _, home := range x.vertices {
		home.mergers = nil
	}
	for _, layout := range x.state.View.Layouts {
		for _, t := range layout.Territories {
			for _, home := range x.verticesOf(t.Homes) {
				home.mergers = append(home.mergers, t.Mergers...)
			}
		}
	}
}

// HomesOf returns the shards of a merger's territories, in all layouts.
func HomesOf(v *view.View, merger string) (homes []city.StationID) {
	for _, layout := range v.Layouts {
		for _, t := range layout.Territories {
			if slices.Contains(t.Mergers, merger) {
				homes = append(homes, t.Homes...)
			}
		}
	}
	return homes
}
