package client

import (
	"context"
	"errors"
	"time"
)

// WatchOptions choose the answers of a Subscription.
type WatchOptions struct {
	Queries []string // none means all of them, later ones too
	AfterMS int64    // start with the windows that end after this time; 0 starts with the next to be answered

	// Silence is how long a gateway may say nothing before the next is tried. The default is 200 ms.
	Silence time.Duration
	// Moved, if set, is told each time that the subscription has to leave a gateway, and why.
	Moved func(from string, why error)
}

// A Subscription yields every window of its queries once and in order, whichever gateways fail.
type Subscription struct{}

// Watch subscribes to answers, and returns once a gateway has accepted. The subscription lasts until ctx ends.
func (c *Client) Watch(ctx context.Context, o WatchOptions) (*Subscription, error) {
	return nil, errors.ErrUnsupported
}

// Next waits for the next answer, which the caller may keep. It returns io.EOF when all the queries named have been deleted.
func (s *Subscription) Next() (Answer, error) { return Answer{}, errors.ErrUnsupported }

// Close ends the subscription.
func (s *Subscription) Close() {}
