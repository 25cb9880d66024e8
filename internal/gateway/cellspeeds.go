package gateway

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	cellSpeedsTTL     = time.Second
	cellSpeedsTimeout = time.Second
)

// cellSpeeds gathers the speeds of all cells from one merger of each territory. Mergers are asked only while somebody looks at the
// map, and at most once a second however many do.
type cellSpeeds struct {
	id      uint64
	asked   map[string]view.Territory // by merger, until it replies
	askedAt time.Duration
	turn    int // which merger of a pair to ask; it changes when one fails or has stations missing
	result  *wire.CellSpeedsReply
	waiting []func(*wire.CellSpeedsReply)
}

// CellSpeeds calls done, now or within about a second, with the current speeds of the city's cells, which it must not change.
func (g *Gateway) CellSpeeds(now node.Now, done func(*wire.CellSpeedsReply)) {
	s := &g.speeds
	s.waiting = append(s.waiting, done)
	if len(s.asked) == 0 && (s.result == nil || now.Mono-s.askedAt >= cellSpeedsTTL) {
		s.id = s.id + 1
		s.askedAt = now.Mono
		s.asked = map[string]view.Territory{}
		s.result = &wire.CellSpeedsReply{}
		for _, t := range g.territories() {
			if merger := g.pickMerger(now, t, s.turn); merger != "" && g.env.Send(merger, &wire.CellSpeedsRequest{ID: s.id}) {
				s.asked[merger] = t
			} else {
				s.result.Silent = append(s.result.Silent, t.Homes...)
			}
		}
	}
	s.finish()
}

func (s *cellSpeeds) add(from string, part *wire.CellSpeedsReply) {
	if _, asked := s.asked[from]; !asked || part.ID != s.id || len(part.Counts) != len(part.Cells) || len(part.Medians) != len(part.Cells) {
		return
	}
	delete(s.asked, from)
	r := s.result
	r.End = max(r.End, part.End)
	r.Seconds = max(r.Seconds, part.Seconds)
	r.Cells = append(r.Cells, part.Cells...)
	r.Counts = append(r.Counts, part.Counts...)
	r.Medians = append(r.Medians, part.Medians...)
	r.Silent = append(r.Silent, part.Silent...)
	if len(part.Silent) > 0 {
		s.turn++
	}
	s.finish()
}

func (s *cellSpeeds) expire(now node.Now) {
	if len(s.asked) == 0 || now.Mono-s.askedAt < cellSpeedsTimeout {
		return
	}
	for _, t := range s.asked {
		s.result.Silent = append(s.result.Silent, t.Homes...)
	}
	slices.Sort(s.result.Silent)
	s.asked = nil
	s.turn = s.turn + 1
	s.finish()
}

func (s *cellSpeeds) finish() {
	if len(s.asked) > 0 {
		return
	}
	for _, done := range s.waiting {
		done(s.result)
	}
	s.waiting = nil
}
