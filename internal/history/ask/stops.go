package ask

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// boundStops sets MostInStop in the answers that are thin because one vehicle has nearly all of their readings.
//
// An answer may be discounted as one vehicle's stop only if its readings are close together in time. A question is summed by step,
// without the readings' times, so even an hour of that vehicle's driving would pass for one stop. The steps of such answers are
// therefore read again, and counted by bin as history does.
func (a *answering) boundStops(ctx context.Context) error {
	var thin, steps []int // the answers, and their steps
	for i := range a.answers {
		if r := &a.answers[i]; r.Flow.Fleet.Excess > answer.StopS && r.Evidence(int(a.Period.Seconds(i/a.places))).Thin {
			thin, steps = append(thin, i), append(steps, i/a.places)
		}
	}
	steps = slices.Compact(steps)
	if len(steps) == 0 {
		return nil
	}
	type answerBin struct {
		answer int
		bin    reading.Second
	}
	var counts map[answerBin]uint64
	sel := &selection[part]{survey: a.survey, assign: a.assign, passed: func(reading.Second) {}}
	sel.from, _ = a.Period.Span(steps[0])
	_, end := a.Period.Span(steps[len(steps)-1])
	sel.to = a.lastArrival(end)
	sel.batch = sel.to - sel.from
	sel.binning = pane.Binning[part]{SameUntil: a.sameUntil, Of: func(second, arrival reading.Second) (part, bool) {
		p, selected := a.partOf(second, arrival)
		_, needed := slices.BinarySearch(steps, p.step)
		return part{p.step, second / a.bin * a.bin}, selected && needed
	}}
	sel.selectsAny = func(from, to reading.Second) bool {
		return slices.ContainsFunc(steps, func(step int) bool {
			start, end := a.Period.Span(step)
			return a.selectsAny(max(from, start), min(to, end))
		})
	}
	sel.take = func(home city.StationID, t *pane.Tally[part]) {
		for _, p := range t.Bins() {
			for _, place := range a.survey.QueriesOf(home) {
				for _, summed := range t.Sum(place, p).Panes {
					counts[answerBin{p.step*a.places + place, p.bin}] += summed.Count()
				}
			}
		}
	}
	err := a.again(func() error {
		counts = map[answerBin]uint64{}
		return scan(ctx, a.Source, sel)
	})
	all, fullest := map[int]uint64{}, map[int]uint64{}
	for p, n := range counts {
		all[p.answer], fullest[p.answer] = all[p.answer]+n, max(fullest[p.answer], n)
	}
	for _, i := range thin {
		if r := &a.answers[i]; all[i] >= r.Count { // Some may be out of reach by now.
			r.MostInStop = answer.MostInStop(fullest[i], a.bin)
		}
	}
	return err
}
