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
	out.Unobserved, out.Refused, out.Saved, out.Silent = facts.Unobserved, facts.Refused, facts.Saved, facts.Silent
	end := r.To
	if r.Complete() {
		for end = r.From; end < r.To && (end == r.From || b.bytes+len(out.Panes) < batchBytes); end++ {
			out.Panes = q.Pane(p, end).Append(out.Panes)
		}
	}
	out.Seconds.Count = int(end - r.From)
	b.ranges = append(b.ranges, out)
	b.bytes += len(out.Panes)
	return end == r.To
}
