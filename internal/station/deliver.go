package station

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

const (
	// After an outage or a slow slot transfer, frames of this many seconds are delivered. Mergers fetch older ones at their own pace.
	deliveredBack = 10
	// maxSubscribers is far above the need: two mergers for each territory in which the station's groups own slots.
	maxSubscribers = 256
)

// A subscriber is a merger that wants some groups' frames.
type subscriber struct {
	name   string
	expiry time.Duration
	orders map[city.StationID]*thinning.Orders // by group; nil for exact frames
}

func (s *Station) subscribe(now node.Now, from string, m *wire.SubscribeFrames) {
	sub := &subscriber{name: from, expiry: now.Mono + wire.FrameLeaseSeconds*time.Second, orders: map[city.StationID]*thinning.Orders{}}
	for _, g := range m.Groups {
		sub.orders[g.Group] = nil
		if len(g.Thinning) == 0 {
			continue
		}
		if orders, err := thinning.ReadOrders(g.Thinning); err != nil {
			s.Log.Warn("delivering exact frames in place of thinned ones", "merger", from, "error", err)
		} else {
			sub.orders[g.Group] = orders
		}
	}
	s.subscribers = slices.DeleteFunc(s.subscribers, func(old *subscriber) bool { return old.name == from || old.expiry <= now.Mono })
	if len(s.subscribers) < maxSubscribers {
		s.subscribers = append(s.subscribers, sub)
		slices.SortFunc(s.subscribers, func(a, b *subscriber) int { return cmp.Compare(a.name, b.name) })
	}
}

func (s *Station) updateThinning(from string, m *wire.UpdateThinning) {
	changes, err := thinning.ReadOrders(m.Thinning)
	if err != nil {
		s.Log.Warn("ignoring a change to the thinning of frames", "merger", from, "error", err)
		return
	}
	for _, sub := range s.subscribers {
		if orders, subscribed := sub.orders[m.Group]; subscribed && sub.name == from {
			sub.orders[m.Group] = orders.With(changes)
		}
	}
}

func (s *Station) unsubscribe(name string) {
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub *subscriber) bool { return sub.name == name })
	for l := range s.leaders {
		delete(l.speculation.confirms, name)
	}
}

// subscribersOf yields the name of each subscriber to a group, and how its frames are thinned.
func (s *Station) subscribersOf(now node.Now, group city.StationID) iter.Seq2[string, *thinning.Orders] {
	return func(yield func(string, *thinning.Orders) bool) {
		for _, sub := range s.subscribers {
			if orders, subscribed := sub.orders[group]; subscribed && now.Mono < sub.expiry && !yield(sub.name, orders) {
				return
			}
		}
	}
}

// deliver sends a frame to the group's subscribers. A merger that does not get it will fetch it.
func (l *leader) deliver(now node.Now, frame []byte) {
	s := l.station
	for name, orders := range s.subscribersOf(now, l.log.ID) {
		var m wire.Message
		size := 0
		if confirm := l.speculation.confirmation(name, frame); confirm != nil {
			m = confirm
		} else {
			exact, thinned := orders.Apply(frame)
			m = &wire.Delivery{Frame: exact, Thinned: thinned}
			size = len(exact) + len(thinned)
		}
		if s.Env.Send(name, m) {
			s.metrics.delivered.Add(float64(size))
		} else {
			s.metrics.undelivered.Inc()
		}
	}
}
