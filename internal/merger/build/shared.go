package build

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A sharedSet is a pane.Set that keeps the queries of the last increment, since the next one usually has nearly the same.
type sharedSet struct {
	config  Config
	set     *pane.Set
	members []member // in order of key
	scratch []frame.Share
}

type member struct {
	query  *pane.Query
	meter  *pane.Meter
	result int // its index in the increment
}

func (s *sharedSet) build(in *Increment) {
	in.useReduced(s.config.Clock, s.config.Workers)
	if len(in.Shares) == 0 {
		return
	}
	old := s.members
	s.members = make([]member, 0, len(in.Queries))
	for i, q := range in.Queries {
		if in.Results[i].Unusable {
			continue
		}
		for ; len(old) > 0 && old[0].query.Key <= q.Key && old[0].query != q.Compiled; old = old[1:] {
			s.set.Remove(old[0].query.Key)
		}
		if len(old) > 0 && old[0].query == q.Compiled {
			s.members = append(s.members, member{q.Compiled, old[0].meter, i})
			old = old[1:]
		} else {
			s.members = append(s.members, member{q.Compiled, s.set.Add(q.Compiled), i})
		}
	}
	for _, m := range old {
		s.set.Remove(m.query.Key)
	}
	s.scratch = in.buildTogether(s.set.Panes, s.scratch)
	for _, m := range s.members {
		in.Results[m.result].Took += m.meter.Take()
	}
}
