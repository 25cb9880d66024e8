package clustertime

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// sendersGap is the least time between two samples of readings.
	sendersGap = 100 * time.Millisecond
	// Senders bear a leap out once they have kept to its time for this part of it.
	leapsPerWait = 4
)

// Senders tells from the times of readings whether a leap that the centre has not made is a correction.
//
// They may share the stations' false source of time, and to follow that stops the saving for as long as the leap. So the longer the leap,
// the longer they must have kept to its time. A mistake then costs at most leapsPerWait times what the fault already had.
// If they were seen to leap too, only the time before the station's leap counts.
type Senders struct {
	leads     []int64 // how far the last few readings were ahead of the time that the station goes by
	sampledAt time.Duration

	lead  int64         // their median
	held  int64         // an earlier one
	since time.Duration // since when the median has been within a factor of two of that

	onTimeAt  time.Duration // the last sample without a leap at which a full median was not ahead; or 0
	unleaptAt time.Duration // the last without a leap
}

// Wanted reports whether a sample is due.
func (s *Senders) Wanted(now node.Now) bool {
	return s.leads == nil || now.Mono-s.sampledAt >= sendersGap
}

// Sample takes a reading's time, the one that the station goes by, and the leap that it ignores.
func (s *Senders) Sample(now node.Now, reading, clock, leap int64) {
	const kept, century = 15, 100 * 365 * 86_400_000
	if now.Mono-s.sampledAt > time.Minute {
		*s = Senders{}
	}
	lead := min(max(reading, clock-century), clock+century) - clock
	s.leads, s.sampledAt = append(s.leads[max(0, len(s.leads)-kept+1):], lead), now.Mono
	if s.lead = Median(slices.Clone(s.leads), 0); s.lead <= 0 || s.lead > 2*s.held || s.held > 2*s.lead {
		s.held, s.since = s.lead, now.Mono
	}
	if leap == 0 {
		if s.unleaptAt = now.Mono; len(s.leads) == kept && s.lead < MinLeap {
			s.onTimeAt = now.Mono
		}
	}
}

// Vote is 1 if the senders bear out a leap of some milliseconds, -1 if they speak against it, and otherwise 0.
func (s *Senders) Vote(now node.Now, leap int64) int {
	switch {
	case leap == 0 || s.leads == nil || now.Mono-s.sampledAt > vouchesFor:
		return 0
	case 2*s.lead <= leap || s.lead > leap+tolerance.Milliseconds():
		return -1
	case s.onTimeAt != 0 && (s.unleaptAt-s.onTimeAt).Milliseconds() < leap/leapsPerWait:
		return -1
	case (s.sampledAt - s.since).Milliseconds() < leap/leapsPerWait:
		return 0
	}
	return 1
}
