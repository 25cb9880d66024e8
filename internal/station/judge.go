package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/repeats"
)

// The rule for repeats, which package lab/repeatmodel checks. A writer logs a delayed reading only if no copy of it is saved, or
// can still be:
//
//  1. The reading's own second is sealed, so no later writer can take the reading as a punctual one.
//  2. Each second from there up to the writer's own open seconds is sealed or has no epoch, and the index covers it. The index
//     covers the open seconds too. No earlier writer can add to any of those seconds, whatever its clock says, and any later
//     writer will have them all.
//  3. Each other group that could have the reading has said that it lacks it, by the same rule (others.go).
//
// A repeat is given the age of the copy in the index. That reply waits until the log is durable, so that every later writer has
// the copy too. Only the writer that has logged a copy can wait for that, so a question, or another epoch's writer, waits for the
// copy's seal instead. A reading is called late only once all the seconds that could take it are sealed.
//
// The second rule has two exceptions, so that seconds in doubt do not stop a late feed. It passes over seconds in doubt that
// cannot have so old a reading (see mayLog). And it passes over seconds that were given up, if every answer that would count the
// new copy also needs the last of those seconds, and so is incomplete anyway (epoch.GiveUp). In that case the reading may have
// been saved before, so it is never called late.

// A judge gives delayed readings their statuses. It caches what it works out, so it must not outlive one call of the station's
// logic.
type judge struct {
	*group
	now     node.Now
	writer  *writer        // nil if it only answers questions
	arrival *ledger.Second // the second in which the writer would log new readings; nil if that is beyond the mark
	open    reading.Second // the writer's first open second; the index has all that it has logged from there on
	// Some of the arrival's shards may have had another home before this second.
	movedBefore reading.Second

	seconds *[128]ownSecond // a cache of describe's results, by the low bits of the second
	lacking bool            // some reading needs seconds that the index lacks, so a refill is due
}

// An ownSecond is what a judge knows about the readings that were taken in one second, whenever they arrived.
type ownSecond struct {
	at, late reading.Second
	status   reading.Status // the status of all those readings, unless judged is set
	judged   bool

	// The index has every one of the readings that was saved up to this second of arrival. It is at-1 if the index lacks the
	// second's own punctual readings.
	covered reading.Second
	// tried is like covered, but also passes over the seconds that the station has failed to read. Waiting does not help a
	// reading that needs those.
	tried reading.Second
	// givenUp runs from the first given-up second that covered passes over through the last, or is zero.
	givenUp view.SecondRange
	// doubtEnd is the last of the seconds in doubt at which covered stops, or 0.
	doubtEnd reading.Second
	spilled  repeats.Version
	lent     []frame.Transfer
}

func (g *group) newJudge(now node.Now, w *writer, inRound bool) *judge {
	j := &judge{group: g, now: now, writer: w, open: ownership.Forever}
	if w != nil {
		j.arrival, j.open = w.second(w.arrival(inRound)), w.finished+1
		for _, second := range w.open {
			if second == nil { // It cannot be read, and will never be sealed.
				j.open = ownership.Forever
			}
		}
	}
	if j.arrival != nil {
		j.movedBefore = g.lastMove(j.arrival)
	}
	return j
}

func (j *judge) second(at reading.Second) *ownSecond {
	if j.seconds == nil {
		j.seconds = new([128]ownSecond)
	}
	own := &j.seconds[at&127]
	if own.at != at {
		*own = j.describe(at)
	}
	return own
}

// describe works out what the judge knows about the readings of one second. If the index lacks that second's punctual readings,
// it asks for them.
func (j *judge) describe(at reading.Second) ownSecond {
	p, times := j.past, j.station.schedule
	late, known := j.lateOf(at)
	switch {
	case known && late == 0, j.writer != nil && at > j.writer.closed, at > times.Second(j.now)+1:
		return ownSecond{at: at, status: ownership.BySecond}
	case at < p.index.Oldest():
		return ownSecond{at: at, status: reading.Unknown}
	case !known:
		return ownSecond{at: at, status: undecided}
	}
	own := ownSecond{at: at, late: late, judged: true, covered: p.delayed.has.Through(at), tried: p.delayed.tried.Through(at), lent: p.lent[at]}
	p.reach = max(p.reach, times.Sealing()-at, 1)
	j.passOverDoubt(&own)
	notReached := p.isLong(j.now) && own.covered < times.Sealing()-pushedWithin
	if own.givenUp.From != at && !j.indexPunctual(at) {
		own.covered = at - 1
		if p.punctual.tried.Has(at) {
			own.tried = ownership.Forever
		} else {
			own.tried = at - 1
		}
		j.lacking = j.lacking || !p.wantedPunctual.Has(at)
		p.wantedPunctual.Add(at)
	}
	if notReached {
		own.tried = ownership.Forever
	}
	own.spilled = p.index.Spilled(at)
	return own
}

// passOverDoubt moves covered and tried beyond the seconds in doubt that the rule for repeats may skip: those that cannot have so
// old a reading, and those that were given up.
func (j *judge) passOverDoubt(own *ownSecond) {
	for {
		doubt, ok := epoch.DoubtAt(j.row().Epochs, own.covered+1)
		if !ok || own.at >= doubt.Oldest && !doubt.GivenUp {
			own.doubtEnd = doubt.Through
			return
		} else if own.at >= doubt.Oldest {
			own.givenUp = view.SecondRange{From: cmp.Or(own.givenUp.From, own.covered+1), Through: doubt.Through}
		}
		own.covered, own.tried = j.past.delayed.has.Through(doubt.Through+1), j.past.delayed.tried.Through(doubt.Through+1)
	}
}

// mayLog reports whether the writer may log a reading of some age yet. Above epoch.FreeAge, either the epoch's row must allow the
// age, which is its reach, or all three members must have synced a note of the second of arrival. So if the epoch's last seconds
// are ever in doubt, any one member can show by its notes whether the reach bounds their readings' ages (epoch/reach.go).
func (j *judge) mayLog(age reading.Second) bool {
	seat := j.writer.seat
	return age <= epoch.FreeAge || age <= seat.Epoch().ReachAt(j.arrival.At) || j.arrival.At <= seat.Noted()
}

// wantReach has the next heartbeats report the age of a reading that the writer wants to log, so that the coordinators raise the
// epoch's reach. If the row does not allow that age yet, a heartbeat is sent at once.
func (w *writer) wantReach(age, arrival reading.Second) {
	if age <= epoch.FreeAge || age <= w.reach && arrival < w.reachAt+reachReported/2 {
		return
	}
	if allowed := w.seat.Epoch().ReachAt(arrival); age > allowed && (w.reach <= allowed || arrival >= w.reachAt+reachReported) {
		w.station.HeartbeatNow()
	}
	w.reach, w.reachAt = age, arrival
}

// reachReported is for how many seconds a writer reports the age of an old reading.
const reachReported = 60

// needed returns the last second of arrival that the index must cover before it can show that the group has not saved a reading
// of a second.
func (j *judge) needed(q *delayedBatch, own *ownSecond) reading.Second {
	last := own.at + own.late
	switch {
	case j.writer == nil:
		return min(last, max(own.at, q.from.Through, j.ladderEnd()-1))
	case j.arrival != nil && last >= j.arrival.At:
		return max(own.at, min(last, j.open-1))
	}
	return last
}

// needs is what a batch must wait for.
type needs struct {
	past, search bool
	nothing      bool // no reading of the batch is this group's to judge, so the reply need not even wait for a commit
}

// prepare finds out what a batch lacks before it can be judged. It notes the seconds that the index must read, and sends any
// questions to other groups. The caller starts the refill, and any search of the disk.
func (j *judge) prepare(q *delayedBatch) (n needs) {
	if j.writer != nil && j.arrival == nil {
		return needs{past: true}
	}
	isOurs, others := j.cellsFor(q), j.newQuestions(q)
	n.nothing = j.writer != nil
	i := -1
	for r, age := range q.Aged() {
		i++
		if !isOurs(r.Place()) {
			continue
		}
		own := j.second(q.Second() - reading.Second(age))
		n.nothing = n.nothing && own.status == ownership.BySecond && q.Delayed()
		if !own.judged {
			continue
		}
		n.past = n.past || q.passed && j.writer != nil && !j.mayLog(j.arrival.At-own.at)
		if own.covered < j.needed(q, own) {
			n.past, j.lacking = true, j.lacking || own.at < j.past.wantedFrom
			j.past.wantedFrom = min(j.past.wantedFrom, own.at)
		}
		n.search = n.search || own.spilled > q.searched
		if others.mayNeed(own) && j.past.delayed.has.Has(own.at) {
			others.add(i, r, own)
		}
	}
	others.send()
	return n
}

// cellsFor returns a test of whether the group judges the batch's readings in a cell of its block. A writer judges only its home
// cells, and a question is answered for any cell.
func (j *judge) cellsFor(q *delayedBatch) func(place uint8) bool {
	if j.writer == nil {
		return func(uint8) bool { return true }
	}
	return j.arrival.HomeCellsIn(q.Block())
}

// A holdUp is the last of some seconds in doubt that a reading has had to wait for, and when that was. The heartbeats report it for
// heldUpFor, so that the coordinators give those seconds up if an operator has allowed that.
type holdUp struct {
	doubtEnd reading.Second
	at       time.Duration
}

const heldUpFor = 5 * time.Second

func (j *judge) noteHeldUp(own *ownSecond) {
	if own.doubtEnd != 0 {
		j.heldUp = holdUp{own.doubtEnd, j.now.Mono}
	}
}

// isOpenElsewhere reports whether a second of arrival is open at a writer of the station other than the judge's own. The index then
// has readings of that second which may be on no other disk.
func (j *judge) isOpenElsewhere(arrival reading.Second) bool {
	return slices.ContainsFunc(j.seats, func(seat *seat) bool {
		return seat.writer != nil && seat.writer != j.writer && seat.writer.open[arrival] != nil
	})
}

// judge returns the status of each reading of a batch, which is undecided if something is still lacking. The statuses may be sent
// only once the writer's log is durable. It adds the new readings to the index, and to fresh, which the caller must log.
func (j *judge) judge(q *delayedBatch, fresh *packed.Filler) []reading.Status {
	index, isOurs, others := j.past.index, j.cellsFor(q), j.newQuestions(q)
	statuses := slices.Repeat([]reading.Status{undecided}, q.Len())
	for i, k := range index.Keys(q.Batch) {
		r := q.At(i)
		if !r.Valid() {
			statuses[i] = reading.Invalid
			continue
		}
		if !isOurs(r.Place()) {
			statuses[i] = ownership.NotTaken
			continue
		}
		own := j.second(k.Second)
		if !own.judged || own.spilled > q.searched {
			if !own.judged && (own.status != ownership.BySecond || q.Delayed()) {
				statuses[i] = own.status
			}
			continue
		}
		age, needed := index.Get(k), j.needed(q, own)
		if q.onDisk != nil {
			age = min(age, q.onDisk[i])
		}
		if age != repeats.Absent { // A ladder epoch may have an earlier copy. Its ages may end after all that it logged.
			needed = max(own.at, min(own.at+reading.Second(age), j.open-1, needed))
		}
		elsewhere := ownership.NotTaken
		if age == repeats.Absent && others.mayNeed(own) {
			elsewhere = others.answer(i, r, own)
		}
		tooLate := reading.Late
		if elsewhere == ownership.MayBeLost || own.givenUp.From != 0 && own.givenUp.From <= needed {
			tooLate = reading.Unknown
			if elsewhere == ownership.MayBeLost {
				elsewhere = ownership.NotTaken
			}
		}
		switch {
		case elsewhere.Plain() == reading.Saved:
			statuses[i] = elsewhere
		case own.covered < needed:
			j.noteHeldUp(own)
			if own.tried >= needed {
				statuses[i] = reading.Unknown
			}
		case own.givenUp.From <= needed && needed < own.givenUp.Through:
			statuses[i] = reading.Unknown
		case age != repeats.Absent:
			if !j.isOpenElsewhere(own.at + reading.Second(age)) {
				statuses[i] = reading.SavedAfter(reading.Second(age))
			}
		case elsewhere == ownership.NotTaken && own.at+own.late < min(q.from.Through, j.station.schedule.Sealing()): // This group may have called the reading late while it was the home, and the next home may have a longer late_s.
			statuses[i] = tooLate
		case elsewhere == ownership.NotTaken && j.writer == nil && tooLate == reading.Unknown:
			statuses[i] = ownership.MayBeLost
		case elsewhere != ownership.NotTaken || j.writer == nil:
			statuses[i] = elsewhere
		case j.arrival.At-own.at <= own.late:
			j.writer.wantReach(j.arrival.At-own.at, j.arrival.At)
			if !j.mayLog(j.arrival.At - own.at) {
				continue
			}
			index.Put(k, repeats.Age(j.arrival.At-own.at))
			fresh.Add(r, j.arrival.At-own.at)
			statuses[i] = reading.SavedAfter(j.arrival.At - own.at)
		case own.at+own.late < j.station.schedule.Sealing(): // A close may have settled those seconds early, and the sender is then not late yet.
			statuses[i] = tooLate
		}
	}
	return statuses
}
