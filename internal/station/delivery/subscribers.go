package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// maxSubscribers is far above the need: two mergers for each territory in which the station's groups own slots.
	maxSubscribers = 256

	frameLease = wire.FrameLeaseSeconds * time.Second
)

// A subscriber is a merger that wants some groups' frames.
type subscriber struct {
	name    string
	partner string
	standby bool
	expiry  time.Duration
	groups  map[city.StationID]subscription
}

type subscription struct {
	wire.GroupSubscription
	claimedUntil time.Duration
}

func (s *Sender) subscribe(now node.Now, from string, m *wire.SubscribeFrames) {
	sub := &subscriber{name: from, partner: m.Partner, standby: m.Standby, expiry: now.Mono + frameLease, groups: map[city.StationID]subscription{}}
	old := cmp.Or(s.subscriber(from), &subscriber{})
	for _, g := range m.Groups {
		claimedUntil := old.groups[g.Group].claimedUntil
		if g.Claim {
			claimedUntil = sub.expiry
		}
		sub.groups[g.Group] = subscription{g, claimedUntil}
	}
	s.subscribers = slices.DeleteFunc(s.subscribers, func(old *subscriber) bool { return old.name == from || old.expiry <= now.Mono })
	if len(s.subscribers) < maxSubscribers {
		s.subscribers = append(s.subscribers, sub)
		slices.SortFunc(s.subscribers, func(a, b *subscriber) int { return cmp.Compare(a.name, b.name) })
	}
}

func (s *Sender) subscriber(name string) *subscriber {
	if i := slices.IndexFunc(s.subscribers, func(sub *subscriber) bool { return sub.name == name }); i >= 0 {
		return s.subscribers[i]
	}
	return nil
}

func (sub *subscriber) wants(now node.Now, group city.StationID) bool {
	_, subscribed := sub.groups[group]
	return subscribed && now.Mono < sub.expiry
}

// A route is one way by which a group's frames leave: to a merger, which may relay them to its partner.
type route struct {
	to, relayTo string
	wire.GroupSubscription
}

// routes returns a route for each pair of partners that subscribes to a group, and for each other subscriber.
func (s *Sender) routes(now node.Now, group city.StationID) (routes []route) {
	for _, sub := range s.subscribers {
		if !sub.wants(now, group) {
			continue
		}
		r := route{to: sub.name, GroupSubscription: sub.groups[group].GroupSubscription}
		if partner := s.subscriber(sub.partner); partner != nil && partner != sub && partner.partner == sub.name && partner.wants(now, group) {
			if !sub.receivesFor(now, partner, group) {
				continue
			}
			r.relayTo = partner.name
		}
		routes = append(routes, r)
	}
	return routes
}

// receivesFor is true for exactly one of two partners: the last to have claimed
// the group, or else the one that is not on standby. Otherwise each gets half of the groups.
func (sub *subscriber) receivesFor(now node.Now, partner *subscriber, group city.StationID) bool {
	own, other := max(sub.groups[group].claimedUntil, now.Mono), max(partner.groups[group].claimedUntil, now.Mono)
	switch {
	case own != other:
		return own > other
	case sub.standby != partner.standby:
		return partner.standby
	}
	return (sub.name < partner.name) == (group%2 == 0)
}
