package httpapi

import (
	"context"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// maxRead is how many events are copied out at a time. The logic is held for some
// tens of microseconds, and their JSON, which is made outside it, is one write of about 90 kB.
const maxRead = 256

// A feed is a subscriber as a goroutine outside the logic uses it.
type feed struct {
	backend    *backend
	subscriber *gateway.Subscriber
	wake       chan struct{}
	events     []gateway.Event

	mark  gateway.Offset // from before the events last read
	ended bool

	release func() // what it holds of a token's limits, if anything
}

func (b *backend) follow(wants gateway.Subscription) (*feed, error) {
	f := &feed{backend: b, wake: make(chan struct{}, 1), events: make([]gateway.Event, maxRead)}
	if n := len(wants.Queries); n > 0 {
		f.events = make([]gateway.Event, min(16*n, maxRead))
	}
	wants.Wake = func() {
		select {
		case f.wake <- struct{}{}:
		default:
		}
	}
	return f, b.do(func(now node.Now) (err error) {
		if err = b.Ready(now); err != nil && wants.Live {
			return err
		}
		if f.subscriber, err = b.Subscribe(now, wants); err == nil {
			f.mark, f.ended = f.subscriber.Offset(now), f.subscriber.Ended()
		}
		return err
	})
}

// followFor is follow within the limits of the caller's token.
func (b *backend) followFor(ctx context.Context, wants gateway.Subscription) (*feed, error) {
	pass, followed := access.PrincipalOf(ctx), len(wants.Queries)
	if followed == 0 {
		followed, _ = inspect(b, func(node.Now) int { return len(b.View().Queries) })
	}
	followed = max(followed, len(wants.AfterOf)) // whose ids take memory even if they are no queries'
	if err := pass.Acquire(access.Subscribers, 1); err != nil {
		return nil, err
	}
	if err := pass.Acquire(access.Followed, followed); err != nil {
		pass.Release(access.Subscribers, 1)
		return nil, err
	}
	release := func() {
		pass.Release(access.Subscribers, 1)
		pass.Release(access.Followed, followed)
	}
	f, err := b.follow(wants)
	if f.release = release; err != nil {
		release()
	}
	return f, err
}

// read returns events that are valid until the next call. Unless they fill the feed, there are no more until it wakes.
func (f *feed) read() (events []gateway.Event, err error) {
	err = f.backend.do(func(now node.Now) error {
		f.mark = f.subscriber.Offset(now)
		events = f.events[:f.subscriber.Read(f.events)]
		f.ended = f.subscriber.Ended()
		return nil
	})
	return events, err
}

func (f *feed) full(events []gateway.Event) bool { return len(events) == len(f.events) }

func (f *feed) close() {
	f.backend.host.Do(func(node.Now) { f.subscriber.Close() })
	if f.release != nil {
		f.release()
	}
}

// answerOf is an event in the client's types, for uses that are not in a hurry.
func answerOf(e *gateway.Event) api.Answer {
	q, from := e.Query, &e.Answer
	a := api.Answer{
		Query: q.ID, Status: e.Status(), StartMS: e.Start().Millis(), EndMS: from.End.Millis(),
		Area: api.Area{Digest: q.Digest, BBox: q.BBox}, Generation: q.Key, Epsilon: q.Epsilon, Observed: from.Observed,
	}
	switch {
	case e.Gap != "":
		a.FirstEndMS, a.Reason = e.GapFrom.Millis(), string(e.Gap)
	case from.Status == answer.Incomplete:
		a.Covered, a.Missing = from.Covered, ints(from.Missing)
	case from.Status == answer.OK:
		a.Count, a.Error = from.Count, from.Error
		for i, v := range from.Values {
			a.Values = append(a.Values, api.Value{Quantile: q.Quantiles[i], SpeedMPS: v.Speed.MPS(), LowMPS: v.Low.MPS(), HighMPS: v.High.MPS()})
		}
	}
	return a
}

func ints[T ~int32](ids []T) []int {
	list := make([]int, len(ids))
	for i, id := range ids {
		list[i] = int(id)
	}
	return list
}
