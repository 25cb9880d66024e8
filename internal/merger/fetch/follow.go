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
	renewAfter    = wire.FrameLeaseSeconds * time.Second / 3
	remindAfter   = time.Second            // the members of a silent group may have missed the Follow
	refollowAfter = 250 * time.Millisecond // after a broken connection
	loanMemory    = 30 * time.Second
)

// following is who is followed, and when each must be told again.
type following struct {
	members []*member // in order of id
	byName  map[string]*member
	count   int  // of the groups
	stale   bool // members no longer reflects the groups
}

type member struct {
	name      string
	groups    []*group
	sent, due time.Duration
}

// Need sets the groups that are followed whatever the frames say.
func (s *Fetcher) Need(ids []city.StationID) {
	for _, g := range s.groups {
		g.needed = false
	}
	for _, id := range ids {
		s.group(id).needed = true
	}
	s.stale = true
}

// SubscribeToTransferee follows a group for a while, because a live frame says that it has borrowed slots.
func (s *Fetcher) SubscribeToTransferee(now node.Now, id city.StationID) {
	if _, exists := s.view.Groups[id]; exists {
		g := s.group(id)
		g.borrows = now.Mono + loanMemory
		s.stale = s.stale || !g.followed
	}
}

// Subscriptions is the number of groups that are followed.
func (s *Fetcher) Subscriptions() int { return s.count }

// RenewSubscriptions sends every Follow that is new, or due to be repeated. It looks at each member.
func (s *Fetcher) RenewSubscriptions(now node.Now) {
	if s.stale {
		s.regroup(now)
	}
	for _, m := range s.members {
		for _, g := range m.groups {
			if s.Silent(now, g.id) {
				m.due = min(m.due, m.sent+remindAfter)
			}
			s.stale = s.stale || !g.needed && g.borrows <= now.Mono
		}
		if m.due > now.Mono {
			continue
		}
		m.sent, m.due = now.Mono, now.Mono+renewAfter
		if !s.env.Send(m.name, m.follow()) {
			m.due = now.Mono + refollowAfter
		}
	}
}

func (m *member) follow() *wire.SubscribeFrames {
	var f wire.SubscribeFrames
	for _, g := range m.groups {
		f.Groups = append(f.Groups, wire.GroupSubscription{Group: g.id, Thinning: g.orders.beyond(nil)})
	}
	return &f
}

// regroup works out each member's Follow. Those that did not change are not sent early.
func (s *Fetcher) regroup(now node.Now) {
	old, oldByName := s.members, s.byName
	s.following = following{byName: map[string]*member{}}
	wanted := s.followedByMember(now)
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		m := &member{name: id.Name(), groups: wanted[id]}
		if was := oldByName[m.name]; was != nil && slices.Equal(was.groups, m.groups) {
			m.sent, m.due = was.sent, was.due
		}
		s.members, s.byName[m.name] = append(s.members, m), m
	}
	for _, m := range old {
		if s.byName[m.name] == nil {
			s.env.Send(m.name, &wire.SubscribeFrames{}) // if this is lost, the lease runs out
		}
	}
}

func (s *Fetcher) followedByMember(now node.Now) map[city.StationID][]*group {
	wanted := map[city.StationID][]*group{}
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[id]
		if !g.followed {
			g.heard = now.Mono
		}
		if g.followed = g.needed || g.borrows > now.Mono; g.followed {
			s.count++
			for _, member := range g.members {
				wanted[member] = append(wanted[member], g)
			}
		}
	}
	return wanted
}
