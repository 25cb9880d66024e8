// Package outbox hands a merger's answers to the gateways.
//
// Answers go out in numbered batches to every subscribed gateway. Nothing waits for a gateway: one that is slow or
// disconnected sees a jump in the numbers, and asks for a replay of what it missed.
package outbox

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// MostBytes is enough to keep five minutes of the answers of over 300,000 queries that refresh each second.
const MostBytes = 2 << 30

const (
	batchBytes     = 64 << 10  // small enough that gateways start on one while the next is on its way
	bulkBytes      = 400 << 10 // a gateway stores a large batch on several cores, which takes it less time for each answer
	replayBytes    = 1 << 20
	maxSubscribers = 1024
)

// An Outbox holds the batches of one run of a merger, that is, of one process.
type Outbox struct {
	// Wall, if set, reads the wall clock for traces. The time that a call is given does not show how long the call takes.
	Wall func() int64

	env         node.Env
	run         uint64
	newest      reading.Second // that any group has sealed
	announced   reading.Second // the newest that the gateways have been told of
	next        []byte         // answers for the next batch
	last        answer.Packed  // the last answer in next
	batches     []batch        // oldest first
	number      uint64         // of the newest batch
	size, limit int            // bytes
	sent        time.Duration
	subscribers []subscriber
	bulk        bool
	masks       masks
	trace       *trace.Trace // of the answers that are being added
}

// A batch is answers that were sent together, and are kept for replay.
type batch struct {
	made    time.Duration
	newest  reading.Second
	answers []byte

	masks masks
}

type masks struct {
	changes int
	seconds []view.SecondRange
}

type subscriber struct {
	gateway string
	until   time.Duration
}

// New returns the outbox of a run, whose number must differ from every earlier run's. It keeps at most limit bytes for replay.
func New(env node.Env, run uint64, limit int) *Outbox {
	return &Outbox{env: env, run: run, limit: limit}
}

// Sealed notes a second that some group has sealed.
func (o *Outbox) Sealed(s reading.Second) { o.newest = max(o.newest, s) }

// SetMaskChanges says how many changes of masks the answers obey from now on. The view must have those changes.
func (o *Outbox) SetMaskChanges(now node.Now, changes int, v *view.View) {
	if changes != o.masks.changes {
		o.Flush(now)
		o.masks = masks{changes, v.Masked()}
	}
}

// Add copies encoded answers into the next batch, and shortens their headers.
func (o *Outbox) Add(now node.Now, answers []byte) {
	for p := (answer.Packed{}); len(answers) > 0; o.last.Query, o.last.End = p.Query, p.End {
		var err error
		if answers, err = p.Next(answers); err != nil {
			panic(err) // the merger has just encoded them
		}
		o.next = p.AppendAfter(o.next, &o.last)
	}
	if len(o.next) >= bulkBytes || len(o.next) >= batchBytes && !o.bulk {
		o.Flush(now)
	}
}

// Bulk has the answers that some work adds sent in large batches.
func (o *Outbox) Bulk(work func()) {
	o.bulk = true
	work()
	o.bulk = false
}

// Flush sends the answers that were added.
func (o *Outbox) Flush(now node.Now) {
	switch {
	case len(o.next) > 0:
		o.number++
		o.batches = append(o.batches, batch{now.Mono, o.newest, slices.Clone(o.next), o.masks})
		o.size += len(o.next)
		o.next, o.last = o.next[:0], answer.Packed{}
		o.broadcast(now, o.withTrace(now, o.batch(o.number)))
	case now.Mono-o.sent >= limits.AnswerKeepAlive || o.newest > o.announced: // gateways tell the time by when they hear of seals
		o.broadcast(now, o.position())
	}
	for len(o.batches) > 0 && (now.Mono-o.batches[0].made > limits.MergerRetention || o.size > o.limit) {
		o.size -= len(o.batches[0].answers)
		o.batches[0] = batch{}
		o.batches = o.batches[1:]
	}
}

// BeginTrace gives a trace to the answers that are added until EndTrace.
func (o *Outbox) BeginTrace(now node.Now, t *trace.Trace) {
	o.Flush(now)
	o.trace = t
}

// EndTrace sends those answers.
func (o *Outbox) EndTrace(now node.Now) {
	o.Flush(now)
	o.trace = nil
}

func (o *Outbox) withTrace(now node.Now, a wire.Answers) wire.Answers {
	if o.trace != nil {
		a.Trace = new(*o.trace)
		a.Trace.Sent = now.Wall
		if o.Wall != nil {
			a.Trace.Sent = o.Wall()
		}
	}
	return a
}

func (o *Outbox) broadcast(now node.Now, a wire.Answers) {
	o.sent, o.announced = now.Mono, o.newest
	o.subscribers = slices.DeleteFunc(o.subscribers, func(s subscriber) bool { return s.until < now.Mono })
	for _, s := range o.subscribers {
		o.env.Send(s.gateway, &a)
	}
}

// Announce sends every gateway a message that is not kept for replay.
func (o *Outbox) Announce(m wire.Message) {
	for _, s := range o.subscribers {
		o.env.Send(s.gateway, m)
	}
}

// Subscribe starts or renews a gateway's subscription, which expires unless it is renewed.
func (o *Outbox) Subscribe(now node.Now, gateway string) {
	o.subscribers = slices.DeleteFunc(o.subscribers, func(s subscriber) bool { return s.gateway == gateway })
	if len(o.subscribers) < maxSubscribers {
		o.subscribers = append(o.subscribers, subscriber{gateway, now.Mono + limits.AnswerLease})
		position := o.position()
		o.env.Send(gateway, &position)
	}
}

// Replay sends a gateway the newest of the batches that it asks for. If it asks for another run's batches, the reply is empty.
func (o *Outbox) Replay(gateway string, r *wire.ReplayRequest) {
	var reply wire.ReplayReply
	if r.Run == o.run {
		size := 0
		for n := min(r.To, o.number); n >= max(r.From, o.oldest()) && size < replayBytes; n-- {
			b := o.batch(n)
			reply.Batches = append(reply.Batches, b)
			size += len(b.Answers)
		}
		slices.Reverse(reply.Batches)
	}
	o.env.Send(gateway, &reply)
}

// Size is the number of bytes kept.
func (o *Outbox) Size() int { return o.size }

func (o *Outbox) oldest() uint64 { return o.number + 1 - uint64(len(o.batches)) }

// position returns a batch without answers, which tells a gateway the oldest and newest batch numbers.
func (o *Outbox) position() wire.Answers {
	return wire.Answers{Run: o.run, Number: o.number, Oldest: o.oldest(), Newest: o.newest, MaskChanges: o.masks.changes, Masked: o.masks.seconds}
}

func (o *Outbox) batch(number uint64) wire.Answers {
	b := o.batches[number-o.oldest()]
	return wire.Answers{Run: o.run, Number: number, Oldest: o.oldest(), Newest: b.newest, Answers: b.answers, MaskChanges: b.masks.changes, Masked: b.masks.seconds}
}
