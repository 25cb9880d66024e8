package paired

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// missed is what a writer knows of the traffic that its frames will not show.
type missed struct {
	writer  *writer
	shed    map[reading.Second]int
	roundAt time.Duration
	upSince reading.Second // routers have given up on no reading of this second, or of a later one, for lack of a writer
}

func newMissed(now node.Now, w *writer) missed {
	m := missed{writer: w, shed: map[reading.Second]int{}}
	m.noteOutage(now)
	return m
}

func (m *missed) noteOutage(now node.Now) {
	m.roundAt, m.upSince = now.Mono, reading.SecondOf(m.writer.station.schedule.Clock(now)-limits.RoutingTimeout.Milliseconds())+1
}

func (m *missed) noteShed(at reading.Second, readings int) {
	m.shed[max(at, m.writer.closed+1)] += readings
}

func (s *Station) noteMissed(now node.Now, _ string, f *wire.Forward) {
	for _, count := range slices.Concat(f.ShedCounts, f.RepeatedCounts) {
		if w := s.findGroup(count.Group).newestWriter(); w != nil && count.Second > s.horizon(now) && count.Second <= w.seat.Mark() {
			w.missed.noteShed(count.Second, int(count.Readings))
		}
	}
}

func (m *missed) log(now node.Now) {
	if now.Mono-m.roundAt > limits.RoutingTimeout {
		m.noteOutage(now)
	}
	m.roundAt = now.Mono
	for _, at := range slices.Sorted(maps.Keys(m.shed)) {
		if second := m.writer.second(at); second != nil {
			second.Observe(m.observation(at), m.writer.append)
		}
	}
}

func (m *missed) close(now node.Now, first, through reading.Second) {
	if now.Mono-m.roundAt > limits.RoutingTimeout {
		m.noteOutage(now)
	}
	for at := first; at <= through; at++ {
		if second := m.writer.second(at); second != nil {
			second.Observe(m.observation(at), nil)
		}
		delete(m.shed, at)
	}
}

func (m *missed) observation(at reading.Second) frame.Observation {
	second := m.writer.second(at)
	o := second.Observation()
	o.Unobserved = o.Unobserved || at < m.upSince
	o.Shed = max(o.Shed, reading.ShareOf(m.shed[at], max(second.Len()+m.shed[at], 1)))
	return o
}
