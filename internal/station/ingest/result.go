package ingest

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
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
	Index   int   `json:"index"`
	GraceMS int64 `json:"grace_ms"`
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
	hints    map[int]string // by index among those offered, for readings whose time seems to be in another unit
	statuses []reading.Status

	// times is the schedule when the readings were offered, and latest that when the last got its status.
	times, latest *schedule.Schedule
}

// schedule returns the station's, in a copy that is shared until a grace is added. Only the logic may call it.
func (s *Server) schedule() *schedule.Schedule {
	if times := s.station.Schedule(); s.times == nil || times.First() != s.times.First() || !slices.Equal(times.Later(), s.times.Later()) {
		s.times = new(times)
	}
	return s.times
}

// submit offers readings in batches of the largest size, and waits for their statuses.
func (s *Server) submit(sent submission) *outcome {
	readings := sent.readings
	left, offered, done := len(readings), false, make(chan struct{})
	unknown := func() []reading.Status { return slices.Repeat([]reading.Status{reading.Unknown}, len(readings)) }
	p := &outcome{invalid: sent.invalid, hints: timeUnitHints(readings), statuses: unknown(), times: new(schedule.Schedule)}
	s.do(func(now node.Now) {
		p.times = s.schedule()
		for first := 0; first < len(readings); first += batch.MaxReadings {
			offered = true
			s.station.OfferWithProgress(now, readings[first:min(first+batch.MaxReadings, len(readings))], nil, func(statuses []reading.Status) {
				if left -= copy(p.statuses[first:], statuses); left == 0 {
					p.latest = s.schedule()
					close(done)
				}
			})
		}
	})
	if offered { // Otherwise there are no readings, or the station is not running.
		select {
		case <-done:
		case <-time.After(limits.AckTimeout):
			return &outcome{invalid: p.invalid, hints: p.hints, statuses: unknown(), times: p.times}
		}
	}
	return p
}

func timeUnitHints(readings []reading.Reading) (hints map[int]string) {
	for i := range readings {
		if text := mistake.TimeUnit(readings[i].Time); text != "" {
			// One is enough to show a sender its mistake, and keeps the reply short.
			return map[int]string{i: "time_ms: " + text}
		}
	}
	return nil
}

// result puts the invalid readings back among the statuses.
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
			if i, delayed := status.LaterGrace(); delayed {
				out.Delayed = append(out.Delayed, delayedReading{index, p.graceMS(i)})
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

// graceMS returns the length of a later grace, given its place in the list. Graces may have been added while the request waited.
// That can only shorten the grace at any place, so the earlier list gives an upper bound, which is what a sender is promised.
func (p *outcome) graceMS(i int) int64 {
	grace := p.latest.Last()
	if later := p.times.Later(); i < len(later) {
		grace = later[i]
	}
	return p.latest.GraceMS(grace.Delay)
}
