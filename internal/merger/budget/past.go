package budget

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// A Past is a kind of work on the past. The kinds that have work share the spare cores equally, so none waits for another.
type Past int

const (
	OneQuery       Past = iota
	SharedScan          // for many queries at once
	ExpensiveQuery      // a deferred one
	pasts
)

const (
	// Work on the past gets this part of the cores however busy they are, or new queries could wait for ever.
	pastFloor = 0.05
	// More work of a kind may start while the spare cores could finish what it has started within this time.
	pastBurst = 200 * time.Millisecond
)

// A pastBudget paces backfill, with a leaky bucket for each kind.
type pastBudget struct {
	owed    [pasts]time.Duration // work that has started, and that the spare cores have not yet made up for
	drained time.Duration        // when
	bytes   int                  // of the panes started since the last plan
}

// drain goes by the cores that are spare now, so that backfill speeds up as soon as an overload has gone.
func (p *pastBudget) drain(now time.Duration, cores float64) {
	owing := 0
	for _, work := range p.owed {
		owing += int(min(work, 1))
	}
	for kind, work := range p.owed {
		p.owed[kind] = max(0, work-time.Duration(cores*float64(now-p.drained)/float64(max(owing, 1))))
	}
	p.drained = now
}

func (s *Scheduler) spareCores() float64 {
	floor := pastFloor * s.config.Cores
	if s.capacity.behind {
		return floor
	}
	return max(floor, (s.capacity.prompt - s.used.prompt - s.used.deferred).Seconds())
}

// AllowsPast reports whether more work of a kind may start. The past may have had more
// traffic than was reserved for, so only a part of the memory may be filled between two plans.
func (s *Scheduler) AllowsPast(now node.Now, kind Past) bool {
	cores := s.spareCores()
	s.past.drain(now.Mono, cores)
	return float64(s.past.owed[kind]) <= cores*float64(pastBurst) && s.past.bytes <= s.capacity.bytes/4
}

// ChargePast records work that has started, and the bytes of the panes that it will make.
func (s *Scheduler) ChargePast(kind Past, work time.Duration, bytes int) {
	s.past.owed[kind] += work
	s.past.bytes += bytes
}
