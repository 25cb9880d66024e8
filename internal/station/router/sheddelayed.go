package router

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// A reading that is shed while a later grace could save it counts against its own second, in the frame of that grace.

const (
	// The first lot of a second in each round has so many readings, and each further one twice as many as the last.
	firstLot = 64
	// A group is told of the lots of so many seconds in a round, newest first. The others go on growing, so a backlog of hours costs little to shed.
	lotSecondsPerRound = 32
)

// countShedDelayed ignores a reading that is in its first grace, or beyond its last.
func (q *sendQueue) countShedDelayed(ages ages, second reading.Second, record packed.Record) {
	if second > ages.live || second <= ages.delayed {
		return
	}
	lots := q.shedLots[second]
	if n := len(lots); n == 0 || uint64(lots[n-1].Readings) >= firstLot<<(n-1) {
		if q.shedLots == nil {
			q.shedLots = map[reading.Second][]packed.ShedLot{}
		}
		lots = append(lots, packed.ShedLot{})
		q.shedLots[second] = lots
	}
	lots[len(lots)-1].Add(record)
}

// sendShedLots puts some in the leader's message. They are sent once. Without a leader they are kept until their last grace is over.
func (r *Router) sendShedLots(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if len(q.shedLots) == 0 {
		return
	}
	if len(q.batches) == 0 { // Nothing else would show that the leader has died.
		r.askForLeader(now, q, out)
	}
	over := r.ages(now).delayed
	maps.DeleteFunc(q.shedLots, func(second reading.Second, _ []packed.ShedLot) bool { return second < over })
	if q.leader == "" {
		return
	}
	seconds := slices.Sorted(maps.Keys(q.shedLots))
	for _, second := range seconds[max(0, len(seconds)-lotSecondsPerRound):] {
		f := out.For(q.leader)
		f.DelayedSheds = append(f.DelayedSheds, wire.DelayedShed{Group: q.group, Second: second, Lots: q.shedLots[second]})
		delete(q.shedLots, second)
	}
}
