package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// A Sender sends readings until each has a status other than Unknown. It keeps to one station while that works, and resends what
// comes back Unknown, or meets with silence, to the next.
// That is safe, because a reading counts once however often and wherever it is sent. It is safe
// for concurrent use.
type Sender struct {
	options  SendOptions
	stations []*stationLink

	mu      sync.Mutex
	current int
}

// A stationLink is the stream to one station, made when it is needed.
type stationLink struct {
	url    string
	lock   chan struct{} // a mutex for the fields below, as a channel so that waiting for it can be cancelled
	stream *Stream
	closed bool

	failure  error // of the last dial
	failedAt time.Time
}

// NewSender returns a sender for stations at URLs such as http://127.0.0.1:8500, the nearest first.
func NewSender(stations []string, o SendOptions) (*Sender, error) {
	if len(stations) == 0 {
		return nil, errors.New("a sender needs at least one station")
	}
	if len(stations) > 1 {
		o.Silence = cmp.Or(o.Silence, 650*time.Millisecond)
	}
	s := &Sender{options: o}
	for _, station := range stations {
		if u, err := url.Parse(station); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("station %q: want a URL such as http://127.0.0.1:8500", station)
		}
		s.stations = append(s.stations, &stationLink{url: station, lock: make(chan struct{}, 1)})
	}
	return s, nil
}

// Send returns a status for each of any number of readings. None is Unknown unless there is an error: ctx has ended, the sender is
// closed, or a station has refused the token. The other statuses hold even then.
func (s *Sender) Send(ctx context.Context, readings []Reading) ([]ReadingStatus, error) {
	const firstPause, longestPause = 20 * time.Millisecond, time.Second
	statuses := slices.Repeat([]ReadingStatus{Unknown}, len(readings))
	unsettled := make([]int, len(readings))
	for i := range unsettled {
		unsettled[i] = i
	}
	var cause error
	for attempt, pause := 1, firstPause; len(unsettled) > 0; attempt++ {
		station := s.pick()
		err := s.attempt(ctx, s.stations[station], readings, unsettled, statuses)
		if unsettled = slices.DeleteFunc(unsettled, func(i int) bool { return statuses[i] != Unknown }); len(unsettled) == 0 {
			break
		}
		if permanent(err) {
			return statuses, err
		}
		if ctx.Err() != nil {
			return statuses, fmt.Errorf("%d readings are not settled: %w", len(unsettled), errors.Join(ctx.Err(), cause))
		}
		cause = cmp.Or(err, cause)
		s.leave(station)
		// The first few stations are tried without a pause, since a resend must arrive before its second is sealed.
		if attempt >= min(len(s.stations), 3) {
			select {
			case <-time.After(pause):
			case <-ctx.Done():
			}
			pause = min(2*pause, longestPause)
		}
	}
	return statuses, nil
}

var errSenderClosed = fmt.Errorf("sender: %w", net.ErrClosed)

func permanent(err error) bool {
	if refusal, ok := errors.AsType[*StreamRefusal](err); ok {
		return refusal.Code == http.StatusUnauthorized || refusal.Code == http.StatusForbidden
	}
	return errors.Is(err, errSenderClosed)
}

func (s *Sender) pick() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

// leave moves on from a station, unless another call already has.
func (s *Sender) leave(station int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == station {
		s.current = (station + 1) % len(s.stations)
	}
}

// attempt sends the readings whose indexes are in unsettled to one station, and records their statuses.
func (s *Sender) attempt(ctx context.Context, link *stationLink, readings []Reading, unsettled []int, statuses []ReadingStatus) error {
	stream, err := link.connect(ctx, s.options)
	if err != nil {
		return err
	}
	type result struct {
		indexes  []int
		statuses []ReadingStatus
	}
	results := make(chan result, len(unsettled)/MaxBatch+1)
	sent := 0
	part := make([]Reading, 0, min(len(unsettled), MaxBatch))
	for indexes := range slices.Chunk(unsettled, MaxBatch) {
		part = part[:0]
		for _, i := range indexes {
			part = append(part, readings[i])
		}
		if err = stream.Send(part, func(v []ReadingStatus) { results <- result{indexes, slices.Clone(v)} }); err != nil {
			break
		}
		sent++
	}
	for range sent {
		select {
		case r := <-results:
			for j, i := range r.indexes {
				statuses[i] = r.statuses[j]
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return cmp.Or(err, stream.Err())
}

func (l *stationLink) connect(ctx context.Context, o SendOptions) (*Stream, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	select {
	case l.lock <- struct{}{}:
		defer func() { <-l.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l.closed {
		return nil, errSenderClosed
	}
	if l.stream != nil && l.stream.Err() == nil {
		return l.stream, nil
	}
	// Calls that waited for a dial share its failure, or each would wait out a timeout of its own.
	if time.Since(l.failedAt) < 10*time.Millisecond {
		return nil, l.failure
	}
	var err error
	if l.stream, err = DialStream(ctx, l.url, o); err != nil && ctx.Err() == nil {
		l.failure = err
		l.failedAt = time.Now()
	}
	return l.stream, err
}

// Close ends the connections. Calls of Send that are under way return with an error.
func (s *Sender) Close() error {
	for _, l := range s.stations {
		l.lock <- struct{}{}
		if l.closed = true; l.stream != nil {
			l.stream.Close()
		}
		<-l.lock
	}
	return nil
}
