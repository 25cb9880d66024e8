package arrivals

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// BlockSeconds is how many complete seconds of arrival are joined, so that the readings of one second that leaves a window lie in few places.
const BlockSeconds = 10

// A block is the young readings of BlockSeconds seconds of arrival. It is immutable.
type block struct {
	first reading.Second
	young []*pane.Young // by patch
	bytes int
}

func (b *block) last() reading.Second { return b.first + BlockSeconds - 1 }

// Join starts a background job that merges the newest BlockSeconds complete seconds which are in no block yet, unless such a job is
// running. Readers find the same readings before and after.
func (s *Store) Join() {
	for first := s.Newest() / BlockSeconds * BlockSeconds; first >= s.first && !s.joining; first -= BlockSeconds {
		if seconds := s.joinable(first); seconds != nil {
			s.join(first, seconds)
		}
	}
}

// joinable returns the seconds of a block, if they are all complete, in no block yet, and have any readings.
func (s *Store) joinable(first reading.Second) []*second {
	if s.at(first+BlockSeconds-1) == nil {
		return nil
	}
	seconds, hasAny := s.seconds[first-s.first:][:BlockSeconds], false
	for _, a := range seconds {
		if !a.opened || a.span != nil || a.block != nil {
			return nil
		}
		hasAny = hasAny || a.oldest > 0
	}
	if !hasAny {
		return nil
	}
	return append([]*second(nil), seconds...)
}

// join makes a block in the background. It needs no lock, since nothing changes a complete second's young readings until the job has
// ended.
func (s *Store) join(first reading.Second, seconds []*second) {
	b := &block{first: first, young: make([]*pane.Young, s.Tiling.Patches())}
	s.joining = true
	s.Env.Background(func() {
		lists := make([][]*pane.Young, len(seconds))
		for p := range b.young {
			for i, a := range seconds {
				if a.patches != nil {
					lists[i] = a.patches[p].young
				}
			}
			b.young[p] = pane.JoinYoung(lists)
			b.bytes += b.young[p].Size()
		}
	}, func(node.Now) {
		s.joining = false
		for i, a := range seconds {
			if a != s.at(first+reading.Second(i)) { // It has been dropped meanwhile.
				continue
			}
			a.block = b
			for j := range a.patches {
				p := &a.patches[j]
				p.young = nil
				if !p.guess.isWrong() {
					p.guess = nil
				}
			}
			s.survey(a)
		}
	})
}
