package router

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/kept"
)

// A router keeps the readings that it had to answer with unknown, as long as the city's late_s lets them be saved,
// and forwards them once their group can be reached. This helps senders that do not resend. The readings are also
// written to the router's disk, although no sender has been told that they are saved.

const (
	// MaxKept is how many kept readings fit in memory, at about 80 bytes each. Further readings wait on the disk.
	MaxKept = 1 << 20
	// A group is first sent one kept reading, and after each success handedGrowth times as many, up to maxHanded at once.
	handedGrowth, maxHanded = 16, 4 * fullBatch
)

// A keptReading is a reading that the router could not forward to its group.
type keptReading struct {
	second reading.Second
	block  packed.Block
	record packed.Record
}

func (k keptReading) hash() uint64 { return maphash.Comparable(shedSeed, k) }

// A keptQueue holds one group's kept readings.
type keptQueue struct {
	kept    [][]keptReading // one list for each second, oldest first; no list is empty
	handing bool            // some readings are on their way to the group
	turn    turn
	handed  [turns]int // by turn: how many readings the group took last time
	tried   int        // counts the eachSecond turns, to rotate through the seconds
}

// A turn says which kept readings are sent next. The oldest go first. But a group refuses the readings of seconds in
// doubt, perhaps for hours, so after a refusal the newest readings are tried, and then each second in rotation.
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

// takeTurn removes and returns the readings that are to be sent next. Readings for which needless reports true are dropped.
func (q *keptQueue) takeTurn(needless func(keptReading) bool) (taken []keptReading) {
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
		taken, q.kept[i] = append(taken, slices.DeleteFunc(q.kept[i][:n], needless)...), q.kept[i][n:]
		if len(q.kept[i]) == 0 {
			q.kept = slices.Delete(q.kept, i, i+1)
		}
	}
	q.handing = len(taken) > 0
	return taken
}

// endTurn notes how many of the turn's readings the group took, and chooses the next turn.
func (q *keptQueue) endTurn(handed int) {
	q.handing, q.handed[q.turn] = false, handed
	if handed == 0 || q.turn != oldestFirst {
		q.turn = (q.turn + 1) % turns
	}
}

// keep adds a reading, unless the same reading is kept already: a sender that resends would otherwise fill the router.
func (r *Router) keep(now node.Now, q *sendQueue, k keptReading) {
	if _, has := r.kept[k.hash()]; has || !r.mayStillBeSaved(now, k.second) {
		return
	}
	fits := len(r.kept) < r.KeptInMemory
	lot := r.Queue.Add(now, kept.Reading{Group: q.group, Second: k.second, Block: k.block, Record: k.record}, fits)
	if fits {
		r.hold(q, k, cmp.Or(lot, new(kept.Lot)))
	} else if lot == nil {
		r.Counts.NotKept++
	}
}

func (r *Router) mayStillBeSaved(now node.Now, second reading.Second) bool {
	times := r.View.City.Schedule
	return times.Late() > 0 && second >= times.Open(r.Schedule.Clock(now))-times.Late()
}

func (r *Router) hold(q *sendQueue, k keptReading, lot *kept.Lot) {
	if r.kept == nil {
		r.kept = map[uint64]*kept.Lot{}
	}
	r.kept[k.hash()], r.newestKept = lot, max(r.newestKept, k.second)
	q.put(k)
}

// noteResent is called when a sender's own resend of a reading has been saved. The kept copy is then dropped when its turn comes.
func (r *Router) noteResent(k keptReading) {
	if lot := r.kept[k.hash()]; lot != nil {
		lot.Done()
		r.kept[k.hash()] = nil
		r.keptResent++
	}
}

// release forgets a kept reading that has been taken from its queue. It reports whether the reading still had to be forwarded,
// which it did unless a resend has saved it.
func (r *Router) release(k keptReading) bool {
	waited := r.kept[k.hash()] != nil
	r.noteResent(k)
	delete(r.kept, k.hash())
	r.keptResent--
	return waited
}

// releaseIfResent forgets a kept reading if its sender's own resend has saved it, and reports whether it has.
func (r *Router) releaseIfResent(k keptReading) bool { return r.kept[k.hash()] == nil && !r.release(k) }

// advanceKept writes newly kept readings to the disk, and loads readings that are only on the disk, as far as memory allows.
func (r *Router) advanceKept(now node.Now) {
	r.Queue.Advance(now, r.KeptInMemory-len(r.kept), func(now node.Now, lot *kept.Lot, readings []kept.Reading, lost int) {
		r.Counts.NotKept += lost
		for _, read := range readings {
			k := keptReading{read.Second, read.Block, read.Record}
			if _, has := r.kept[k.hash()]; has {
				lot.Done()
			} else {
				r.hold(r.queueFor(read.Group), k, lot)
			}
		}
		r.advanceKept(now)
	})
}

// Kept returns how many readings wait to be handed on.
func (r *Router) Kept() int { return len(r.kept) - r.keptResent + r.Queue.OnlyOnDisk() }

// handOn puts some of a group's kept readings into batches, if the senders' fresh readings leave room.
func (r *Router) handOn(now node.Now, q *sendQueue) {
	oldest := r.View.City.Schedule.Open(r.Schedule.Clock(now)) - r.View.City.Schedule.Late()
	for ; len(q.kept) > 0 && q.kept[0][0].second < oldest && r.KnowsTime(now); q.kept = slices.Delete(q.kept, 0, 1) {
		for _, k := range q.kept[0] {
			if r.release(k) {
				r.Counts.NotKept++
			}
		}
	}
	if len(q.kept) == 0 {
		q.kept = nil
		if len(r.kept) == 0 {
			r.kept, r.newestKept = nil, 0 // A map never shrinks, so an empty one is dropped.
		}
		return
	}
	if q.handing || r.Strained() || r.heldOf[delayedKind] > maxHeldDelayed/2 || now.Mono < q.sheddingUntil && q.shedding.Delayed > 0 {
		return
	}
	handed := q.takeTurn(r.releaseIfResent)
	if len(handed) == 0 {
		return
	}
	req := r.requests.add(&request{statuses: make([]reading.Status, len(handed)), offered: now.Mono, own: true})
	req.done = func(statuses []reading.Status) {
		taken := 0
		for i, k := range handed {
			if statuses[i] == reading.Unknown {
				q.put(k)
			} else {
				r.release(k)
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
