package router

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A batch of this many readings does not wait for a round.
const fullBatch = 1 << 12

// A batchKey is what the readings of one batch have in common.
type batchKey struct {
	*lane
	second  reading.Second
	lent    bool           // the batch is another group's question, and is only looked up (see wire.ForwardedBatch)
	through reading.Second // for a question, the last second in which the group may have been the readings' home
	delayed bool           // the readings are of earlier seconds than second
}

// A batch is packed readings on their way to a group, and the request that each of them came in.
// Once it has been sent it never changes, so an ack for any copy of it will do.
type batch struct {
	batchKey
	filler  packed.Filler
	origins []origin // one for each reading
	kind    kind
	stage   stage
	resent  bool // it has been sent again to the same leader

	id       uint64
	contents packed.Batch   // its packed readings, once it is no longer being filled
	neededBy reading.Second // it is sent before the seal of this second
	sentAt   time.Duration
	ackDue   time.Duration
	deadline time.Duration
	use      highwater.Mark
}

// An origin is a request's number, and a reading's position in the request.
type origin struct{ request, position int32 }

// newIDs returns a random source of ids for batches. An ack needs the id, so no station that was not sent a batch may be able to
// guess it. And an ack for a batch of an earlier process may still be on its way, and must match none of this one's.
func newIDs(run, secret uint64) *rand.ChaCha8 {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], run)
	binary.LittleEndian.PutUint64(seed[8:], secret)
	return rand.NewChaCha8(seed)
}

// A kind says what could still be done with a batch's readings when it was begun (see ages).
type kind uint8

const (
	liveKind kind = iota
	delayedKind
	oldKind
	kinds
)

type stage uint8

const (
	filling stage = iota
	ready         // to be sent as soon as its second has begun and its group has a leader
	sent
	done
)

// add puts a reading in the batch for its key, or reports false if there is no room.
func (r *Router) add(now node.Now, key batchKey, second reading.Second, record packed.Record, req *request, position int32) bool {
	b, q := *key.slot(), key.queue
	if b == nil || b.batchKey != key {
		b = r.batchFor(now, key)
	}
	if b == nil || q.held >= MaxHeldPerGroup || r.held >= maxHeld {
		r.Counts.NoRoom++
		return false
	}
	b.filler.Add(record, key.second-second)
	b.origins = append(b.origins, origin{req.number, position})
	req.pending++
	r.held++
	r.heldOf[b.kind]++
	q.held++
	q.added++
	if q.added == burstShare {
		r.crowded = append(r.crowded, q)
	}
	if len(b.origins) == fullBatch {
		r.close(b)
		r.wake = now.Mono
	}
	return true
}

// addUsual is the fast path of add. It adds live readings whose times are from first to last, and stops at the first for which
// add would do more than append and count. It returns how many it has added. Nearly all readings go this way, and without add's
// other cases the loop keeps its values in registers.
func (r *Router) addUsual(all []located, readings []reading.Reading, first, last int64, req *request, position int32) (n int) {
	readings = readings[:min(len(readings), maxHeld-r.held)]
	all = all[:len(readings)]
	for ; n < len(readings) && readings[n].Time >= first && readings[n].Time <= last && all[n].lane != nil; n++ {
		at := &all[n]
		b, q := at.lane.filling[at.second&1], at.lane.queue
		if b == nil || b.second != at.second || b.lent || b.kind != liveKind || len(b.origins) == fullBatch-1 ||
			q.held >= MaxHeldPerGroup || q.added == burstShare-1 {
			break
		}
		q.held++
		q.added++
		b.origins = append(b.origins, origin{req.number, position + int32(n)})
		b.filler.Add(at.record, 0)
	}
	req.pending += n
	r.held += n
	r.heldOf[liveKind] += n
	return n
}

// batchFor finds or begins the batch that is being filled for a key, and puts it in its lane's slot. It returns nil if there is
// no room for another batch.
func (r *Router) batchFor(now node.Now, key batchKey) *batch {
	b, slot := r.displaced[key], key.slot()
	if b != nil {
		delete(r.displaced, key)
	} else {
		b = r.newBatch(now, key)
		if b == nil {
			return nil
		}
	}
	if *slot != nil {
		r.displaced[(*slot).batchKey] = *slot
	}
	*slot = b
	return b
}

func (r *Router) newBatch(now node.Now, key batchKey) *batch {
	q := key.queue
	untilBegun := time.Duration(max(0, key.second.Millis()-r.Schedule.Clock(now))) * time.Millisecond
	if len(r.batches) >= maxBatches || len(q.batches) >= maxBatchesPerGroup || untilBegun > 0 && q.held > MaxHeldPerGroup/2 {
		return nil
	}
	b := key.spare()
	*b = batch{
		batchKey: key, id: r.ids.Uint64(), kind: liveKind, neededBy: key.second, deadline: now.Mono + untilBegun + limits.RoutingTimeout,
		contents: packed.NewBatch(b.contents, key.second, key.block), origins: b.origins[:0], use: b.use,
	}
	if key.second < r.oldBefore(now) {
		b.kind = oldKind
	} else if key.delayed {
		b.kind = delayedKind
	}
	if key.delayed {
		b.contents, b.neededBy = packed.NewDelayedBatch(b.contents, key.second, key.block), key.second+2
		q.suppliesUntil = now.Mono + recentSpan
	}
	b.filler = b.contents.Fill()
	r.batches[b.id] = b
	q.batches = append(q.batches, b)
	q.usedAt = now.Mono
	if r.View.City.Schedule.Late() == 0 {
		r.Schedule.CloseAgain(now, key.second)
	}
	return b
}

func (r *Router) setStage(b *batch, to stage) {
	if b.stage == sent {
		r.awaited--
	}
	b.stage = to
	if to == sent {
		r.awaited++
	}
}

// close stops a batch from taking more readings.
func (r *Router) close(b *batch) {
	if b.stage == filling {
		b.stage, b.contents = ready, b.filler.Batch()
		if slot := b.slot(); *slot == b {
			*slot = nil
		} else {
			delete(r.displaced, b.batchKey)
		}
	}
}

// finish ends a batch, and gives its readings the statuses in ack, or the status all if ack is nil. Readings that went to the
// wrong group are put in another batch, and unknown ones are kept.
func (r *Router) finish(now node.Now, b *batch, all reading.Status, ack *wire.Ack) {
	var statuses []reading.Status
	if ack != nil {
		statuses = ack.Statuses
	}
	r.close(b)
	r.setStage(b, done)
	delete(r.batches, b.id)
	b.queue.held -= len(b.origins)
	r.held -= len(b.origins)
	r.heldOf[b.kind] -= len(b.origins)
	for i, from := range b.origins {
		req, status := r.requests.all[from.request], all
		if statuses != nil {
			status = statuses[i]
		}
		switch {
		case req.asks:
		case status == ownership.NotTaken && b.lent && !ack.Late: // The borrower never took the slot. Without a late_s the reading is late; with one, the home can still save it.
			status = reading.Late
		case status == reading.Unknown:
			r.keep(now, b.queue, keptReading{b.contents.SecondOf(i), b.block, b.contents.At(i)})
		}
		if len(r.kept) > 0 && !req.own && status.Plain() == reading.Saved && b.contents.SecondOf(i) <= r.newestKept {
			r.noteResent(keptReading{b.contents.SecondOf(i), b.block, b.contents.At(i)})
		}
		req.statuses[from.position] = status
		if status == ownership.NotOwner || status == ownership.BySecond || status == ownership.NotTaken && !req.asks {
			r.redirect(now, b, i, req, ack)
		} else if isMistimed(status) && !req.own {
			record := b.contents.At(i)
			r.countAge(r.Schedule.Clock(now) - b.contents.SecondOf(i).Millis())
			r.countRefused(now, record.Cell(&r.View.City.Grid, b.block), record.Vehicle, record.Attributes)
		}
		req.pending--
		if req.pending <= req.tellAt {
			r.answerIfDone(now, req)
		}
	}
}

// redirect puts a batch's i'th reading in a batch for the group that is now thought to own it.
func (r *Router) redirect(now node.Now, b *batch, i int, req *request, ack *wire.Ack) {
	second, record := b.contents.SecondOf(i), b.contents.At(i)
	if now.Mono-req.offered > limits.RoutingTimeout && r.Schedule.Clock(now)-second.Millis() > limits.RoutingTimeout.Milliseconds() {
		req.statuses[b.origins[i].position] = reading.Unknown
		if !req.asks {
			r.keep(now, b.queue, keptReading{second, b.block, record})
		}
		return
	}
	r.Counts.Redirected++
	key, cell := b.batchKey, record.Cell(&r.View.City.Grid, b.block)
	switch asked, status := b.queue.group, ack.Statuses[i]; {
	case status == ownership.BySecond && req.asks:
		key.second, key.delayed = second, false
	case status == ownership.BySecond:
		key = batchKey{lane: r.laneOf(r.routes.home(cell, second), b.block), second: second}
	case status == ownership.NotTaken && ack.Late:
		r.routes.noteNotHome(cell, r.Schedule.Sealing()+1, asked)
		key.lane, key.lent = r.laneOf(r.homeOf(cell), b.block), false
	default:
		homes := r.routes.candidates(cell, second)
		borrower := ownerBy(r.routes.transfers[cell], asked, record.Vehicle, second)
		isLent := homes.Has(asked) && borrower != asked
		if !isLent {
			r.routes.noteNotHome(cell, second, asked)
		}
		// If one of a moving shard's two possible homes has sealed the second without the shard, and no later move reaches that
		// second, the other's answer is final.
		isLast := status == ownership.NotTaken && homes.Has(asked) && homes.Bounded
		key.lane, key.lent = r.laneOf(r.routes.owner(cell, record.Vehicle, second), b.block), req.asks || (isLent || isLast) && !ack.Late
	}
	if !r.add(now, key, second, record, req, b.origins[i].position) {
		req.statuses[b.origins[i].position] = reading.Unknown
		if !ack.Late && !req.asks {
			r.queueFor(key.queue.group).countShed(second, 1).Add(cell, record.Attributes, 1)
		}
	}
}
