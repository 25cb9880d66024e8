package process

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// A station passes readings to about eight groups, whose homes are nearly always among this many nearest.
	nearestHomes = 12
	// The mean pause after a dial. It spreads the handshakes out, and two stations seldom dial each other at once.
	dialGap = 50 * time.Millisecond
	// A neighbour that was down, or has restarted, is dialled again within this time.
	meetEvery = 15 * time.Second
)

// neighbours keeps a station with TLS connected to every member of the groups that it passes readings to.
//
// Their leaders are not enough. When a verdict is late a station asks the group's other members, and verdicts
// are late everywhere at once when cores are short. Handshakes at that moment would make the next ones later still.
type neighbours struct {
	self    city.StationID
	groups  []city.StationID // nearest first
	wanted  atomic.Pointer[[]view.Node]
	changed chan struct{}
}

func newNeighbours(self city.StationID) *neighbours {
	n := &neighbours{self: self, changed: make(chan struct{}, 1)}
	n.wanted.Store(new([]view.Node))
	return n
}

// see works out whom to be connected to: those that should lead, and then the others.
func (n *neighbours) see(v *view.View) {
	if n.groups == nil {
		n.groups = nearest(v.City, n.self)
	}
	var wanted []view.Node
	for seat := range city.GroupSize {
		for _, group := range n.groups {
			if members := v.Groups[group].Members; seat < len(members) && members[seat] != n.self {
				if member, joined := v.Nodes[members[seat].Name()]; joined {
					wanted = append(wanted, member)
				}
			}
		}
	}
	n.wanted.Store(&wanted)
	select {
	case n.changed <- struct{}{}:
	default:
	}
}

// meet calls connect, which reports whether it had to dial, for each of them again and again until ctx ends.
// There is one handshake at a time, so a busy machine is given fewer.
func (n *neighbours) meet(ctx context.Context, connect func(name, address string) bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.changed:
		case <-time.After(meetEvery):
		}
		for _, member := range *n.wanted.Load() {
			if ctx.Err() == nil && connect(member.Name, member.Address) {
				time.Sleep(rand.N(2 * dialGap))
			}
		}
	}
}

// nearest returns the stations closest to one, without it.
func nearest(c *city.City, id city.StationID) (ids []city.StationID) {
	at := slices.IndexFunc(c.Stations, func(s city.Station) bool { return s.ID == id })
	if at < 0 {
		return nil
	}
	self := c.Stations[at]
	distance := func(s city.Station) float64 {
		return math.Hypot((s.Lon-self.Lon)*math.Cos(self.Lat*math.Pi/180), s.Lat-self.Lat)
	}
	others := slices.Delete(slices.Clone(c.Stations), at, at+1)
	slices.SortFunc(others, func(a, b city.Station) int { return cmp.Compare(distance(a), distance(b)) })
	for _, s := range others[:min(nearestHomes, len(others))] {
		ids = append(ids, s.ID)
	}
	return ids
}
