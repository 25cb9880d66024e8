package router

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// Readings are shed by the router that receives them, and nowhere else. There they have cost least, and only there is it certain that
// nothing was done with them. A leader that is short of capacity says so in its acks, and its routers shed for it.

const (
	// maxHeldOld bounds the old readings that wait for a lookup, so that a backlog never fills a sender's stream.
	maxHeldOld = 1 << 15
	// maxHeldDelayed bounds the delayed readings that wait, for the same reason. They also leave half of a group's room to live
	// readings.
	maxHeldDelayed = 1 << 20
	// An old reading is urgent once a third of its resend horizon has passed. That leaves its sender a few more tries.
	urgentDivisor = 3
	// SheddingLease is for how long a leader's request to shed holds. It must run out by itself, since a router that sheds
	// everything gets no more acks.
	SheddingLease = 1500 * time.Millisecond
	// If the cores are full and an ack is stuckAfter overdue, its writer is too far behind even to ask for shedding.
	stuckAfter = 750 * time.Millisecond
	// Old readings that are shed are counted only if they belong to the last countedSeconds seconds, which a writer that is behind may still
	// have open. A count takes a message to the group, so shedding a resend would otherwise cost as much as forwarding it.
	countedSeconds = 3
	// A group that has had less than minRefusedShare of a router's last readings is taken to have no reading among the readings that were refused unread.
	minRefusedShare = 1e-4
)

// sheds reports whether a reading is to be shed: a live one at its leader's request, and a delayed or an old one also for this
// station's own sake. own is what this station sheds.
func (r *Router) sheds(now node.Now, own wire.Shedding, key batchKey, vehicle uint64, old, urgent bool) bool {
	var leader wire.Shedding
	if now.Mono < key.queue.sheddingUntil {
		leader = key.queue.shedding
	}
	switch {
	case key.delayed: // Other vehicles are shed in each second. A resend counts as demand, so it must have the same chance as a new reading.
		return r.heldOf[delayedKind] >= maxHeldDelayed || r.held > MaxHeldPerGroup/2 && key.queue.held > MaxHeldPerGroup/2 ||
			max(own.Delayed, leader.Delayed).Includes(vehicle+uint64(key.second)<<32)
	case !old:
		return leader.Vehicles > 0 && r.demandDrop.ease(leader.Vehicles, key.second).Includes(vehicle)
	}
	return r.heldOf[oldKind] >= maxHeldOld || !r.Quota.TakeOld(own.Old || leader.Old, urgent)
}

// noteShedding takes what a station has asked for in its acks.
func (r *Router) noteShedding(now node.Now, from string, asked wire.Shedding) {
	if asked.Vehicles > 0 && r.Asked != nil {
		r.Asked()
	}
	if asked != (wire.Shedding{}) {
		r.sheddingUntil = now.Mono + SheddingLease
	} else if now.Mono >= r.sheddingUntil {
		return
	}
	for _, q := range r.queues {
		if q.leader == from {
			q.shedding = asked
			q.sheddingUntil = now.Mono + SheddingLease
		}
	}
}

// spareIfStuck sheds all of a group's readings if a batch's ack is long overdue on full cores. That lasts until the writer
// answers, or the batch is given up. More readings would only put the writer further behind, and come back unknown, to be sent
// again.
func (r *Router) spareIfStuck(now node.Now, q *sendQueue, b *batch) {
	if now.Mono > b.ackDue+stuckAfter && r.Crowded != nil && r.Crowded() {
		q.shedding, q.sheddingUntil = wire.Shedding{Vehicles: reading.Whole, Delayed: reading.Whole, Old: true}, b.deadline
		r.sheddingUntil = max(r.sheddingUntil, b.deadline)
	}
}

// Shed turns readings away for a reason of the caller's, and tells their groups. Readings that have waited past their own second's seal count against
// the oldest second that is open, since that second's readings are waiting behind them. Delayed readings count only against their own second.
func (r *Router) Shed(now node.Now, readings []reading.Reading) []reading.Status {
	oldest, newest := r.oldBefore(now)+1, reading.SecondOf(r.Schedule.Clock(now)+limits.MaxReadingAheadMS)
	ages := r.ages(now)
	for i := range readings {
		in := &readings[i]
		if !r.View.City.Grid.Box.Contains(in.Position) || in.Second() > newest {
			continue
		}
		if in.Second() < oldest {
			_, block, record := packed.Pack(&r.View.City.Grid, in, in.Second())
			r.countShedDelayed(ages, in.Second(), block, record)
		}
		if !ages.isDelayed(in.Second()) {
			second := max(in.Second(), oldest)
			r.countShedAt(in, second, 1)
		}
	}
	r.wakeForShedCounts(now)
	statuses := slices.Repeat([]reading.Status{reading.Shed}, len(readings))
	r.Answered(statuses, 0)
	return statuses
}

// Refused counts readings that were never decoded as shed in the present second. Their places are unknown, so it takes them to
// lie where the readings of like do, a sample that their sender has lately sent. Without a sample it divides them among the
// groups as the last readings were divided, or else gives them all to the station's own group.
func (r *Router) Refused(now node.Now, own city.StationID, readings int, like []reading.Reading) {
	for i := range like {
		if r.View.City.Grid.Box.Contains(like[i].Position) {
			r.countShedAt(&like[i], r.Schedule.Second(now), (readings+len(like)-1)/len(like))
		}
	}
	if len(like) > 0 {
		return
	}
	total := 0.0
	for _, q := range r.queues {
		total += q.lately + float64(q.added)
	}
	if total == 0 {
		r.queueFor(own).countShed(r.Schedule.Second(now), readings)
		return
	}
	for _, q := range r.queues {
		if share := (q.lately + float64(q.added)) / total; share >= minRefusedShare {
			q.countShed(r.Schedule.Second(now), int(math.Ceil(share*float64(readings))))
		}
	}
}

// LiveFrom returns the start of the oldest second whose readings are not late, in Unix milliseconds.
func (r *Router) LiveFrom(now node.Now) int64 { return (r.ages(now).delayed + 1).Millis() }

// countShedAt counts a number of shed readings in the cell of the reading in, for the group that is thought to own its slot in a second.
func (r *Router) countShedAt(in *reading.Reading, second reading.Second, readings int) {
	cell, _, _ := r.View.City.Grid.Locate(in.Position)
	r.queueFor(r.routes.owner(cell, in.Vehicle, second)).countShed(second, readings).Add(cell, in.Attributes, uint32(readings))
}

// countShedOffered counts a reading that Offer has shed. The vehicles that a leader asks all its routers to shed are a fair sample
// of every place. Any other is shed by this router alone, whose senders may all be in one street, so it is counted by its cell.
func (r *Router) countShedOffered(now node.Now, q *sendQueue, in *reading.Reading, second reading.Second) {
	cells := q.countShed(second, 1)
	if now.Mono >= q.sheddingUntil || q.shedding.Vehicles == reading.Whole || !q.shedding.Vehicles.Includes(in.Vehicle) {
		cell, _, _ := r.View.City.Grid.Locate(in.Position)
		cells.Add(cell, in.Attributes, 1)
	}
}

// A shedTotal is how many of a group's readings of a second have been shed.
type shedTotal struct {
	wire.ShedCount
	cells frame.ShedCells
	told  bool // the present leader has been sent this total
}

// countShed adds readings to the count that tells a group's leader how many of a second were shed, so that the second is not
// mistaken for one with little traffic. It returns the second's counts by cell, to which the caller adds any readings that are no
// fair sample.
func (q *sendQueue) countShed(second reading.Second, readings int) *frame.ShedCells {
	for i := range slices.Backward(q.shed) {
		if total := &q.shed[i]; total.Second == second {
			total.Readings, total.told = total.Readings+uint32(readings), false
			return &total.cells
		}
	}
	q.shed = append(q.shed, shedTotal{ShedCount: wire.ShedCount{Group: q.group, Second: second, Readings: uint32(readings)}})
	q.shedDue = true
	return &q.shed[len(q.shed)-1].cells
}

// wakeForShedCounts has the first count of each second sent at once, so that the second's frame shows the shedding even if this
// station dies before its round.
func (r *Router) wakeForShedCounts(now node.Now) {
	if slices.ContainsFunc(r.queues, func(q *sendQueue) bool { return q.shedDue }) {
		r.wake = now.Mono
	}
}

// sendShedCounts puts the totals that have changed in the leader's message. They get no ack. So each is kept, and sent to any new
// leader, for as long as one could seal its second without calling that an outage. A total that two leaders log counts twice,
// which can only understate what was observed.
func (r *Router) sendShedCounts(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if len(q.shed) == 0 {
		return
	}
	if len(q.batches) == 0 { // Nothing else would show that the leader has died.
		r.askForLeader(now, q, out)
	}
	for i := range q.shed {
		if total := &q.shed[i]; !total.told && q.leader != "" {
			f := out.For(q.leader)
			total.Cells = total.cells.Rows()
			f.ShedCounts, total.told = append(f.ShedCounts, total.ShedCount), total.Second <= r.Schedule.Second(now) // A future second may belong to another epoch, so it is told again.
		}
	}
	settled := r.Schedule.Sealable(r.Schedule.Clock(now) - limits.RoutingTimeout.Milliseconds())
	q.shed = slices.DeleteFunc(q.shed, func(c shedTotal) bool { return c.Second <= settled })
}
