package client

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A sender's backlog is its readings that are not live. They go behind the live ones, as fast as the cluster takes them.

const (
	// The largest window is half of what a station reads from one stream, which leaves the other half to live readings.
	smallestWindow, largestWindow = 2 * MaxBatch, 16 * MaxBatch
	// An ack is prompt if it comes within so many periods of SendOptions.Silence.
	promptSilences = 2
	// askEvery is how often, at most, a sender asks whether the city has gained a grace.
	askEvery = 30 * time.Second
)

// A backlogWindow is how many readings of a backlog may wait for one station's ack, so that they never fill the connection ahead
// of live ones. Like TCP's, it grows while it is the limit and all is well, and is halved at any sign of trouble.
type backlogWindow struct {
	size, used  int
	full        bool      // an attempt waits for room
	closedUntil time.Time // after the station has shed readings, since it would only shed the rest of the backlog too
}

// release takes the statuses of a batch, and reports whether attempts that wait for room should now be sent.
func (w *backlogWindow) release(statuses []ReadingStatus, prompt bool) bool {
	w.used -= len(statuses)
	if !prompt || slices.Contains(statuses, Shed) || slices.Contains(statuses, Unknown) {
		w.size = max(w.size/2, smallestWindow)
	} else if w.full {
		w.size = min(w.size+len(statuses), largestWindow)
	}
	reopened := w.full && w.used+MaxBatch <= w.size
	w.full = w.full && !reopened
	return reopened
}

// hasRoom reports whether a station's window lets an attempt through. Readings that can no longer be saved get only the smallest.
func (s *Sender) hasRoom(now time.Time, a *attempt, link *stationLink) bool {
	if a.newest >= s.liveFrom(now) {
		return true
	}
	w := &link.window
	if w.used >= w.size || w.used >= smallestWindow && a.newest < s.savableFrom(now) {
		w.full = true
		return false
	}
	return !now.Before(w.closedUntil)
}

// savableFrom returns the start of the oldest second whose last grace has not ended.
func (s *Sender) savableFrom(now time.Time) int64 { return s.times.OpenInAny(now.UnixMilli()).Millis() }

// priority puts live readings first, then the others by the end of their present grace, and last those that only ask for their status.
// So a feed that is always a little late does not wait behind an hour's backlog, and neither do readings that are about to be lost.
func (s *Sender) priority(now time.Time, a *attempt) int64 {
	if a.newest >= s.liveFrom(now) {
		return 0
	}
	first := int64(math.MaxInt64)
	for _, at := range [...]int64{a.oldest, a.newest} {
		if deadline, ok := s.times.Deadline(reading.SecondOf(at), now.UnixMilli()); ok {
			first = min(first, deadline)
		}
	}
	return first
}

// Graces returns the lengths of the city's graces, from the first to the last, as far as stations have told the sender.
func (s *Sender) Graces() []time.Duration {
	s.lock()
	defer s.unlock()
	return lengthsOf(s.times)
}

func lengthsOf(times schedule.Schedule) (lengths []time.Duration) {
	for _, g := range times.All() {
		lengths = append(lengths, time.Duration(times.GraceMS(g.Delay))*time.Millisecond)
	}
	return lengths
}

// renumber makes statuses that count in a shorter list of later graces count in the sender's.
func (s *Sender) renumber(statuses []ReadingStatus, from []schedule.Grace) {
	known := s.times.Later()
	for i := 0; len(from) < len(known) && i < len(statuses); i++ {
		if grace, later := statuses[i].LaterGrace(); later && grace < len(from) {
			statuses[i] = reading.SavedLater(max(grace, slices.IndexFunc(known, func(g schedule.Grace) bool { return g.Delay == from[grace].Delay })))
		}
	}
}

// updateGraces renumbers a submission's statuses, if the sender has learnt of a grace since the last.
func (s *Sender) updateGraces(sub *submission) {
	if len(sub.graces) > 0 {
		s.renumber(sub.statuses, sub.graces)
	}
	sub.graces = s.times.Later()
}

// learnGraces takes a station's word for the graces. None is ever removed, so a shorter list is out of date.
func (s *Sender) learnGraces(header http.Header) {
	if times, ok := batch.Graces(header); ok && len(times.Later()) >= len(s.times.Later()) {
		s.times = times
	}
	s.askedAt = time.Now()
}

// checkGraces asks a station for the graces again, if an ack shows that it would matter if some had been added. Only a new stream is told them.
func (s *Sender) checkGraces(now time.Time, link *stationLink, statuses []ReadingStatus) {
	if now.Sub(s.askedAt) < askEvery || !slices.Contains(statuses, Shed) && !slices.Contains(statuses, Unknown) {
		return
	}
	s.askedAt = now
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, askEvery)
		defer cancel()
		if conn, header, _, err := openStream(ctx, link.url, s.options); err == nil {
			conn.Close()
			s.lock()
			defer s.unlock()
			s.learnGraces(header)
		}
	}()
}
