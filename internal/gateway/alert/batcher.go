package alert

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

const (
	maxBatch   = 1000
	batchEvery = time.Second // unless full batches wait; Slack takes no more
	maxQueued  = 500_000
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

	delivered [2]map[uint64]bool // the newer first
	forgotAt  time.Time
	busyAt    time.Time // when a full batch was last confirmed, so that more may be about to follow

	mu      sync.Mutex
	waiting []*queued
	failure error
}

type queued struct {
	Event
	key  uint64
	at   time.Time
	done bool
}

// NewBatcher returns a batcher for a rule's webhook. It delivers while Run runs.
func NewBatcher(r *Rule, allowed Allowlist, logbook Logbook) *Batcher {
	b := &Batcher{rule: r, webhook: webhook{r.Webhook, FormatOf(r.Rule), allowed}}
	if !b.Repeats() {
		b.logbook = logbook
	}
	return b
}

// Repeats reports whether the receiver needs each firing alert again, every RepeatEvery.
func (b *Batcher) Repeats() bool { return b.webhook.format == api.AlertmanagerFormat }

// Send queues events without blocking. When too many wait, the oldest are dropped.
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
	b.waiting = b.waiting[max(0, len(b.waiting)-maxQueued):]
}

// Waiting returns how many events wait, and the error of the last try.
func (b *Batcher) Waiting() (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting), b.failure
}

// Unsent returns the queries of which an event waits.
func (b *Batcher) Unsent() map[string]bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	ids := map[string]bool{}
	for _, e := range b.waiting {
		ids[e.Query] = true
	}
	return ids
}

// Run delivers until ctx ends.
func (b *Batcher) Run(ctx context.Context) {
	for pause := batchEvery; b.webhook.url != ""; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		posted, err := b.deliver(ctx)
		b.mu.Lock()
		b.failure = err
		b.mu.Unlock()
		switch {
		case err != nil:
			pause = min(max(2*pause, firstRetry), longestRetry)
		case posted == maxBatch && b.webhook.format != api.SlackFormat:
			pause = 0
		default:
			pause = batchEvery
		}
	}
}

// deliver posts one batch, unless that is left to another gateway.
func (b *Batcher) deliver(ctx context.Context) (posted int, _ error) {
	if b.logbook != nil {
		b.readLogbook()
	}
	batch := b.nextBatch()
	if len(batch) == 0 || b.logbook != nil && !b.logbook.Turn(ctx, min(time.Since(batch[0].at), time.Since(b.busyAt)) > takeOverAfter) {
		return 0, nil
	}
	notifications, keys := make([]*Notification, len(batch)), make([]uint64, len(batch))
	for i, e := range batch {
		notifications[i], keys[i] = b.rule.notificationOf(&e.Event), e.key
	}
	if err := b.webhook.post(ctx, notifications...); err != nil {
		return 0, err
	}
	for _, e := range batch {
		e.done = true
	}
	if b.logbook != nil {
		b.logbook.Confirm(ctx, keys)
	}
	return len(batch), nil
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
	b.waiting = slices.DeleteFunc(b.waiting, func(e *queued) bool { return e.done || b.delivered[0][e.key] || b.delivered[1][e.key] })
	taken := map[string]bool{}
	for i := 0; i < len(b.waiting) && len(batch) < maxBatch; i++ {
		if e := b.waiting[i]; !taken[e.Query] {
			taken[e.Query], batch = true, append(batch, e)
		}
	}
	return batch
}
