package station

import (
	"cmp"
	"slices"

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

// The rule for repeats, which package lab/repeatmodel checks. A writer logs a delayed reading only if no copy is saved, or can still be:
//
//  1. The reading's own second is sealed, so no successor can take it as a punctual one.
//  2. Each second from there to the writer's own open ones is sealed or without an epoch, and the index has it. It has the open ones too.
//     No earlier writer can add to any of those, whatever its clock says, and any later one will have them all.
//  3. Each other group that could have it has said the same of its seconds.
//
// A repeat is told the age of the copy in the index, once the log is durable, so that every successor has that copy too. A reading is
// late only once all seconds that could take it are sealed.
//
// The second rule passes over seconds in doubt that cannot have so old a reading. It also passes over those that were given up, if each
// answer with the new copy would need the last of them (epoch.GiveUp). Such a reading may have been saved, and so is never called late.

// A judge gives delayed readings their statuses, during one call of the logic.
type judge struct {
	*group
	now     node.Now
	writer  *writer        // nil if it only answers questions
	arrival *ledger.Second // where the writer would log them; nil if that is beyond the mark
	open    reading.Second // the index has all that the writer's log has from here on
	// Some of the arrival's shards may have had another home before this second.
	movedBefore reading.Second

	seconds *[128]ownSecond // by the low bits of the second
	lacking bool            // the past lacks something that is wanted
}

// An ownSecond is what a judge knows about the readings of one second.
type ownSecond struct {
	at, late reading.Second
	status   reading.Status // of them all, if judged is not set
	judged   bool

	covered reading.Second   // the index has all that was saved of them up to this second of arrival; before at if it lacks the second itself
	tried   reading.Second   // likewise, or the station cannot read it
	givenUp view.SecondRange // from the first such second that covered passes over through the last, or zero
	spilled repeats.Version
	lent    []frame.Transfer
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

// passOverDoubt moves a second's coverage beyond the seconds in doubt that need not be looked into.
func (j *judge) passOverDoubt(own *ownSecond) {
	for {
		doubt, ok := epoch.DoubtAt(j.row().Epochs, own.covered+1)
		if !ok || own.at >= doubt.Oldest && !doubt.GivenUp {
			return
		} else if own.at >= doubt.Oldest {
			own.givenUp = view.SecondRange{From: cmp.Or(own.givenUp.From, own.covered+1), Through: doubt.Through}
		}
		own.covered, own.tried = j.past.delayed.has.Through(doubt.Through+1), j.past.delayed.tried.Through(doubt.Through+1)
	}
}

// mayLog reports whether the writer may log a reading of some age yet.
func (j *judge) mayLog(age reading.Second) bool {
	seat := j.writer.seat
	return age <= epoch.FreeAge || age <= seat.Epoch().ReachAt(j.arrival.At) || j.arrival.At <= seat.Noted()
}

// wantReach has the coordinators told of a new reading's age, and at once if the row does not allow that.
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

// needed returns the last second of arrival that the index must have, to show that the group lacks a reading of a batch.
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
	nothing      bool // not even a commit, since none of its readings is the group's to judge
}

// prepare asks for what a batch lacks, but for a search.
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

// cellsFor returns the test of whether the group judges a batch's readings of a place.
func (j *judge) cellsFor(q *delayedBatch) func(place uint8) bool {
	if j.writer == nil {
		return func(uint8) bool { return true }
	}
	return j.arrival.HomeCellsIn(q.Block())
}

// judge returns the statuses of a batch's readings, which hold once the writer's log is durable. It adds the new ones to the index and to fresh.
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
			if own.tried >= needed {
				statuses[i] = reading.Unknown
			}
		case own.givenUp.From <= needed && needed < own.givenUp.Through:
			statuses[i] = reading.Unknown
		case age != repeats.Absent:
			statuses[i] = reading.SavedAfter(reading.Second(age))
		case elsewhere == ownership.NotTaken && own.at+own.late < min(q.from.Through, j.station.schedule.Sealing()): // As its home it may have said so, and the next may have a longer late_s.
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
