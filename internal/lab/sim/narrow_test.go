package sim_test

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Frames that queue on their way to the mergers come later and later. The windows that need
// them must still be settled when their patience ends, also by a gateway that starts meanwhile.
func TestEveryWindowIsSettledInTimeBehindANarrowLink(t *testing.T) {
	t.Parallel()
	// A gateway that starts learns the time from the ends of windows, and waits out their patience again.
	limit := func(q *query, grace int64) int64 { return 2*q.row.Wait(grace) + grace + 3000 }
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
		}, sim.Conditions{PerByte: 10 * ms})
		c.After(100*s, func() {
			for _, m := range c.all(view.Gateway) {
				c.inject(crash, m, 0)
			}
		})
		for end := c.Elapsed() + 150*s; c.Elapsed() < end && c.violated == ""; c.Run(s) {
			for _, q := range c.standing() {
				for _, sub := range c.subscribers {
					due := max(q.row.FirstEnd, sub.lastOf(q)+reading.Second(q.row.Refresh))
					if waited := c.Millis() - due.Millis(); sub.subscribesTo(q) && waited > limit(q, int64(c.city.GraceMS)) {
						c.violation("the window of %s that ends at %.0f has not come after %d ms", q.row.ID, at(due.Millis()), waited)
					}
				}
			}
		}
		if c.violated != "" {
			t.Errorf("seed %d: %s", seed, c.violated)
		} else if c.tally["answers: incomplete"] == 0 {
			t.Errorf("seed %d: the link was wide enough", seed)
		}
	}
}
