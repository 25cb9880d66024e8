package alert

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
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
	rule    *Rule
	webhook webhook
	logbook Logbook // nil if every gateway posts
	backlog *Backlog

	delivered [2]map[uint64]bool // the newer first
	forgotAt  time.Time
	busyAt    time.Time // when a full batch, or the oldest event, was last confirmed, so that more may be about to follow

	mu      sync.Mutex
	waiting []*queued
	counted int // how many events the backlog has been told of
	thinAt  int // so many must wait before episodes are dropped again
	failure error
}

type queued struct {
	Event
	key   uint64
	at    time.Time
	tried bool // the receiver may have it
	done  bool
}

// NewBatcher returns a batcher for a rule's webhook. It delivers while Run runs.
func NewBatcher(r *Rule, allowed Allowlist, logbook Logbook, backlog *Backlog) *Batcher {
	b := &Batcher{rule: r, webhook: webhook{r.Webhook, FormatOf(r.Rule), allowed}, backlog: backlog}
	if !r.Repeats() {
		b.logbook = logbook
	}
	return b
}

// Send queues events without blocking. When too many wait at the gateway, the oldest episodes are dropped whole.
func (b *Batcher) Send(events []Event) {
	if b.webhook.url == "" || len(events) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for _, e := range events {
		b.waiting = append(b.waiting, &queued{Event: e, key: e.key(), at: now})
	}
	const fairShare = 100 // A rule with less than this part of the backlog does not pay for another's webhook.
	if limit := b.backlog.limit(); b.recount() > limit && len(b.waiting) > max(b.thinAt, limit/fairShare) {
		b.thin()
	}
}

// recount brings the backlog up to date, and returns its size.
func (b *Batcher) recount() int {
	more := len(b.waiting) - b.counted
	b.counted, b.thinAt = len(b.waiting), min(b.thinAt, len(b.waiting)*9/8)
	return int(b.backlog.events.Add(int64(more)))
}

// thin drops up to a quarter of the events. Unless there are very many, it keeps the alerts that still fire, and the resolutions that the receiver awaits.
func (b *Batcher) thin() {
	b.waiting = dropUnheard(b.waiting, len(b.waiting)/8+1, func(e *queued) (episodeID, bool, bool) {
		return episodeID{e.Query, e.alert, e.episode.SinceMS}, e.endMS != 0, e.tried
	})
	b.waiting = slices.Delete(b.waiting, 0, max(0, len(b.waiting)-maxQueued))
	b.thinAt = maxQueued
	b.recount()
}

type episodeID struct {
	query, alert string
	sinceMS      int64
}

// Waiting returns how many events wait, and the error of the last try.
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
	b.waiting = nil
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
	if b.logbook != nil {
		b.readLogbook()
	}
	batch := b.nextBatch()
	if len(batch) == 0 || b.logbook != nil && !b.logbook.Turn(ctx, min(time.Since(batch[0].at), time.Since(b.busyAt)) > takeOverAfter) {
		return false, nil
	}
	notifications := b.compose(batch)
	full, batch = len(notifications) < len(batch) || len(batch) == maxBatch, batch[:len(notifications)]
	if err := b.webhook.post(ctx, notifications...); err != nil {
		return false, err
	}
	keys := make([]uint64, len(batch))
	b.mu.Lock()
	for i, e := range batch {
		e.done, keys[i] = true, e.key
	}
	b.mu.Unlock()
	if b.logbook != nil {
		b.logbook.Confirm(ctx, keys)
	}
	return full, nil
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
	if time.Since(b.forgotAt) > rememberFor {
		b.delivered, b.forgotAt = [2]map[uint64]bool{{}, b.delivered[0]}, time.Now()
	}
	for _, batch := range b.logbook.Confirmed() {
		for _, key := range batch {
			b.delivered[0][key] = true
		}
		if len(batch) == maxBatch {
			b.busyAt = time.Now()
		}
	}
}

// nextBatch returns the first events that are not delivered. It has one at most of each query, since a receiver need not keep the order within a list.
func (b *Batcher) nextBatch() (batch []*queued) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) > 0 && b.delivered[0][b.waiting[0].key] {
		b.busyAt = time.Now()
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(e *queued) bool { return e.done || b.delivered[0][e.key] || b.delivered[1][e.key] })
	b.recount()
	taken := map[string]bool{}
	for i := 0; i < len(b.waiting) && len(batch) < maxBatch; i++ {
		if e := b.waiting[i]; !taken[e.Query] {
			taken[e.Query], e.tried, batch = true, true, append(batch, e)
		}
	}
	return batch
}
