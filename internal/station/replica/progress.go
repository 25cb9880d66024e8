package replica

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A follower that hears from its leader refuses pre-votes, and in a group of three that prevents an election. So one
	// follower is sent a heartbeat after heartbeatAfter without sending. For the other, rounds are usually enough.
	heartbeatAfter     = 300 * time.Millisecond
	slowHeartbeatAfter = 560 * time.Millisecond
	probeDelay         = 150 * time.Millisecond // how much longer a follower may go without a reply

	maxLag = 1500 * time.Millisecond // of a follower that counts as in sync
)

// A leader is what a member knows only for the term in which it leads: above all, its followers' progress.
type leader struct {
	self      city.StationID
	term      uint64
	followers []*follower // voters and learners
	changing  bool        // a membership change is proposed and not yet applied
	transfer  leadershipTransfer
	pinning   pinning
}

// A follower is one member's progress, as its leader sees it.
type follower struct {
	id                           city.StationID
	sentAt, heartbeatAt, heardAt time.Duration
	match                        uint64             // the highest index that it has acknowledged
	pin                          uint64             // the highest that it has reported in this term
	held                         []wire.RaftMessage // throttled appends: see throttle.go

	// A follower is in sync while it keeps reaching, within maxLag, the index at which the log ended at goalAt.
	goal        uint64
	goalAt      time.Duration
	inSync      bool
	inSyncSince time.Duration
}

// track makes the followers match a membership. The log ends at last.
func (l *leader) track(now node.Now, m wire.Membership, last uint64) {
	var followers []*follower
	for _, s := range union(m.Voters, m.Learners) {
		if f := l.follower(s); f != nil {
			followers = append(followers, f)
		} else if s != l.self {
			followers = append(followers, &follower{id: s, heardAt: now.Mono, sentAt: now.Mono, goal: last, goalAt: now.Mono})
		}
	}
	l.followers = followers
}

// follower returns nil for any other station, and also if l is nil.
func (l *leader) follower(id city.StationID) *follower {
	if l != nil {
		for _, f := range l.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// inSync reports whether a member keeps up with this leader.
func (l *leader) inSync(id city.StationID) bool {
	f := l.follower(id)
	return id == l.self || f != nil && f.inSync
}

// acknowledged records that the follower has the log up to index. The log ends at last.
func (f *follower) acknowledged(now node.Now, index, last uint64) {
	if f.match = max(f.match, index); index < f.goal {
		return
	}
	timely := now.Mono-f.goalAt < maxLag
	if timely && !f.inSync {
		f.inSyncSince = now.Mono
	}
	f.inSync = timely
	f.goal, f.goalAt = last, now.Mono
}

func (f *follower) heartbeatDue(after time.Duration) time.Duration {
	return min(f.sentAt+after, max(f.heardAt+after+probeDelay, f.heartbeatAt+heartbeatAfter))
}
