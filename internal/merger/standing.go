package merger

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A standing query is one query's state in one engine. Where the query is not at home it has only
// the engine's own part, and gives no answers: it keeps its panes for a home that asks again.
type standing struct {
	view.Query
	compiled *pane.Query
	reach    coverage.Footprint // in this territory
	home     int

	next  reading.Second // the end of the oldest window that is not answered yet
	done  bool           // no window is left
	parts []part         // this territory's first

	// The sum of the parts' panes from floor up to summed. Later panes wait
	// until their window's turn, since an earlier one may still be waiting for data.
	sum    sketch.Window
	summed reading.Second
	early  earlyPane

	since    int64             // when it was admitted, by the clock
	unfilled timeline.Timeline // not blank: seconds that it needs, and for which it is in no claim
	queued   bool              // in one of the filler's lists
	inSet    bool
	founding bool // it is older than the engine, and has not had all its history yet
}

// A part is one territory's share of a query.
type part struct {
	territory int
	blank     timeline.Missing // of a second of which nothing has come
	known     timeline.Timeline
	panes     []sketch.Pane // by second, from the query's floor

	unobserved timeline.Timeline // how much of the area, in whole seconds; blank where it is none
}

func (p *part) markUnobserved(from, to reading.Second, weight float64) {
	if weight > 0 {
		p.unobserved.Set(from, to, timeline.Missing{Weight: weight})
	}
}

// newStanding compiles a query for a territory. It returns nil if the territory has nothing to do with it.
func newStanding(l *layout, place int, t *pane.Territory, row view.Query) *standing {
	q := &standing{Query: row, compiled: pane.Compile(&l.city.Grid, &row, t)}
	touched, home := l.place(&row, q.compiled.Cover)
	if home != place && !slices.Contains(touched, place) {
		return nil
	}
	q.home, q.reach = home, l.atlases[place].Footprint(q.compiled.Cover)
	q.parts = []part{{territory: place, blank: l.atlases[place].AllMissing(q.reach)}}
	for _, other := range touched {
		if a := l.atlases[other]; home == place && other != place {
			q.parts = append(q.parts, part{territory: other, blank: a.AllMissing(a.Footprint(q.compiled.Cover))})
		}
	}
	if home == place {
		q.sum.Reserve(motorwaySpeed)
	}
	return q
}

// motorwaySpeed is as fast as most windows ever need. When traffic begins, thousands of them would otherwise grow at once.
const motorwaySpeed = 5000

// begin starts with the first window that ends at or after a second. Time before the cluster began is whole, and unobserved.
func (q *standing) begin(clusterFirst, earliestEnd reading.Second) {
	q.next = q.FirstEnd
	q.summed = q.floor()
	q.skipTo(earliestEnd)
	for i := range q.parts {
		q.parts[i].markUnobserved(q.floor(), clusterFirst, q.parts[i].blank.Weight)
	}
	if q.reach.Empty() {
		clusterFirst = lastSecond
	}
	for i := range q.parts {
		q.parts[i].known.Set(q.floor(), clusterFirst, timeline.Missing{})
	}
}

// floor is the oldest second that is still needed.
func (q *standing) floor() reading.Second { return q.next - reading.Second(q.Window) }

// needs reports whether a second is in a window that is not answered yet.
func (q *standing) needs(s reading.Second) bool {
	if s < q.floor() || !q.wantsFrom(s) {
		return false
	}
	return q.Once || q.Refresh <= q.Window || int(s-q.floor())%q.Refresh < q.Window
}

// wantsFrom reports whether any second from s on is needed.
func (q *standing) wantsFrom(s reading.Second) bool { return !q.done && (!q.Once || s < q.next) }

// add counts one more pane of a second. Each second keeps one pane, which is what will be subtracted.
func (q *standing) add(p *part, s reading.Second, more sketch.Pane) {
	if more.Count() == 0 {
		return
	}
	if old := q.pane(p, s); old.Count() > 0 {
		more = sketch.Merge(q.Epsilon, old, more)
	}
	q.replace(p, s, more)
}

func (q *standing) pane(p *part, s reading.Second) sketch.Pane {
	if i := int(s - q.floor()); i < len(p.panes) {
		return p.panes[i]
	}
	return sketch.Pane{}
}

func (q *standing) replace(p *part, s reading.Second, with sketch.Pane) {
	if s < q.summed {
		q.sum.Subtract(q.pane(p, s))
		q.sum.Add(with)
	}
	i := int(s - q.floor())
	if i >= len(p.panes) {
		p.panes = append(p.panes, make([]sketch.Pane, i+1-len(p.panes))...)
	}
	p.panes[i] = with
}

// whole reports whether the next window lacks nothing.
func (q *standing) whole() bool { return q.wholeBefore(q.next) }

// wholeBefore reports whether nothing is lacking from the floor up to a later second.
func (q *standing) wholeBefore(end reading.Second) bool {
	for i := range q.parts {
		if !q.parts[i].known.Complete(q.floor(), end) {
			return false
		}
	}
	return true
}

// hasBlank reports whether a needed second in a range has not been looked for yet.
func (q *standing) hasBlank(from, to reading.Second) bool {
	for i := range q.parts {
		for r := range q.parts[i].known.Runs(max(from, q.floor()), q.neededUpTo(to)) {
			if r.Unknown {
				return true
			}
		}
	}
	return false
}

// neededUpTo returns the end, at most the given one, of the unbroken run of needed seconds that begins at the floor.
func (q *standing) neededUpTo(end reading.Second) reading.Second {
	if q.Once || q.Refresh > q.Window {
		return min(end, q.next)
	}
	return end
}

// A sheet collects the answers of one goroutine.
type sheet struct {
	encoded []byte
	counts  [answer.Incomplete + 1]int
	answer  answer.Answer // for its slices
}

func (s *sheet) reset() { *s = sheet{encoded: s.encoded[:0], answer: s.answer} }

// answer answers the next window as it stands, and moves on.
func (q *standing) answer(s *sheet) {
	a := &s.answer
	*a = answer.Answer{Query: q.Key, End: q.next, Values: a.Values[:0], Missing: a.Missing[:0]}
	if q.whole() {
		q.measure(a)
	} else {
		q.excuse(a)
	}
	s.encoded = a.Append(s.encoded)
	s.counts[a.Status]++
	if q.Once {
		q.finish()
	} else {
		q.skipTo(q.next + 1)
	}
}

func (q *standing) measure(a *answer.Answer) {
	for ; q.summed < q.next; q.summed++ {
		for i := range q.parts {
			q.sum.Add(q.pane(&q.parts[i], q.summed))
		}
	}
	a.Observed = q.observed()
	switch n := q.sum.Count(); {
	case n == 0:
		a.Status = answer.Empty
	case n < q.MinCount:
		a.Status = answer.Withheld
	default:
		a.Status, a.Count, a.Error = answer.OK, n, q.sum.Error()
		for _, quantile := range q.Quantiles {
			a.Values = append(a.Values, answer.Value(q.sum.Quantile(quantile)))
		}
	}
}

// observed returns the share of the next window's cell-seconds in which readings could be saved.
func (q *standing) observed() float64 {
	var unobserved, total float64
	for i := range q.parts {
		p := &q.parts[i]
		total += p.blank.Weight * float64(q.Window)
		for r := range p.unobserved.Runs(q.floor(), q.next) {
			unobserved += r.Missing.Weight * float64(r.To-r.From)
		}
	}
	if unobserved == 0 {
		return 1
	}
	return max(0, 1-unobserved/total)
}

// excuse says how much of the next window is accounted for, and who owes the rest.
func (q *standing) excuse(a *answer.Answer) {
	var covered, total float64
	for i := range q.parts {
		p := &q.parts[i]
		total += p.blank.Weight * float64(q.Window)
		for r := range p.known.Runs(q.floor(), q.next) {
			if r.Unknown {
				r.Missing = p.blank
			}
			covered += (p.blank.Weight - r.Missing.Weight) * float64(r.To-r.From)
			a.Missing = append(a.Missing, r.Missing.Stations...)
		}
	}
	slices.Sort(a.Missing)
	a.Status, a.Missing = answer.Incomplete, slices.Compact(a.Missing)
	if covered > 0 {
		a.Covered = min(covered/total, math.Nextafter(1, 0))
	}
}

// skipTo makes the next window the first that ends at or after a second, and lets go of what it does not need.
func (q *standing) skipTo(end reading.Second) {
	if q.Once || q.done || end <= q.next {
		return
	}
	refresh := reading.Second(q.Refresh)
	step := (end - q.next + refresh - 1) / refresh * refresh
	floor := q.floor() + step
	for i := range q.parts {
		p := &q.parts[i]
		gone := p.panes[:min(int(step), len(p.panes))]
		for _, old := range gone[:min(len(gone), int(q.summed-q.floor()))] {
			q.sum.Subtract(old)
		}
		clear(gone)
		p.panes = p.panes[len(gone):]
		p.known.Forget(floor)
		p.unobserved.Forget(floor)
	}
	q.next, q.summed = q.next+step, max(q.summed, floor)
}

// finish lets go of everything, though claims may point to the query for a while yet.
func (q *standing) finish() {
	q.done, q.parts, q.sum, q.unfilled = true, nil, sketch.Window{}, timeline.Timeline{}
}
