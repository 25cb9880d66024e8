package query

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func paneOf(first reading.Speed) sketch.Pane {
	builder := sketch.NewBuilder()
	for i := range reading.Speed(500) {
		builder.AddSpeeds([]reading.Speed{first + 20*i})
	}
	return builder.Pane(0)
}

func TestQueriesWithOneSubjectKeepEachPaneOnce(t *testing.T) {
	const seconds, queries = 100, 50
	all := subjects{}
	var states []*State
	for n := range queries {
		q := newState(&view.Query{Spec: view.Spec{Window: seconds + n, Refresh: 1}})
		q.Compiled, q.Parts, q.end = &pane.Query{Cover: &area.Cover{}}, make([]Part, 1), seconds
		q.binLength = 300
		q.useSchedule(&schedule.Schedule{})
		q.kept, q.summed = q.Start(), q.Start()
		all.add(q)
		for s := range reading.Second(seconds) {
			q.Add(&q.Parts[0], s, paneOf(reading.Speed(s)))
			q.Add(&q.Parts[0], s, paneOf(5000))
		}
		states = append(states, q)
	}
	var reported int
	for _, q := range states {
		q.Weigh()
		reported += q.Account.Held()
	}
	pool := states[0].pool
	if len(pool.panes) != seconds || reported < pool.bytes || reported > 3*pool.bytes {
		t.Errorf("the pool has %d panes of %d bytes, and the queries report %d", len(pool.panes), pool.bytes, reported)
	}
	for _, q := range states {
		q.SkipTo(seconds + 70)
		q.Finish()
		all.remove(q)
	}
	if len(pool.panes) > 0 || pool.bytes != 0 || pool.held != 0 || len(all) > 0 {
		t.Errorf("%d panes and %d subjects are left", len(pool.panes), len(all))
	}
}
