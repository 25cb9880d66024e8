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
//
// That fails if both jump between two messages. So arrivals are timed only by the merger's monotonic
// clock, and a station that has restarted, perhaps with another wall time, is timed afresh.
type transit struct {
	mono, wall baseline
	lastSent   int64         // by the station's monotonic clock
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
	wall := now.Mono - time.Duration(sent.Wall)*time.Millisecond
	switch restarted := sent.Mono < t.lastSent-clockStep.Milliseconds(); {
	case t.until == 0 || restarted:
		*t = transit{mono: baseline{mono, mono}, wall: baseline{wall, wall}, until: now.Mono + baselinePeriod}
	case now.Mono >= t.until:
		*t = transit{mono: baseline{mono, t.mono.least}, wall: baseline{wall, t.wall.least}, until: now.Mono + baselinePeriod}
	}
	t.lastSent = sent.Mono
	byMono, byWall := t.mono.excess(mono), t.wall.excess(wall)
	switch {
	case byMono > byWall+clockStep:
		t.mono = baseline{mono - byWall, mono - byWall}
	case byWall > byMono+clockStep:
		t.wall = baseline{wall - byMono, wall - byMono}
	}
	return min(byMono, byWall)
}
