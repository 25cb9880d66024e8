package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// willMake is framestore.Store.WillMake. It reports whether the station is about to get a frame that it lacks among some seconds,
// by rebuilding it from a log or by copying it from a former member. A fetch that finds nothing is then answered with "not yet",
// so that history and the archive do not take the seconds for lost.
//
// They wait without limit for such a frame. So willMake must be true only of work that needs no other node, or needs one that the
// cluster's status names, so that an operator can see what is awaited.
func (s *Station) willMake(series wire.Series, from, through reading.Second) bool {
	g := s.findGroup(series.Group)
	rebuilds := func(seat *seat) bool { return seat.rebuilding && seat.framed < through && from <= seat.Mark() }
	if series.Delay > 0 && s.ladder.WillMake(series.Group) {
		return true
	}
	return g != nil && (s.frames.Seek(series, from, through) || series.Delay == 0 && slices.ContainsFunc(g.seats, rebuilds))
}
