package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/admission"
)

// Offer takes a sender's readings, and calls done exactly once with the status of each. It does not keep the slice.
func (s *Station) Offer(now node.Now, readings []reading.Reading, done func([]reading.Status)) {
	if s.view == nil {
		done(slices.Repeat([]reading.Status{reading.Unknown}, len(readings)))
		return
	}
	s.router.Offer(now, readings, s.admitsFrom(now), done)
}

// Backpressure returns how long senders' sockets should now be left unread.
func (s *Station) Backpressure(now node.Now) time.Duration { return s.admission.Backpressure(now) }

// admitsFrom returns the oldest second for whose readings the station has capacity.
func (s *Station) admitsFrom(now node.Now) reading.Second {
	switch level := s.admission.Level(now); {
	case level >= admission.RefuseReadings:
		return s.schedule.Second(now) + 2*limits.MaxReadingAheadMS/1000 // later than any reading that a router holds
	case level >= admission.RefuseSealed:
		return s.schedule.Sealable(s.schedule.Clock(now)) + 1
	}
	return 0
}

// unsent returns about how many bytes the next round will send. A leader sends its backlog to two followers.
func (s *Station) unsent() int {
	bytes := s.router.Unsent()
	for l := range s.leaders {
		bytes += 2 * l.backlogBytes
	}
	return bytes
}
