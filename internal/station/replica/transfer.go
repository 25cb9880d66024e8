package replica

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	minInSync    = 3 * time.Second  // for which a follower must have been in sync to be made leader
	bounceSpan   = 15 * time.Second // leadership that comes back this soon after a transfer has bounced
	maxBounces   = 4                // each bounce after the first doubles minInSync
	maxSyncStall = 2 * time.Second  // of the leader's disk, after which any follower that is in sync is preferred

	hintSpan  = 100 * time.Millisecond  // for which SuggestTransfer holds
	hintWait  = 2500 * time.Millisecond // after which leadership is transferred without that hint
	drainSpan = 400 * time.Millisecond  // the longest that proposals are refused in order to transfer
)

// A leadershipTransfer picks the moment to make a preferred member the leader. It waits
// until no entry is outstanding, so that the outcome of every proposal is known.
type leadershipTransfer struct {
	hinted     bool // SuggestTransfer was called since the last check
	hintUntil  time.Duration
	draining   bool // proposals are refused, so that the log comes to rest
	drainUntil time.Duration
}

// due reports whether to try a transfer to a follower that is eligible from a given time.
func (t *leadershipTransfer) due(now node.Now, eligibleAt time.Duration) bool {
	if t.hinted {
		t.hinted = false
		t.hintUntil = now.Mono + hintSpan
	}
	if now.Mono < eligibleAt || now.Mono >= t.hintUntil && now.Mono < eligibleAt+hintWait {
		t.draining = false
		return false
	}
	return true
}

// drain is called when a transfer is due but entries are outstanding. If that
// goes on, it refuses proposals for a while. It reports false when even that has failed.
func (t *leadershipTransfer) drain(now node.Now, eligibleAt time.Duration) bool {
	switch {
	case t.draining && now.Mono >= t.drainUntil:
		t.draining = false
		return false
	case !t.draining && now.Mono >= eligibleAt+2*hintWait:
		t.draining = true
		t.drainUntil = now.Mono + drainSpan
	}
	return true
}

// A transferBackoff delays transfers when leadership keeps coming back. It outlives terms.
type transferBackoff struct {
	transferredAt time.Duration
	bounces       int
}

func (b *transferBackoff) becameLeader(now node.Now) {
	if b.transferredAt > 0 && now.Mono-b.transferredAt < bounceSpan {
		b.bounces = min(b.bounces+1, maxBounces)
	} else {
		b.bounces = 0
	}
}

func (b *transferBackoff) delay() time.Duration { return minInSync << max(b.bounces-1, 0) }

// SuggestTransfer says that now, just after a seal was applied, is a good moment to transfer
// leadership to a preferred member. Without this hint the transfer happens a few seconds later.
func (g *Group) SuggestTransfer() {
	if l := g.raft.leader; l != nil {
		l.transfer.hinted = true
		g.dirty = true
	}
}

// successor returns the follower that should lead instead, if any, and from when: once it has been in sync for delay.
func (l *leader) successor(now node.Now, delay time.Duration) (*follower, time.Duration) {
	candidates := l.preferred()
	if l.host.store.stuck(now, maxSyncStall) {
		candidates = l.wanted
	}
	for _, s := range candidates {
		if f := l.follower(s); f != nil && f.inSync && l.isVoter(s) {
			return f, f.inSyncSince + delay
		}
	}
	return nil, never
}
