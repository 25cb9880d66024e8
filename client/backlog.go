package client

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
)

// A sender's backlog is its readings whose seconds are already sealed. The backlog is sent after the live readings, as fast as the cluster takes it.

const (
	// The largest window is half of what a station reads from one stream, which leaves the other half to live readings.
	smallestWindow, largestWindow = 2 * MaxBatch, 16 * MaxBatch
	// An ack is prompt if it comes within promptSilences times SendOptions.Silence.
	promptSilences = 2
	// A station is in trouble if it has failed more than mostFailed of the backlog's readings, over about the last failedSpan.
	// It can do nothing about a group that is down or has a new writer, and each batch has some readings of that group.
	mostFailed, failedSpan = 0.25, time.Second
	// askEvery is how often, at most, a sender asks whether late_s has been raised.
	askEvery = 30 * time.Second
)

// A backlogWindow is how many readings of a backlog may wait for one station's ack, so that they never fill the connection ahead
// of live ones. Like TCP's, it grows while it is the limit and all is well, and is halved once for each round trip in which the station is in trouble.
type backlogWindow struct {
	size, used  int
	halvedAt    time.Time
	full        bool      // an attempt waits for room
	closedUntil time.Time // after the station has shed many readings, since it would only shed the rest of the backlog too

	acked, failed float64 // readings, which fade
	ackedAt       time.Time
}

// note adds a batch's ack to the fading counts, and returns how many of its readings failed, which means Shed or Unknown. If the ack was
// not prompt they all count as failed, unless an Unknown shows that the station was waiting for a group that did not answer.
func (w *backlogWindow) note(statuses []ReadingStatus, now time.Time, prompt bool) (failed int) {
	for _, status := range statuses {
		if status == Shed || status == Unknown {
			failed++
		}
	}
	if !prompt && !slices.Contains(statuses, Unknown) {
		failed = len(statuses)
	}
	kept := math.Exp(-float64(now.Sub(w.ackedAt)) / float64(failedSpan))
	w.acked, w.failed, w.ackedAt = kept*w.acked+float64(len(statuses)), kept*w.failed+float64(failed), now
	return failed
}

// takesMost reports whether the station has been sent a backlog, and is not in trouble with it.
func (w *backlogWindow) takesMost() bool { return w.failed < mostFailed*w.acked }

// release takes the statuses of a batch, and reports whether attempts that wait for room should now be sent.
func (w *backlogWindow) release(statuses []ReadingStatus, sent, now time.Time, prompt bool) bool {
	w.used -= len(statuses)
	failed := w.note(statuses, now, prompt)
	switch {
	case sent.Before(w.halvedAt): // It speaks of the window as it was.
	case failed > 0 && !w.takesMost():
		w.size, w.halvedAt = max(w.size/2, smallestWindow), now
	case w.full:
		w.size = min(w.size+len(statuses), largestWindow)
	}
	reopened := w.full && w.used+MaxBatch <= w.size
	w.full = w.full && !reopened
	return reopened
}

// hasRoom reports whether a station's backlogWindow lets an attempt through, as it always does a live one. Readings that can no longer be
// saved may use only smallestWindow of it.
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

// savableFrom returns the start of the oldest second whose readings can still be saved.
func (s *Sender) savableFrom(now time.Time) int64 { return s.liveFrom(now) - s.times.Late().Millis() }

// priority puts live readings first, then the others by how near they are to either end of late_s, and last those that only ask for their status.
// So a feed that is always a little late does not wait behind an hour's backlog, and neither do readings that are about to be lost.
func (s *Sender) priority(now time.Time, a *attempt) int64 {
	live, savable := s.liveFrom(now), s.savableFrom(now)
	switch {
	case a.newest >= live:
		return 0
	case a.newest < savable:
		return math.MaxInt64
	}
	return 1 + min(live-a.newest, max(0, a.oldest-savable))
}

// Graces returns the city's grace and, if it has a late_s, the two together, as far as stations have told the sender.
func (s *Sender) Graces() []time.Duration {
	s.lock()
	defer s.unlock()
	return s.times.Lengths()
}

// CountedFrom returns the first cut-off that counts a saved reading, given its status under SendOptions.ReportGrace.
func (s *Sender) CountedFrom(r Reading, saved ReadingStatus) time.Time {
	s.lock()
	defer s.unlock()
	return time.UnixMilli(s.times.CountedFrom(r.Second() + saved.Age()))
}

// learnGraces takes a station's word for the city's times. A late_s is never lowered, so a shorter one is out of date.
func (s *Sender) learnGraces(header http.Header) {
	if times, ok := batch.Graces(header); ok && times.Late() >= s.times.Late() {
		s.times = times
	}
	s.askedAt = time.Now()
}

// checkGraces keeps the sender's late_s up to date, since it may be raised while a stream is open. It asks again if an ack shows a reading
// saved at a greater age than the sender thought possible or, at most once in askEvery, if readings are failing. A station states late_s
// only when a stream begins, so asking means opening a stream and closing it.
func (s *Sender) checkGraces(now time.Time, link *stationLink, statuses []ReadingStatus) {
	raised := false
	for _, status := range statuses {
		if age := status.Age(); age > s.times.Late() {
			s.times, raised = s.times.Raised(age, 0), true
		}
	}
	if !raised && (now.Sub(s.askedAt) < askEvery || !slices.Contains(statuses, Shed) && !slices.Contains(statuses, Unknown)) {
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
