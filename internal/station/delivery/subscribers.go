package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// maxSubscribers is far above the need: two mergers for each territory in which the station's groups own slots.
	maxSubscribers = 256

	frameLease = wire.FrameLeaseSeconds * time.Second

	// silenceNoticedWithin is how long a merger takes at most to say that its partner has fallen silent.
	silenceNoticedWithin = time.Second
)

// A subscriber is a merger that wants some groups' frames.
type subscriber struct {
	*wire.SubscribeFrames
	name   string
	expiry time.Duration
}

func (s *Sender) subscribe(now node.Now, from string, m *wire.SubscribeFrames) {
	lostPartner := slices.ContainsFunc(s.subscribers, func(old subscriber) bool { return old.name == from && old.Partner != "" && old.Partner != m.Partner })
	s.subscribers = slices.DeleteFunc(s.subscribers, func(old subscriber) bool { return old.name == from || old.expiry <= now.Mono })
	if len(s.subscribers) < maxSubscribers {
		s.subscribers = append(s.subscribers, subscriber{m, from, now.Mono + frameLease})
		slices.SortFunc(s.subscribers, func(a, b subscriber) int { return cmp.Compare(a.name, b.name) })
	}
	if lostPartner {
		s.sendUnrelayed(now, from)
	}
}

// sendUnrelayed sends a merger the frames that its partner may not have relayed before falling silent. The
// merger could not fetch a frame that was delivered ahead of its seal until the seal is committed.
func (s *Sender) sendUnrelayed(now node.Now, merger string) {
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[id]
		for _, f := range g.finals {
			doubtful := func(sent sending) bool {
				return sent.relayTo == merger && (g.unacknowledged(sent) || now.Mono-sent.at < silenceNoticedWithin)
			}
			direct := func(sent sending) bool { return sent.to == merger }
			if slices.ContainsFunc(f.sent, doubtful) && !slices.ContainsFunc(f.sent, direct) {
				f.owed = append(f.owed, merger)
			}
		}
		s.flush(now, g)
	}
}

// A route is one way by which a group's frames leave: to a merger, which may relay them to its partner.
type route struct {
	to, relayTo string
	wire.GroupSubscription
}

func (r route) serves(merger string) bool { return merger == r.to || merger == r.relayTo }

// wishes returns the route that each subscriber to a group asks for, with its offer to relay. Only packed frames are worth
// relaying.
func (s *Sender) wishes(now node.Now, id city.StationID) (wishes []route) {
	for _, sub := range s.subscribers {
		i := slices.IndexFunc(sub.Groups, func(g wire.GroupSubscription) bool { return g.Group == id })
		if i < 0 || now.Mono >= sub.expiry {
			continue
		}
		r := route{to: sub.name, GroupSubscription: sub.Groups[i]}
		if r.Form != view.Plain {
			r.relayTo = sub.Partner
		}
		wishes = append(wishes, r)
	}
	return wishes
}

func (s *Sender) subscribersOf(now node.Now, id city.StationID) (mergers []string) {
	for _, r := range s.wishes(now, id) {
		mergers = append(mergers, r.to)
	}
	return mergers
}

// routes returns one route for each two subscribers that offer to relay to each other, and one for each other subscriber.
func (s *Sender) routes(now node.Now, g *group) (routes []route) {
	wishes := s.wishes(now, g.id)
	for i, r := range wishes {
		j := slices.IndexFunc(wishes, func(other route) bool { return other.to == r.relayTo && other.relayTo == r.to })
		switch {
		case j < 0 || j == i:
			r.relayTo = ""
			routes = append(routes, r)
		case j > i:
			routes = append(routes, g.choose(r, wishes[j]))
		}
	}
	return routes
}

// choose returns the route through one of two partners, in the smaller of their forms. Until one has proved quicker, each relays
// half of the groups.
func (g *group) choose(a, b route) route {
	if g.relay == b.to || g.relay != a.to && g.id%2 == 1 {
		a, b = b, a
	}
	if b.Form > a.Form || b.Form == a.Form && b.ErrorBudget > a.ErrorBudget {
		a.GroupSubscription = b.GroupSubscription
	}
	return a
}

// acknowledge makes room in a window. If the acknowledgement has overtaken frames for which the other partner's window
// has run out, then this partner has the better link, and the group's frames go through it from now on.
func (s *Sender) acknowledge(now node.Now, g *group, merger string, number uint64) {
	g.window(merger).acknowledge(number)
	for _, r := range s.routes(now, g) {
		if w := g.window(r.to); r.relayTo == merger && w.hasRunOut(now) && w.unacknowledged[0].number <= number {
			g.relay = merger
		}
	}
}
