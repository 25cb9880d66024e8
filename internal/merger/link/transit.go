package link

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A station's quickest transit is taken from this period and the one before, since clocks drift and routes change.
	baselinePeriod = 30 * time.Second
	// Two clocks that differ by more than this about a wait cannot both be right.
	clockStep = 100 * time.Millisecond
)

// A transit times one station's messages, by both kinds of clock. A monotonic clock starts again with its process and stops
// while its machine is suspended, and a wall clock can be set. Either would look like a lasting queue, but the other shows none.
type transit struct {
	mono, wall baseline
	until      time.Duration // the end of the period
}

// A baseline is the least difference between the stamps and the times of their arrival.
type baseline struct{ least, previous time.Duration }

func (b *baseline) excess(took time.Duration) time.Duration {
	b.least = min(b.least, took)
	return took - min(b.least, b.previous)
}

// waited returns how long a message spent in queues.
func (t *transit) waited(now node.Now, sent wire.Stamp) time.Duration {
	mono := now.Mono - time.Duration(sent.Mono)*time.Millisecond
	wall := time.Duration(now.Wall-sent.Wall) * time.Millisecond
	switch {
	case t.until == 0:
		*t = transit{baseline{mono, mono}, baseline{wall, wall}, now.Mono + baselinePeriod}
	case now.Mono >= t.until:
		*t = transit{baseline{mono, t.mono.least}, baseline{wall, t.wall.least}, now.Mono + baselinePeriod}
	}
	byMono, byWall := t.mono.excess(mono), t.wall.excess(wall)
	switch {
	case byMono > byWall+clockStep:
		t.mono = baseline{mono - byWall, mono - byWall}
	case byWall > byMono+clockStep:
		t.wall = baseline{wall - byMono, wall - byMono}
	}
	return min(byMono, byWall)
}
