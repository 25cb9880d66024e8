package query

import (
	"cmp"
	"iter"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// observations are the facts about a part's complete seconds. Seconds of normal running take no room.
type observations struct {
	missed   timeline.Timeline // the unobserved area and the silent stations, which stay the same for long
	refusals []refusalsIn      // in order
}

type refusalsIn struct {
	second reading.Second
	observation.Refusals
}

// Observe notes the facts about a complete second. The refusals of a whole span may be given with its first.
func (p *Part) Observe(s reading.Second, facts observation.Facts) {
	o := &p.observed
	if facts.Unobserved > 0 || len(facts.Silent) > 0 {
		o.missed.Set(s, s+1, timeline.Missing{Weight: facts.Unobserved, Stations: facts.Silent})
	}
	if facts.Refusals != (observation.Refusals{}) {
		o.refusals = slices.Replace(o.refusals, o.find(s), o.find(s+1), refusalsIn{s, facts.Refusals})
	}
}

// find returns the index of the first refusals from a second on.
func (o *observations) find(s reading.Second) int {
	i, _ := slices.BinarySearchFunc(o.refusals, s, func(r refusalsIn, s reading.Second) int { return cmp.Compare(r.second, s) })
	return i
}

func (o *observations) forget(before reading.Second) {
	o.missed.Forget(before)
	o.refusals = o.refusals[o.find(before):]
}

// size is about the memory that the refusals take.
func (o *observations) size() int { return cap(o.refusals) * int(unsafe.Sizeof(refusalsIn{})) }

// An ObservedRun is consecutive seconds, and the facts about each of them.
type ObservedRun struct {
	From, To reading.Second
	observation.Facts
}

// Observed yields the runs that make up a range of seconds.
func (p *Part) Observed(from, to reading.Second) iter.Seq[ObservedRun] {
	return func(yield func(ObservedRun) bool) {
		refusals := p.observed.refusals[p.observed.find(from):]
		for r := range p.observed.missed.Runs(from, to) {
			for at := r.From; at < r.To; {
				run := ObservedRun{at, r.To, observation.Facts{Unobserved: r.Missing.Weight, Silent: r.Missing.Stations}}
				switch {
				case len(refusals) == 0:
				case refusals[0].second == at:
					run.To, run.Refusals, refusals = at+1, refusals[0].Refusals, refusals[1:]
				default:
					run.To = min(run.To, refusals[0].second)
				}
				at = run.To
				if !yield(run) {
					return
				}
			}
		}
	}
}

// observation adds up what the frames of some complete seconds say of their punctual readings.
func (q *State) observation(from, to reading.Second) (sum observation.Facts) {
	for i := range q.Parts {
		o := &q.Parts[i].observed
		for r := range o.missed.Runs(from, to) {
			if !r.Unknown {
				sum.Add(observation.Facts{Unobserved: r.Missing.Weight * float64(r.To-r.From), Silent: r.Missing.Stations})
			}
		}
		for _, r := range o.refusals[o.find(from):o.find(to)] {
			sum.Refusals.Add(r.Refusals)
		}
	}
	return sum
}

// windowFacts returns the facts about the next window, which is complete. Their unit is one second of the whole area.
func (q *State) windowFacts() observation.Facts {
	sum := q.observation(q.Start(), q.end)
	if q.wait > 0 { // Whoever is silent at the cut-off may still hold some of its readings.
		sum.Add(observation.Facts{Silent: q.observation(q.cutoff()-1, q.cutoff()).Silent})
	}
	for i := range q.Parts {
		p := &q.Parts[i]
		if p.delayed == nil {
			continue
		}
		for _, f := range p.filedIn(q.Start(), min(q.end, p.delayed.shedTo)) {
			if f.shed != nil {
				sum.Add(*f.shed)
			}
		}
		for _, run := range p.delayed.runs {
			sum.Add(run.FactsIn(q.Start(), q.end))
		}
	}
	return q.ofWholeArea(sum)
}

// ofWholeArea changes the unit of some facts from the cell to the query's area.
func (q *State) ofWholeArea(facts observation.Facts) observation.Facts {
	if facts.Unobserved > 0 {
		var area float64
		for i := range q.Parts {
			area += q.Parts[i].all.Weight
		}
		facts.Unobserved /= area
	}
	return facts
}
