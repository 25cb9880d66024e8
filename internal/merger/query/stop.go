package query

import (
	"sync"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

var stepSamples = sync.Pool{New: func() any { return new([]answer.StepSample) }}

// findStop returns the most that one vehicle's stop can account for in the next window. Like describeFlow, it goes by whole steps.
func (q *State) findStop(excess uint64) answer.Stop {
	buffer := stepSamples.Get().(*[]answer.StepSample)
	defer stepSamples.Put(buffer)
	steps, weight := (*buffer)[:0], q.measures.Weight
	add := func(second reading.Second, s answer.Sample) {
		if s.Count > 0 {
			steps = append(steps, answer.StepSample{Start: floorTo(second, q.step), Sample: s})
		}
	}
	for i := range q.Parts { // Each part's come in order, which makes them quick to sort.
		filed := q.Parts[i].filedIn(q.Start(), q.end)
		addFiledBefore := func(end reading.Second) {
			for ; len(filed) > 0 && filed[0].second < end; filed = filed[1:] {
				add(filed[0].second, filed[0].sampled(weight))
			}
		}
		for second, pane := range q.Parts[i].panes.Between(q.Start(), q.end) {
			addFiledBefore(second)
			add(second, pane.Totals().Sample(weight))
		}
		addFiledBefore(q.end)
	}
	for second, to := q.openRange(); second < to; second++ {
		add(second, q.openTotals(second).Sample(weight))
	}
	*buffer = steps
	return answer.FindStop(steps, q.step, excess)
}

// sampled reads the second's panes only if they have changed, since each would be a cache miss in every answer.
func (f *filedSecond) sampled(weight reading.Weight) answer.Sample {
	if f.sample.Count == 0 {
		for p := range f.all {
			f.sample.Add(p.Totals().Sample(weight))
		}
	}
	return f.sample
}
