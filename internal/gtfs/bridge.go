// Package gtfs turns a GTFS-realtime feed of vehicle positions into readings.
//
// Such a feed is not a stream. It is a file with each vehicle's last report, which the agency
// rewrites every so often and which has to be polled. So the same report is seen many times,
// and a new one is already old: by the vehicle's own delay, the agency's period and ours.
// A report keeps the time that the feed gives it, since any other would put it in the wrong
// window and would make it a new reading each time that it is seen. The cluster's last grace must
// therefore cover the reports' age, and the bridge measures that age in order to say so.
//
// A reading counts once however often it is sent. So a bridge keeps nothing on disk, and can
// be restarted, or run in two copies for redundancy.
package gtfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	times "github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
)

const (
	sendTimeout = 20 * time.Second
	// A fetch that takes longer than slowFetch does not keep the unsettled readings waiting.
	slowFetch = time.Second
)

// A Bridge polls one feed. It is not safe for concurrent use.
type Bridge struct {
	URL    string
	Header http.Header // such as an agency's key
	// Fleet is put before each vehicle's id, to keep the vehicles of different feeds apart.
	Fleet string
	// Class is that of all the feed's vehicles, since their reports state none.
	Class reading.Class
	// A report that has no speed gets the mean speed in a straight line since the vehicle's last one.
	// That means something else than a speedometer's, so a feed without any speeds needs DeriveSpeed.
	DeriveSpeed bool
	// MPSPerUnit converts the feed's speeds. If it is 0 they are in m/s, as the standard says, and are refused if they cannot be.
	MPSPerUnit float64
	// Send sends readings and returns their statuses, as a client.Sender does.
	Send func(context.Context, []reading.Reading) ([]reading.Status, error)
	// Wait, if set, is the longest that a poll waits for statuses, so that no version of the feed is missed while the cluster is down.
	// The next poll sends what is left. It is an error only when nothing has been settled for sendTimeout.
	Wait time.Duration

	validators http.Header // ask for the feed only if it has changed
	fetchedAt  time.Time
	next       *fetching // for the next poll, if that was due while the last still waited

	vehicles     map[uint64]vehicle
	headings     track.Headings
	statesSpeeds bool // some report had one above 0
	pace         pace

	unacked []reading.Reading
	settled map[string]int // since the last poll, by status
	stalled time.Duration  // for how long it has waited since a reading was last settled
}

// A Poll is the result of fetching the feed once.
type Poll struct {
	Vehicles int            `json:"vehicles"` // 0 if the feed has not changed
	Statuses map[string]int `json:"statuses"` // the new reports, counted by status
	Skipped  map[string]int `json:"skipped"`  // new reports that could not become readings, by reason

	// Of the new readings.
	DerivedSpeeds   int `json:"derived_speeds,omitempty"`
	DerivedHeadings int `json:"derived_headings,omitempty"`
	WithoutHeading  int `json:"without_heading,omitempty"`

	// The age of the new reports when they were sent: a grace above it would have saved them all. The
	// first poll has none, because a feed also holds the last reports of vehicles that stopped long ago.
	MedianAgeMS int64 `json:"median_age_ms,omitempty"`
	MaxAgeMS    int64 `json:"max_age_ms,omitempty"`
	times.Lateness
}

// Poll fetches the feed, and sends the reports that it has not seen before.
// After an error the bridge can go on, and sends again the readings whose status is unknown.
func (b *Bridge) Poll(ctx context.Context) (Poll, error) {
	f := b.next
	if b.next = nil; f == nil {
		f = b.startFetch(ctx)
	}
	b.resendDuring(f.running, slowFetch)
	b.fetchedAt = f.began
	feed, err := f.feed, f.err
	poll := Poll{Statuses: map[string]int{}, Skipped: map[string]int{}}
	maps.Copy(poll.Statuses, b.settled)
	clear(b.settled)
	if err != nil {
		if len(b.unacked) > 0 {
			err = errors.Join(err, b.send(ctx, nil, &poll))
		}
		return poll, err
	}
	first := b.vehicles == nil
	var readings []reading.Reading
	if feed != nil {
		readings = b.newReadings(feed, &poll)
	}
	if !first {
		poll.MedianAgeMS, poll.MaxAgeMS = ages(readings, time.Now())
	}
	if b.Wait > 0 {
		started := make(chan *fetching, 1)
		due := time.AfterFunc(b.Wait-time.Since(f.began), func() { started <- b.startFetch(ctx) })
		defer func() {
			if !due.Stop() {
				b.next = <-started
			}
		}()
	}
	if err = b.send(ctx, readings, &poll); first {
		poll.Lateness = times.Lateness{}
	}
	return poll, err
}

// FetchedAt returns when the last poll's fetch began, which may be before that poll did.
func (b *Bridge) FetchedAt() time.Time { return b.fetchedAt }

// Pause leaves the feed alone for some time, but goes on sending the readings that are unsettled. The next poll reports them.
func (b *Bridge) Pause(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	b.resendDuring(ctx, 0)
}

// resendDuring returns when ctx ends. Until then, beginning after a delay, it sends the readings that are unsettled.
func (b *Bridge) resendDuring(ctx context.Context, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return
	}
	if readings := b.unacked; len(readings) > 0 {
		if b.unacked = nil; b.settled == nil {
			b.settled = map[string]int{}
		}
		statuses, _ := b.Send(ctx, readings) // the next poll meets any error that lasts
		for i, status := range statuses {
			if isUnsettled(status) {
				b.unacked = append(b.unacked, readings[i])
			} else {
				b.settled[status.String()]++
				b.stalled = 0
			}
		}
	}
	<-ctx.Done()
}

func isUnsettled(status reading.Status) bool {
	return status == reading.Unknown || status == reading.Shed
}

// maxUnacked bounds what is kept through an outage. The oldest go first, being the likeliest to be late by now.
const maxUnacked = 1 << 18

func (b *Bridge) send(ctx context.Context, readings []reading.Reading, poll *Poll) error {
	readings = append(b.unacked[max(0, len(b.unacked)-maxUnacked):], readings...)
	b.unacked = nil
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(b.Wait, sendTimeout))
	defer cancel()
	sent := time.Now()
	statuses, err := b.Send(ctx, readings)
	for i, status := range statuses {
		poll.Statuses[status.String()]++
		poll.Lateness.Note(status, sent.UnixMilli()-readings[i].Time)
		if isUnsettled(status) {
			b.unacked = append(b.unacked, readings[i])
		}
	}
	if b.stalled += time.Since(sent); err == nil || len(b.unacked) < len(readings) {
		b.stalled = 0
	}
	if goesOn := b.Wait > 0 && ctx.Err() != nil && b.stalled < sendTimeout; err != nil && !goesOn {
		return fmt.Errorf("sending: %w", err)
	}
	return nil
}
