package ingest

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// verdictTimeout only guards against a station that has stopped: a running one answers sooner.
const verdictTimeout = limits.AckTimeout

// outsideDetail is the one reason that a station has to refuse a reading whose fields are all in range.
const outsideDetail = "lon, lat: the position is outside the city"

// A receipt tells a sender of JSON what became of its readings.
type receipt struct {
	Saved  int     `json:"saved"`
	Others []other `json:"others"`
}

// An other is a reading that was not saved.
type other struct {
	Index  int    `json:"index"`
	Status string `json:"status"`
	Detail string `json:"detail,omitempty"`
}

// A ticket is a submission that has been offered.
type ticket struct {
	faults   []fault
	advice   map[int]string   // by index among those offered, for readings whose time seems to be in another unit
	statuses []reading.Status // the logic's until settled is closed
	settled  chan struct{}
}

// submit offers readings in batches of the usual size.
func (s *Server) submit(sent submission) *ticket {
	readings, left, offered := sent.readings, len(sent.readings), false
	t := &ticket{sent.faults, adviseOnTimes(readings), slices.Repeat([]reading.Status{reading.Unknown}, left), make(chan struct{})}
	s.do(func(now node.Now) {
		for first := 0; first < len(readings); first += batch.MaxReadings {
			offered = true
			s.offer(now, readings[first:min(first+batch.MaxReadings, len(readings))], func(statuses []reading.Status) {
				if left -= copy(t.statuses[first:], statuses); left == 0 {
					close(t.settled)
				}
			})
		}
	})
	if !offered { // there are no readings, or the station is not running
		close(t.settled)
	}
	return t
}

func adviseOnTimes(readings []reading.Reading) (advice map[int]string) {
	for i := range readings {
		if text := mistake.TimeUnit(readings[i].Time); text != "" {
			// One is enough to show a sender its mistake, and keeps the reply short.
			return map[int]string{i: "time_ms: " + text}
		}
	}
	return nil
}

func (t *ticket) isSettled() bool {
	select {
	case <-t.settled:
		return true
	default:
		return false
	}
}

// receipt waits for the statuses, and puts the faults back among them.
func (t *ticket) receipt() receipt {
	out, statuses, faults := receipt{Others: []other{}}, t.statuses, t.faults
	select {
	case <-t.settled:
	case <-time.After(verdictTimeout):
		statuses = slices.Repeat([]reading.Status{reading.Unknown}, len(statuses))
	}
	for index := range len(statuses) + len(faults) {
		if len(faults) > 0 && faults[0].index == index {
			out.Others = append(out.Others, other{index, reading.Invalid.String(), faults[0].detail})
			faults = faults[1:]
			continue
		}
		switch status := statuses[0]; status {
		case reading.Saved:
			out.Saved++
		case reading.Invalid:
			out.Others = append(out.Others, other{index, status.String(), outsideDetail})
		default:
			out.Others = append(out.Others, other{index, status.String(), t.advice[len(t.statuses)-len(statuses)]})
		}
		statuses = statuses[1:]
	}
	return out
}
