package alert

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
)

const (
	maxBatch      = 1000
	maxBatchBytes = 1 << 20     // each alert repeats its labels, and all rules may post at once
	batchEvery    = time.Second // unless full batches wait; Slack takes no more
	maxQueued     = 500_000
	// A delivery is remembered for between one and two of these, in case this gateway comes to the same event later.
	rememberFor = 5 * time.Minute
)

// A Logbook is what the gateways share about a selector's notifications: which of them posts, and what has been posted lately.
// Like Receipts, it only prevents repeats.
type Logbook interface {
	// Turn reports whether this gateway is to post. It takes the turn if nobody has it, or if told to.
	Turn(ctx context.Context, take bool) bool
	Confirm(ctx context.Context, batch []uint64)
	// Confirmed returns the batches that have been confirmed since the last call.
	Confirmed() [][]uint64
}

// A Batcher is the Notifier of a rule with a selector, which may raise thousands of alerts at once.
type Batcher struct {
	courier
	logbook Logbook // nil if every gateway posts
	backlog *Backlog

	forgotAt time.Time
	busyAt   time.Time // when a full batch, or the oldest event, was last confirmed, so that more may be about to follow

	// The courier's lock guards these.
	delivered [2]map[uint64]bool // the newer first
	counted   int                // how many events the backlog has been told of
	thinAt    int                // so many must wait before episodes are shelved again
}

// NewBatcher returns a batcher for a rule's webhook. It delivers while Run runs.
func NewBatcher(r *Rule, allowed Allowlist, logbook Logbook, backlog *Backlog) *Batcher {
	b := &Batcher{backlog: backlog, delivered: [2]map[uint64]bool{{}}}
	b.init(r, allowed)
	if !r.Repeats() {
		b.logbook = logbook
	}
	return b
}

// Send queues events without blocking. When too many wait at the gateway, the oldest episodes are shelved.
func (b *Batcher) Send(events []Event) {
	if b.webhook.url == "" || len(events) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range events {
		b.waiting = append(b.waiting, b.enqueue(e))
	}
	const fairShare = 100 // A rule with less than this part of the backlog does not pay for another's webhook.
	if limit := b.backlog.limit(); b.recount() > limit && len(b.waiting) > max(b.thinAt, limit/fairShare) {
		b.shelve(len(b.waiting)/8 + 1)
		b.thinAt = math.MaxInt
		b.recount()
	}
}

func (b *Batcher) enqueue(e Event) *queued {
	return &queued{Event: e, key: e.key(), ticket: b.issue(&e, e.keyAs(true), e.endMS != 0)}
}

// Assume queues those of another gateway's ended episodes that this one has not had. It takes none while it is short of room for its own.
func (b *Batcher) Assume(owed []Event) {
	if len(owed) == 0 || b.backlog.Crowded() {
		return
	}
	b.mu.Lock()
	waits := make(map[uint64]bool, len(b.waiting))
	for _, e := range b.waiting {
		waits[e.episodeKey] = true
	}
	owed = slices.DeleteFunc(owed, func(e Event) bool { return waits[e.keyAs(true)] || b.hasReceipt(e.keyAs(true)) })
	b.mu.Unlock()
	b.Send(owed)
}

// recount brings the backlog up to date, and returns its size.
func (b *Batcher) recount() int {
	more := len(b.waiting) - b.counted
	b.counted, b.thinAt = len(b.waiting), min(b.thinAt, len(b.waiting)*9/8)
	return int(b.backlog.events.Add(int64(more)))
}

// Waiting returns how many events wait in memory, and the error of the last try.
func (b *Batcher) Waiting() (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting), b.failure
}

// Debts returns what waits for each query of a shard.
func (b *Batcher) Debts(shard int) map[string]Debt {
	b.mu.Lock()
	defer b.mu.Unlock()
	debts := map[string]Debt{}
	for _, e := range b.waiting {
		if !e.done && shardIndex(e.Query) == shard {
			debts[e.Query] = debts[e.Query].with(&e.transition)
		}
	}
	return debts
}

// Close forgets what waits.
func (b *Batcher) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting, b.page = nil, nil
	b.recount()
}

// Run delivers until ctx ends.
func (b *Batcher) Run(ctx context.Context) {
	for pause := batchEvery; b.webhook.url != ""; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		full, err := b.deliver(ctx)
		if errors.Is(err, errPutOff) {
			pause = firstRetry
			continue
		}
		b.mu.Lock()
		b.failure = err
		b.mu.Unlock()
		switch {
		case err != nil:
			pause = min(max(2*pause, firstRetry), longestRetry)
		case full && b.webhook.format != api.SlackFormat:
			pause = 0
		default:
			pause = batchEvery
		}
	}
}

// deliver posts one batch, unless that is left to another gateway.
func (b *Batcher) deliver(ctx context.Context) (full bool, _ error) {
	b.readLogbook()
	batch := b.nextBatch()
	for len(batch) == 0 && !b.Shelf.Empty() {
		if err := b.turnPage(b.enqueue); err != nil {
			return false, err
		}
		batch = b.nextBatch()
	}
	held := b.holdBackLate(ticketsOf(batch))
	leftOut := len(held) > 0 && b.allDone(batch) // One that still waits has only so many tries.
	batch = slices.DeleteFunc(batch, func(e *queued) bool { return held[&e.ticket] })
	if len(batch) > 0 && b.logbook != nil && !b.logbook.Turn(ctx, min(time.Since(batch[0].at), time.Since(b.busyAt)) > takeOverAfter) {
		batch = b.outOfTurn(batch)
	}
	if len(batch) == 0 {
		return leftOut, nil
	}
	notifications := b.compose(batch)
	full, batch = len(notifications) < len(batch) || len(batch) == maxBatch || !b.Shelf.Empty(), batch[:len(notifications)]
	if err := b.carry(ctx, ticketsOf(batch), notifications, func() bool { return b.overtaken(batch) }); err != nil {
		return false, err
	}
	keys := make([]uint64, len(batch))
	b.mu.Lock()
	for i, e := range batch {
		if b.finish(&e.ticket); b.logbook != nil {
			keys[i], b.delivered[0][e.key] = e.key, true
		}
	}
	b.mu.Unlock()
	if b.logbook != nil {
		b.logbook.Confirm(ctx, keys)
	}
	return full, nil
}

func (b *Batcher) allDone(batch []*queued) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !slices.ContainsFunc(batch, func(e *queued) bool { return !e.done })
}

func ticketsOf(batch []*queued) []*ticket {
	tickets := make([]*ticket, len(batch))
	for i, e := range batch {
		tickets[i] = &e.ticket
	}
	return tickets
}

// outOfTurn keeps the resolutions that no other gateway will post for this one.
func (b *Batcher) outOfTurn(batch []*queued) []*queued {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(batch, func(e *queued) bool { return !b.mustResolve(&e.ticket) })
}

// compose returns the notifications of as many of the first events as fit in a post.
func (b *Batcher) compose(batch []*queued) (notifications []*Notification) {
	for size := 0; len(batch) > 0 && size < maxBatchBytes; batch = batch[1:] {
		n := b.rule.notificationOf(&batch[0].Event)
		if notifications = append(notifications, n); b.webhook.format != api.SlackFormat { // which gets no labels
			text, _ := json.Marshal(n)
			size += len(text)
		}
	}
	return notifications
}

func (b *Batcher) readLogbook() {
	if b.logbook == nil {
		return
	}
	confirmed := b.logbook.Confirmed()
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.forgotAt) > rememberFor {
		b.delivered, b.forgotAt = [2]map[uint64]bool{{}, b.delivered[0]}, time.Now()
	}
	for _, batch := range confirmed {
		for _, key := range batch {
			b.delivered[0][key] = true
		}
		if len(batch) == maxBatch {
			b.busyAt = time.Now()
		}
	}
}

func (b *Batcher) hasReceipt(key uint64) bool { return b.delivered[0][key] || b.delivered[1][key] }

// isDelivered reports whether some gateway has posted an event. An alert counts as delivered once its resolution is.
func (b *Batcher) isDelivered(e *queued) bool {
	return (b.hasReceipt(e.key) || b.hasReceipt(e.episodeKey)) && !b.mustResolve(&e.ticket)
}

func (b *Batcher) overtaken(batch []*queued) bool {
	b.readLogbook()
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(batch, b.isDelivered)
}

// nextBatch returns the first events that are not delivered. It has one at most of each query, since a receiver need not keep the order within a list.
func (b *Batcher) nextBatch() (batch []*queued) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) > 0 && b.delivered[0][b.waiting[0].key] || slices.ContainsFunc(b.page, b.isDelivered) {
		b.busyAt = time.Now()
	}
	for _, e := range slices.Concat(b.page, b.waiting) {
		if b.isDelivered(e) {
			b.finish(&e.ticket)
		}
	}
	b.dropDone()
	b.recount()
	taken, turn := map[string]bool{}, b.inTurn()
	for i := 0; i < len(turn) && len(batch) < maxBatch; i++ {
		if e := turn[i]; !taken[e.Query] {
			taken[e.Query], e.tried, batch = true, true, append(batch, e)
		}
	}
	return batch
}
