package plan

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A move makes the mergers fill every window again, so it must take this part of the busiest
	// territory's work off it, and at least minGain each second.
	minGainShare = 0.15
	minGain      = 20 * time.Millisecond

	// The gain must last for some time without a break. That time doubles with each move,
	// so that load which goes back and forth is soon left alone. It starts again after a long calm.
	firstHold   = 30 * time.Second
	longestHold = 32 * time.Minute
	calmAfter   = 2 * longestHold

	// Each report moves a home's cost by this part of the difference.
	costSmoothing = 0.25
)

// RecordCosts notes what a merger spends on each of its homes.
func (top *Topology) RecordCosts(costs []wire.HomeCost) {
	for _, c := range costs {
		s := top.sites[c.Home]
		if s == nil || min(c.Work, c.Crossing) < 0 || max(c.Work, c.Crossing) > time.Hour {
			continue
		}
		if !s.measured {
			s.work = c.Work
			s.crossing = c.Crossing
			s.measured = true
		}
		s.work += time.Duration(costSmoothing * float64(c.Work-s.work))
		s.crossing += time.Duration(costSmoothing * float64(c.Crossing-s.crossing))
	}
}

func (top *Topology) measured() bool {
	return !slices.ContainsFunc(top.mapped, func(s *site) bool { return !s.measured })
}

// Work returns what some homes cost each merger of a pair, in time of one core each second.
func (top *Topology) Work(homes []city.StationID) (work time.Duration) {
	for _, id := range homes {
		work += top.site(id).work
	}
	return work
}

// borderWork estimates what the queries that cross a territory's border add to its work. It takes the place where the border
// cuts most of them, and so misses the rest of a long border. That is enough to notice a cut through a heap of large queries.
func (top *Topology) borderWork(homes []city.StationID) (most time.Duration) {
	for _, id := range homes {
		s := top.site(id)
		for _, other := range s.neighbours {
			if _, inside := slices.BinarySearch(homes, other.id); !inside {
				most = max(most, min(s.crossing, other.crossing))
			}
		}
	}
	return most
}

// Busiest returns the work of a layout's most expensive territory.
func (top *Topology) Busiest(l view.Layout) (most time.Duration) {
	for _, t := range l.Territories {
		most = max(most, top.Work(t.Homes)+top.borderWork(t.Homes))
	}
	return most
}

// A Balancer decides when the borders between the same pairs of mergers should move. Its zero value is ready.
type Balancer struct {
	gainSince time.Duration // since when a move has been worth it; 0 if it is not
	lastMove  time.Duration
	hold      time.Duration
}

// Due returns a better layout than the current one, if there has been one for long enough. It is called about once a second.
func (b *Balancer) Due(now time.Duration, top *Topology, current view.Layout) (better view.Layout, due bool) {
	if len(current.Territories) < 2 || !top.measured() {
		b.gainSince = 0
		return better, false
	}
	var pairs [][]string
	for _, t := range current.Territories {
		pairs = append(pairs, t.Mergers)
	}
	better = top.layoutOf(pairs)
	busiest := top.Busiest(current)
	if gain := busiest - top.Busiest(better); gain < max(minGain, time.Duration(minGainShare*float64(busiest))) {
		b.gainSince = 0
		return better, false
	}
	if b.gainSince == 0 {
		b.gainSince = now
	}
	if b.hold == 0 || b.gainSince-b.lastMove > calmAfter {
		b.hold = firstHold
	}
	return better, now-b.gainSince >= b.hold
}

// Moved notes that the layout which was due has been started.
func (b *Balancer) Moved(now time.Duration) {
	b.lastMove = now
	b.hold = min(2*b.hold, longestHold)
}

// Restart forgets for how long a move has been worth it. It is called when the layouts change.
func (b *Balancer) Restart() { b.gainSince = 0 }
