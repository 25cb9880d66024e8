package process

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/view"
)

// A station passes readings to about six others, which are nearly always among this many nearest.
const neighbours = 12

// meetNeighbours connects a station with TLS to those that it will pass readings to. Left until the first readings
// come, the handshakes of a whole city fall in one second.
func (p *Process) meetNeighbours(v *view.View) {
	at := slices.IndexFunc(v.City.Stations, func(s city.Station) bool { return s.ID.Name() == p.Self.Name })
	if p.Identity == nil || at < 0 {
		return
	}
	self := v.City.Stations[at]
	distance := func(s city.Station) float64 {
		return math.Hypot((s.Lon-self.Lon)*math.Cos(self.Lat*math.Pi/180), s.Lat-self.Lat)
	}
	nearest := slices.SortedFunc(slices.Values(v.City.Stations), func(a, b city.Station) int { return cmp.Compare(distance(a), distance(b)) })
	for _, s := range nearest[:min(1+neighbours, len(nearest))] {
		if n, joined := v.Nodes[s.ID.Name()]; joined && s.ID != self.ID {
			// At different moments, so that two seldom dial each other.
			time.AfterFunc(rand.N(time.Second), func() { p.mesh.Connect(n.Name, n.Address) })
		}
	}
}
