package observed

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A group can be without a writer for this long and lose nothing, since routers hold their readings and send them to the next.
	maxHarmlessOutage = limits.RoutingTimeout - 400*time.Millisecond
	// A writer that misses its rounds for this long will seal seconds whose readings are still in its sockets.
	maxHarmlessStall = time.Second
	// If a group's clocks are further behind, a reading that is on time seems to be too far ahead to be taken.
	maxHarmlessLag = limits.MaxReadingAheadMS*time.Millisecond - time.Second
)

// service tracks since when a writer has been able to save readings without a break, and so finds the seconds of an outage.
type service struct {
	lastRound time.Duration
	resumed   time.Duration // when it became the writer, or its last break ended
	broken    bool          // resumed is the end of a break, however short, and not only the writer's start
	checked   bool          // the writer has looked for an outage that ended at resumed
	// the greatest lead of the group's clock over the monotonic one, in milliseconds; 0 before the first seal
	offset int64

	downThrough reading.Second // the last second of the last outage
	noted       reading.Second // the newest second of an outage that has a note
}

func (s *service) resume(now node.Now) { s.resumed, s.broken, s.checked = now.Mono, true, false }

func (s *service) noteRound(now node.Now, interval time.Duration, writing bool) {
	if now.Mono-s.lastRound > interval+maxHarmlessStall {
		s.resume(now)
	}
	if writing {
		s.lastRound = now.Mono
	}
}

// NoteStop is called if the writer goes on with a log whose group had stopped, for however short a time.
func (t *Tracker) NoteStop(now node.Now) { t.service.resume(now) }

// NoteClosing is called before seconds are closed, with the time by which the writer closes them. It notes as unobserved the
// seconds in which the group could not save readings.
//
// The last seal shows when the group last worked, unless that is before the log's first second. Slow clocks hide an outage, since
// they go through its seconds afterwards, and they skip other seconds when they are set right. So a slow clock and a step ahead
// each count as a break.
func (t *Tracker) NoteClosing(now node.Now, clock int64, p Progress) {
	s := &t.service
	lag, offset := t.Centre.Lag(now, clock), clock-now.Mono.Milliseconds()
	slow := lag > maxHarmlessLag || t.MayHaveSlept != nil && t.MayHaveSlept(now)
	if slow || s.offset != 0 && offset-s.offset > maxHarmlessStall.Milliseconds() {
		s.resume(now)
	}
	if s.offset == 0 || offset > s.offset {
		s.offset = offset
	}
	present := clock + lag.Milliseconds()
	if resumed := present - (now.Mono - s.resumed).Milliseconds(); !s.checked {
		s.checked = true
		if s.broken || p.Sealed < p.First || -t.Schedule.UntilSeal(p.Sealed, resumed) > maxHarmlessOutage {
			s.downThrough = reading.SecondOf(resumed - 1)
		}
	}
	// A note cannot be taken back, so none is of a second that the group's own clocks have not reached.
	s.downThrough = min(s.downThrough, reading.SecondOf(present))
	outage := Note{From: max(p.Sealed, p.Closed, s.noted) + 1, Through: min(s.downThrough, reading.SecondOf(clock)), Unobserved: true}
	if outage.From <= outage.Through {
		t.notes, s.noted = append(t.notes, outage), outage.Through
	}
	t.checkHome(now)
	t.checkFeeders(now)
}
