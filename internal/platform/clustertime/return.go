package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// sealsStopAfter is how long no seal must have come before a node's own clock can show that a leap is over.
const sealsStopAfter = 2 * time.Second

// A followedLeap is the last one that the seals have made.
//
// If all clocks come back from it, nothing is sealed until the true time has caught up. An estimate that ran on meanwhile
// would give up as many windows again, before they had begun. So it goes back with the node's own clock, by no more than the leap.
type followedLeap struct {
	by  int64 // milliseconds
	own int64 // the greatest offset of the node's clock since
}

// note takes how far a seal has moved the estimate.
func (l *followedLeap) note(now node.Now, moved int64) {
	own := now.Wall - now.Mono.Milliseconds()
	switch {
	case moved >= minLeap:
		*l = followedLeap{moved, own}
	case moved <= -minLeap:
		*l = followedLeap{}
	default:
		l.own = max(l.own, own)
	}
}

// undone returns how much of the leap the node's clock has taken back, if the seals have stopped too.
func (l *followedLeap) undone(now node.Now, sealedAt time.Duration) int64 {
	if back := l.own - (now.Wall - now.Mono.Milliseconds()); back >= minLeap && now.Mono-sealedAt > sealsStopAfter {
		return min(back, l.by)
	}
	return 0
}
