package coordinator

import (
	"reflect"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// In a large city each station is sent only the rows that concern it:
//
//   - its homes: its own groups, those that have transferred slots to them, and its nearest neighbours' groups;
//   - the plan for its homes' cells, and their mergers;
//   - the destinations of its own and its neighbours' groups;
//   - the groups in its sample, and in the samples of its own groups (view.View.SampleFor);
//   - the nodes that all those groups name, the coordinators, and the tokens.
//
// The set follows from the view alone, and no group or station ever leaves it. A row enters it only through a change of another
// row. So the stored revisions tell any leader what a station at a given revision lacks, and a new leader sends no full views.

// interests is the state as a graph, in which the rows that concern a station are a few steps from its own.
type interests struct {
	state    *State
	registry *registry
	indexed  int64 // the revision up to which the graph is complete

	vertices     map[city.StationID]*vertex
	coordinators []string
	scopes       [scopeKinds]scope // reused for each station
}

// A vertex is a station and the group with the same id. Either may be missing from the view.
type vertex struct {
	id          city.StationID
	name        string
	group, node int64       // the revisions of their rows
	row         *view.Group // without its commit index

	names, namedBy        []edge // the stations that the group's row names, and the groups whose rows name the station
	destinations, sources []edge
	unmapped              []edge              // the groups that are not in the city file, and have this station in their sample
	near, sample          []*vertex           // nil until needed
	planned               map[grid.Cell]int64 // the revision at which the plan last changed, for cells of this home
	mergers               []string

	followers []*member // the stations that the group concerns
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

func newInterests(state *State, r *registry) *interests {
	return &interests{state: state, registry: r, vertices: map[city.StationID]*vertex{}}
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

// catchUp adds the changes since its last call to the graph. It calls note for each station that they may concern, or returns
// true if that is all.
func (x *interests) catchUp(note func(*member)) (all bool) {
	history, v := &x.state.history, &x.state.view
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
		if m := x.registry.byID[station.id]; m != nil {
			note(m)
		}
	}
	for c := range history[groupTopic].newestAfter(x.indexed) {
		group := x.vertex(parseKey[city.StationID](c.id))
		if !x.addGroup(group, c.revision) {
			for _, named := range group.names {
				noteStation(named.to)
			}
			for _, other := range x.sampleFor(group) {
				if m := x.registry.byID[other.id]; m != nil {
					m.delivery.stale = true // its next heartbeat is soon enough
				}
			}
			continue
		}
		for _, station := range x.sampleFor(group) {
			noteStation(station)
		}
		for _, e := range append(slices.Clip(group.destinations), edge{to: group}) {
			for _, named := range e.to.names {
				noteStation(named.to)
			}
		}
		noteFollowers(group)
	}
	for c := range history[planTopic].newestAfter(x.indexed) {
		cell := parseKey[grid.Cell](c.id)
		home := x.vertex(v.City.Home(cell))
		if home.planned == nil {
			home.planned = map[grid.Cell]int64{}
		}
		home.planned[cell] = c.revision
		noteFollowers(home)
	}
	for c := range history[nodeTopic].newestAfter(x.indexed) {
		number, isStation := strings.CutPrefix(c.id, "station-")
		switch role := v.Nodes[c.id].Role; {
		case slices.Contains(x.coordinators, c.id):
			all = true
		case role == view.Coordinator:
			x.coordinators = append(x.coordinators, c.id)
			all = true
		case role == view.Merger:
			for _, home := range homesOf(v, c.id) {
				noteFollowers(x.vertex(home))
			}
		case isStation && (role == view.Station || c.removed):
			station := x.vertex(parseKey[city.StationID](number))
			station.node = c.revision
			noteStation(station)
			noteFollowers(station)
			for _, e := range station.namedBy {
				noteFollowers(e.to)
			}
		}
	}
	if history[layoutTopic].last() > x.indexed {
		x.addLayouts()
		all = true
	}
	all = all || history[tokenTopic].last() > x.indexed
	x.indexed = v.Revision
	return all
}

// addGroup takes a group's row. It returns false if only the commit index has changed, which concerns only the stations that the
// row names and its sample. The others keep the older index until they are sent the row for another reason.
func (x *interests) addGroup(group *vertex, revision int64) bool {
	row := x.state.view.Groups[group.id]
	row.Committed = 0
	row.Bootstrapping = false
	group.group = revision
	if reflect.DeepEqual(&row, group.row) {
		return false
	}
	if group.row == nil && !slices.Contains(x.sampleFor(group), group) {
		for _, station := range group.sample {
			station.unmapped = append(station.unmapped, edge{group, revision})
		}
	}
	group.row = &row
	for _, station := range x.verticesOf(recipients(row)) {
		link(group, station, &group.names, &station.namedBy, revision)
	}
	for _, to := range x.verticesOf(row.Destinations) {
		link(group, to, &group.destinations, &to.sources, revision)
	}
	return true
}

func (x *interests) sampleFor(v *vertex) []*vertex {
	if v.sample == nil {
		v.sample = x.verticesOf(x.state.view.SampleFor(v.id))
	}
	return v.sample
}

func (x *interests) addLayouts() {
	for _, home := range x.vertices {
		home.mergers = nil
	}
	for _, layout := range x.state.view.Layouts {
		for _, t := range layout.Territories {
			for _, home := range x.verticesOf(t.Homes) {
				home.mergers = append(home.mergers, t.Mergers...)
			}
		}
	}
}

// homesOf returns the homes of a merger's territories in all layouts.
func homesOf(v *view.View, merger string) (homes []city.StationID) {
	for _, layout := range v.Layouts {
		for _, t := range layout.Territories {
			if slices.Contains(t.Mergers, merger) {
				homes = append(homes, t.Homes...)
			}
		}
	}
	return homes
}
