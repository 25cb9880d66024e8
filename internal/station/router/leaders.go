package router

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

const (
	// askEvery is how often a router asks for a group's leader, while it has none or its batches have to be sent again.
	askEvery = 500 * time.Millisecond
	// A question may have been lost with a connection, such as an idle one to a station that has since restarted. It is then repeated this soon.
	askAgainAfter = 50 * time.Millisecond
	// An ack is overdue this long after its commit, and the router then looks for a new leader.
	// That leaves time to find one, and to send again, before the seal.
	ackTimeout = 120 * time.Millisecond
	// A member that was asked for the leader replies by itself if it becomes the leader within WatchLease. So a leader that is
	// merely slow causes few questions.
	WatchLease = 30 * time.Second
)

// askForLeader asks a group's other members to reply if they lead it, now or within WatchLease.
func (r *Router) askForLeader(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	resent := func(b *batch) bool { return b.resent }
	if now.Mono < q.askAt || now.Mono < q.watchedUntil && q.leader != "" && !slices.ContainsFunc(q.batches, resent) {
		return
	}
	q.askAt, q.watchedUntil = now.Mono+askEvery, now.Mono+WatchLease-limits.RoutingTimeout
	asked := []string{q.named}
	for _, id := range r.View.StationsOf(q.group) {
		asked = append(asked, id.Name())
	}
	for _, name := range asked {
		if name != "" && name != q.leader {
			f := out.For(name)
			f.Seeking = append(f.Seeking, q.group)
		}
	}
}

// SetLeader changes a group's leader, which is empty if unknown. What the last one had not acknowledged is sent again.
func (r *Router) SetLeader(now node.Now, group city.StationID, leader string) {
	q := r.queueFor(group)
	if q.leader == leader {
		return
	}
	q.leader = leader
	if id, known := city.StationNamed(leader); known {
		q.writer = id
	}
	for i := range q.shed {
		q.shed[i].told, q.shedDue = false, true
	}
	q.askAt, q.watchedUntil = 0, 0
	r.wake = now.Mono
	for _, b := range q.batches {
		if b.stage == sent {
			r.setStage(b, ready)
			b.resent = false
		}
		// Send at once: a round may have been missed, and a seal may be waiting.
		if b.second <= r.Schedule.Second(now) {
			r.close(b)
		}
	}
}

// ApplyGroups stops following the leaders that have left their groups.
func (r *Router) ApplyGroups(now node.Now, rows map[city.StationID]view.Group) {
	for _, q := range r.queues {
		if _, changed := rows[q.group]; changed {
			r.forgetFormerLeader(now, q)
			q.watchedUntil = 0 // Ask again, since a new member has not been asked.
		}
	}
}

// forgetFormerLeader drops a leader that has no vote in its group. A stolen one would not say that it no longer leads.
func (r *Router) forgetFormerLeader(now node.Now, q *sendQueue) {
	q.named = ""
	if !r.hasVote(q.leader, q.group) {
		r.SetLeader(now, q.group, "")
	}
}

func (r *Router) hasVote(name string, group city.StationID) bool {
	return name == r.Self || r.View.MayLead(name, group)
}

// Lost is called when the connection to a peer breaks.
func (r *Router) Lost(now node.Now, peer string) {
	r.forgetLeader(now, peer)
	isPeer := func(id city.StationID) bool { return id.Name() == peer }
	for _, q := range r.queues {
		if !slices.ContainsFunc(r.View.StationsOf(q.group), isPeer) {
			continue
		}
		q.watchedUntil = 0
		if q.leader == "" && len(q.batches) > 0 {
			q.askAt = min(q.askAt, now.Mono+askAgainAfter)
			r.wake = min(r.wake, q.askAt)
		}
	}
}

func (r *Router) forgetLeader(now node.Now, peer string) {
	for _, q := range r.queues {
		if q.leader == peer {
			r.SetLeader(now, q.group, "")
		}
	}
}
