package router

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// A burst does not wait for a round. It is as many readings for other stations as the uplink carries between a round's two
	// steps, and at least leastBurst. Each burst costs all its receivers a wake-up, so an uplink of unstated width is taken to
	// have assumedUplink bytes a second.
	leastBurst, assumedUplink = 1 << 13, 200e6 / 8
	// Only groups with at least burstShare new readings count towards a burst, and are sent to. A station that is fed from the
	// whole city would otherwise send every group a handful of readings many times a round.
	burstShare = leastBurst / 16
	// A batch goes to the same leader again after this much more than a round, in case it was lost.
	resendAfter = 550 * time.Millisecond
	// recentSpan is how long after its last batch a group is expected to get more.
	recentSpan = 3 * time.Second
)

// A sendQueue is the batches for one group, and what is known of its leader.
type sendQueue struct {
	group         city.StationID
	batches       []*batch // oldest first
	lanes         []*lane
	held          int           // how many readings its batches have
	added         int           // readings since the last flush
	lately        float64       // readings before the last flush, decayed a little at each flush
	blocked       int           // bytes that were due, but found the queue to the leader full
	usedAt        time.Duration // when its newest batch was begun
	suppliesUntil time.Duration // until then its writer may treat this router as a late feed's supplier, and put off its acks

	refused map[refusalKey]uint32 // counts of refused readings, of which the leader is yet to be told
	shed    []shedTotal           // counts of shed readings, for the seconds that may be open
	// shedLots has, by second, the lots of shed delayed readings of which the leader is yet to be told. A nil list asks the
	// leader to write that second off.
	shedLots      map[reading.Second][]shedLot
	shedDue       bool          // the counts do not wait for a round: a count is new or its second is closing, or the leader has changed
	shedding      wire.Shedding // what the leader has asked for
	sheddingUntil time.Duration

	writer       city.StationID // the last leader that was known, by whose rounds it commits
	leader       string         // empty if unknown
	named        string         // a leader that a member has named, and that the view does not list
	askAt        time.Duration
	watchedUntil time.Duration // the members remember the last question until then

	keptQueue

	lookUpAt  time.Duration // a distant group is not looked up again before then
	lookingUp bool
}

func (r *Router) queueFor(group city.StationID) *sendQueue {
	recent := &r.recent[uint8(group)]
	if *recent == nil || (*recent).group != group {
		*recent = r.findQueue(group)
	}
	return *recent
}

func (r *Router) findQueue(group city.StationID) *sendQueue {
	at, found := slices.BinarySearchFunc(r.queues, group, func(q *sendQueue, g city.StationID) int { return cmp.Compare(q.group, g) })
	if !found {
		q := &sendQueue{group: group, writer: group}
		if members := r.View.MembersOf(group); len(members) > 0 {
			q.leader, q.writer = members[0].Name(), members[0]
		} else if r.isDistant(group) {
			r.wake = 0 // The group must be looked up before the round.
		}
		r.queues = slices.Insert(r.queues, at, q)
	}
	return r.queues[at]
}

// RecentWriters yields the writers of the groups for which there have lately been readings.
func (r *Router) RecentWriters(now node.Now) iter.Seq[city.StationID] {
	return func(yield func(city.StationID) bool) {
		for _, q := range r.queues {
			if now.Mono-q.usedAt < recentSpan && !yield(q.writer) {
				return
			}
		}
	}
}

// ForwardsTo reports whether a station leads a group for which there have lately been readings.
func (r *Router) ForwardsTo(now node.Now, name string) bool {
	return slices.ContainsFunc(r.queues, func(q *sendQueue) bool { return q.leader == name && now.Mono-q.usedAt < recentSpan })
}

// Unsent returns about how many bytes the readings that wait for the next round will cost the uplink.
// Each goes once to another leader, or from this one to its backup, and again in a frame.
func (r *Router) Unsent() (bytes int) {
	for _, q := range r.queues {
		bytes += q.added * packed.RecordSize
		if q.leader == r.Self {
			bytes += q.added * packed.RecordSize
		}
	}
	return bytes
}

// Blocked returns how many bytes are due to be forwarded, and wait here for room in a peer's queue.
func (r *Router) Blocked() (bytes int) {
	for _, q := range r.queues {
		bytes += q.blocked
	}
	return bytes
}

func (r *Router) hasBurst() bool {
	added := 0
	for _, q := range r.crowded {
		if q.leader != r.Self {
			added += q.added
		}
	}
	return added >= leastBurst && float64(added*packed.RecordSize) >= cmp.Or(r.Uplink(), assumedUplink)*rounds.ForwardMargin.Seconds()
}

// A Flush says for which groups even the batches that are not full must now be sent.
type Flush uint8

// A round flushes remote groups in its first step, and local ones in its second.
// All delayed batches go in the first, since their writer may have to search its disk before it can commit them.
const (
	flushNone    Flush = iota
	FlushRemote        // the groups that other stations lead
	FlushLocal         // the groups that this station leads
	flushCrowded       // the groups that have had a burst
)

// Wake returns when Advance next has something to do.
func (r *Router) Wake() time.Duration { return min(r.wake, r.overdueAt) }

// LastAwaitedRound returns when the last of the writers commits whose acks are awaited, or 0 if there are none.
func (r *Router) LastAwaitedRound() time.Duration {
	if r.awaited == 0 {
		return 0
	}
	return r.lastRound
}

// Advance does what cannot wait for a round.
func (r *Router) Advance(now node.Now) {
	switch {
	case now.Mono < r.Wake():
	case r.hasBurst():
		r.Dispatch(now, flushCrowded)
	default:
		r.Dispatch(now, flushNone)
	}
}

// Sweep sends the batches of a second, for the groups that other stations lead.
func (r *Router) Sweep(now node.Now, second reading.Second) {
	for _, q := range r.queues {
		for _, b := range q.batches {
			if b.stage == filling && b.second == second && q.leader != r.Self {
				r.close(b)
				r.wake = now.Mono
			}
		}
	}
}

// FlushThrough sends the batches of a second and of all before it, and how much of it was shed.
// With localOnly it leaves out the groups that other stations lead.
func (r *Router) FlushThrough(now node.Now, second reading.Second, localOnly bool) {
	due := false
	for _, q := range r.queues {
		if localOnly && q.leader != r.Self {
			continue
		}
		for _, b := range q.batches {
			if b.stage <= ready && b.neededBy <= second {
				r.close(b)
				due = true
			}
		}
		q.shedDue = q.shedDue || len(q.shedLots) > 0 || slices.ContainsFunc(q.shed, func(c shedTotal) bool { return c.Second == second && !c.told })
		due = due || q.shedDue
	}
	if due {
		r.Dispatch(now, flushNone)
	}
}

// Dispatch sends all that is due, in one message to each peer, and gives up on the batches that have timed out. which says for
// which groups even unfilled batches are due.
func (r *Router) Dispatch(now node.Now, which Flush) {
	r.wake = rounds.Never
	r.overdueAt = rounds.Never
	var out outbox.Outbox[wire.Forward]
	var distant lookup
	for _, q := range slices.Clone(r.queues) { // The list is cloned, since a sender that is answered may offer more.
		r.expire(now, q)
		q.blocked = 0
		local := q.leader == r.Self
		flush := which == FlushLocal && local || which == FlushRemote && !local || which == flushCrowded && !local && q.added >= burstShare
		if flush {
			r.handOn(now, q)
			q.lately, q.added = q.lately*7/8+float64(q.added), 0
			r.crowded = slices.DeleteFunc(r.crowded, func(other *sendQueue) bool { return other == q })
		}
		if len(q.shed)+len(q.shedLots)+len(q.refused) > 0 && q.leader == "" && r.isDistant(q.group) {
			distant.add(now, q)
		}
		if flush || q.shedDue {
			q.shedDue = false
			r.sendShedCounts(now, q, &out)
			r.sendShedLots(now, q, &out)
		}
		if flush {
			r.sendRefusedCounts(now, q, &out)
		}
		if len(q.batches) == 0 {
			continue
		}
		if overdue := r.sendBatches(now, q, &out, flush, flush && !local || local && which == FlushRemote); overdue || q.leader == "" {
			r.askForLeader(now, q, &out)
			if q.leader == "" {
				r.wake = min(r.wake, q.askAt)
			}
			if r.isDistant(q.group) {
				distant.add(now, q)
			}
		} else if now.Mono > q.lookUpAt+directoryLasts && r.isDistant(q.group) {
			distant.add(now, q)
		}
	}
	r.lookUp(distant)
	r.advanceKept(now)
	for _, item := range out.Items {
		if item.To == r.Self {
			r.ForwardLocal(now, item.Message)
		} else if !r.Env.Send(item.To, item.Message) {
			r.forgetLeader(now, item.To)
		}
	}
}

// expire gives up on the batches that are past their deadline, and removes all that are done.
func (r *Router) expire(now node.Now, q *sendQueue) {
	for i := 0; i < len(q.batches); i++ {
		if b := q.batches[i]; b.stage != done && now.Mono >= b.deadline {
			r.finish(now, b, reading.Unknown, nil)
		}
	}
	q.batches = slices.DeleteFunc(q.batches, func(b *batch) bool {
		if b.stage == done {
			b.reuse()
		}
		return b.stage == done
	})
}

// sendBatches puts the batches that are due in the leader's message. It reports whether any ack is overdue.
func (r *Router) sendBatches(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward], flush, flushDelayed bool) (overdue bool) {
	queued, room := 0, limits.ForwardQueueBytes
	if q.leader != r.Self && q.leader != "" {
		queued = r.Env.Queued(q.leader)
		room = r.QueueLimit() - queued // Further batches wait here, where they can time out.
	}
	// A batch is due if its second will have begun by the commit.
	begun := reading.SecondOf(r.Schedule.Clock(now) + rounds.ForwardMargin.Milliseconds())
	var round time.Duration // the leader's next commit
	for _, b := range q.batches {
		if b.second > begun {
			continue
		}
		if b.delayed && flushDelayed || !b.delayed && flush {
			r.close(b)
		}
		if b.stage == sent {
			overdue = overdue || b.resent || now.Mono >= b.ackDue
			r.spareIfStuck(now, q, b)
			if now.Mono-b.sentAt > r.Schedule.Interval()+resendAfter && queued == 0 && !r.Strained() {
				r.setStage(b, ready)
				b.resent = true
			}
		}
		switch {
		case b.stage != ready || q.leader == "":
		case room <= 0:
			q.blocked += len(b.contents)
			r.wake = min(r.wake, now.Mono+rounds.ForwardMargin/5)
		default:
			f := out.For(q.leader)
			f.Batches = append(f.Batches, wire.ForwardedBatch{ID: b.id, Group: q.group, Batch: b.contents, Lent: b.lent, Through: b.through})
			room -= len(b.contents)
			r.setStage(b, sent)
			b.sentAt = now.Mono
			if round == 0 {
				round = r.Schedule.NextRound(now, q.writer)
			}
			if flush && q.leader != r.Self {
				r.lastRound = max(r.lastRound, round)
			}
			// An ack is due after the leader's next round, or after the seal's own commit if that is sooner. But a writer
			// acknowledges a supplier's batches only in rounds.
			b.ackDue = round + ackTimeout
			if b.second == r.Schedule.Sealing() && now.Mono >= q.suppliesUntil {
				b.ackDue = min(round, r.Schedule.SealAt) + ackTimeout
			}
		}
		if b.stage == sent && b.ackDue > now.Mono {
			r.overdueAt = min(r.overdueAt, b.ackDue)
		}
	}
	return overdue
}
