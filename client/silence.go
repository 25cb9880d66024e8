package client

import (
	"errors"
	"os"
	"slices"
	"time"
)

const (
	// A sender that was not running itself finds its deadline passed, with acks in the socket. So it reads for this much longer.
	lastLook = 5 * time.Millisecond
	// falseAlarmMemory is how long the limit stays raised after a silent station has spoken again.
	falseAlarmMemory = 30 * time.Second
)

// silence is how a Stream notices, long before its timeout, that a station has stopped acknowledging. The connection
// stays open, since the station may be only slow. Each time that it was, the limit doubles, so that
// resending adds little to the load of a cluster that is slow everywhere.
type silence struct {
	usual, limit time.Duration // 0 if it is not looked for
	raisedAt     time.Time
	silent       bool
}

// Silent reports whether the station has acknowledged nothing since it exceeded SendOptions.Silence.
// Send still works, but another station is more likely to save the readings in time.
func (s *Stream) Silent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.silence.silent
}

// expectAck starts the wait for the next ack, if one is due. The caller holds the lock.
func (s *Stream) expectAck(within time.Duration) {
	if s.silence.limit == 0 {
		return
	}
	var deadline time.Time
	if len(s.pending) > 0 {
		deadline = time.Now().Add(within)
	}
	_ = s.conn.SetReadDeadline(deadline) // a connection that refuses is broken, and the next read says so
}

// heard is called after each run of acks.
func (s *Stream) heard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch q := &s.silence; {
	case q.silent:
		q.silent = false
		q.limit = min(2*q.limit, s.timeout)
		q.raisedAt = time.Now()
	case q.limit > q.usual && time.Since(q.raisedAt) > falseAlarmMemory:
		q.limit = q.usual
	}
	s.expectAck(s.silence.limit)
}

// readPastSilence reads from the connection, and gives up on the waiting batches if that takes too long.
func (s *Stream) readPastSilence(into []byte) (int, error) {
	n, err := s.conn.Read(into)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = s.conn.SetReadDeadline(time.Now().Add(lastLook))
		n, err = s.conn.Read(into)
	}
	for errors.Is(err, os.ErrDeadlineExceeded) {
		s.giveUp()
		n, err = s.conn.Read(into)
	}
	return n, err
}

// giveUp settles the waiting batches as Unknown, and will soon do the same for any that are sent from now on.
// They stay pending, since their acks may still come.
func (s *Stream) giveUp() {
	var waiting []pendingBatch
	s.mu.Lock()
	s.expectAck(s.silence.limit / 4)
	began := !s.silence.silent && len(s.pending) > 0
	s.silence.silent = len(s.pending) > 0
	for number, p := range s.pending {
		if p.settled != nil {
			waiting = append(waiting, p)
			p.settled = nil
			s.pending[number] = p
		}
	}
	s.mu.Unlock()
	if began {
		// A station that only waits for a silent neighbour answers an empty batch as soon as it reads it.
		_ = s.Send(nil, func([]ReadingStatus) {})
	}
	for _, p := range waiting {
		p.settled(slices.Repeat([]ReadingStatus{Unknown}, p.size))
	}
}
