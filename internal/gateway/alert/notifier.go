package alert

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// RepeatEvery is how often a firing alert is sent again. Alertmanager forgets one that it has not heard of for five minutes.
	RepeatEvery = time.Minute

	firstRetry   = 500 * time.Millisecond
	longestRetry = 30 * time.Second
	maxWaiting   = 64

	// takeOverAfter is how long a gateway leaves a notification to the one that claimed it: time for one post and its receipt.
	takeOverAfter = postTimeout + 5*time.Second
)

// Receipts is what the gateways share about one rule's notifications, so that only one of them posts each.
// It only prevents repeats: when it fails, every gateway posts.
type Receipts interface {
	// Claim reports false if the notification is another gateway's to post, or has been posted.
	Claim(ctx context.Context, notification string) bool
	Confirm(ctx context.Context, notification string)
	Delivered(notification string) bool
}

// A Notifier delivers one rule's notifications in order, and retries until the webhook accepts them.
type Notifier struct {
	courier
	receipts Receipts // nil if every gateway posts
	wake     chan struct{}
	claimed  string // the newest notification that this gateway may post without waiting

	ended []uint64 // the keys of the episodes whose resolutions were queued last
}

// NewNotifier returns a notifier for a rule's webhook. It delivers while Run runs.
func NewNotifier(r *Rule, allowed Allowlist, receipts Receipts) *Notifier {
	c := &Notifier{wake: make(chan struct{}, 1)}
	c.init(r, allowed)
	if !c.goesByLabels() { // Such a receiver drops repeats itself, and needs them.
		c.receipts = receipts
	}
	return c
}

// Send queues notifications without blocking. One that still waits is brought up to date, and when too many wait the oldest episodes are shelved.
func (c *Notifier) Send(notifications []Notification) {
	if c.url == "" || len(notifications) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropDone()
	for _, n := range notifications {
		e := c.enqueue(&n)
		if e.resolves {
			c.ended = append(c.ended[max(0, len(c.ended)+1-2*maxWaiting):], e.episodeKey)
		}
		c.waiting = append(slices.DeleteFunc(c.waiting, func(old *queued) bool { return old.composed.ID == n.ID && old.resolves == e.resolves }), e)
	}
	if len(c.waiting) > maxWaiting {
		c.shelve((len(c.waiting) - maxWaiting/2) / 2)
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *Notifier) enqueue(n *Notification) *queued {
	e := &queued{Event: Event{Query: c.rule.Query}, composed: n}
	if n.origin != nil {
		e.transition = *n.origin
	}
	e.ticket = c.issue(&e.Event, xxhash.Sum64String(n.ID), n.Status == resolved)
	return e
}

// Assume queues those of another gateway's ended episodes that this one has not had.
func (c *Notifier) Assume(owed []Notification) {
	c.mu.Lock()
	owed = slices.DeleteFunc(owed, func(n Notification) bool {
		key := xxhash.Sum64String(n.ID)
		return slices.Contains(c.ended, key) || slices.ContainsFunc(c.waiting, func(e *queued) bool { return e.resolves && e.episodeKey == key })
	})
	c.mu.Unlock()
	c.Send(owed)
}

// Debt returns what waits in the queue.
func (c *Notifier) Debt() (d Debt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropDone()
	for _, e := range c.waiting {
		d = d.with(&e.transition)
	}
	return d
}

// Failure returns the error of the last try.
func (c *Notifier) Failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

// Run delivers until ctx ends.
func (c *Notifier) Run(ctx context.Context) {
	for {
		for pause := firstRetry; ; pause = min(2*pause, longestRetry) {
			if err := c.deliver(ctx); err == nil {
				break
			} else if errors.Is(err, errPutOff) {
				pause = firstRetry
			}
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return
			}
		}
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
	}
}

// deliver posts what waits, one notification at a time: a receiver need not keep the order within a list.
func (c *Notifier) deliver(ctx context.Context) error {
	for e := c.next(); e != nil || !c.Shelf.Empty(); e = c.next() {
		if e == nil {
			if err := c.turnPage(func(e Event) *queued { return c.enqueue(c.rule.notificationOf(&e)) }); err != nil {
				return err
			}
			continue
		}
		if tickets := []*ticket{&e.ticket}; c.holdBackLate(tickets)[&e.ticket] {
			if c.anyDone(tickets) {
				continue
			}
			return errPutOff
		}
		err := c.postOnce(ctx, e.composed, &e.ticket)
		if errors.Is(err, errPutOff) {
			return err
		}
		c.mu.Lock()
		if c.failure = err; err == nil {
			c.finish(&e.ticket)
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// next returns the first notification that is in turn, or nil.
func (c *Notifier) next() *queued {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropDone()
	turn := c.inTurn()
	if len(turn) == 0 {
		c.failure = nil
		return nil
	}
	turn[0].tried = true
	return turn[0]
}

// postOnce posts a notification unless another gateway does. An alert counts as delivered once its resolution is.
func (c *Notifier) postOnce(ctx context.Context, n *Notification, t *ticket) error {
	c.mu.Lock()
	shared := c.receipts != nil && !c.mustResolve(t)
	c.mu.Unlock()
	key := n.ID + " " + n.Status
	delivered := func() bool { return shared && (c.receipts.Delivered(key) || c.receipts.Delivered(n.ID+" "+resolved)) }
	if shared && c.claimed != key && !delivered() && !c.receipts.Claim(ctx, key) {
		for began := time.Now(); time.Since(began) < takeOverAfter && !delivered() && ctx.Err() == nil; {
			time.Sleep(200 * time.Millisecond)
		}
	}
	if c.claimed = key; delivered() {
		return nil
	}
	err := c.carry(ctx, []*ticket{t}, []*Notification{n}, delivered)
	if err == nil && c.receipts != nil {
		c.receipts.Confirm(ctx, key)
	}
	return err
}
