package alert

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

const (
	// RepeatEvery is how often a firing alert is sent again. Alertmanager forgets one that it has not heard of for five minutes.
	RepeatEvery = time.Minute

	postTimeout  = 10 * time.Second
	firstRetry   = 500 * time.Millisecond
	longestRetry = 30 * time.Second
	maxWaiting   = 64

	// takeOverAfter is how long a gateway leaves a notification to the one that claimed it: time for one post and its receipt.
	takeOverAfter = postTimeout + 5*time.Second
)

// webhooks follows no redirect, which could lead anywhere.
var webhooks = &http.Client{Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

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
	webhook
	receipts Receipts // nil if every gateway posts
	wake     chan struct{}
	claimed  string // the newest notification that this gateway may post without waiting

	mu      sync.Mutex
	waiting []*Notification
	failure error
}

// NewNotifier returns a notifier for a rule's webhook. It delivers while Run runs.
func NewNotifier(r api.Rule, allowed Allowlist, receipts Receipts) *Notifier {
	c := &Notifier{webhook: webhook{r.Webhook, FormatOf(r), allowed}, wake: make(chan struct{}, 1)}
	if c.format != api.AlertmanagerFormat { // which drops repeats itself, and needs them
		c.receipts = receipts
	}
	return c
}

// Send queues notifications without blocking. One that still waits is brought up to date, and when too many wait the oldest episodes are dropped whole.
func (c *Notifier) Send(notifications []Notification) {
	if c.url == "" || len(notifications) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range notifications {
		c.waiting = append(slices.DeleteFunc(c.waiting, func(old *Notification) bool { return old.ID == n.ID && old.Status == n.Status }), &n)
	}
	first := c.waiting[0]
	c.waiting = dropUnheard(c.waiting, (len(c.waiting)-maxWaiting+1)/2, func(n *Notification) (string, bool, bool) {
		return n.ID, n.Status == "resolved", n == first
	})
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Debt returns what waits.
func (c *Notifier) Debt() (d Debt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.waiting {
		d = d.with(n.origin)
	}
	return d
}

// Idle reports whether no notification waits.
func (c *Notifier) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) == 0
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
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		for pause := firstRetry; c.deliver(ctx) != nil; pause = min(2*pause, longestRetry) {
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return
			}
		}
	}
}

// deliver posts what waits, one notification at a time: a receiver need not keep the order within a list.
func (c *Notifier) deliver(ctx context.Context) error {
	for {
		c.mu.Lock()
		if len(c.waiting) == 0 {
			c.mu.Unlock()
			return nil
		}
		n := c.waiting[0]
		c.mu.Unlock()

		err := c.postOnce(ctx, n)

		c.mu.Lock()
		if c.failure = err; err == nil {
			c.waiting = slices.DeleteFunc(c.waiting, func(other *Notification) bool { return other == n })
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// postOnce posts a notification unless another gateway does.
func (c *Notifier) postOnce(ctx context.Context, n *Notification) error {
	if c.receipts == nil {
		return c.post(ctx, n)
	}
	key := n.ID + " " + n.Status
	if c.claimed != key && !c.receipts.Delivered(key) && !c.receipts.Claim(ctx, key) {
		for began := time.Now(); time.Since(began) < takeOverAfter && !c.receipts.Delivered(key) && ctx.Err() == nil; {
			time.Sleep(200 * time.Millisecond)
		}
	}
	if c.claimed = key; c.receipts.Delivered(key) {
		return nil
	}
	err := c.post(ctx, n)
	if err == nil {
		c.receipts.Confirm(ctx, key)
	}
	return err
}

type webhook struct {
	url, format string
	allowed     Allowlist
}

func (c *webhook) post(ctx context.Context, notifications ...*Notification) error {
	// The rule was checked when it was made, but perhaps by another gateway, or under an older list.
	if err := c.allowed.Check(c.url); err != nil {
		return err
	}
	body, err := encode(c.format, notifications)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := webhooks.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode >= 300 {
		return fmt.Errorf("the webhook answered %s", response.Status)
	}
	return nil
}
