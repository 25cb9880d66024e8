package query

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// A timedSample is the readings of one pane, with the start of its step.
type timedSample struct {
	start reading.Second
	answer.Sample
}

// findStop returns the most that one vehicle's stop can account for in the next window. Like describeFlow, it goes by whole steps.
func (q *State) findStop() (stop answer.Stop) {
	var all answer.Sample
	samples := make([]timedSample, 0, 64)
	for p := range q.busyParts {
		for second, pane := range p.panes.Between(q.window(p.Grace)) {
			totals := pane.Totals()
			if totals.Count == 0 {
				continue
			}
			sample := totals.Sample(q.measures.Weight)
			samples = append(samples, timedSample{floorTo(second-p.Delay, q.step), sample})
			all.Add(sample)
		}
	}
	slices.SortFunc(samples, func(a, b timedSample) int { return cmp.Compare(a.start, b.start) })

	// Each run begins with a step, and has every step that a stop which began in that one can reach.
	var run answer.Sample
	end := 0
	for i, first := range samples {
		for ; end < len(samples) && samples[end].start-first.start < answer.StopS+q.step-1; end++ {
			run.Add(samples[end].Sample)
		}
		if i == 0 || samples[i-1].start != first.start {
			stop = stop.Or(all.StopAmong(run, int(samples[end-1].start+q.step-first.start)))
		}
		run.Subtract(first.Sample)
	}
	return stop
}
