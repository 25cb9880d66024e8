package ingest

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// outsideDetail is the one reason that a station has to refuse a reading whose fields are all in range.
const outsideDetail = "lon, lat: the position is outside the city"

// A result tells a sender of JSON what became of its readings.
type result struct {
	Saved   int              `json:"saved"`
	Others  []unsavedReading `json:"others"`
	Delayed []delayedReading `json:"delayed,omitempty"`
}

// A delayedReading is one of the saved readings that missed its first grace.
type delayedReading struct {
	Index         int   `json:"index"`
	CountedFromMS int64 `json:"counted_from_ms"`
	GraceMS       int64 `json:"grace_ms"` // an upper bound on CountedFromMS, measured from the end of the reading's second
}

// An unsavedReading is a reading that was not saved.
type unsavedReading struct {
	Index  int    `json:"index"`
	Status string `json:"status"`
	Detail string `json:"detail,omitempty"`
}

// An outcome is what became of a submission.
type outcome struct {
	invalid  []invalidReading
	hints    map[int]string // by index among the offered readings, for readings whose time seems to be in another unit
	statuses []reading.Status
	seconds  []reading.Second   // of the readings that were offered
	times    *schedule.Schedule // the city's times when the last reading got its status
}

func appendSeconds(seconds []reading.Second, readings []reading.Reading) []reading.Second {
	for i := range readings {
		seconds = append(seconds, readings[i].Second())
	}
	return seconds
}

// schedule returns the grace and late_s that senders are told, in a copy that is shared until they change. Only the logic may
// call it.
//
// A writer may have saved a reading under a raised late_s of which this station has yet to hear. The longest possible late_s is
// then stated, since senders are promised an upper bound.
func (s *Server) schedule() *schedule.Schedule {
	times := s.station.Schedule()
	if s.greatestAge > times.Late() {
		times = times.Raised(schedule.MaxDelay, 0)
	}
	if s.times == nil || times.First() != s.times.First() || times.Late() != s.times.Late() {
		s.times = new(times)
	}
	return s.times
}

func (s *Server) noteAges(statuses []reading.Status) {
	if len(statuses) > 0 {
		s.greatestAge = max(s.greatestAge, slices.Max(statuses).Age())
	}
}

// submit offers readings in batches of the largest size, and waits for their statuses.
func (s *Server) submit(sender *access.Principal, sent submission) *outcome {
	readings := sent.readings
	left, offered, done := len(readings), false, make(chan struct{})
	unknown := func() []reading.Status { return slices.Repeat([]reading.Status{reading.Unknown}, len(readings)) }
	p := &outcome{invalid: sent.invalid, hints: timeUnitHints(readings), statuses: unknown(), seconds: appendSeconds(nil, readings), times: new(schedule.Schedule)}
	before := p.times
	s.do(func(now node.Now) {
		before = s.schedule()
		p.times = before
		s.samples.add(sender, readings)
		for first := 0; first < len(readings); first += batch.MaxReadings {
			offered = true
			s.station.OfferWithProgress(now, readings[first:min(first+batch.MaxReadings, len(readings))], nil, func(statuses []reading.Status) {
				s.noteAges(statuses)
				left -= copy(p.statuses[first:], statuses)
				if left == 0 {
					p.times = s.schedule()
					close(done)
				}
			})
		}
	})
	if offered { // Otherwise there are no readings, or the station is not running.
		select {
		case <-done:
		case <-time.After(limits.AckTimeout):
			return &outcome{invalid: p.invalid, hints: p.hints, statuses: unknown(), times: before}
		}
	}
	return p
}

func timeUnitHints(readings []reading.Reading) (hints map[int]string) {
	for i := range readings {
		if text := mistake.TimeUnit(readings[i].Time); text != "" {
			// One hint is enough to show a sender its mistake, and keeps the reply short.
			return map[int]string{i: "time_ms: " + text}
		}
	}
	return nil
}

// result returns the reply for the sender, in which the invalid readings are back in their places among the others.
func (p *outcome) result() result {
	out := result{Others: []unsavedReading{}}
	statuses, invalid := p.statuses, p.invalid
	for index := range len(statuses) + len(invalid) {
		if len(invalid) > 0 && invalid[0].index == index {
			out.Others = append(out.Others, unsavedReading{index, reading.Invalid.String(), invalid[0].detail})
			invalid = invalid[1:]
			continue
		}
		switch status := statuses[0]; status.Plain() {
		case reading.Saved:
			out.Saved++
			if age := status.Age(); age > 0 {
				arrival := p.seconds[len(p.statuses)-len(statuses)] + age
				out.Delayed = append(out.Delayed, delayedReading{index, p.times.CountedFrom(arrival), p.times.Longest().Milliseconds()})
			}
		case reading.Invalid:
			out.Others = append(out.Others, unsavedReading{index, status.String(), outsideDetail})
		default:
			out.Others = append(out.Others, unsavedReading{index, status.String(), p.hints[len(p.statuses)-len(statuses)]})
		}
		statuses = statuses[1:]
	}
	return out
}
