package process

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// A station forwards readings to about eight groups, which nearly always belong to its nearestStations nearest stations.
	nearestStations = 12
	// dialPause is the mean pause after a dial. It spreads the handshakes out, and two stations seldom dial each other at once.
	dialPause = 50 * time.Millisecond
	// A neighbour that was down, or has restarted, is dialled again within reconnectEvery.
	reconnectEvery = 15 * time.Second
)

// neighbours keeps a station connected to the groups that it forwards readings to, so that no reading waits for a dial.
//
// It connects to every member. When an ack is late a station asks the group's other members, and acks are late everywhere
// at once when CPU is short. Dials and handshakes at that moment would make the next acks later still.
type neighbours struct {
	self    city.StationID
	shards  []city.ShardID // nearest first
	wanted  atomic.Pointer[[]view.Node]
	changed chan struct{}
}

func newNeighbours(self city.StationID) *neighbours {
	n := &neighbours{self: self, changed: make(chan struct{}, 1)}
	n.wanted.Store(new([]view.Node))
	return n
}

// applyView lists the stations to connect to: first the preferred leaders, then the other members.
func (n *neighbours) applyView(v *view.View) {
	if n.shards == nil {
		n.shards = append(v.City.Nearest(n.self, nearestStations), n.self)
	}
	var groups []city.GroupID
	for _, shard := range n.shards {
		if home := v.Homes.Of(shard).Newest(); home != n.self && !slices.Contains(groups, home) {
			groups = append(groups, home)
		}
	}
	var wanted []view.Node
	for i := range city.GroupSize {
		for _, group := range groups {
			if members := v.Groups[group].Members; i < len(members) && members[i] != n.self {
				if member, joined := v.Nodes[members[i].Name()]; joined {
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

// keepConnected calls connect for each wanted station, again and again until ctx ends. Connect reports whether it
// had to dial. There is one handshake at a time, so a busy machine dials more slowly.
func (n *neighbours) keepConnected(ctx context.Context, connect func(name, address string) bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.changed:
		case <-time.After(reconnectEvery):
		}
		for _, member := range *n.wanted.Load() {
			if ctx.Err() == nil && connect(member.Name, member.Address) {
				time.Sleep(rand.N(2 * dialPause))
			}
		}
	}
}
