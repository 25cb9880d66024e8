package httpapi

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// maxRead is how many events are copied out at a time. The node's lock is then held for some tens of microseconds, and their JSON,
// which is made without the lock, is one write of about 90 kB.
const maxRead = 256

// A feed wraps a gateway.Subscriber for use by a goroutine that does not hold the node's lock.
type feed struct {
	backend    *backend
	subscriber *gateway.Subscriber
	wake       chan struct{}
	events     []gateway.Event
	filled     []gateway.Event // by the last read
	fillFunc   func(node.Now)  // made once, so that thousands of streams leave no garbage
	handoff    handoff
	prefilled  bool
	rows       gateway.Expander
	more       bool // there is more to read at once

	offset gateway.Offset // the position before the events that were last read, and before the events that wait in rows
	ended  bool
	stuck  atomic.Bool // it holds a query back, and has failed to catch up

	pacer *pacer // nil unless its stream pauses

	release func() // gives back what it counts against a token's limits; may be nil
}

// A feed holds about this much for each event of a read, with its text, and for each query that it follows.
const eventBytes, followedBytes = 1536, 100

func eventsPerRead(sub gateway.Subscription) int {
	if n := len(sub.Queries); n > 0 {
		return min(16*n, maxRead)
	}
	return maxRead
}

func (b *backend) subscribe(sub gateway.Subscription) (*feed, error) {
	f := &feed{backend: b, wake: make(chan struct{}, 1), events: make([]gateway.Event, eventsPerRead(sub))}
	f.fillFunc = f.fill
	sub.Wake = f.onWake
	return f, b.do(func(now node.Now) (err error) {
		if err = b.Ready(now); err != nil && sub.Live {
			return err
		}
		if f.subscriber, err = b.Subscribe(now, sub); err == nil {
			f.offset = f.subscriber.Offset(now)
			f.ended = f.subscriber.Ended()
		}
		return err
	})
}

// subscribeWithinLimits is subscribe within the limits of the caller's token, and the memory that all tokens share.
func (b *backend) subscribeWithinLimits(ctx context.Context, sub gateway.Subscription) (*feed, error) {
	principal := access.PrincipalOf(ctx)
	followed := len(sub.Queries)
	if sub.Selector != nil {
		now, _ := b.catalogue() // a gateway that is stopping has none
		queries, _ := now.matching("", gateway.Choice{Selector: sub.Selector})
		followed = len(queries)
	} else if followed == 0 {
		followed, _ = inspect(b, func(node.Now) int { return len(b.View().Queries) })
	}
	followed = max(followed, len(sub.AfterOf)) // these ids take memory even if no such queries exist
	if err := principal.Acquire(access.Subscribers, 1); err != nil {
		return nil, err
	}
	if err := principal.Acquire(access.Followed, followed); err != nil {
		principal.Release(access.Subscribers, 1)
		return nil, err
	}
	release := func() {
		principal.Release(access.Subscribers, 1)
		principal.Release(access.Followed, followed)
	}
	if err := reserveStream(ctx, eventBytes*eventsPerRead(sub)+followedBytes*followed); err != nil {
		release()
		return nil, err
	}
	f, err := b.subscribe(sub)
	f.release = release
	if err != nil {
		release()
	}
	return f, err
}

// choose narrows a feed of some queries, or of all, to a choice of segments.
func (f *feed) choose(ctx context.Context, queries []string, choice gateway.Choice) {
	f.rows.Choice = choice
	if len(choice.IDs) == 0 || len(queries) == 1 {
		return
	}
	_, _ = f.backend.mapsOf(ctx, queries) // A map that does not load only costs some needless gaps.
	networks, _ := inspect(f.backend, func(node.Now) []*gateway.Network { return f.backend.Networks() })
	for _, n := range networks {
		for _, m := range []*gateway.Map{n.Map, n.NextMap} {
			if m != nil && (len(queries) == 0 || slices.Contains(queries, n.Query.ID)) {
				f.rows.Learn(n.Query.Network, m)
			}
		}
	}
}

// confirm lets the subscriber have the generations that are held back, once the leader has shown that they are the present ones.
func (f *feed) confirm(ctx context.Context) {
	for f.backend.catchUp(ctx) != nil {
		f.backend.host.Do(func(node.Now) { f.stuck.Store(f.subscriber.HoldsBack()) })
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
	f.stuck.Store(false)
	f.backend.host.Do(func(node.Now) { f.subscriber.Confirm() })
}

// read returns events that are valid until the next call. Unless f.more is then set, there are no more until it wakes.
func (f *feed) read() ([]gateway.Event, error) {
	if !f.prefilled {
		f.filled = nil
		f.backend.host.Do(f.fillFunc)
	}
	f.prefilled = false
	if f.filled == nil {
		return nil, errStopping
	}
	gateway.Prefetch(f.filled)
	events := f.events[:f.rows.Expand(f.events, len(f.filled))]
	if f.rows.Waiting() > 0 {
		f.more = true
		f.events = append(f.events, make([]gateway.Event, maxRead-len(f.events))...)
	}
	return events, nil
}

// mostWaiting tables of a subscriber that is behind are held for it. Further ones stay in their rings, which may drop them.
const mostWaiting = 4

func (f *feed) fill(now node.Now) {
	switch waiting := f.rows.Waiting(); {
	case waiting >= mostWaiting:
		f.filled, f.more = f.events[:0], true
		return
	case waiting == 0:
		f.offset = f.subscriber.Offset(now)
	}
	f.filled = f.events[:f.subscriber.Read(f.events)]
	f.more = len(f.filled) == len(f.events)
	if f.pacer != nil {
		f.pacer.observe(time.Now(), len(f.filled) > 0, f.subscriber.UntilDue(now))
	}
	f.ended = f.subscriber.Ended()
}

func (f *feed) close() {
	f.backend.host.Do(func(node.Now) { f.subscriber.Close() })
	if f.release != nil {
		f.release()
	}
}

// answerOf converts an event to the public type. Streams use the faster Event.AppendJSON instead.
func answerOf(e *gateway.Event) api.Answer { return *new(gateway.Converter).Answer(e) }
