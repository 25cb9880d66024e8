package sim_test

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAnswersAreCompleteAgainAfterOnlyTheStationsClocksHaveSteppedBack(t *testing.T) {
	t.Parallel()
	c := newCluster(0)
	c.subscribe()
	q := c.drawQuery()
	q.Area, q.WindowS, q.RefreshS, q.PatienceS = everywhere, 1, 1, new(3.0)
	c.create(q, 0)
	c.Run(10 * s)
	for _, station := range c.all(view.Station) {
		station.Skew -= 20 * s
	}
	c.Run(100 * s)
	got := c.subscribers[0].got[c.standing()[0]]
	for _, a := range got[len(got)-10:] {
		if a.Status != api.Empty {
			t.Fatalf("the window that ends at %.0f is %s", at(a.EndMS), a.Status)
		}
	}
}
