package fetch

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// fitLink returns those of some requests, which are in order of second, that the link has room for now.
func (f *Fetcher) fitLink(now node.Now, q *queue, requests []*pending) []*pending {
	requests = slices.DeleteFunc(requests, func(r *pending) bool { return f.mayBeInFlight(now, q.group, r) })
	if len(requests) == 0 || !f.link.Limited(now) || q.priority == Live && !f.crowded(now, q.group) {
		return requests
	}
	if !f.link.HasSpare(now) {
		return nil
	}
	most := max(1, f.link.ReplyBytes()/f.replyBytes(q, requests[:1]))
	return requests[max(0, len(requests)-most):]
}

// crowded reports whether even live fetches from a group must give way. That needs more
// than a doubt about the link's width, which any silence raises, because answers wait for them.
func (f *Fetcher) crowded(now node.Now, g *group) bool {
	return f.link.Limited(now) && (g.narrow() || f.link.Delay() > limits.SlowDelay)
}

// mayBeInFlight reports whether a frame is probably in the link's queue, which asking for it would only lengthen.
// A group's frames come in order, so one is lost only if a later one has come, or if none has for long.
func (f *Fetcher) mayBeInFlight(now node.Now, g *group, r *pending) bool {
	lostWithPartner := g.relayed && f.partner == ""
	if !g.subscribed || lostWithPartner || r.Second() <= g.newest || now.Mono-g.lastDelivery > 2*(silence+f.link.Delay()) {
		return false
	}
	// The first sign of a queue is that hardly any group's frame has come.
	return f.crowded(now, g) || r.Second() > f.newest || r.Second() == f.newest && 4*f.newestFrames < f.count
}

// replyBytes guesses the size of the reply to some requests, from the group's last reply in that form.
func (f *Fetcher) replyBytes(q *queue, requests []*pending) int {
	form := q.packingOf(requests[0]).form
	shrinks := [...]int{view.Plain: 1, view.Compact: 4, view.Panes: 32}
	return len(requests) * cmp.Or(q.group.fetchedBytes[form], 1+f.FrameBytes(q.group.id)/shrinks[form])
}

// chargeReply corrects the guess that was charged when a fetch was sent.
func (f *Fetcher) chargeReply(now node.Now, q *queue, m *wire.FetchReply) {
	f.link.Spend(now, framesBytes(m)-q.flight.charged)
	if len(m.Frames) > 0 {
		q.group.fetchedBytes[q.flight.form] = framesBytes(m) / len(m.Frames)
	}
}
