package query

import (
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// describeFlow fills in when the next window's readings were taken: how long after its start the first, how long before its end the
// last, and the mean speed of the newest. It goes by whole steps, so that the result is the same whether or not a step's panes have
// been joined.
func (q *State) describeFlow(f *answer.Flow) {
	first, last := q.end, q.Start()
	for i := range q.Parts {
		p := &q.Parts[i]
		if oldest, newest, found := p.panes.Extent(q.Start(), q.end); found {
			first, last = min(first, oldest), max(last, newest)
		}
		filed := p.filedIn(q.Start(), q.end)
		for j := 0; j < len(filed) && filed[j].second < first; j++ {
			if filed[j].hasReadings() {
				first = filed[j].second
			}
		}
		for j := len(filed) - 1; j >= 0 && filed[j].second > last; j-- {
			if filed[j].hasReadings() {
				last = filed[j].second
			}
		}
	}
	first, last, newest := q.withOpen(first, last)
	first, last = floorTo(first, q.step), floorTo(last, q.step)
	for _, pane := range q.counted(last, last+q.step) {
		newest.Add(pane.Totals())
	}
	if newest.Count > 0 {
		f.Before, f.After, f.Newest = int(first-q.Start()), int(q.end-last-q.step), newest.MeanByTime(q.measures.Weight)
	}
}

// hasReadings reports whether any of the second's panes has a reading. Readings that the filter could not judge do not count.
func (f *filedSecond) hasReadings() bool {
	for p := range f.all {
		if p.Count() > 0 {
			return true
		}
	}
	return false
}

// describeLag says whether readings that are too late for the query's windows still come. Each answer looks at the arrivals since the cut-off of the last.
func (q *State) describeLag(f *answer.Flow) {
	from := max(q.cutoff()-reading.Second(q.Refresh), q.Oldest())
	f.Settling, f.Lagging = int(q.times.Late()-q.wait), q.laggedAt >= from || !q.has(from, q.cutoff())
	if o := q.open; o != nil && o.first < q.cutoff() && from < o.end { // Many readings arrive, and it is not known how late.
		f.Lagging = true
	}
}
