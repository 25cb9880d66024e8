package router

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// ReceiveAcks takes a station's reply to any number of this router's messages.
func (r *Router) ReceiveAcks(now node.Now, from string, acks *wire.Acks) {
	r.noteShedding(now, from, *cmp.Or(acks.Shedding, &wire.Shedding{}))
	for _, id := range acks.Saved {
		if b := r.batches[id]; b != nil && b.stage != filling && r.mayAnswer(from, b) {
			r.finish(now, b, reading.Saved, nil)
		}
	}
	for i := range acks.Others {
		if b := r.batches[acks.Others[i].ID]; b != nil && b.stage != filling && r.mayAnswer(from, b) {
			r.receiveStatuses(now, b, &acks.Others[i])
		}
	}
	for _, id := range acks.Returned {
		if b := r.batches[id]; b != nil && b.queue.leader == from {
			r.SetLeader(now, b.group, "")
		}
	}
	for i := 0; len(acks.NotLed) > 0 && i < len(r.queues); i++ {
		if q := r.queues[i]; q.leader == from && slices.Contains(acks.NotLed, q.group) {
			r.SetLeader(now, q.group, "")
		}
	}
	for _, leader := range acks.Leaders {
		// Any station without a vote may have been stolen, and would lose the readings that it was sent.
		isNamed := func(q *sendQueue) bool { return q.group == leader.Group && q.named == from }
		switch name := leader.Station.Name(); {
		case !r.hasVote(from, leader.Group) && !slices.ContainsFunc(r.queues, isNamed):
		case name == from:
			r.SetLeader(now, leader.Group, from)
		case !r.hasVote(name, leader.Group):
			q := r.queueFor(leader.Group)
			if q.named == "" {
				q.askAt, r.wake = 0, now.Mono
			}
			if q.named != name {
				q.named, q.watchedUntil = name, 0
			}
		}
	}
	if r.awaited == 0 {
		r.overdueAt = rounds.Never
	}
}

// mayAnswer reports whether a station's ack of a batch counts. A member of an earlier log may give it, and those of a distant group are not known.
// There the proof is that the station knows the id.
func (r *Router) mayAnswer(from string, b *batch) bool {
	return b.queue.leader == from || b.queue.named == from || r.isDistant(b.group) || r.hasVote(from, b.group) || r.View.HasPartIn(from, b.group)
}

// receiveStatuses takes the ack of a batch in which not every reading was saved, and corrects the routes by it.
func (r *Router) receiveStatuses(now node.Now, b *batch, ack *wire.Ack) {
	ownStatuses := r.laterStatuses(ack.Delays)
	for i, status := range ack.Statuses {
		if status == ownership.NotTaken && b.lent {
			ack.Statuses[i] = reading.Late
		} else if status == ownership.NotTaken {
			ack.Statuses[i] = ownership.NotOwner
		} else if status == reading.Expired && !b.lent && !r.isAtHome(b, i) { // The second may have had longer graces at its owner.
			ack.Statuses[i] = ownership.NotOwner
		} else if grace, later := status.LaterGrace(); later {
			ack.Statuses[i] = ownStatuses[min(grace, schedule.MaxLater)]
		}
	}
	undefined := func(s reading.Status) bool {
		return s.Plain() > reading.Expired && s != ownership.NotOwner && (s != ownership.BySecond || !b.delayed)
	}
	if len(ack.Statuses) == 0 || len(ack.Statuses) != len(b.positions) || slices.ContainsFunc(ack.Statuses, undefined) {
		r.finish(now, b, reading.Unknown, nil)
		return
	}
	if ack.Delays != nil { // Loans of the past say nothing of the present.
		r.pastRoutes.learn(r.View.City, b.group, ack.Transfers, r.oldBefore(now))
		r.finish(now, b, reading.Unknown, ack)
		return
	}
	c := r.View.City
	for _, cell := range b.contents.CellsWith(&c.Grid, ack.Statuses, ownership.NotOwner) {
		if c.Home(cell) == b.group {
			r.LearnTransfers(cell, ack.Transfers)
		} else {
			r.routes.end(cell, b.group, b.second)
		}
	}
	second, block := b.second, b.block
	r.finish(now, b, reading.Unknown, ack)
	if slices.Contains(ack.Statuses, ownership.NotOwner) && r.Schedule.HadLastRound(second) {
		r.hurry(now, second, block)
	}
}

// isAtHome reports false if a batch has an i'th reading, of another group's cell.
func (r *Router) isAtHome(b *batch, i int) bool {
	c := r.View.City
	return i >= len(b.positions) || c.Home(b.contents.At(i).Cell(&c.Grid, b.block)) == b.group
}

// laterStatuses returns this station's status for each of a writer's graces. That of one which its view still lacks is unknown.
func (r *Router) laterStatuses(delays []reading.Second) (statuses [schedule.MaxLater + 1]reading.Status) {
	for i := range statuses {
		statuses[i] = reading.Unknown
		for own, grace := range r.View.City.Schedule.Later() {
			if i < len(delays) && delays[i] == grace.Delay {
				statuses[i] = reading.SavedLater(own)
			}
		}
	}
	return statuses
}

// hurry sends redirected readings on at once. If they waited for the seal, there would be no time to find their group's leader.
func (r *Router) hurry(now node.Now, second reading.Second, block packed.Block) {
	for _, q := range r.queues {
		for _, lent := range []bool{false, true} {
			if b := r.filling[batchKey{second: second, group: q.group, block: block, lent: lent}]; b != nil {
				r.close(b)
				r.wake = now.Mono
			}
		}
	}
}
