package control

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// This file keeps a delayed write from undoing a later one. A user may give up on a request and go on at another gateway, long before the
// first gateway can tell. So each write states the revision that it was meant for, and the leader refuses it if its row has changed since.

// ErrStale refuses a write to something that has changed since the revision that the write was meant for.
var ErrStale = &Failure{http.StatusPreconditionFailed, "what this request is about has changed since it was made"}

type meantForKey struct{}

type meantFor struct {
	revision int64
	arrival  time.Time // unless it is zero, any revision from before then will do
	most     int64     // unless it is zero, none after this will
}

func (m meantFor) capped(revision int64) int64 { return min(revision, cmp.Or(m.most, revision)) }

// MeantFor returns a context in which calls fail with ErrStale rather than write over a change that came after a revision.
func MeantFor(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, meantForKey{}, meantFor{revision: revision})
}

// MeantForArrival is MeantFor for a user's request that names no revision. Calls may write over only what was committed before the request
// arrived, and over nothing if arrival is zero. If most is not 0, they may not write over anything after that revision either.
func (c *Client) MeantForArrival(ctx context.Context, arrival time.Time, most int64) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	meant := meantFor{revision: 1, arrival: arrival, most: most}
	if c.seenAt.Before(arrival) {
		meant.revision = meant.capped(max(c.origin.Seen, 1))
	}
	return context.WithValue(ctx, meantForKey{}, meant)
}

// A Commit is a revision that had been committed for at least some time when the leader replied.
type Commit struct {
	Revision int64
	Age      time.Duration
}

// revisionBefore returns a revision later than origin.Seen that was surely committed before the user's request arrived, or ErrStale. The
// gateway's view may trail the user's last change, so only the leader can tell. The ages of the commits are compared with the age of the
// request, so the clocks need not agree. After a slow reply a commit from just before the arrival looks too young, so it asks again.
func (c *Client) revisionBefore(ctx context.Context, meant meantFor, origin Origin) (int64, error) {
	const tries = 20
	for try := 0; try < tries && !meant.arrival.IsZero(); try++ {
		reply, err := c.send(ctx, &Request{Origin: origin, CommitsOlderThan: max(time.Since(meant.arrival), 1)})
		if err != nil {
			return 0, err
		} else if len(reply.Commits) == 0 || meant.capped(reply.Commits[0].Revision) <= origin.Seen {
			break
		}
		waited := time.Since(meant.arrival)
		for _, commit := range reply.Commits {
			if commit.Age >= waited && commit.Revision > origin.Seen {
				return meant.capped(commit.Revision), nil
			}
		}
	}
	return 0, ErrStale
}
