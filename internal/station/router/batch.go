package router

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A batch of this many readings does not wait for a round.
	fullBatch = 1 << 12
	// maxSpares is how many batches each group keeps for reuse.
	maxSpares = 8
)

// A batchKey is what the readings of one batch have in common.
type batchKey struct {
	second  reading.Second
	group   city.StationID
	block   packed.Block
	lent    bool // the cells' home has said that the group has these slots in the readings' seconds
	delayed bool // they are of earlier seconds
}

func (k batchKey) hash() uint8 {
	return uint8((uint64(k.second) + uint64(k.group)<<8 + uint64(k.block)<<32) * 0x9e3779b97f4a7c15 >> 56)
}

// A batch is packed readings on their way to a group, and the request that each of them came in.
// Once it has been sent it never changes, so an ack for any copy of it will do.
type batch struct {
	batchKey
	id        uint64
	queue     *sendQueue
	contents  packed.Batch
	positions []int32 // of each reading in its request
	runs      []run

	old      bool           // it was begun too late for its readings to be saved
	neededBy reading.Second // it is sent before the seal of this
	stage    stage
	sentAt   time.Duration
	ackDue   time.Duration
	resent   bool // to the same leader
	deadline time.Duration
}

// newIDs returns a source of ids for batches. An ack needs the id, so only a station that was sent a batch may be able to tell it.
// And an ack for a batch of an earlier run may still be on its way, and must match none of this run's.
func newIDs(run, secret uint64) *rand.ChaCha8 {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], run)
	binary.LittleEndian.PutUint64(seed[8:], secret)
	return rand.NewChaCha8(seed)
}

// A run is the readings of a batch that are from one request: from start to the next run's start.
type run struct {
	request *request
	start   int
}

type stage uint8

const (
	filling stage = iota
	ready         // to be sent as soon as its second has begun and its group has a leader
	sent
	done
)

// add puts a reading in the batch for its key, or reports false if there is no room.
func (r *Router) add(now node.Now, key batchKey, second reading.Second, record packed.Record, req *request, position int32) bool {
	b := r.cache[key.hash()]
	if b == nil || b.batchKey != key {
		b = r.batchFor(now, key)
	}
	if b == nil || b.queue.held >= MaxHeldPerGroup || r.held >= maxHeld {
		r.Counts.NoRoom++
		return false
	}
	if len(b.runs) == 0 || b.runs[len(b.runs)-1].request != req {
		b.runs = append(b.runs, run{req, len(b.positions)})
	}
	b.contents = b.contents.AppendOf(second, record)
	b.positions = append(b.positions, position)
	req.pending++
	b.queue.held++
	if b.queue.added++; b.queue.added == burstShare {
		r.crowded = append(r.crowded, b.queue)
	}
	r.held++
	if b.old {
		r.heldOld++
	} else if b.delayed {
		r.heldDelayed++
		r.noteAge(now, b, second)
	}
	if len(b.positions) == fullBatch {
		r.close(b)
		r.wake = now.Mono
	}
	return true
}

// batchFor returns the batch that is being filled for a key, or nil if there is no room for one.
func (r *Router) batchFor(now node.Now, key batchKey) *batch {
	b := r.filling[key]
	if b == nil {
		q := r.queueFor(key.group)
		untilBegun := time.Duration(max(0, key.second.Millis()-r.Schedule.Clock(now))) * time.Millisecond
		if len(r.batches) >= maxBatches || len(q.batches) >= maxBatchesPerGroup ||
			untilBegun > 0 && q.held > MaxHeldPerGroup/2 {
			return nil
		}
		b = q.spare()
		*b = batch{
			batchKey: key, id: r.ids.Uint64(), queue: q, old: key.second < r.oldBefore(now), deadline: now.Mono + untilBegun + limits.RoutingTimeout,
			contents: packed.NewBatch(b.contents, key.second, key.block), positions: b.positions[:0], runs: b.runs[:0],
		}
		if b.neededBy = key.second; key.delayed {
			b.contents, b.neededBy = packed.NewDelayedBatch(b.contents, key.second, key.block), key.second+2
			q.suppliesUntil, r.lastDelayed = now.Mono+recentSpan, key.second
		}
		r.batches[b.id] = b
		r.filling[key] = b
		q.batches = append(q.batches, b)
		q.usedAt = now.Mono
		r.Schedule.CloseAgain(now, key.second+r.View.City.Schedule.Last().Delay)
	}
	r.cache[key.hash()] = b
	return b
}

func (r *Router) setStage(b *batch, to stage) {
	if b.stage == sent {
		r.awaited--
	}
	if b.stage = to; to == sent {
		r.awaited++
	}
}

// close stops a batch from taking more readings.
func (r *Router) close(b *batch) {
	if b.stage == filling {
		b.stage = ready
		delete(r.filling, b.batchKey)
		r.cache[b.hash()] = nil
	}
}

// finish ends a batch with the statuses of an ack, or with the same for all if that is nil.
// Readings that went to the wrong group are put in another batch.
func (r *Router) finish(now node.Now, b *batch, all reading.Status, ack *wire.Ack) {
	var statuses []reading.Status
	if ack != nil {
		statuses = ack.Statuses
	}
	r.close(b)
	r.setStage(b, done)
	delete(r.batches, b.id)
	b.queue.held -= len(b.positions)
	r.held -= len(b.positions)
	if b.old {
		r.heldOld -= len(b.positions)
	} else if b.delayed {
		r.heldDelayed -= len(b.positions)
	}
	if statuses == nil && all == reading.Unknown {
		for i := range b.positions {
			r.keep(now, b.queue, keptReading{b.contents.SecondOf(i), b.block, b.contents.At(i)})
		}
	}

	for i, run := range b.runs {
		req := run.request
		req.countGracesAs(r.View.City.Schedule.Later())
		end := len(b.positions)
		if i+1 < len(b.runs) {
			end = b.runs[i+1].start
		}
		for j := run.start; j < end; j++ {
			switch position := b.positions[j]; {
			case statuses == nil:
				req.statuses[position] = all
			case statuses[j] == ownership.NotOwner, statuses[j] == ownership.BySecond:
				r.redirect(now, b, j, req, ack)
			default:
				if req.statuses[position] = statuses[j]; isMistimed(statuses[j]) && !req.own {
					record := b.contents.At(j)
					r.countRefused(now, record.Cell(&r.View.City.Grid, b.block), record.Vehicle, record.Attributes)
				}
			}
		}
		req.pending -= end - run.start
		r.answerIfDone(now, req)
	}
}

// redirect puts a batch's i'th reading in a batch for the group that is now thought to own it.
func (r *Router) redirect(now node.Now, b *batch, i int, req *request, ack *wire.Ack) {
	second, record := b.contents.SecondOf(i), b.contents.At(i)
	if now.Mono-req.offered > limits.RoutingTimeout && r.Schedule.Clock(now)-second.Millis() > limits.RoutingTimeout.Milliseconds() {
		req.statuses[b.positions[i]] = reading.Unknown
		r.keep(now, b.queue, keptReading{second, b.block, record})
		return
	}
	r.Counts.Redirected++
	key := batchKey{second: second, group: b.group, block: b.block, lent: b.lent}
	if ack.Statuses[i] == ownership.NotOwner {
		cell := record.Cell(&r.View.City.Grid, b.block)
		home := r.View.City.Home(cell)
		switch key = b.batchKey; {
		case ack.Delays == nil:
			key.group = r.routes.owner(cell, record.Vehicle, second)
		case b.group == home:
			key.group = r.pastRoutes.owner(r.View.City, cell, record.Vehicle, second)
		default:
			key.group = home
		}
		key.lent = key.group != home && b.group == home
	}
	if !r.add(now, key, second, record, req, b.positions[i]) {
		if req.statuses[b.positions[i]] = reading.Unknown; ack.Delays == nil {
			r.countShed(key.group, second, 1)
		}
	}
}

// reuse keeps a batch to which nothing refers any more. A group's batches are of about one size, so each has its own spares.
func (q *sendQueue) reuse(b *batch) {
	clear(b.runs)
	if len(q.spares) < maxSpares && cap(b.contents) < 8*len(b.contents)+4<<10 {
		q.spares = append(q.spares, b)
	}
}

func (q *sendQueue) spare() *batch {
	if len(q.spares) == 0 {
		return new(batch)
	}
	b := q.spares[len(q.spares)-1]
	q.spares = q.spares[:len(q.spares)-1]
	return b
}
