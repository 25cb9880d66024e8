package link

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
)

const (
	// The link is overloaded when frames wait this long, and longer than a second before.
	overloadDelay = time.Second
	// The groups that are kept use this part of the link. The rest drains its queue.
	keptFraction = 0.7
	// For some seconds after groups are shed, the frames that arrive are still from before.
	settleSeconds = 3
	// A few groups are taken back whenever frames have waited less than roomDelay for roomSeconds.
	roomDelay   = 400 * time.Millisecond
	roomSeconds = 3
	// A long queue may let no frame through for a while, which is no sign of room.
	maxSilentSeconds = 5
)

// A shedder decides how many groups to do without, when the link is too narrow for the frames of all.
//
// Otherwise the queues would grow without end, and every answer would be late. This way the queries
// over the groups that are kept stay on time, and the others are answered as incomplete.
type shedder struct {
	count int // of the groups that are shed

	// Of the second before.
	delay   time.Duration
	arrived float64

	// Seconds in a row.
	overloaded, room, silent int
	settling                 int // seconds that are left
}

// Kept is how many of its groups the merger should subscribe to.
func (s *shedder) Kept(groups int) int { return max(groups-s.count, min(groups, 1)) }

// shed is called once a second.
func (s *shedder) shed(groups int, last second) {
	if last.arrived == 0 && s.delay > overloadDelay && s.silent < maxSilentSeconds {
		s.silent++
		return
	}
	delay := millis(last.SealedMS)
	if s.overloaded++; delay < overloadDelay || delay <= s.delay {
		s.overloaded = 0
	}
	if s.room++; delay > roomDelay {
		s.room = 0
	}
	// While the link is full, the frames that arrive show how many groups it can carry.
	carried := (last.arrived + s.arrived) / 2
	rise := delay - s.delay
	s.silent = 0
	s.delay = delay
	s.arrived = last.arrived

	kept := s.Kept(groups)
	switch {
	case s.settling > 0:
		s.settling--
	case s.overloaded >= 2 || s.overloaded == 1 && rise > overloadDelay/2 && last.arrived < float64(kept)/2:
		if rise > overloadDelay/4 { // otherwise the link nearly carries them all, and the count's noise would mislead
			kept = min(kept, int(carried))
		}
		if delay > 3*overloadDelay {
			kept /= 2 // to drain a long queue sooner
		}
		kept = int(keptFraction*float64(kept) + 0.5)
		s.settling = settleSeconds
	case s.room >= 2 && delay <= limits.CalmDelay && !last.silent:
		kept += kept/2 + 1
	case s.room >= roomSeconds:
		kept += kept/10 + 1
		s.room = 0
	}
	s.count = max(groups-kept, 0)
}
