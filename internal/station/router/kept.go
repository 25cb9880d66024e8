package router

import (
	"hash/maphash"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Where a later grace can still save them, a router keeps the readings that it had to call unknown, and hands them on once their group
// can be reached. That is for senders that do not resend. They are in memory only, and nobody has been told that they are saved.

const (
	// MaxKept bounds those readings, which take about 70 bytes each. Any more are left to their senders.
	MaxKept = 1 << 20
	// A group is handed one at first, and after each success so many times more, up to maxHanded at once.
	handedGrowth, maxHanded = 16, 4 * fullBatch
)

// A keptReading is one that the router has failed to hand on.
type keptReading struct {
	second reading.Second
	block  packed.Block
	record packed.Record
}

func (k keptReading) hash() uint64 { return maphash.Comparable(shedSeed, k) }

// keptQueue is those of one group.
type keptQueue struct {
	kept    []keptReading // oldest first
	handing bool          // some of them are on their way
	handed  int           // how many the group took last time
}

// keep adds a reading, unless it has the same already: a sender that resends would otherwise fill the router.
func (r *Router) keep(now node.Now, q *sendQueue, k keptReading) {
	if times := r.View.City.Schedule; len(times.Later()) == 0 || k.second < times.OpenInAny(r.Schedule.Clock(now)) || r.kept[k.hash()] {
		return
	}
	if len(r.kept) == MaxKept {
		r.Counts.NotKept++
		return
	}
	if r.kept == nil {
		r.kept = map[uint64]bool{}
	}
	r.kept[k.hash()], q.kept = true, append(q.kept, k)
}

// Kept returns how many readings wait to be handed on.
func (r *Router) Kept() int { return len(r.kept) }

// handOn puts the oldest of a group's kept readings in batches, if there is room behind what senders have sent.
func (r *Router) handOn(now node.Now, q *sendQueue) {
	oldest := r.View.City.Schedule.OpenInAny(r.Schedule.Clock(now))
	for ; len(q.kept) > 0 && q.kept[0].second < oldest && r.KnowsTime(now); q.kept = q.kept[1:] {
		delete(r.kept, q.kept[0].hash())
		r.Counts.NotKept++
	}
	if len(q.kept) == 0 {
		if q.kept = nil; len(r.kept) == 0 {
			r.kept = nil // A map never shrinks.
		}
		return
	}
	if q.handing || r.Strained() || r.heldOf[delayedKind] > maxHeldDelayed/2 || now.Mono < q.sheddingUntil && q.shedding.Delayed > 0 {
		return
	}
	n := min(len(q.kept), max(1, q.handed*handedGrowth), maxHanded)
	handed := q.kept[:n]
	q.kept, q.handing = q.kept[n:], true
	req := r.requests.add(&request{statuses: make([]reading.Status, n), offered: now.Mono, own: true})
	req.done = func(statuses []reading.Status) {
		q.handing, q.handed = false, 0
		for i, k := range handed {
			if statuses[i] == reading.Unknown {
				q.kept = append(q.kept, k)
			} else {
				delete(r.kept, k.hash())
				q.handed++
			}
		}
	}
	ages := r.ages(now)
	for i, k := range handed {
		if !r.add(now, ages.key(k.second, r.laneOf(q.group, k.block)), k.second, k.record, req, int32(i)) {
			req.statuses[i] = reading.Unknown
		}
	}
	r.answerIfDone(now, req)
}
