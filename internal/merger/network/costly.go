package network

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/roads/tally"
)

// Matching a reading to an ordinary map is part of receiving it, for which the budget leaves time. But a map may have thousands of
// streets near one point. If that takes twice the usual time, the excess is its queries' work, so they are suspended if there is no room for it. Until
// then their blocks are read and matched apart from the others', which do not wait for them.

// usualMatching is the most that matching and counting a reading takes on an ordinary map.
const usualMatching = 400 * time.Nanosecond

// matchingCosts are what the regions took in one job.
type matchingCosts map[*tally.Region]*matchingCost

type matchingCost struct {
	took, usual time.Duration
	excess      map[city.ShardID]time.Duration // the time beyond the usual, for each new second of a shard
}

func (costs matchingCosts) add(a *arrival, region *tally.Region, took time.Duration, readings int) {
	if costs[region] == nil {
		costs[region] = &matchingCost{excess: map[city.ShardID]time.Duration{}}
	}
	c, usual := costs[region], time.Duration(readings)*usualMatching
	c.took, c.usual = c.took+took, c.usual+usual
	if b := a.block; b.From < b.To && (a.lane == liveLane || a.lane == costlyLane) {
		c.excess[b.Home] = max(took-usual, 0) / time.Duration(b.To-b.From)
	}
}

// book divides each region's excess among its series, and notes which queries are costly. A short job says too little of that.
func (costs matchingCosts) book(all []*series) {
	sharers := map[*tally.Region]int{}
	for _, s := range all {
		sharers[s.region]++
	}
	for _, s := range all {
		c, q := costs[s.region], s.query
		if s.ended || c == nil {
			continue
		}
		if c.took > limits.HeavyWork {
			q.costly = c.took > 2*c.usual
		}
		if !q.costly {
			s.excess = nil
			continue
		} else if s.excess == nil {
			s.excess = map[city.ShardID]time.Duration{}
		}
		for shard, excess := range c.excess {
			s.excess[shard] = excess / time.Duration(sharers[s.region])
		}
	}
}

// excess returns what a second of the query's matching takes beyond the usual. This is charged, and not the jobs' time: a query
// that is behind has few and long jobs, which would look like a pause of the process.
func (q *query) excess() (work time.Duration) {
	for _, s := range q.series {
		for _, ofShard := range s.excess {
			work += ofShard
		}
	}
	return work
}

func (s *series) isCostly() bool { return s.query.costly }
