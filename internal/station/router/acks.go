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
			r.SetLeader(now, b.queue.group, "")
		}
	}
	for i := 0; len(acks.NotLed) > 0 && i < len(r.queues); i++ {
		if q := r.queues[i]; q.leader == from && slices.Contains(acks.NotLed, q.group) {
			r.SetLeader(now, q.group, "")
		}
	}
	for _, leader := range acks.Leaders {
		// Only a station with a vote is believed about who leads. Any other may have been stolen, and would lose the readings
		// that it was sent. If a member names a leader that the view lacks, that station is asked, and then believed.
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

// mayAnswer reports whether a station's ack of a batch counts. Besides the leader, any station with a part in the group may give
// it, since batches are passed on to the members of earlier epochs. The members of a distant group are not known, and there the
// only proof is that the station knows the batch's random id.
func (r *Router) mayAnswer(from string, b *batch) bool {
	return b.queue.leader == from || b.queue.named == from || r.isDistant(b.queue.group) || r.hasVote(from, b.queue.group) || r.View.HasPartIn(from, b.queue.group)
}

// receiveStatuses takes the ack of a batch in which not every reading was saved, and corrects the routes by it.
func (r *Router) receiveStatuses(now node.Now, b *batch, ack *wire.Ack) {
	defined := len(ack.Statuses) > 0 && len(ack.Statuses) == len(b.origins)
	for i, status := range ack.Statuses {
		switch {
		case status.Age() > 0 && status.Age() <= schedule.MaxDelay, status == ownership.NotTaken:
		case status == ownership.MayBeLost && b.through != 0:
		case status == reading.Expired && !b.lent && !r.isAtHome(b, i): // The reading is sent on to its home, where its second may have had a longer late_s.
			ack.Statuses[i] = ownership.NotOwner
		case status > reading.Expired && status != ownership.NotOwner && (status != ownership.BySecond || !b.delayed):
			defined = false
		}
	}
	if !defined {
		r.finish(now, b, reading.Unknown, nil)
		return
	}
	c := r.View.City
	refused := b.contents.CellsWith(&c.Grid, ack.Statuses, ownership.NotOwner)
	if !b.lent && !ack.Late {
		refused = append(refused, b.contents.CellsWith(&c.Grid, ack.Statuses, ownership.NotTaken)...)
	}
	for _, cell := range refused {
		if r.routes.candidates(cell, b.second).Has(b.queue.group) {
			r.LearnTransfers(cell, ack.Transfers)
		} else {
			r.routes.end(cell, b.queue.group, b.second)
		}
	}
	second, block := b.second, b.block
	r.finish(now, b, reading.Unknown, ack)
	if len(refused) > 0 && r.Schedule.HadLastRound(second) {
		r.hurry(now, second, block)
	}
}

// isAtHome reports whether the batch's group is a home of its i'th reading's cell, at some time from the reading's second on. It
// is also true if the batch has no such reading.
func (r *Router) isAtHome(b *batch, i int) bool {
	c := r.View.City
	return i >= len(b.origins) || slices.Contains(r.View.Homes.Since(c.Shard(b.contents.At(i).Cell(&c.Grid, b.block)), b.contents.SecondOf(i)), b.queue.group)
}

// hurry sends the redirected readings of a second and a block on at once. If they waited for the seal, there would be no time to
// find their new group's leader.
func (r *Router) hurry(now node.Now, second reading.Second, block packed.Block) {
	for _, q := range r.queues {
		for _, b := range q.batches {
			if b.stage == filling && b.second == second && b.block == block && !b.delayed {
				r.close(b)
				r.wake = now.Mono
			}
		}
	}
}
