package fetch

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	renewAfter       = wire.FrameLeaseSeconds * time.Second / 3
	remindAfter      = time.Second            // the members of a group that stays silent may have missed the subscription
	resubscribeAfter = 250 * time.Millisecond // after a broken connection
	transfereeLease  = 30 * time.Second
	// A transfer that the plan has dropped is in force, if at all, in a second that ends within this time.
	lastTransferWithin = 3 * time.Second
	// A station that has just started ignores subscriptions until it has a view. So one that may have is sent this many, remindAfter apart.
	restartReminders = 4
)

// subscriptions is the stations that the merger subscribes to, and when each subscription must be sent again.
type subscriptions struct {
	members []*member // in order of id
	byName  map[string]*member
	count   int  // of the groups subscribed to
	stale   bool // members no longer reflects the groups
}

// A member is a station to which the merger subscribes, with the groups whose frames it wants from that station.
type member struct {
	name      string
	groups    []*group
	sent, due time.Duration
	reminders int // that are still to be sent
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

// FollowPlan is Need for a change of the plan. A destination that it drops stays subscribed to for a while,
// since it may own slots in seconds that are not sealed yet, and no frame has said so.
func (f *Fetcher) FollowPlan(now node.Now, ids []city.StationID) {
	until := now.Mono + f.view.City.Schedule.First() + lastTransferWithin
	for _, g := range f.groups {
		if g.needed && !slices.Contains(ids, g.id) {
			g.transfereeUntil = max(g.transfereeUntil, until)
		}
	}
	f.Need(ids)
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

// RenewSubscriptions sends every subscription that is new, or due to be repeated. It looks at each member.
func (f *Fetcher) RenewSubscriptions(now node.Now) {
	f.reviewForms(now)
	f.reviewRoom(now)
	if f.stale {
		f.regroup(now)
	}
	for _, m := range f.members {
		for _, g := range m.groups {
			switch {
			case now.Mono-g.lastDelivery > 2*silence:
				m.due = min(m.due, m.sent+remindAfter)
			case !g.hasDelivered: // in a new cluster, its members may not have had a view yet
				m.due = min(m.due, m.sent+resubscribeAfter)
			}
			f.stale = f.stale || !g.needed && g.transfereeUntil <= now.Mono
		}
		if m.reminders > 0 {
			m.due = min(m.due, m.sent+remindAfter)
		}
		if m.due > now.Mono {
			continue
		}
		m.reminders = max(m.reminders-1, 0)
		m.sent = now.Mono
		m.due = now.Mono + renewAfter
		if !f.env.Send(m.name, f.subscription(now, m)) {
			m.due = now.Mono + resubscribeAfter
		}
	}
}

func (f *Fetcher) subscription(now node.Now, m *member) *wire.SubscribeFrames {
	s := &wire.SubscribeFrames{Partner: f.partner, Clock: now.Wall}
	for _, g := range m.groups {
		s.Groups = append(s.Groups, g.wanted)
	}
	return s
}

// SetPartner names the merger with which to share packed frames, or none.
func (f *Fetcher) SetPartner(name string) {
	if name == f.partner {
		return
	}
	f.partner = name
	for _, m := range f.members {
		if slices.ContainsFunc(m.groups, (*group).narrow) {
			m.due = 0
		}
	}
}

func (f *Fetcher) resubscribe(g *group) {
	for _, id := range slices.Concat(g.members, g.leaving) {
		if m := f.byName[id.Name()]; m != nil {
			m.due = 0
		}
	}
}

// regroup works out each member's subscription. A subscription that has not changed is not sent again early.
func (f *Fetcher) regroup(now node.Now) {
	old, oldByName := f.members, f.byName
	f.subscriptions = subscriptions{byName: map[string]*member{}}
	wanted := f.groupsByMember(now)
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		m := &member{name: id.Name(), groups: wanted[id]}
		if was := oldByName[m.name]; was != nil {
			m.reminders = was.reminders
			if slices.Equal(was.groups, m.groups) {
				m.sent, m.due = was.sent, was.due
			}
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

func (f *Fetcher) groupsByMember(now node.Now) map[city.StationID][]*group {
	wanted := map[city.StationID][]*group{}
	for _, id := range slices.Sorted(maps.Keys(f.groups)) {
		g := f.groups[id]
		if !g.subscribed {
			g.lastDelivery = now.Mono
		}
		g.subscribed = g.isWanted(now)
		if g.subscribed {
			f.count++
			for _, member := range slices.Concat(g.members, g.leaving) {
				wanted[member] = append(wanted[member], g)
			}
		}
	}
	return wanted
}
