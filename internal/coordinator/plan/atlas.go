// Package plan decides where work goes. It is pure: it is told the facts and the time, and returns rows for the view.
//
// It makes four kinds of decision, from the rarest to the most frequent:
//
//   - which pair of mergers answers for which part of the city (layout.go);
//   - which three stations keep each log, at the founding (placement.go);
//   - which station takes the seat of one that stays away or is drained (repair.go);
//   - what fraction of a hot cell each station processes, and how much error it may spend (planner.go).
//
// Every decision is advice. A wrong or stale one costs time, and never a count.
package plan

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// radioNeighbours is how many of a station's nearest others are taken to share its surges.
const radioNeighbours = 8

// What it costs to keep two copies of one log at a pair of stations. Each outweighs all that follow it.
const (
	sameMachine    = 10_000
	neighbours     = 1000
	sameZone       = 100
	otherTerritory = 10
)

// A site is where a station is, on the map and among the machines.
type site struct {
	id            city.StationID
	x, y          float64 // metres
	reach         float64 // the square of the distance to its farthest radio neighbour; negative if it is not on the map
	machine, zone string
	territory     int
}

func (s *site) distance(t *site) float64 { return (s.x-t.x)*(s.x-t.x) + (s.y-t.y)*(s.y-t.y) }

// near reports whether two stations are radio neighbours.
func (s *site) near(t *site) bool {
	return s.reach >= 0 && t.reach >= 0 && s.distance(t) <= max(s.reach, t.reach)
}

// cost is how bad it is for two stations to keep the same log.
func (s *site) cost(t *site) (cost int) {
	if s.machine == t.machine {
		cost += sameMachine
	}
	if s.near(t) {
		cost += neighbours
	}
	if s.zone == t.zone {
		cost += sameZone
	}
	if s.territory != t.territory {
		cost += otherTerritory
	}
	return cost
}

// An Topology knows where the stations are.
type Topology struct {
	mapped []*site // those of the city file, in its order
	sites  map[city.StationID]*site
}

// NewTopology places the stations of the city file.
func NewTopology(c *city.City) *Topology {
	a := &Topology{sites: map[city.StationID]*site{}}
	for _, s := range c.Stations {
		at := &site{id: s.ID, x: s.Lon * c.Grid.Box.LonScale() * grid.MetresPerDegree, y: s.Lat * grid.MetresPerDegree}
		a.mapped, a.sites[s.ID] = append(a.mapped, at), at
	}
	// In a small city most stations are near each other, and only the nearest can be avoided.
	nearest := make([]float64, 1+min(radioNeighbours, len(a.mapped)/4))
	for _, s := range a.mapped {
		for i := range nearest {
			nearest[i] = math.Inf(1)
		}
		for _, t := range a.mapped {
			if d := s.distance(t); d < nearest[len(nearest)-1] {
				nearest[len(nearest)-1] = d
				slices.Sort(nearest)
			}
		}
		s.reach = nearest[len(nearest)-1]
	}
	return a
}

// site returns a station's site. One that is not in the city file is nobody's neighbour.
func (a *Topology) site(id city.StationID) *site {
	s := a.sites[id]
	if s == nil {
		s = &site{id: id, reach: -1}
		a.sites[id] = s
	}
	return s
}

// Mapped reports whether a station is in the city file.
func (a *Topology) Mapped(id city.StationID) bool {
	return a.sites[id] != nil && a.sites[id].reach >= 0
}

// UpdateNode notes a station's machine and zone.
func (a *Topology) UpdateNode(n view.Node) {
	if n.Role == view.Station {
		s := a.site(n.Station)
		s.machine, s.zone = n.Machine, n.Zone
	}
}

// UpdateLayout notes the stations' territories.
func (a *Topology) UpdateLayout(l view.Layout) {
	for i, t := range l.Territories {
		for _, id := range t.Homes {
			a.site(id).territory = i
		}
	}
}
