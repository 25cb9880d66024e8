package query

import (
	"testing"

	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func TestAWindowThatMovesFarAtATimeIsSummedAFewSecondsAtATime(t *testing.T) {
	one := paneOf(1)
	for _, refresh := range []int{1, 30, 200, 500} {
		q := newState(&view.Query{FirstEnd: 1000, Spec: view.Spec{Window: 200, Refresh: refresh}})
		q.Owned, q.Parts, q.pool = true, make([]Part, 1), &panePool{panes: map[sketch.Pane]pooled{}}
		q.binLength = 300
		q.useSchedule(&schedule.Schedule{})
		q.begin(&view.Cluster{}, 0)
		for s := q.Start(); s < 2000; s++ {
			before, held := q.sum.Totals().Count, q.pool.held
			mayEmpty := refresh >= q.Window && s+1 == q.End() // The window ends, and none of its seconds stays.
			if q.Needs(s) {
				q.Add(&q.Parts[0], s, one)
			}
			if summed := q.Slide(); s+1 == q.End() {
				if !summed || q.sum.Totals().Count != 200*one.Count() {
					t.Fatalf("refresh %d: the window that ends at %d has %d readings", refresh, q.End(), q.sum.Totals().Count)
				}
				q.SkipTo(q.End() + 1)
			}
			if after := q.sum.Totals().Count; !(mayEmpty && after == 0) && max(after, before)-min(after, before) > (1+2*slideSteps)*one.Count() {
				t.Fatalf("refresh %d: in second %d the sum went from %d readings to %d", refresh, s, before, after)
			}
			if freed := (held - q.pool.held) / one.Size(); freed > slideSteps*freeSteps {
				t.Fatalf("refresh %d: in second %d it freed %d panes", refresh, s, freed)
			}
		}
	}
}
