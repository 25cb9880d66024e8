// Package gtfs turns a GTFS-realtime feed of vehicle positions into readings.
//
// Such a feed is not a stream. It is a file with each vehicle's last report, which the agency
// rewrites every so often and which has to be polled. So the same report is seen many times,
// and a new one is already old: by the vehicle's own delay, the agency's period and ours.
// A report keeps the time that the feed gives it, since any other would put it in the wrong
// window and would make it a new reading each time that it is seen. The cluster's late_s must
// therefore cover the reports' age, and the bridge measures that age in order to say so.
//
// A reading counts once however often it is sent. So a bridge keeps nothing on disk, and can
// be restarted, or run in two copies for redundancy.
package gtfs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	times "github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
)

// A fetch that takes longer than slowFetch does not keep the unsettled readings waiting.
const slowFetch = time.Second

// While one takes longer than hungFetch, or is overdue by as much, the bridge is not at work.
const hungFetch = 5 * time.Second

// A Bridge polls one feed. It is not safe for concurrent use.
type Bridge struct {
	URL    string
	Header http.Header // such as an agency's key
	// Fleet is put before each vehicle's id, to keep the vehicles of different feeds apart.
	Fleet string
	// Class is given to all the feed's vehicles, since their reports state no class.
	Class reading.Class
	// TagPrefix is for reading.RouteTag, which gives each reading its tag.
	TagPrefix string
	// A report that has no speed gets the mean speed in a straight line since the vehicle's last one.
	// That means something else than a speedometer's, so a feed without any speeds needs DeriveSpeed.
	DeriveSpeed bool
	// MPSPerUnit converts the feed's speeds. Many feeds do not keep to the standard's m/s, and no first report can show it.
	// So without it the bridge only measures, unless it derives all its speeds.
	MPSPerUnit float64
	// FeedTime gives the feed's time to a report that has none. A vehicle that is silent then counts again in each new feed.
	FeedTime bool
	// TrustSpeeds takes speeds even if they are far too high or low for the ways that the vehicles cover.
	TrustSpeeds bool
	// Thinner leaves out the further reports of a vehicle in one interval, if it has one.
	Thinner track.Thinner
	// Send gets each poll's readings, and Resend those that it has not settled within sendTimeout. They must not share a
	// queue, or the old readings of a group that is down would keep the new ones of all others waiting.
	Send, Resend SendFunc
	// Wait, if set, is the longest that a poll waits for statuses, so that no version of the feed is missed while the cluster is down.
	// The next poll is due as long after this one's end. The sending goes on, and later polls report it. It is an error only when nothing has been settled for sendTimeout.
	Wait time.Duration

	validators http.Header // ask for the feed only if it has changed
	fetchedAt  time.Time
	next       *fetching // for the next poll, if that was due while the last still waited

	vehicles      map[uint64]vehicle
	seen          map[identity]time.Time // when a feed last had each report
	headings      track.Filler
	units         track.Units
	intervals     track.Meter
	statesSpeeds  bool // some report had one above 0
	pace          pace
	lacksVehicles bool // too many of them are unusable

	atWork atomic.Bool
	due    atomic.Pointer[time.Time] // of the next poll; nil during one

	outbox
}

// A Poll is the result of fetching the feed once.
type Poll struct {
	Vehicles  int            `json:"vehicles"`             // 0 if the feed has not changed
	Statuses  map[string]int `json:"statuses"`             // the new reports, counted by status
	Skipped   map[string]int `json:"skipped"`              // new reports that could not become readings, by reason
	WrongUnit []string       `json:"wrong_unit,omitempty"` // the ids of the vehicles whose speeds are contradicted
	// The earliest report of the vehicles that are skipped for their unit from this poll on, if any of theirs was sent.
	WrongSinceMS int64 `json:"wrong_since_ms,omitempty"`

	Unequal *track.Unequal `json:"unequal,omitempty"` // of all that was sent lately

	// Of the new readings.
	DerivedSpeeds   int `json:"derived_speeds,omitempty"`
	DerivedHeadings int `json:"derived_headings,omitempty"`
	WithoutHeading  int `json:"without_heading,omitempty"`
	WithoutRoute    int `json:"without_route,omitempty"`

	// The age of the new reports when they were sent: a late_s above it would have saved them all. The
	// first poll has none, because a feed also holds the last reports of vehicles that stopped long ago.
	MedianAgeMS int64 `json:"median_age_ms,omitempty"`
	MaxAgeMS    int64 `json:"max_age_ms,omitempty"`
	times.Lateness
}

// Poll fetches the feed, and sends the reports that it has not seen before.
// After an error the bridge can go on, and sends again the readings whose status is unknown.
func (b *Bridge) Poll(ctx context.Context) (Poll, error) {
	b.due.Store(nil)
	defer func() { b.due.Store(new(time.Now().Add(b.Wait))) }()
	f := b.next
	b.next = nil
	if f == nil {
		f = b.startFetch(ctx)
	}
	hung := time.AfterFunc(hungFetch, func() { b.atWork.Store(false) })
	b.resendDuring(ctx, f.running.Done(), slowFetch)
	hung.Stop()
	b.fetchedAt = f.began
	feed, err := f.feed, f.err
	poll := Poll{Statuses: map[string]int{}, Skipped: map[string]int{}}
	if err != nil {
		b.atWork.Store(false)
		return poll, errors.Join(err, b.await(b.deliver(ctx, nil, false), time.Now(), &poll))
	}
	first := b.vehicles == nil
	var readings []reading.Reading
	if feed != nil {
		readings = b.newReadings(feed, &poll)
	}
	if !first {
		poll.MedianAgeMS, poll.MaxAgeMS = ages(readings, time.Now())
	}
	d, sent := b.deliver(ctx, readings, !first), time.Now()
	b.atWork.Store(!b.Measures() && !b.lacksVehicles)
	if b.Wait > 0 {
		select {
		case <-d.tried:
		case <-time.After(b.Wait - time.Since(f.began)):
			b.next = b.startFetch(ctx)
		}
	}
	err = b.await(d, sent, &poll)
	return poll, err
}

// await waits for a poll's delivery for as long as the poll may, and fills in the statuses.
func (b *Bridge) await(d *delivery, sent time.Time, poll *Poll) error {
	var overdue <-chan time.Time
	if b.Wait > 0 {
		overdue = time.After(b.Wait - time.Since(sent))
	}
	select {
	case <-d.tried:
	case <-overdue:
	}
	err := b.report(poll, d)
	if b.Wait == 0 && d.err != nil {
		return fmt.Errorf("sending: %w", d.err)
	}
	return err
}

// AtWork reports whether the last poll got the feed, could use the reports of nearly all its vehicles,
// and the next is not long overdue. Any goroutine may call it.
func (b *Bridge) AtWork(now time.Time) bool {
	due := b.due.Load()
	return b.atWork.Load() && (due == nil || now.Sub(*due) < hungFetch)
}

// FetchedAt returns when the last poll's fetch began, which may be before that poll did.
func (b *Bridge) FetchedAt() time.Time { return b.fetchedAt }

// Pause leaves the feed alone for some time, but goes on sending the readings that are unsettled. The next poll reports them.
func (b *Bridge) Pause(ctx context.Context, wait time.Duration) {
	paused, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	b.resendDuring(ctx, paused.Done(), 0)
}

// resendDuring returns when over is closed. If that takes longer than a delay, it sends the readings that wait for the next poll.
func (b *Bridge) resendDuring(ctx context.Context, over <-chan struct{}, delay time.Duration) {
	select {
	case <-time.After(delay):
		b.deliver(ctx, nil, false)
		<-over
	case <-over:
	}
}
