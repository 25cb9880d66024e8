package gtfs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	times "github.com/gridline/gridline/internal/model/schedule"
)

const (
	// sendTimeout is how long a poll's readings stay with Send. It is far longer than a station takes to answer for a group that is down.
	sendTimeout = 20 * time.Second
	// recountEvery is how often Resend is asked which of its readings are still unsettled.
	recountEvery = time.Minute
	// maxUnacked bounds what is kept through an outage, beyond the readings that Send has. The oldest go first, being the likeliest to be late by now.
	maxUnacked = 1 << 18
)

// A SendFunc sends readings and returns their statuses, as a client.Sender does. It is called concurrently.
type SendFunc func(context.Context, []reading.Reading) ([]reading.Status, error)

// An outbox has the readings that are under way, and what became of the others since the last poll. It is safe for concurrent use.
type outbox struct {
	mu       sync.Mutex
	underWay []*delivery       // oldest first
	unacked  []reading.Reading // that a sender has handed back, and that go with the next delivery

	statuses   map[string]int
	lateness   times.Lateness
	err        error
	progressAt time.Time // when a reading was last settled, or there was none to settle
}

// A delivery is the sending of one poll's readings, which may outlast many polls.
type delivery struct {
	giveUp  context.CancelFunc
	tried   chan struct{} // is closed once Send has returned
	size    int
	backlog int   // how many of its readings Resend has
	err     error // of Send, once that has returned
}

// deliver sends readings in the background, until they are settled or ctx ends. If they are fresh, their age says which late_s the feed needs.
func (b *Bridge) deliver(ctx context.Context, readings []reading.Reading, fresh bool) *delivery {
	ctx, giveUp := context.WithCancel(ctx)
	d := &delivery{giveUp: giveUp, tried: make(chan struct{})}
	readings = b.begin(d, readings)
	try := func(send SendFunc, patience time.Duration, fresh bool) error {
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		a := attempt{readings: readings, sent: time.Now(), fresh: fresh}
		if len(readings) > 0 {
			a.statuses, a.err = send(limited, readings)
		}
		a.interrupted, a.givenUp = limited.Err() != nil, ctx.Err() != nil
		readings = b.record(d, a)
		return a.err
	}
	go func(send, resend SendFunc) {
		defer giveUp()
		d.err = try(send, sendTimeout, fresh)
		close(d.tried)
		for len(readings) > 0 {
			_ = try(resend, recountEvery, false) // the next poll reports it
		}
	}(b.Send, b.Resend)
	return d
}

// begin returns all of a new delivery's readings.
func (o *outbox) begin(d *delivery, readings []reading.Reading) []reading.Reading {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.underWay) == 0 {
		o.progressAt = time.Now()
	}
	readings = append(o.unacked[max(0, len(o.unacked)-maxUnacked):], readings...)
	o.underWay, o.unacked, d.size = append(o.underWay, d), nil, len(readings)
	return readings
}

// An attempt is one call of a SendFunc.
type attempt struct {
	readings []reading.Reading
	sent     time.Time
	fresh    bool

	statuses             []reading.Status
	err                  error
	interrupted, givenUp bool
}

// record returns the readings with which a delivery goes on.
func (o *outbox) record(d *delivery, a attempt) (left []reading.Reading) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.statuses == nil {
		o.statuses = map[string]int{}
	}
	for i, status := range a.statuses {
		o.statuses[status.String()]++
		if a.fresh {
			o.lateness.Note(status, a.sent.UnixMilli()-a.readings[i].Time)
		}
		if status == reading.Unknown || status == reading.Shed {
			left = append(left, a.readings[i])
		}
	}
	if len(left) < len(a.readings) {
		o.progressAt = time.Now()
	}
	if a.err != nil && (!a.interrupted || o.err == nil && time.Since(o.progressAt) >= sendTimeout) {
		o.err = fmt.Errorf("sending: %w", a.err)
	}
	if a.givenUp {
		left = nil
	} else if !a.interrupted {
		o.unacked, left = append(o.unacked, left...), nil
	}
	d.backlog = len(left)
	if d.backlog == 0 {
		o.underWay = slices.DeleteFunc(o.underWay, func(other *delivery) bool { return other == d })
	}
	o.giveUpOldest()
	return left
}

func (o *outbox) giveUpOldest() {
	newer := 0
	for _, d := range slices.Backward(o.underWay) {
		if newer >= maxUnacked {
			d.giveUp()
		}
		newer += d.backlog
	}
}

// report tells a poll what has happened since the last. The readings of its own delivery are unknown, if Send still has them.
func (o *outbox) report(poll *Poll, own *delivery) (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.Copy(poll.Statuses, o.statuses)
	if own.size > 0 && own.backlog == 0 && slices.Contains(o.underWay, own) {
		poll.Statuses[reading.Unknown.String()] += own.size
	}
	poll.Lateness, err = o.lateness, o.err
	o.statuses, o.lateness, o.err = nil, times.Lateness{}, nil
	return err
}
