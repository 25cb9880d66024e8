package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// willMake is the store's WillMake. After a stop there may be frames to make or to copy, which history and the archive must not take for lost.
// They wait without limit, so this is true only of work that needs nothing from any other node, or from one that the status names.
func (s *Station) willMake(series wire.Series, from, through reading.Second) bool {
	g := s.findGroup(series.Group)
	rebuilds := func(seat *seat) bool { return seat.rebuilding && seat.framed < through && from <= seat.Mark() }
	if series.Delay > 0 && s.ladder.WillMake(series.Group) {
		return true
	}
	return g != nil && (s.frames.Seek(series, from, through) || series.Delay == 0 && slices.ContainsFunc(g.seats, rebuilds))
}
