package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// Neighbours that a round reaches earlier forward their batches up to this long before this station does.
	coalesceLead = 25 * time.Millisecond
	// ackWait is how long after its own commit a station leaves acks in their sockets.
	ackWait = 25 * time.Millisecond
)

// coalescing saves most of a round's wake-ups, each of which finds the processor's caches cold.
//
// About ten neighbours send a station batches, which it needs only at its commit, and then acks, of which only the last
// lets it answer its senders. So it leaves their messages in the sockets, and reads them together: once just
// before its commit, and once a little after. The members of its own groups, mergers and coordinators always wake it.
type coalescing struct {
	deferring bool
	read      bool          // the coming commit's batches have been let in
	from      time.Duration // when it begins to defer them
	acksAt    time.Duration // until then the last commit's acks are deferred
}

// plan is called when the next round has been scheduled.
func (c *coalescing) plan(now node.Now, schedule *rounds.Schedule) {
	c.read = false
	c.from = schedule.ForwardAt - coalesceLead
	c.acksAt = now.Mono + ackWait
}

// readBeforeCommit puts off a commit that is due, until the deferred batches have been read.
func (s *Station) readBeforeCommit(now node.Now) {
	if c := &s.coalescing; c.deferring && now.Mono >= s.schedule.CommitAt {
		c.read = true
		s.schedule.CommitAt = now.Mono + 1
	}
}

// coalesce starts or stops deferring messages, and returns when to look again.
func (s *Station) coalesce(now node.Now) (wake time.Duration) {
	c := &s.coalescing
	deferring := false
	// Nothing is deferred near a seal, when every message may be urgent.
	nearSeal := s.schedule.SealAt - 2*rounds.CloseMargin
	switch {
	case s.Defer == nil || c.read || now.Mono >= nearSeal:
		wake = rounds.Never
	case now.Mono < c.acksAt:
		deferring = true
		wake = min(c.acksAt, nearSeal)
	case now.Mono < c.from:
		wake = c.from
	default:
		deferring = true
		wake = nearSeal
	}
	if deferring != c.deferring {
		c.deferring = deferring
		s.Defer(func(peer string) bool { return deferring && s.mayDefer(peer) })
	}
	return wake
}

func (s *Station) mayDefer(peer string) bool {
	n, known := s.view.Nodes[peer]
	return known && n.Role == view.Station && !s.host.SharesGroup(n.Station)
}
