package router

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/outbox"
)

const (
	// askEvery is how often a router asks for a group's leader, while it has none or its acks are overdue.
	askEvery = 500 * time.Millisecond
	// After a false alarm, acks may take slowAckTimeout for slowSpan. Asking in every round would add to an overload.
	// A new leader is found just as soon, since the members remember for longer than that who has asked, and tell them.
	slowAckTimeout = 500 * time.Millisecond
	slowSpan       = 5 * time.Second
)

var xAgain = admission.X("AGAIN", 1) > 0
var xAsk = admission.X("ASK", 1)

func (q *sendQueue) ackTimeout(now node.Now) time.Duration {
	if xAsk == 0 || xAsk == 1 && now.Mono < q.slowUntil {
		return slowAckTimeout
	}
	return ackTimeout
}

// noteAck detects a false alarm: the leader has answered, just after the other members were asked for a new one.
func (q *sendQueue) noteAck(now node.Now, from string) {
	if from == q.leader && now.Mono < q.askAt {
		q.slowUntil = now.Mono + slowSpan
	}
}

// askForLeader asks a group's other members to reply if they lead it, now or in the next few seconds.
func (r *Router) askForLeader(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if now.Mono < q.askAt {
		return
	}
	q.askAt = now.Mono + askEvery
	asked := []string{q.leaderHint}
	for _, id := range r.View.MembersOf(q.group) {
		asked = append(asked, id.Name())
	}
	for i, name := range asked {
		if name != "" && name != q.leader && !slices.Contains(asked[:i], name) {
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
	q.askAt = 0
	q.slowUntil = 0
	r.wake = now.Mono
	for _, b := range q.batches {
		if b.stage == sent {
			b.stage = ready
			b.resent = false
		}
		// A round may have been missed, and a seal may be waiting.
		if b.second <= r.Schedule.Second(now) {
			r.close(b)
		}
	}
}

// Lost is called when the connection to a peer breaks.
func (r *Router) Lost(now node.Now, peer string) {
	for _, q := range r.queues {
		if q.leader == peer {
			r.SetLeader(now, q.group, "")
		}
	}
}
