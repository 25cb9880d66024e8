package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// The times of at least keptCommits commits are kept, and one reply gives at most listedCommits.
const keptCommits, listedCommits = 4096, 32

// commitTimes says by when each of a term's newest revisions was committed, the oldest first. If a user's request names no
// revision, a gateway learns from these times which changes were made before the request came.
type commitTimes []commitTime

type commitTime struct {
	revision int64
	at       time.Duration
}

func (c *commitTimes) note(now node.Now, revision int64) {
	if len(*c) == 2*keptCommits {
		*c = slices.Delete(*c, 0, keptCommits)
	}
	*c = append(*c, commitTime{revision, now.Mono})
}

// olderThan lists the newest commits that have at least some age, the newest first.
func (c commitTimes) olderThan(now node.Now, age time.Duration) (list []control.Commit) {
	for i := len(c) - 1; i >= 0 && len(list) < listedCommits; i-- {
		if now.Mono-c[i].at >= age {
			list = append(list, control.Commit{Revision: c[i].revision, Age: now.Mono - c[i].at})
		}
	}
	return list
}

// HandleAt is like Handle, but answers a question about the ages of commits at once. That answer need not wait for a commit,
// since it is true even if the term is over.
func (c *Coordinator) HandleAt(now node.Now, request *control.Request, reply func(*control.Reply)) {
	if l := c.leader; l != nil && request.CommitsOlderThan != 0 && request.Origin.Cluster == l.state.View.Cluster.ID {
		reply(&control.Reply{Commits: l.commits.olderThan(now, request.CommitsOlderThan)})
		return
	}
	c.Handle(request, reply)
}
