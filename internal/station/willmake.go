package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// willMake is the store's WillMake. After a long stop there may be hours of frames to make, which history and the archive must not take for lost.
// They wait without limit, so this is true only of work that needs nothing from any other node, or from one that the status names.
func (s *Station) willMake(series wire.Series, from, through reading.Second) bool {
	g := s.findGroup(series.Group)
	switch {
	case g == nil:
		return false
	case s.frames.Seek(series, from, through), series.Delay > 0 && s.arrivals.Seek(g.series(wire.ArrivalsDelay), from-series.Delay, through):
		return true
	case series.Delay == 0:
		return slices.ContainsFunc(g.seats, func(seat *seat) bool { return seat.rebuilding && seat.framed < through && from <= seat.Mark() })
	}
	return slices.Contains(g.row().Members, s.ID) && slices.ContainsFunc(g.graces, func(grace *laterGrace) bool {
		return grace.Delay == series.Delay && g.willMakeLater(grace, from, through)
	})
}

func (g *group) willMakeLater(grace *laterGrace, from, through reading.Second) bool {
	p, through := g.past, min(through, g.newestOver())
	lacked := through + 1
	for due := range grace.held.Missing(max(from, grace.firstDue), through) {
		switch at := due - grace.Delay; {
		case due >= lacked:
		case !p.known.Covers(at, due):
			if lacked = g.newestLacked(at, due); lacked < at {
				return true
			}
		case !new(p.pastOf(at)).MayHave(grace.Delay, p.lags[at]) || g.canRead(at, due):
			return true
		}
	}
	return false
}

// newestLacked returns the newest of some seconds that loadPast cannot take in, or the one before them all.
func (g *group) newestLacked(from, through reading.Second) reading.Second {
	s := g.station
	for at := range g.past.known.Missing(from, through) {
		delays, known := g.gracesOf(at)
		has := s.arrivals.Has(g.series(wire.ArrivalsDelay), at) || g.predates(at) || g.hasNoEpoch(at) || len(delays) == 0 && s.frames.Has(g.series(0), at)
		if !known || !has || at < g.past.oldest {
			return at
		}
	}
	return from - 1
}
