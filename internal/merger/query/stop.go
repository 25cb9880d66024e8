package query

import "github.com/gridline/gridline/internal/model/answer"

// findStop returns the most that one vehicle's stop can account for in the next window. Like describeFlow, it goes by whole steps.
func (q *State) findStop(excess uint64) answer.Stop {
	steps := make([]answer.StepSample, 0, 64)
	for second, pane := range q.counted(q.Start(), q.end) {
		if totals := pane.Totals(); totals.Count > 0 {
			steps = append(steps, answer.StepSample{Start: floorTo(second, q.step), Sample: totals.Sample(q.measures.Weight)})
		}
	}
	for second, to := q.openRange(); second < to; second++ {
		if totals := q.openTotals(second); totals.Count > 0 {
			steps = append(steps, answer.StepSample{Start: second, Sample: totals.Sample(q.measures.Weight)})
		}
	}
	return answer.FindStop(steps, q.step, excess)
}
