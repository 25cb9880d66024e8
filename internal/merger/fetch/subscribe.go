package fetch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	renewAfter       = wire.FrameLeaseSeconds * time.Second / 3
	remindAfter      = time.Second            // the members of a silent group may have missed the subscription
	resubscribeAfter = 250 * time.Millisecond // after a broken connection
	transfereeLease  = 30 * time.Second
)

// subscriptions is the stations that the merger subscribes to, and when each subscription must be sent again.
type subscriptions struct {
	members []*member // in order of id
	byName  map[string]*member
	count   int  // of the groups subscribed to
	wanted  int  // those, and the ones that are shed
	stale   bool // members no longer reflects the groups
}

type member struct {
	name      string
	groups    []*group
	sent, due time.Duration
}

// Need sets the groups that are always subscribed to, whatever transfers the frames list.
func (f *Fetcher) Need(ids []city.StationID) {
	for _, g := range f.groups {
		g.needed = false
	}
	for _, id := range ids {
		f.group(id).needed = true
	}
	f.stale = true
}

// SubscribeToTransferee subscribes to a group for a while, because a live frame says that slots were transferred to it.
func (f *Fetcher) SubscribeToTransferee(now node.Now, id city.StationID) {
	if _, exists := f.view.Groups[id]; exists {
		g := f.group(id)
		g.transfereeUntil = now.Mono + transfereeLease
		f.stale = f.stale || !g.subscribed
	}
}

// Subscriptions is the number of groups that are subscribed to.
func (f *Fetcher) Subscriptions() int { return f.count }

// Wanted is the number of groups that would be subscribed to if the link had room for all.
func (f *Fetcher) Wanted() int { return f.wanted }

// Stations returns the names of the stations that are subscribed to.
func (f *Fetcher) Stations() (names []string) {
	for _, m := range f.members {
		names = append(names, m.name)
	}
	return names
}

// RenewSubscriptions sends every subscription that is new, or due to be repeated. It looks at each member.
func (f *Fetcher) RenewSubscriptions(now node.Now) {
	if f.stale || f.count != f.link.Kept(f.wanted) {
		f.regroup(now)
	}
	for _, m := range f.members {
		for _, g := range m.groups {
			if f.Silent(now, g.id) {
				m.due = min(m.due, m.sent+remindAfter)
			}
			f.stale = f.stale || !g.needed && g.transfereeUntil <= now.Mono
		}
		if m.due > now.Mono {
			continue
		}
		m.sent = now.Mono
		m.due = now.Mono + renewAfter
		if !f.env.Send(m.name, f.subscription(now, m)) {
			m.due = now.Mono + resubscribeAfter
		}
	}
}

func (f *Fetcher) subscription(now node.Now, m *member) *wire.SubscribeFrames {
	s := &wire.SubscribeFrames{Partner: f.partner, Standby: f.standby}
	for _, g := range m.groups {
		s.Groups = append(s.Groups, wire.GroupSubscription{Group: g.id, Form: g.delivery.Form, ErrorBudget: g.delivery.ErrorBudget, Claim: g.claims(now)})
	}
	return s
}

// claims reports whether to ask for the group's frames directly, in case the partner is cut off from it. The merger
// that had them directly waits longer, so that a group which is merely slow is not passed back and forth.
func (g *group) claims(now node.Now) bool {
	silent := now.Mono - g.lastDelivery
	return g.relayed && silent > silence || silent > 2*silence
}

// SetPartner names the merger with which to share the subscriptions, or none.
func (f *Fetcher) SetPartner(name string) {
	if name != f.partner {
		f.partner = name
		f.resubscribeAll()
	}
}

// SetStandby says whether the partner had better receive all frames, because this merger is busy catching up.
func (f *Fetcher) SetStandby(standby bool) {
	if standby != f.standby {
		f.standby = standby
		f.resubscribeAll()
	}
}

func (f *Fetcher) resubscribeAll() {
	for _, m := range f.members {
		m.due = 0
	}
}

func (f *Fetcher) resubscribe(g *group) {
	for _, id := range g.members {
		if m := f.byName[id.Name()]; m != nil {
			m.due = 0
		}
	}
}

// regroup works out each member's subscription. Those that did not change are not sent early.
func (f *Fetcher) regroup(now node.Now) {
	old, oldByName := f.members, f.byName
	f.subscriptions = subscriptions{byName: map[string]*member{}}
	wanted := f.groupsByMember(now)
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		m := &member{name: id.Name(), groups: wanted[id]}
		if was := oldByName[m.name]; was != nil && slices.Equal(was.groups, m.groups) {
			m.sent = was.sent
			m.due = was.due
		}
		f.members = append(f.members, m)
		f.byName[m.name] = m
	}
	for _, m := range old {
		if f.byName[m.name] == nil {
			f.env.Send(m.name, &wire.SubscribeFrames{}) // if this is lost, the lease runs out
		}
	}
}

func (g *group) isWanted(now node.Now) bool { return g.needed || g.transfereeUntil > now.Mono }

// chooseShed sheds the easternmost groups. A query needs all of its groups,
// so few are hurt if those that are shed lie together, and both mergers shed the same.
func (f *Fetcher) chooseShed(now node.Now) {
	var wanted []city.Station
	for _, s := range f.view.City.Stations {
		if g := f.groups[s.ID]; g != nil {
			if g.shed = false; g.isWanted(now) {
				wanted = append(wanted, s)
			}
		}
	}
	f.wanted = len(wanted)
	slices.SortStableFunc(wanted, func(a, b city.Station) int { return cmp.Compare(a.Lon, b.Lon) })
	for _, s := range wanted[f.link.Kept(f.wanted):] {
		f.groups[s.ID].shed = true
	}
}

func (f *Fetcher) groupsByMember(now node.Now) map[city.StationID][]*group {
	wanted := map[city.StationID][]*group{}
	f.chooseShed(now)
	for _, id := range slices.Sorted(maps.Keys(f.groups)) {
		g := f.groups[id]
		if !g.subscribed {
			g.lastDelivery = now.Mono
		}
		if g.subscribed = g.isWanted(now) && !g.shed; g.subscribed {
			f.count++
			for _, member := range g.members {
				wanted[member] = append(wanted[member], g)
			}
		}
	}
	return wanted
}
