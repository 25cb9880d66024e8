package ask

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Period is a choice of seconds, divided into steps. history.Period implements it.
type Period interface {
	Steps() int
	// Span returns the start and the end of a step. Neither ever decreases from one step to the next.
	Span(step int) (start, end reading.Second)
	// Seconds returns how many of a step's seconds are selected.
	Seconds(step int) reading.Second
	// StepOf returns the step of one of the period's seconds. The seconds of a quarter hour are either all selected, or none is.
	StepOf(reading.Second) (step int, selected bool)
}

// A Window is a Period of one step.
type Window struct{ Start, End reading.Second }

func (w Window) Steps() int                                      { return 1 }
func (w Window) Span(int) (start, end reading.Second)            { return w.Start, w.End }
func (w Window) Seconds(int) reading.Second                      { return w.End - w.Start }
func (w Window) StepOf(reading.Second) (step int, selected bool) { return 0, true }

// A Question is about one filter over a period, in one area or on some segments.
type Question struct {
	Query  *view.Query
	Period Period
	// Partial leaves out each station's bins that lack anything, and counts them as not observed.
	Partial bool
	// Segments, if set, take the place of the query's area. A query without thresholds then gets each segment's limit as its threshold.
	Segments *Segments
}

// An Answer is the result for one step.
type Answer struct {
	answer.Answer
	CutoffMS   int64 // when it is complete
	MostInStop int   // as in history.Answer, or 0 if it was not worked out
	CloseCalls uint64
}

// Answer returns an answer for each step or, if the question names segments, for each segment within each step. It reports its progress, from 0 to 1.
func (s *Source) Answer(ctx context.Context, q Question, progress func(float64)) (answers []Answer, _ error) {
	err := s.withRaises(func() (err error) {
		answers, err = s.answerOnce(ctx, q, progress)
		return err
	})
	return answers, err
}

func (s *Source) answerOnce(ctx context.Context, q Question, progress func(float64)) ([]Answer, error) {
	c := s.Archive.City
	window, isWindow := q.Period.(Window)
	s.emptyBefore = isWindow && window.End > s.Cluster.First
	a := &answering{Source: s, Question: q, times: c.Schedule, bin: reading.Second(c.HistoryBinS)}
	if err := a.compile(); err != nil {
		return nil, err
	}
	a.from, _ = q.Period.Span(0)
	_, a.to = q.Period.Span(q.Period.Steps() - 1)
	a.arrivalEnd = max(min(a.to, s.Open), s.Open-1) // The frames of the newest seal may still be on their way.
	sel := &selection[part]{
		survey: a.survey, from: a.from, to: a.lastArrival(a.to), binning: pane.Binning[part]{Of: a.partOf, SameUntil: a.sameUntil}, selectsAny: a.selectsAny, take: a.take, assign: a.assign,
		batch: openSteps * (a.to - a.from) / reading.Second(q.Period.Steps()*a.places),
	}
	done := 0.0
	sel.passed = func(arrival reading.Second) {
		a.answerBefore(arrival)
		maps.DeleteFunc(a.counted, func(b stationBin, _ bool) bool { return a.lastArrival(b.start+a.bin) <= arrival })
		done = max(done, min(1, float64(arrival-sel.from)/float64(sel.to-sel.from)))
		progress(done)
	}
	for a.spoilt = (map[stationBin][]city.StationID{}); ; {
		known := len(a.spoilt)
		err := s.again(func() error {
			a.sums, a.answers, a.counted = make([]pane.Sum, q.Period.Steps()*a.places), nil, map[stationBin]bool{}
			return scan(ctx, s, sel)
		})
		if err != nil {
			return a.answers, err
		} else if len(a.spoilt) == known {
			return a.answers, a.boundStops(ctx)
		}
	}
}

func (a *answering) compile() (err error) {
	c, exact := a.Archive.City, *a.Query
	exact.Epsilon = 0 // Rounding would save little, and answers would depend on how the files were cut.
	var queries []*pane.Query
	if a.Segments == nil {
		queries = append(queries, pane.Compile(&c.Grid, &exact, nil))
	} else {
		queries, a.assign, err = a.Segments.compile(&c.Grid, &exact)
	}
	a.survey, a.places = pane.NewSurvey(c, queries), len(queries)
	return err
}

// openSteps is about how many steps are being summed at a time. That bounds a question's memory.
const openSteps = 256

// rounding is a tolerance, larger than the floating-point error of a sum of shares of an area.
const rounding = 1e-9

// answering is the state of answering one Question.
type answering struct {
	*Source
	Question
	times         schedule.Schedule
	survey        *pane.Survey
	places        int // the survey's queries
	assign        func([]pane.Assignment, *frame.Share) []pane.Assignment
	from, to, bin reading.Second
	arrivalEnd    reading.Second // the delayed readings that count arrived before it

	sums    []pane.Sum // by step, and then by place
	answers []Answer   // of the first steps

	// A partial answer counts a station's bin wholly or not at all. With late_s the bin comes in several parts, by the hours in which its
	// readings arrived, and keeping the parts apart would take much memory. So if one part has been counted and a later one lacks
	// something, the bin is noted as spoilt, and the whole scan starts again.
	counted map[stationBin]bool             // for the bins that may get more parts; false if a part has been left out
	spoilt  map[stationBin][]city.StationID // which stations those bins lack
}

type stationBin struct {
	home  city.StationID
	start reading.Second
	place int
}

// A part is a step, or of a partial question one bin of a step.
type part struct {
	step int
	bin  reading.Second
}

// lastArrival returns the end of the seconds of arrival that are needed for the seconds before some end.
func (a *answering) lastArrival(end reading.Second) reading.Second {
	return max(end, min(end+a.times.Late(), a.arrivalEnd))
}

func (a *answering) partOf(second, arrival reading.Second) (p part, selected bool) {
	if second < a.from || second >= a.to || arrival >= a.arrivalEnd && arrival != second {
		return p, false
	}
	p.step, selected = a.Period.StepOf(second)
	if a.Partial {
		p.bin = second / a.bin * a.bin
	}
	return p, selected
}

func (a *answering) sameUntil(arrival reading.Second) reading.Second {
	if arrival < a.arrivalEnd {
		return a.arrivalEnd
	}
	return past.HourOf(arrival) + past.Hour
}

func (a *answering) selectsAny(from, to reading.Second) bool {
	const quarter = 900
	for second := max(from, a.from); second < min(to, a.to); second = second/quarter*quarter + quarter {
		if _, selected := a.Period.StepOf(second); selected {
			return true
		}
	}
	return false
}

func (a *answering) take(home city.StationID, t *pane.Tally[part]) {
	for _, p := range t.Bins() {
		for _, place := range a.survey.QueriesOf(home) {
			sum := t.Sum(place, p)
			if a.Partial {
				sum = a.wholeOrNothing(stationBin{home, p.bin, place}, sum)
			}
			a.sums[p.step*a.places+place].Add(sum)
		}
	}
}

// wholeOrNothing returns what one part of a bin adds to a partial answer.
func (a *answering) wholeOrNothing(b stationBin, sum pane.Sum) pane.Sum {
	counted, seen := a.counted[b]
	lacking := slices.Concat(sum.Stations, a.spoilt[b])
	switch {
	case seen && !counted:
		return pane.Sum{}
	case len(lacking) == 0:
		a.counted[b] = true
		return sum
	case counted:
		a.spoilt[b] = lacking
	}
	a.counted[b] = false
	return pane.Sum{Missing: float64(a.bin) * a.survey.Share(b.place, b.home), Stations: lacking}
}

// answerBefore answers the steps to which nothing is added from a second of arrival on.
func (a *answering) answerBefore(arrival reading.Second) {
	for i := len(a.answers); i < len(a.sums); i++ {
		if _, end := a.Period.Span(i / a.places); a.lastArrival(end) > arrival {
			return
		}
		a.answers, a.sums[i] = append(a.answers, a.answer(i/a.places, i%a.places, a.sums[i])), pane.Sum{}
	}
}

func (a *answering) answer(step, place int, sum pane.Sum) (r Answer) {
	_, r.End = a.Period.Span(step)
	whole := float64(a.Period.Seconds(step))
	if !sum.Complete() {
		if covered := 1 - sum.Lacking()/whole; !a.Partial || covered < rounding {
			r.Status, r.Covered, r.Missing = answer.Incomplete, min(max(0, math.Round(covered/rounding)/(1/rounding)), 1-rounding), sum.Stations
			return r
		}
	}
	var window sketch.Window
	for _, p := range sum.Panes {
		window.Add(p)
	}
	spec := a.Query.Spec
	if s := a.Segments; s != nil && len(spec.Thresholds) == 0 {
		if limit := s.Map.Limit(s.Chosen[place], spec.Classes); limit > 0 {
			spec.Thresholds = []reading.Speed{limit}
		}
	}
	window.Answer(&spec, &r.Answer)
	if r.Count > 0 {
		r.CloseCalls = sum.CloseCalls
	}
	sum.Facts.Unobserved += sum.Missing
	sum.Facts.Describe(&r.Answer, whole, window.Totals().Count)
	r.SilentShare = answer.CeilShare(sum.SilentTime, whole)
	r.Observed = answer.Observed(answer.Unobserved(r.Observed))
	arrivalEnd := a.times.RecentEnd(r.End, a.times.Cutoff(a.arrivalEnd, 0))
	r.CutoffMS, r.MayGrow = a.times.Cutoff(arrivalEnd, 0), !a.times.Final(r.End, arrivalEnd-r.End)
	return r
}
