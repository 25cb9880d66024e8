package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/thinning"
	"github.com/gridline/gridline/internal/wire"
)

const (
	// After an outage, or a slow hand-over, this many seconds are delivered. Mergers fetch older ones at their own pace.
	deliveredBack = 10
	// maxFollowers is far above the two mergers of each territory that a station's groups can reach into.
	maxFollowers = 256
)

// A follower is a merger that wants some groups' frames.
type follower struct {
	name   string
	expiry time.Duration
	orders map[city.StationID]*thinning.Orders // nil for exact frames
}

func (s *Station) takeFollow(now node.Now, from string, m *wire.Follow) {
	f := &follower{name: from, expiry: now.Mono + wire.FollowLeaseSeconds*time.Second, orders: map[city.StationID]*thinning.Orders{}}
	for _, g := range m.Groups {
		f.orders[g.Group] = nil
		if len(g.Thinning) == 0 {
			continue
		}
		if orders, err := thinning.ReadOrders(g.Thinning); err != nil {
			s.Log.Warn("delivering exact frames in place of thinned ones", "merger", from, "error", err)
		} else {
			f.orders[g.Group] = orders
		}
	}
	s.followers = slices.DeleteFunc(s.followers, func(old *follower) bool { return old.name == from || old.expiry <= now.Mono })
	if len(s.followers) < maxFollowers {
		s.followers = append(s.followers, f)
		slices.SortFunc(s.followers, func(a, b *follower) int { return cmp.Compare(a.name, b.name) })
	}
}

func (s *Station) dropFollower(name string) {
	s.followers = slices.DeleteFunc(s.followers, func(f *follower) bool { return f.name == name })
}

// deliver sends a frame to those who follow its group. One that is dropped on the way is fetched.
func (s *Station) deliver(now node.Now, group city.StationID, frame []byte) {
	for _, f := range s.followers {
		if orders, follows := f.orders[group]; follows && now.Mono < f.expiry {
			rest, thinned := orders.Apply(frame)
			if s.Env.Send(f.name, &wire.Delivery{Frame: rest, Thinned: thinned}) {
				s.metrics.delivered.Add(float64(len(rest) + len(thinned)))
			} else {
				s.metrics.undelivered.Inc()
			}
		}
	}
}
