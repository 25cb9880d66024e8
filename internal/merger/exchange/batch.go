package exchange

import (
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	batchBytes    = 1 << 20
	rangeOverhead = 32 // roughly the bytes of an encoded range, without its panes
)

// A batch is panes on their way to one territory.
type batch struct {
	ranges []wire.PaneRange
	bytes  int // of panes
}

// add adds a run of a query's local seconds, or as much of it as fits, and reports whether all of it did.
func (b *batch) add(q *query.State, p *query.Part, r timeline.Run) bool {
	for u := range p.Observed(r.From, r.To) {
		r.From, r.To = u.From, u.To
		if !b.addUniform(q, p, r, u.Facts) {
			return false
		}
	}
	return true
}

// addUniform is add for seconds of which the same was observed.
func (b *batch) addUniform(q *query.State, p *query.Part, r timeline.Run, facts observation.Facts) bool {
	out := wire.PaneRange{Seconds: wire.QueryRange{Query: q.Key, First: r.From}, MissingArea: r.Missing.Weight, Missing: r.Missing.Stations}
	out.Unobserved, out.Refusals, out.Silent = facts.Unobserved, facts.Refusals, facts.Silent
	end, delayed := r.To, 0
	if r.Complete() {
		for end = r.From; end < r.To && (end == r.From || b.bytes+len(out.Panes)+delayed < batchBytes); end++ {
			out.Panes = q.Pane(p, end).Append(out.Panes)
			for _, a := range p.ArrivedIn(end, end+1) {
				out.Arrived, delayed = append(out.Arrived, a), delayed+arrivedBytes(a)
			}
		}
	}
	out.Seconds.Count = int(end - r.From)
	b.ranges = append(b.ranges, out)
	b.bytes += len(out.Panes) + delayed
	return end == r.To
}

// arrivedBytes is roughly the size of the encoding.
func arrivedBytes(a query.Arrived) int { return len(a.Panes) + rangeOverhead*(1+len(a.Shed)) }
