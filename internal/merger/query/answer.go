package query

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Answer sets a to the answer for the next window, complete or not, and moves on to the window after. It reuses a's slices.
// If the window is complete, Slide must have reached it.
func (q *State) Answer(a *answer.Answer) {
	a.Reset(q.Key, q.end)
	q.wasComplete = q.Complete()
	if q.wasComplete {
		q.answerComplete(a)
		q.Account.CaughtUp()
	} else {
		q.answerLacking(a)
	}
	switch {
	case q.Once:
		q.Finish()
	case q.SlidesLate():
		q.moveEnd(q.end + 1)
	default:
		q.SkipTo(q.end + 1)
	}
}

// MakeIncomplete turns a complete answer into an incomplete one, without figures, if its window begins before sureFrom.
func (q *State) MakeIncomplete(a *answer.Answer, sureFrom reading.Second) {
	unsure := sureFrom - (a.End - reading.Second(q.Window))
	if unsure <= 0 || !a.Complete() || q.Footprint.Empty() && len(q.Parts) == 1 {
		return
	}
	a.Reset(a.Query, a.End)
	a.Status, a.Covered = answer.Incomplete, max(0, 1-float64(unsure)/float64(q.Window))
	for i := range q.Parts {
		a.Missing = append(a.Missing, q.Parts[i].all.Stations...)
	}
	slices.Sort(a.Missing)
	a.Missing = slices.Compact(a.Missing)
}

// KeepsUp reports whether the last answer was complete, and the next is not overdue.
func (q *State) KeepsUp(newest reading.Second) bool { return q.wasComplete && q.end+q.Delay > newest }

func (q *State) answerComplete(a *answer.Answer) {
	var count uint64
	q.withSum(func(sum *sketch.Window) {
		sum.Answer(q.measures, a)
		q.describeFleet(sum, a)
		count = sum.Totals().Count
	})
	a.MayGrow = !q.times.Final(q.end, q.Delay)
	if a.Count > 0 {
		q.describeFlow(&a.Flow)
		if a.NeedsStop(q.Window) {
			a.Flow.Stop = q.findStop(a.Flow.Fleet.Excess)
		}
	} else if a.MayGrow && !q.Once {
		q.describeLag(&a.Flow)
	}
	facts := q.windowFacts()
	facts.Describe(a, float64(q.Window), count)
}

func (q *State) answerLacking(a *answer.Answer) {
	a.Shortage = q.shortage()
	if a.Shortage != answer.NoShortage {
		a.Status = answer.Skipped
	} else {
		q.answerIncomplete(a)
	}
}

// answerIncomplete says what fraction of the next window is covered, and from which stations the rest is missing.
// The seconds for which it waits count like its own.
func (q *State) answerIncomplete(a *answer.Answer) {
	var covered, total float64
	for i := range q.Parts {
		p := &q.Parts[i]
		for r := range p.Coverage.Runs(q.Start(), q.cutoff()) {
			total += p.all.Weight * float64(r.To-r.From)
			if r.Unknown {
				r.Missing = p.all
			}
			covered += (p.all.Weight - r.Missing.Weight) * float64(r.To-r.From)
			a.Missing = append(a.Missing, r.Missing.Stations...)
		}
	}
	if len(a.Missing) == 0 && q.open != nil { // Its open readings have not all been counted.
		a.Missing = append(a.Missing, q.Local().all.Stations...)
		covered -= q.Local().all.Weight * float64(min(max(q.cutoff()-q.open.cutoff, 1), q.width()))
	}
	slices.Sort(a.Missing)
	a.Missing = slices.Compact(a.Missing)
	a.Status = answer.Incomplete
	if covered > 0 {
		a.Covered = min(covered/total, math.Nextafter(1, 0))
	}
}

// measures keeps one copy of what many queries' answers state, which then stays in the CPU cache.
type measures map[string]*view.Spec

func (m measures) like(s *view.Spec) *view.Spec {
	const most = 4096
	key := strconv.AppendBool(make([]byte, 0, 64), s.Floored)
	key = binary.AppendUvarint(binary.AppendUvarint(key, s.MinCount), uint64(len(s.Quantiles)))
	key = append(key, byte(s.Weight))
	for _, quantile := range s.Quantiles {
		key = binary.AppendUvarint(key, math.Float64bits(quantile))
	}
	for _, speed := range s.Thresholds {
		key = binary.AppendUvarint(key, uint64(speed))
	}
	if m[string(key)] == nil {
		if len(m) >= most {
			clear(m)
		}
		m[string(key)] = &view.Spec{Quantiles: s.Quantiles, Thresholds: s.Thresholds, MinCount: s.MinCount, Floored: s.Floored, Filter: reading.Filter{Weight: s.Weight}}
	}
	return m[string(key)]
}
