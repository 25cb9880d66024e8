package query

import (
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// describeFlow says when the readings of the next window were taken. It goes by whole steps, so that it does not depend on which are condensed.
func (q *State) describeFlow(f *answer.Flow) {
	first, last := q.end, q.Start()
	for p := range q.busyParts {
		if oldest, newest, found := p.panes.Extent(q.window(p.Grace)); found {
			first, last = min(first, oldest-p.Delay), max(last, newest-p.Delay)
		}
	}
	first, last = floorTo(first, q.step), floorTo(last, q.step)
	var newest sketch.Totals
	for p := range q.busyParts {
		_, end := q.window(p.Grace)
		for _, pane := range p.panes.Between(p.Due(last), min(p.Due(last+q.step), end)) {
			newest.Add(pane.Totals())
		}
	}
	if newest.Count > 0 {
		f.Before, f.After, f.Newest = int(first-q.Start()), int(q.end-last-q.step), newest.MeanByTime(q.measures.Weight)
	}
}

// describeLag says whether readings that are too late for the query's windows still come. Each answer looks at the due seconds
// after those of the last, far enough back for their frames to have been built.
func (q *State) describeLag(f *answer.Flow) {
	from := q.Start() + q.binLead
	to := from + reading.Second(q.Refresh)
	f.Settling = int(q.end + q.times.Last().Delay - to)
	for i := range q.Parts {
		g := q.graceOf(i)
		first := max(from, q.Oldest(g))
		if g.Delay <= q.Delay {
			continue
		}
		f.Lagging = f.Lagging || !q.has(i, first, to)
		if !f.Lagging && !q.isIdle(i) {
			_, _, f.Lagging = q.Parts[i].panes.Extent(first, to)
		}
	}
}
