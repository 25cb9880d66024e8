package client

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
)

// A Sender sends readings, and resends them until it knows what became of each. That is safe, because a reading counts once
// however often and wherever it is sent. A Sender is safe for concurrent use.
//
// It uses the first of its stations that works. In a data centre, a busy sender sends each reading to the station that saves it instead,
// if it can reach that station. It is careful not to add to an overload: resends draw on a
// retry budget, and only live readings, whose seconds are not sealed, are sent in haste. In a city with a late_s it
// also resends what was shed, behind the live readings, for as long as it can still be saved. docs/ingest.md and docs/reference/formats.md have the rules.
type Sender struct {
	options   SendOptions
	ctx       context.Context // of the dials; it ends with Close
	cancel    context.CancelFunc
	headings  track.Filler
	intervals track.Meter
	places    atomic.Pointer[places] // nil until a writer has been reached

	mu  sync.Mutex
	own *route // to the stations that the caller has named
	routing
	times        schedule.Schedule // the city's, as far as stations have told of them
	askedAt      time.Time         // when a station was last asked for the schedule
	held         list.List         // the unsettled submissions of Submit, oldest first
	heldReadings int               // of those, the unsettled readings
	heldStatuses int               // and all the readings
	resent       uint64
	cause        error    // of the last failure to reach a station
	fatal        error    // why nothing more can be sent
	after        []func() // to be called once the lock is released
}

// A submission is the readings of one call of Send or Submit. It is divided into attempts (resend.go), which each go by a route (route.go).
// It is settled, and its caller told the statuses, when the last attempt has ended or when it is abandoned.
type submission struct {
	statuses []ReadingStatus
	open     int                   // how many readings may still be sent
	settled  func([]ReadingStatus) // nil once it has been called
	began    time.Time
	attempts int // that are waiting or under way
	unacked  []*attempt
	held     *list.Element // nil for a call of Send
}

// NewSender returns a sender for stations at URLs such as http://127.0.0.1:8500, the nearest first.
func NewSender(stations []string, o SendOptions) (*Sender, error) {
	o.Silence = cmp.Or(o.Silence, 650*time.Millisecond)
	o.Grace = cmp.Or(o.Grace, 500*time.Millisecond)
	o.MaxHeld = cmp.Or(o.MaxHeld, 1<<23)
	s := &Sender{options: o, headings: track.Filler{ZeroIsNorth: true}, times: schedule.New(int(o.Grace.Milliseconds()), 0, 0)}
	s.own = &route{Sender: s}
	if err := s.SetStations(stations); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// SetStations replaces the sender's stations, as when [Client.City] shows that some have moved.
// Whatever is unsettled goes to the new ones. After an error the old ones stay.
func (s *Sender) SetStations(stations []string) error {
	if len(stations) == 0 {
		return errors.New("a sender needs at least one station")
	}
	for _, station := range stations {
		if !isStationURL(station) {
			return fmt.Errorf("station %q: want a URL such as http://127.0.0.1:8500", station)
		}
	}
	s.lock()
	defer s.unlock()
	s.own.setStations(stations)
	return nil
}

func isStationURL(station string) bool {
	u, err := url.Parse(station)
	return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
}

// Send returns a status for each of any number of readings. Shed means that the cluster had no room for a reading until it was too late,
// and it is not counted. No status is Unknown unless there is an error: ctx or GiveUpAfter has ended, the sender is closed, or the
// stations have refused the token. The statuses hold even then, with Shed for a reading that no station was sent.
func (s *Sender) Send(ctx context.Context, readings []Reading) ([]ReadingStatus, error) {
	result := make(chan []ReadingStatus, 1)
	sub := s.submit(readings, false, func(statuses []ReadingStatus) { result <- statuses })
	defer context.AfterFunc(ctx, func() {
		s.lock()
		defer s.unlock()
		s.abandon(sub)
	})()
	statuses := <-result
	s.lock()
	defer s.unlock()
	if sub.attempts == 0 {
		return statuses, nil
	}
	return statuses, fmt.Errorf("some readings are not settled: %w", cmp.Or(s.fatal, errors.Join(ctx.Err(), s.cause), context.DeadlineExceeded))
}

// Submit is Send for a caller that must not wait. It calls settled exactly once, perhaps before it returns, and
// until then the readings must not change. Settled must return quickly, and must not call Close.
func (s *Sender) Submit(readings []Reading, settled func([]ReadingStatus)) {
	s.submit(readings, true, settled)
}

func (s *Sender) submit(readings []Reading, bounded bool, settled func([]ReadingStatus)) *submission {
	now := time.Now()
	s.intervals.Note(readings)
	if !s.options.NoHeadingFill {
		readings = s.withHeadings(readings, now)
	}
	s.lock()
	from := s.liveFrom(now)
	s.noteGiven(now, len(readings))
	s.unlock()
	sub := &submission{statuses: slices.Repeat([]ReadingStatus{Shed}, len(readings)), open: len(readings), settled: settled, began: now, attempts: 1}
	wasRouting := s.places.Load() != nil
	shares := s.divide(sub, stock{readings: readings}, firstIndexes(len(readings)), from)
	s.lock()
	defer s.unlock()
	if bounded {
		s.hold(sub)
	}
	for _, share := range shares {
		share.route.start(now, share.attempt)
	}
	if !wasRouting && s.places.Load() != nil { // The first writer was reached while the readings were being divided.
		s.beginRouting()
	}
	s.finish(sub)
	return sub
}

// withHeadings returns a copy of the readings if any of them gets a heading.
func (s *Sender) withHeadings(readings []Reading, now time.Time) []Reading {
	var filled []Reading
	s.headings.Find(readings, now.UnixMilli(), func(i int, heading reading.Heading) {
		if filled == nil {
			filled = slices.Clone(readings)
		}
		track.SetHeading(&filled[i], heading)
	})
	if filled == nil {
		return readings
	}
	return filled
}

// statusesPerHeld bounds the statuses that wait for the last readings of their calls, as a multiple of MaxHeld.
const statusesPerHeld = 32

// hold counts a submission against MaxHeld, and gives up the oldest to make room for it.
func (s *Sender) hold(sub *submission) {
	sub.held = s.held.PushBack(sub)
	s.heldReadings += sub.open
	s.heldStatuses += len(sub.statuses)
	for s.held.Len() > 1 && max(s.heldReadings, s.heldStatuses/statusesPerHeld) > s.options.MaxHeld {
		s.abandon(s.held.Front().Value.(*submission))
	}
}

// release notes that some readings of a submission will not be sent again.
func (s *Sender) release(sub *submission, readings int) {
	sub.open -= readings
	if sub.held != nil && sub.settled != nil {
		s.heldReadings -= readings
	}
}

// firstIndexes returns 0, 1, 2 and so on, which must not be changed.
func firstIndexes(n int) []int32 {
	if n <= MaxBatch {
		return batchIndexes[:n]
	}
	return countTo(n)
}

// batchIndexes spares the usual submission an allocation.
var batchIndexes = countTo(MaxBatch)

func countTo(n int) []int32 {
	indexes := make([]int32, n)
	for i := range indexes {
		indexes[i] = int32(i)
	}
	return indexes
}

// liveFrom returns the start of the oldest second that is not yet sealed. Readings from then on are live.
func (s *Sender) liveFrom(now time.Time) int64 {
	return s.times.Open(now.UnixMilli()).Millis()
}

// finish ends one of a submission's attempts, and settles it after the last.
func (s *Sender) finish(sub *submission) {
	sub.attempts--
	if sub.attempts == 0 {
		s.settle(sub)
	}
}

func (s *Sender) settle(sub *submission) {
	if settled := sub.settled; settled != nil {
		sub.settled = nil
		if sub.held != nil {
			s.held.Remove(sub.held)
			s.heldReadings -= sub.open
			s.heldStatuses -= len(sub.statuses)
		}
		s.after = append(s.after, func() { settled(sub.statuses) })
	}
}

// abandon settles a submission without waiting any longer. Readings that were sent and have no ack yet become Unknown, since they may have
// been saved.
func (s *Sender) abandon(sub *submission) {
	if sub.settled == nil {
		return
	}
	for _, a := range sub.unacked {
		a.record(slices.Repeat([]ReadingStatus{Unknown}, len(a.indexes)))
	}
	s.settle(sub)
}

// Connect dials now, so that the first readings need not wait for it. It fails if no station can be reached.
// Once one is connected, it waits for the others only briefly, since they may stay silent.
func (s *Sender) Connect(ctx context.Context) error {
	for began := time.Now(); ; {
		s.lock()
		connected := s.own.pick(time.Now(), nil) != nil
		dialling := slices.ContainsFunc(s.own.links, func(l *stationLink) bool { return l.dialling })
		failed := s.fatal != nil || !slices.ContainsFunc(s.own.links, func(l *stationLink) bool { return l.failure == nil })
		err := cmp.Or(s.fatal, s.cause)
		s.unlock()
		switch {
		case failed:
			return err
		case connected && (!dialling || time.Since(began) > dialPatience):
			return nil
		}
		select {
		case <-time.After(5 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Resent returns how many times so far a reading was sent again.
func (s *Sender) Resent() uint64 {
	s.lock()
	defer s.unlock()
	return s.resent
}

// Close ends the connections. Calls of Send that are under way return with an error.
func (s *Sender) Close() error {
	s.lock()
	s.fail(fmt.Errorf("sender: %w", net.ErrClosed))
	var streams []*Stream
	for r := range s.allRoutes {
		for _, l := range r.links {
			if l.stream != nil {
				streams = append(streams, l.stream)
			}
		}
	}
	s.unlock()
	for _, stream := range streams {
		stream.Close()
	}
	return nil
}

// fail stops all sending for good.
func (s *Sender) fail(err error) {
	s.fatal = cmp.Or(s.fatal, err)
	s.cancel()
	for r := range s.allRoutes {
		r.sendWaiting()
	}
}

func (s *Sender) lock() { s.mu.Lock() }

// unlock releases the lock, and then tells callers of the submissions that were settled under it.
func (s *Sender) unlock() {
	after := s.after
	s.after = nil
	s.mu.Unlock()
	for _, call := range after {
		call()
	}
}
