package budget

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Work on the past gets this part of the cores however busy they are, or new queries could wait for ever.
	pastFloor = 0.05
	// Expensive queries get this part of the time for the past, apart from all others, which thus never wait for them.
	expensiveShare = 0.25
	pastBurst      = 250 * time.Millisecond
)

// A pastBudget paces backfill.
type pastBudget struct {
	ordinary, expensive time.Duration // until when the work started so far uses up the spare cores
	bytes               int           // of the panes started since the last plan
}

func (p *pastBudget) of(expensive bool) (until *time.Duration, share float64) {
	if expensive {
		return &p.expensive, expensiveShare
	}
	return &p.ordinary, 1 - expensiveShare
}

// AllowsPast reports whether more work on the past may start, for expensive queries or for the others. The past may have had
// more traffic than was reserved for, so only a part of the memory may be filled between two plans.
func (s *Scheduler) AllowsPast(now node.Now, expensive bool) bool {
	until, _ := s.past.of(expensive)
	return *until <= now.Mono && s.past.bytes <= s.capacity.bytes/4
}

// ChargePast records work on the past that has started, and the bytes of the panes that it will make.
func (s *Scheduler) ChargePast(now node.Now, expensive bool, work time.Duration, bytes int) {
	cores := pastFloor * s.config.Cores
	if !s.capacity.behind {
		cores = max(cores, (s.capacity.prompt - s.used.prompt - s.used.deferred).Seconds())
	}
	until, share := s.past.of(expensive)
	*until = max(*until, now.Mono-pastBurst) + time.Duration(float64(work)/(share*cores))
	s.past.bytes += bytes
}
