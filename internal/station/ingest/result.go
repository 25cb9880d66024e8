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

// A pendingRequest is a submission that has been offered to the station, and waits for its statuses.
type pendingRequest struct {
	invalid  []invalidReading
	hints    map[int]string   // by index among those offered, for readings whose time seems to be in another unit
	statuses []reading.Status // only the logic may use it until done is closed
	done     chan struct{}

	// times is the schedule when the readings were offered, and latest that when the last got its status. Like statuses, that one is the logic's.
	times, latest schedule.Schedule
}

// submit offers readings in batches of the largest size.
func (s *Server) submit(sent submission) *pendingRequest {
	readings := sent.readings
	left := len(readings)
	offered := false
	p := &pendingRequest{invalid: sent.invalid, hints: timeUnitHints(readings), statuses: slices.Repeat([]reading.Status{reading.Unknown}, left), done: make(chan struct{})}
	s.do(func(now node.Now) {
		p.times = s.station.Schedule()
		for first := 0; first < len(readings); first += batch.MaxReadings {
			offered = true
			s.station.OfferWithProgress(now, readings[first:min(first+batch.MaxReadings, len(readings))], nil, func(statuses []reading.Status) {
				if left -= copy(p.statuses[first:], statuses); left == 0 {
					p.latest = s.station.Schedule()
					close(p.done)
				}
			})
		}
	})
	if !offered { // there are no readings, or the station is not running
		close(p.done)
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

func (p *pendingRequest) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// result waits for the statuses, and puts the invalid readings back among them.
func (p *pendingRequest) result() result {
	out := result{Others: []unsavedReading{}}
	statuses, invalid := p.statuses, p.invalid
	select {
	case <-p.done:
	case <-time.After(limits.AckTimeout):
		statuses = slices.Repeat([]reading.Status{reading.Unknown}, len(statuses))
	}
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
func (p *pendingRequest) graceMS(i int) int64 {
	grace := p.latest.Last()
	if later := p.times.Later(); i < len(later) {
		grace = later[i]
	}
	return p.latest.GraceMS(grace.Delay)
}
