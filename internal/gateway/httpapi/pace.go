package httpapi

import "github.com/gridline/gridline/internal/platform/node"

// A monitor is its rule's alert.Pace.

func (m *monitor) NowMS() int64 {
	millis, _ := inspect(m.backend, m.backend.FurthestMillis)
	return millis
}

func (m *monitor) GraceMS() int64 {
	millis, _ := inspect(m.backend, func(node.Now) int64 { return m.backend.View().City.Schedule.GraceMS(0) })
	return millis
}

func (m *monitor) DueMS(string) (int64, bool) { return m.current().DueMS, !m.isDeleted() }

func (s *selectorMonitor) DueMS(query string) (int64, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.matches.DueMS(query)
}
