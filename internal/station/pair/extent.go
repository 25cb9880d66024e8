package pair

import (
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// Oldest returns the first second of which the member may have a seal or entries. It has neither after Mark.
func (m *Member) Oldest() reading.Second {
	oldest := m.log.base.Second + 1
	for s := range m.log.seconds {
		oldest = min(oldest, s)
	}
	return oldest
}

// Base is the link that comes before the oldest seal that the member has.
func (m *Member) Base() epoch.Link { return m.log.base }
