// Package plan decides where work goes. It is pure: it is given the cluster's state and the time, and returns rows for the view.
//
// It makes four kinds of decision, from the rarest to the most frequent:
//
//   - which pair of mergers answers for which part of the city (layout.go);
//   - how many groups there are, which shards each has, and where each usually sits (regroup.go, even.go);
//   - which three stations have the seats of a group (seats.go);
//   - what fraction of a hot cell each station processes, and how much error it may spend (planner.go).
//
// Correctness depends on none of these. A wrong or stale decision can delay an answer, but cannot change a count.
//
// # Words
//
//   - A transfer is the plan's advice for a loan: some slots of a cell, and the group that should borrow them, which is their
//     destination.
//   - A mark is a fraction of a station's limit at which the planner acts, and has nothing to do with the mark of a log.
//   - A share is the slots of one cell that one group has under the plan.
//   - A group's leader is its writer, and its usual members are the stations that have its seats when all is well.
//   - A delivery is the form in which a group sends its frames to the mergers.
package plan

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// radioNeighbours is how many nearby stations are assumed to see the same surges as a station.
const radioNeighbours = 8

// A site is where a station is, on the map and among the machines.
type site struct {
	id                             city.StationID
	x, y                           float64 // metres
	along, across, diagonal, phase float64 // see city.City
	radiusSquared                  float64 // of the distance to its farthest radio neighbour; negative if it is not in the city file
	machine, zone                  string
	narrow                         bool // the cluster has hubs, and this station's uplink or cores are too small for a hub
	territory                      int
	neighbours                     []*site // the sites within its radius
}

func (s *site) distance(t *site) float64 { return (s.x-t.x)*(s.x-t.x) + (s.y-t.y)*(s.y-t.y) }

// near reports whether two stations are radio neighbours.
func (s *site) near(t *site) bool {
	return s.radiusSquared >= 0 && t.radiusSquared >= 0 && s.distance(t) <= max(s.radiusSquared, t.radiusSquared)
}

// A Topology knows the stations' positions, machines, zones and territories.
type Topology struct {
	mapped []*site // the stations of the city file, in the file's order
	shards []*site // the same as mapped, except in a data centre, where shards are not stations
	sites  map[city.StationID]*site
}

// NewTopology places the stations of the city file.
func NewTopology(c *city.City) *Topology {
	top := &Topology{sites: map[city.StationID]*site{}}
	for _, s := range c.Stations {
		at := &site{id: s.ID, x: s.Lon * c.Grid.Box.LonScale() * grid.MetresPerDegree, y: s.Lat * grid.MetresPerDegree}
		at.along, at.across = c.Rank(s.ID)
		at.diagonal, at.phase = c.Diagonal(s.ID), c.Phase(s.ID)
		top.shards = append(top.shards, at)
		if !c.InDataCentre() {
			top.mapped, top.sites[s.ID] = append(top.mapped, at), at
		}
	}
	// In a small city most stations are near each other, so fewer count as neighbours, or they could not be avoided.
	count := min(radioNeighbours, len(top.mapped)/4)
	for _, s := range top.mapped {
		for _, id := range c.Nearest(s.id, count) {
			s.radiusSquared = max(s.radiusSquared, s.distance(top.sites[id]))
			s.neighbours = append(s.neighbours, top.sites[id])
		}
	}
	return top
}

// site returns a station's site. A station that is not in the city file is nobody's neighbour.
func (top *Topology) site(id city.StationID) *site {
	s := top.sites[id]
	if s == nil {
		s = &site{id: id, along: 1, across: 1, radiusSquared: -1}
		top.sites[id] = s
	}
	return s
}

// Mapped reports whether the city file gives a station a position.
func (top *Topology) Mapped(id city.StationID) bool {
	return top.sites[id] != nil && top.sites[id].radiusSquared >= 0
}

// UpdateNode notes a station's machine and zone.
func (top *Topology) UpdateNode(n view.Node) {
	if n.Role == view.Station {
		s := top.site(n.Station)
		s.machine, s.zone = n.Machine, n.Zone
	}
}

// UpdateLayout notes the stations' territories.
func (top *Topology) UpdateLayout(l view.Layout) {
	for i, t := range l.Territories {
		for _, id := range t.Homes {
			top.site(id).territory = i
		}
	}
}
