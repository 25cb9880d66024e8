package router

import (
	"cmp"
	"hash/maphash"
	"slices"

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
	kept    [][]keptReading // by second, oldest first; none is empty
	handing bool            // some of them are on their way
	turn    turn
	handed  [turns]int // how many the group took last time, in each turn
	tried   int        // counts the turns of the seconds in between
}

// The oldest readings go first. But a group refuses those of seconds in doubt, perhaps for hours. So after a refusal others have a turn.
type turn int

const (
	oldestFirst turn = iota
	newestFirst
	eachSecond
	turns
)

func (q *keptQueue) put(k keptReading) {
	i, found := slices.BinarySearchFunc(q.kept, k.second, func(same []keptReading, s reading.Second) int { return cmp.Compare(same[0].second, s) })
	if !found {
		q.kept = slices.Insert(q.kept, i, nil)
	}
	q.kept[i] = append(q.kept[i], k)
}

// takeTurn removes and returns the readings that are to be handed on next.
func (q *keptQueue) takeTurn() (taken []keptReading) {
	most, i := min(max(1, q.handed[q.turn]*handedGrowth), maxHanded), 0
	switch q.turn {
	case newestFirst:
		i = len(q.kept)
	case eachSecond:
		q.tried++
		i = q.tried % len(q.kept)
	}
	for len(taken) < most && len(q.kept) > 0 {
		i = min(i, len(q.kept)-1)
		n := min(most-len(taken), len(q.kept[i]))
		if taken, q.kept[i] = append(taken, q.kept[i][:n]...), q.kept[i][n:]; len(q.kept[i]) == 0 {
			q.kept = slices.Delete(q.kept, i, i+1)
		}
	}
	q.handing = true
	return taken
}

// endTurn is told how many of those the group has taken.
func (q *keptQueue) endTurn(handed int) {
	if q.handing, q.handed[q.turn] = false, handed; handed == 0 || q.turn != oldestFirst {
		q.turn = (q.turn + 1) % turns
	}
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
	r.kept[k.hash()] = true
	q.put(k)
}

// Kept returns how many readings wait to be handed on.
func (r *Router) Kept() int { return len(r.kept) }

// handOn puts some of a group's kept readings in batches, if there is room behind what senders have sent.
func (r *Router) handOn(now node.Now, q *sendQueue) {
	oldest := r.View.City.Schedule.OpenInAny(r.Schedule.Clock(now))
	for ; len(q.kept) > 0 && q.kept[0][0].second < oldest && r.KnowsTime(now); q.kept = slices.Delete(q.kept, 0, 1) {
		for _, k := range q.kept[0] {
			delete(r.kept, k.hash())
			r.Counts.NotKept++
		}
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
	handed := q.takeTurn()
	req := r.requests.add(&request{statuses: make([]reading.Status, len(handed)), offered: now.Mono, own: true})
	req.done = func(statuses []reading.Status) {
		taken := 0
		for i, k := range handed {
			if statuses[i] == reading.Unknown {
				q.put(k)
			} else {
				delete(r.kept, k.hash())
				taken++
			}
		}
		q.endTurn(taken)
	}
	ages := r.ages(now)
	for i, k := range handed {
		if !r.add(now, ages.key(k.second, r.laneOf(q.group, k.block)), k.second, k.record, req, int32(i)) {
			req.statuses[i] = reading.Unknown
		}
	}
	r.answerIfDone(now, req)
}
