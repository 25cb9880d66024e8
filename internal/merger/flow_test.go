package merger

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func meanOf(speeds []reading.Speed) answer.Mean {
	var sum int
	for _, speed := range speeds {
		sum += int(speed)
	}
	return answer.Mean((20*sum/len(speeds) + 1) / 2)
}

func cohortBySpeed(speed reading.Speed) reading.Cohort {
	return reading.Cohort(1 + speed%reading.NumCohorts)
}

// giveCohorts gives each reading a cohort that follows from its speed, so that every answer's are checked.
func (w *harness) giveCohorts() {
	w.cohortsBySpeed = true
	w.vary = func(r *reading.Reading) { r.Attributes = r.Attributes.With(cohortBySpeed(r.Speed)) }
}

// fleet works out that of some seconds with these speeds. It believes the answer only if one of them has too many readings for cohorts.
func (w *harness) fleet(r *record, h *answer.Answer, speeds []reading.Speed, start, end reading.Second, cutoffMS int64) answer.Fleet {
	var cohorts reading.Cohorts
	for _, speed := range speeds {
		cohorts.Note(cohortBySpeed(speed), speed)
	}
	exact := answer.FleetOf(&cohorts, h.Count, meanOf(speeds), r.Weight)
	for s := start; s < end && exact != h.Flow.Fleet; s++ {
		if len(w.exactSpeeds(r, s, s+1, cutoffMS)) > pane.MostCohortedPerSecond {
			return h.Flow.Fleet
		}
	}
	return exact
}

// flow works out that of a window with some speeds, for a query that counts so many seconds together. Every test's answers are checked by it.
func (w *harness) flow(r *record, h *answer.Answer, speeds []reading.Speed, step reading.Second) (f answer.Flow) {
	if h.Count == 0 {
		return answer.Flow{Settling: h.Flow.Settling, Lagging: h.Flow.Lagging}
	}
	if w.cohortsBySpeed {
		f.Fleet = w.fleet(r, h, speeds, h.End-reading.Second(r.Window), h.End, w.cutoffMS(r, h.End))
	} else if w.vary != nil { // Only then do readings have cohorts, which the checks of a network's rows compare.
		f.Fleet = h.Flow.Fleet
	}
	if r.Weight == reading.ByDistance && h.Status == answer.OK {
		f.MeanByTime = max(meanOf(speeds), 1)
	}
	stepAt := func(s reading.Second) []reading.Speed { return w.exactSpeeds(r, s, s+step, w.cutoffMS(r, h.End)) }
	for s := h.End - reading.Second(r.Window); len(stepAt(s)) == 0; s += step {
		f.Before += int(step)
	}
	last := h.End - step
	for ; len(stepAt(last)) == 0; last -= step {
		f.After += int(step)
	}
	f.Newest = meanOf(stepAt(last))
	if h.Count >= answer.DenseCount || f.Span(r.Window) <= answer.StopS {
		return f
	}
	var steps [][]reading.Speed
	for s := h.End - reading.Second(r.Window); s < h.End; s += step {
		steps = append(steps, stepAt(s))
	}
	f.Stop = worstStop(steps, int(step), f.Fleet.Excess)
	return f
}

// worstStop tries a stop that begins in the last second of each step that has readings.
func worstStop(steps [][]reading.Speed, step int, excess uint64) (stop answer.Stop) {
	sampleOf := func(steps [][]reading.Speed) answer.Sample {
		speeds := slices.Concat(steps...)
		return answer.Sample{Count: uint64(len(speeds)), Sum: 10 * sketch.SumOf(speeds)}
	}
	for first := range steps {
		if len(steps[first]) == 0 {
			continue
		}
		last := min(first+(step-1+answer.StopS-1)/step, len(steps)-1)
		for len(steps[last]) == 0 {
			last--
		}
		stop = stop.Or(sampleOf(steps).StopAmong(sampleOf(steps[first:last+1]), (last+1-first)*step, excess))
	}
	return stop
}

// lags reports whether readings that a query does not wait for have arrived since the cut-off of the answer before.
func (w *harness) lags(r *record, h *answer.Answer) bool {
	to := h.End + r.Delay
	from := max(to-reading.Second(r.Refresh), r.FirstEnd-reading.Second(r.Window))
	step := reading.Second(1)
	if pane.Compile(&w.view.City.Grid, &r.Query, nil).Cover.Small() { // A window waits for all that arrive in the step of their own second.
		step = r.Step(reading.Second(w.view.City.HistoryBinS))
	}
	for s := from - w.longestLate(); s < to; s++ {
		for _, l := range w.late[s] {
			if max(w.sealMS(from), w.sealMS(s-s%step+step+r.Delay)) <= l.countedFromMS && l.countedFromMS < w.sealMS(to) && r.counts(l.Reading) {
				return true
			}
		}
	}
	return false
}

func TestAWindowWithoutANumberSaysWhetherLateReadingsStillCome(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 20})
	var queries []*record
	for _, spec := range []view.Spec{{Window: 2}, {Window: 2, NoHistory: true}, {Window: 10, Refresh: 5}, {Window: 1, Refresh: 7, Delay: 3}} {
		for _, spec.Area = range []area.Area{southWest, rectangle(0.3, 0.3, 9.3, 9.3)} {
			spec.MinCount = 1e9
			queries = append(queries, w.addQuery(view.Query{Spec: spec}))
		}
	}
	w.run(60)
	w.noneLate = true
	w.run(60)
	for _, r := range queries {
		seen := map[bool]int{}
		for _, h := range r.received {
			seen[h.Flow.Lagging]++
			if h.Flow.Settling < 20-int(r.Delay) || h.Flow.Lagging != w.lags(r, &h.Answer) {
				t.Fatalf("%+v has %+v at %d s", r.Spec, h.Answer, h.End-origin)
			}
		}
		if len(seen) != 2 {
			t.Errorf("%+v was lagging so often: %v", r.Spec, seen)
		}
	}
}
