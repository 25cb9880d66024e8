package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	probation   = 3 * time.Second  // for which an heir must have been well
	relapseSpan = 15 * time.Second // a lead that comes back within this doubles the probation
	maxRelapses = 4

	lullSpan  = 100 * time.Millisecond
	lullWait  = 2500 * time.Millisecond // after which the lead is passed without a lull
	drainSpan = 400 * time.Millisecond  // the longest that proposals are refused for it
	diskLimit = 2 * time.Second         // on one batch, after which any follower that is well is an heir
)

// A handover passes the lead at a moment when nothing is outstanding, so that no proposal's fate is left open.
type handover struct {
	lull       bool
	lullUntil  time.Duration
	draining   bool
	drainUntil time.Duration
}

// relapses remember, from one term of office to the next, how handovers have turned out.
type relapses struct {
	passedAt time.Duration
	count    int
}

// SuggestCheckpoint says that now, just after a seal was applied, is a good moment to pass the lead to a
// member that is preferred. Without it the lead is passed a few seconds later.
func (g *Group) SuggestCheckpoint() {
	if g.lead != nil {
		g.lead.lull, g.stirred = true, true
	}
}

func (g *Group) noteReturn(now node.Now) {
	r := &g.relapses
	if r.passedAt > 0 && now.Mono-r.passedAt < relapseSpan {
		r.count = min(r.count+1, maxRelapses)
	} else {
		r.count = 0
	}
}

// heir returns the follower that should lead instead, if any, and from when.
func (g *Group) heir(now node.Now) (*follower, time.Duration) {
	stuck := g.host.saver.stuck(now, diskLimit)
	for _, s := range g.wanted {
		if s == g.host.Self && !stuck {
			break
		}
		if f := g.follower(s); f != nil && f.well && slices.Contains(g.roster.Voters, s) {
			return f, f.wellSince + probation<<max(g.relapses.count-1, 0)
		}
	}
	return nil, never
}

func (g *Group) passLead(now node.Now) {
	l := g.lead
	if l.lull {
		l.lull, l.lullUntil = false, now.Mono+lullSpan
	}
	heir, from := g.heir(now)
	if now.Mono < from || now.Mono >= l.lullUntil && now.Mono < from+lullWait {
		l.draining = false
		return
	}
	g.collect(now)
	switch last := g.log.last().Index; {
	case g.applied == last && heir.match == last:
		g.logger.Info("passing the lead", "to", heir.id)
		g.post(now, heir.id, wire.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: l.term})
		g.startRaft(now)
		g.support(now, heir.id)
		g.relapses.passedAt = now.Mono
	case l.draining && now.Mono >= l.drainUntil:
		l.draining, heir.wellSince = false, now.Mono
	case !l.draining && now.Mono >= from+2*lullWait: // The log is never at rest by itself.
		l.draining, l.drainUntil = true, now.Mono+drainSpan
	}
}
