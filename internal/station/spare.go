package station

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// History may fill the uplink up to this part, which leaves room for a round that is larger than the last.
	historyCeiling = 0.8
	// It gets this part however busy the uplink is, or a fellow that lacks frames could wait for ever.
	historyFloor = 0.1
)

// A usage is the part of the uplink that live traffic took in the last whole second.
type usage struct {
	at, spent time.Duration
	part      float64
}

// spareUplink tells the archive what is left for history and repair. It goes by what admission has last seen.
func (s *Station) spareUplink(now node.Now) {
	a, u := &s.admission, &s.usage
	if s.strain(now); a.at-u.at >= time.Second {
		*u = usage{a.at, a.uplink.spent, float64(a.uplink.spent-u.spent) / float64(a.at-u.at)}
	}
	s.archive.Spare(a.uplinkLimit * max(historyCeiling-u.part, historyFloor))
}
