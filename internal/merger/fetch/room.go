package fetch

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Live frames wait behind any replies to fetches that are in the link's queue. So fetches have a window too: both their
// number in flight and the bytes of each are limited. Their rate is then whatever the link has left.

const (
	// Of history, a priority has at most this many fetches under way. A group has at most one of each priority, or two in bulk.
	maxFlights = 64
	// WideReplyBytes is the size at which a reply is cut short.
	WideReplyBytes = 128 << 10
	// Across a narrow link only few are under way, and each reply is about as large as two live frames.
	narrowReplyBytes = 1 << 10 // at least

	// The frames of a group that has been silent for this long are not just in a queue.
	lostAfter = 5 * time.Second
	// While frames come no further apart than this, a narrow link's queue is still draining.
	drainGap = 400 * time.Millisecond
)

// few reports whether a number of groups is a small part of all groups. Their trouble is then taken to be their own, and not a shared link's.
func (f *Fetcher) few(groups int) bool { return groups <= 2+f.count/25 }

// reviewRoom allows each priority only one fetch while many groups' live frames are held up, since live frames come first. A group
// counts as held up if its station says so, or if it has just gone silent, since its message may be held up too.
func (f *Fetcher) reviewRoom(now node.Now) {
	waiting := 0
	for _, g := range f.groups {
		if now.Mono < g.waitsUntil || f.Silent(now, g.id) && now.Mono-g.lastDelivery < lostAfter {
			waiting++
		}
	}
	f.congested = !f.few(waiting)
}

// hasRoom reports whether a queue may send a fetch now. Fetches from lost groups take no place from the others, since they bring no
// reply.
func (f *Fetcher) hasRoom(now node.Now, q *queue) bool {
	s := &f.schedulers[q.priority]
	idle := s.idleFlights
	if f.isLost(now, q.group) {
		idle = 0
	}
	if f.congested {
		return s.flights == idle
	}
	return (q.priority == Live || s.flights < maxFlights) && (!q.group.narrow() || f.few(s.narrowFlights-idle+1))
}

// isLost reports whether a group's stations are probably away. A fetch from those puts nothing on the link, so it takes no other group's place.
func (f *Fetcher) isLost(now node.Now, g *group) bool {
	return f.Silent(now, g.id) && now.Mono-g.lastDelivery >= lostAfter && now.Mono >= g.waitsUntil
}

func (f *Fetcher) replyBytes(g *group) int {
	if !g.narrow() {
		return WideReplyBytes
	}
	return min(max(2*f.liveBytes/max(f.count, 1), narrowReplyBytes), WideReplyBytes)
}

// mayStillCome reports whether a frame is probably only late, so that asking for it would add to whatever delays it.
// A group's frames come in order, so one is lost if a later one has come. Otherwise it is awaited until the group
// has gone silent, or for as long as its station says that frames are waiting.
func (f *Fetcher) mayStillCome(now node.Now, g *group, s reading.Second) bool {
	lostWithPartner := g.relayed && f.partner == ""
	if !g.subscribed || lostWithPartner || s <= g.newest {
		return false
	}
	return now.Mono < g.waitsUntil || now.Mono-g.lastDelivery <= silence+f.partnersTurn(g, Live) || f.mayBeQueued(now, g, s)
}

// mayBeQueued reports whether frames that are no newer are still coming across a narrow link. Such frames are the first sign that
// the link has narrowed further: the stations say so only seconds later, and from the back of the link's queue.
func (f *Fetcher) mayBeQueued(now node.Now, g *group, s reading.Second) bool {
	return g.narrow() && f.arriving <= s && now.Mono-f.arrivedAt < drainGap && now.Mono-g.lastDelivery < lostAfter
}
