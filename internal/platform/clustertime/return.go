package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// sealsStopAfter is how long no seal must have come before a node's own clock can show that a leap is over.
	sealsStopAfter = 2 * time.Second
	// If seals go on for returnsWithin after the node's clock has stepped back, the step was of that clock alone, and is forgotten.
	returnsWithin = 10 * time.Second
)

// A followedLeap is how far the seals have moved a merger's or a gateway's estimate ahead, at once or second by second.
//
// If the leap was false and all clocks are set back, nothing is sealed until the true time has caught up. An estimate that ran on meanwhile
// would give up as many windows again, before they had even begun. So the estimate goes back with the node's own clock, by no more than the
// leap.
type followedLeap struct {
	by    int64 // milliseconds
	own   int64 // the greatest offset that the node's clock has lately had
	ownAt time.Duration
}

// note takes how far a seal has moved the estimate.
func (l *followedLeap) note(now node.Now, moved int64) {
	l.by = max(0, l.by+moved)
	if own := now.Wall - now.Mono.Milliseconds(); own > l.own-MinLeap || moved <= -MinLeap || now.Mono-l.ownAt > returnsWithin {
		l.own, l.ownAt = own, now.Mono
	}
}

// undone returns how much of the leap the node's clock has taken back, if the seals have stopped too.
func (l *followedLeap) undone(now node.Now, sealedAt time.Duration) int64 {
	if back := l.own - (now.Wall - now.Mono.Milliseconds()); min(back, l.by) >= MinLeap && now.Mono-sealedAt > sealsStopAfter {
		return min(back, l.by)
	}
	return 0
}
