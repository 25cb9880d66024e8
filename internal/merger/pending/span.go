// Package pending collects the data of each second for the queries that still need it.
//
// A span is one second, or several that its queries count together. It takes each slot of each cell of each of them once, and each
// second of each query belongs to at most one span at a time. Exactly-once counting in a merger rests on those two rules alone,
// so frames may come from anywhere, in any order, any number of times.
//
// A second's data is all that its frames have: its punctual readings, and the delayed ones of earlier seconds.
//
// A span that has new data is dirty. It is due to be built at once if nothing is missing, and otherwise after a
// short wait. So a query waits only for the stations that it needs.
//
// While a live second's missing frames can still be expected, it is built only for the queries that have all their data, and
// holds that data for the others. So each query is built once, however the frames trickle in. After that it is built for all
// of them, and what comes later is added in increments, so that a station that stays away ties up no frames.
//
// The package also uses these words:
//
//   - To offer a frame is to let the open seconds take from it the slots that they still miss.
//   - To build a span is to turn the data that it has taken into its queries' panes. Package build does that.
//   - A query's cadence is the length of its step: the seconds that it counts in one pane.
//   - A deferred query is one that package budget has found costly, and that is built after the others, which are prompt.
//   - A growing span gains a second at a time until its queries' step ends.
package pending

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A Span is consecutive seconds for which some queries are still missing data. No window or bin of those queries begins or ends inside it.
type Span struct {
	From     reading.Second
	Seconds  []*Second
	Cadence  reading.Second // the length of its queries' step
	Priority fetch.Priority
	Deferred bool           // it is a new second of the deferred queries
	Left     reading.Second // from its end to the end of its queries' step, when answers may be due

	// Queries may include queries that do not need the span. They are in order of place if the span is live, and each
	// leaves when its data is complete. Spans share these slices, so a slice is replaced and never changed.
	Queries []*query.State
	Data    Data          // taken since the last build
	Last    trace.Arrival // of the last frame from which it took anything

	// Building is set while a build is queued or running in the background.
	// No other may start meanwhile, since builds must be counted in order.
	Building bool

	book        *orders.Book // describes at least the span's queries, for stations that pack frames
	pushdown    bool         // there is one query, and the stations may compute its panes
	onlyDelayed bool         // see OpenDelayed
	whole       bool         // it is all of its queries' step

	// It is not built while it is growing by a second at a time, nor before the cache has been searched for all its seconds.
	growing    bool
	unsearched int

	opened     time.Duration // when its last second was opened
	dirty      bool
	held       bool // it is dirty only because it holds data for some queries
	dirtySince time.Duration
	due        time.Duration // when to build, if it is dirty

	shrunkAtAge reading.Second // see Table.shrink
}

// Data is what a span has taken.
type Data struct {
	Shares  [][]frame.Share
	Delayed []pane.Delayed
	Reduced []*form.Part // the parts that were taken and were packed for certain queries, so that others cannot use them
	Bytes   int
}

// To is the end of the span.
func (p *Span) To() reading.Second { return p.From + reading.Second(len(p.Seconds)) }

// Whole reports whether the span is all of its queries' step. If not, its panes will be merged with others.
func (p *Span) Whole() bool { return p.whole }

// Coverage returns the coverage of the first second, which is a live span's only second.
func (p *Span) Coverage() *coverage.Coverage { return p.Seconds[0].Coverage }

// NeededBy reports whether a query needs the span.
func (p *Span) NeededBy(q *query.State) bool { return q.Needs(p.From) }

func (p *Span) wanted() bool { return p.growing || len(p.Queries) > 0 }

func (p *Span) complete() bool {
	return !slices.ContainsFunc(p.Seconds, func(s *Second) bool { return !s.Coverage.Complete() })
}

// Waited returns how long the span has been dirty.
func (p *Span) Waited(now node.Now) time.Duration { return now.Mono - p.dirtySince }

// Hold is called after a build that served only the queries with complete data. It keeps the span's data for the given other queries,
// and puts off their build until more data comes, or MaxHold has passed.
func (p *Span) Hold(queries []*query.State) {
	p.Queries, p.held, p.due = queries, true, p.opened+MaxHold
}

// A Second is one second of a Span. It is a fetch.Request.
type Second struct {
	Coverage *coverage.Coverage

	span     *Span
	second   reading.Second
	fetching bool             // the fetcher has been asked for what is missing
	lackedBy []city.StationID // the groups of which a member has replied without what is missing
}

// Book implements fetch.Request.
func (s *Second) Book() (_ fetch.Book, pushdown bool) { return s.span.book, s.span.pushdown }

// Second implements fetch.Request.
func (s *Second) Second() reading.Second { return s.second }

// MissingFrom implements fetch.Request.
func (s *Second) MissingFrom(group city.StationID) []grid.Cell {
	if !s.span.wanted() {
		return nil
	}
	return s.Coverage.MissingFrom(group)
}

// Denied implements fetch.Request. A second is waited for as long as a query needs it.
func (s *Second) Denied(group city.StationID, _ string, _ bool) { s.Unmet(group) }

// Unmet implements fetch.Request.
func (s *Second) Unmet(group city.StationID) {
	if !slices.Contains(s.lackedBy, group) {
		s.lackedBy = append(s.lackedBy, group)
	}
}

// TakeDelayed empties the data of a span that OpenDelayed has returned.
func (p *Span) TakeDelayed() (delayed []pane.Delayed) {
	delayed, p.Data = p.Data.Delayed, Data{}
	return delayed
}
