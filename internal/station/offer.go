package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/admission"
)

// Offer takes a sender's readings, and calls done exactly once with the status of each. It does not keep the slice.
func (s *Station) Offer(now node.Now, readings []reading.Reading, done func([]reading.Status)) {
	if s.view == nil {
		done(slices.Repeat([]reading.Status{reading.Unknown}, len(readings)))
		return
	}
	old := s.router.Counts.Old
	s.router.Offer(now, readings, s.shedding(now), done)
	old = s.router.Counts.Old - old
	s.admission.NoteOffered(len(readings)-old, old)
}

// shedding returns which readings the station has no room for.
func (s *Station) shedding(now node.Now) wire.Shedding {
	if s.meter.UplinkWait(now, s.unsent) > admission.MaxUplinkWait {
		return wire.Shedding{Vehicles: reading.Whole, Old: true}
	}
	return wire.Shedding{Vehicles: s.admission.Shedding(now), Old: !s.admission.HasRoomForThePast()}
}

// unsent returns about how many bytes the next round will send. A leader sends its backlog to two followers.
func (s *Station) unsent() int {
	bytes := s.router.Unsent()
	for l := range s.leaders {
		bytes += 2 * l.backlogBytes
	}
	return bytes
}
