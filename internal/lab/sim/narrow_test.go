package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// Frames that queue on their way to the mergers come later and later. The windows that need
// them must still be settled when their patience ends, also by a gateway that starts meanwhile.
func TestEveryWindowIsSettledInTimeBehindANarrowLink(t *testing.T) {
	t.Parallel()
	if long.Enabled() {
		settleBehind(t, 10*ms, false) // in some seeds, packed frames fit this link
	}
	settleBehind(t, 20*ms, true)
}

func settleBehind(t *testing.T, perByte time.Duration, tooNarrow bool) {
	// A gateway that starts learns the time from the ends of windows, and waits out their patience again.
	limit := func(q *query, times schedule.Schedule) int64 {
		return 2*times.Wait(q.row.Patience) + times.GraceMS(0) + 3000
	}
	for seed := range seeds(1, 2) {
		c := newCluster(seed)
		c.Every(trafficTick, c.drive)
		c.subscribe()
		c.subscribe()
		for range 4 {
			c.create(c.drawQuery(), 0)
		}
		c.Run(8 * s)
		stations := names(c.all(view.Station)...)
		mergers := names(c.all(view.Merger)...)
		c.Impair(func(from, to string) bool {
			return slices.Contains(stations, from) && slices.Contains(mergers, to)
		}, sim.Conditions{PerByte: perByte})
		c.After(100*s, func() {
			for _, m := range c.all(view.Gateway) {
				c.inject(crash, m, 0)
			}
		})
		for end := c.Elapsed() + 150*s; c.Elapsed() < end && c.violated == ""; c.Run(s) {
			for _, q := range c.standing() {
				for _, sub := range c.subscribers {
					due := max(q.row.FirstEnd, sub.lastOf(q)+reading.Second(q.row.Refresh))
					if waited := c.Millis() - due.Millis(); sub.subscribesTo(q) && waited > limit(q, c.city.Schedule) {
						c.violation("the window of %s that ends at %.0f has not come after %d ms", q.row.ID, at(due.Millis()), waited)
					}
				}
			}
		}
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		} else if tooNarrow && c.tally["answers: incomplete"] == 0 {
			t.Errorf("seed %d: the link was wide enough", seed)
		}
	}
}
