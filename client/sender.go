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

// A Sender sends readings until their fate is known. It keeps to one station while that works,
// and sends what comes back Unknown to the next; that is safe, because a reading counts once
// however often and wherever it is sent. It is safe for concurrent use.
type Sender struct {
	options  SendOptions
	stations []*stationLink

	mu      sync.Mutex
	current int
}

// A stationLink is the stream to one station, made when it is needed.
type stationLink struct {
	url    string
	turn   chan struct{} // held while the fields below are used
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
	s := &Sender{options: o}
	for _, station := range stations {
		if u, err := url.Parse(station); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("station %q: want a URL such as http://127.0.0.1:8500", station)
		}
		s.stations = append(s.stations, &stationLink{url: station, turn: make(chan struct{}, 1)})
	}
	return s, nil
}

// Send returns a verdict for each of any number of readings. None is Unknown unless there is an error:
// ctx has ended, the sender is closed, or a station has refused the token. The other verdicts hold even then.
func (s *Sender) Send(ctx context.Context, readings []Reading) ([]ReadingStatus, error) {
	const firstPause, longestPause = 20 * time.Millisecond, time.Second
	verdicts := slices.Repeat([]ReadingStatus{Unknown}, len(readings))
	open := make([]int, len(readings))
	for i := range open {
		open[i] = i
	}
	var cause error
	for attempt, pause := 1, firstPause; len(open) > 0; attempt++ {
		station := s.pick()
		err := s.attempt(ctx, s.stations[station], readings, open, verdicts)
		if open = slices.DeleteFunc(open, func(i int) bool { return verdicts[i] != Unknown }); len(open) == 0 {
			break
		}
		if hopeless(err) {
			return verdicts, err
		}
		if ctx.Err() != nil {
			return verdicts, fmt.Errorf("%d readings are not settled: %w", len(open), errors.Join(ctx.Err(), cause))
		}
		cause = cmp.Or(err, cause)
		s.leave(station)
		// The first few stations are tried at once, since a resend races the seal.
		if attempt >= min(len(s.stations), 3) {
			select {
			case <-time.After(pause):
			case <-ctx.Done():
			}
			pause = min(2*pause, longestPause)
		}
	}
	return verdicts, nil
}

var errSenderClosed = fmt.Errorf("sender: %w", net.ErrClosed)

func hopeless(err error) bool {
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

// attempt sends the readings whose indexes are in open to one station, and records their verdicts.
func (s *Sender) attempt(ctx context.Context, link *stationLink, readings []Reading, open []int, verdicts []ReadingStatus) error {
	stream, err := link.connect(ctx, s.options)
	if err != nil {
		return err
	}
	type result struct {
		indexes  []int
		verdicts []ReadingStatus
	}
	results, sent := make(chan result, len(open)/MaxBatch+1), 0
	part := make([]Reading, 0, min(len(open), MaxBatch))
	for indexes := range slices.Chunk(open, MaxBatch) {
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
				verdicts[i] = r.verdicts[j]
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
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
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
		l.failure, l.failedAt = err, time.Now()
	}
	return l.stream, err
}

// Close ends the connections. Calls of Send that are under way return with an error.
func (s *Sender) Close() error {
	for _, l := range s.stations {
		l.turn <- struct{}{}
		if l.closed = true; l.stream != nil {
			l.stream.Close()
		}
		<-l.turn
	}
	return nil
}
