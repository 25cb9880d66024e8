// Package pending collects the data of each second for the queries that still need it.
//
// A pending second takes each slot of each cell once, and each second of each query belongs to at most
// one pending second at a time. Exactly-once counting in a merger rests on those two rules alone,
// so frames may come from anywhere, in any order, any number of times.
//
// Each grace has pending seconds of its own, which go by due second.
//
// A pending second that has new data is dirty. It is due to be built at once if nothing is missing, and otherwise after a
// short wait. So a query waits only for the stations that it needs.
//
// While a live second's missing frames can still be expected, it is built only for the queries that have all their data, and
// holds that data for the others. So each query is built once, however the frames trickle in. After that it is built for all
// of them, and what comes later is added in increments, so that a station that stays away ties up no frames.
package pending

import (
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A Second is one due second of one grace, of which some queries are still missing data. It is a fetch.Request.
type Second struct {
	Grace    schedule.Grace
	Priority fetch.Priority
	Deferred bool           // it is a new second of the deferred queries
	Queries  []*query.State // in order of key, if it is live; each leaves when its data is complete
	Coverage *coverage.Coverage
	Data     Data          // taken since the last build
	Last     trace.Arrival // of the last frame from which it took anything

	// Building is set while a build is queued or running in the background.
	// No other may start meanwhile, since builds must be counted in order.
	Building bool

	second   reading.Second
	book     *orders.Book // has at least its queries
	pushdown bool         // there is one query, and the stations may compute its panes
	fetching bool         // the fetcher has been asked for what is missing

	opened     time.Duration
	dirty      bool
	held       bool // it is dirty only because it holds data for some queries
	dirtySince time.Duration
	due        time.Duration // when to build, if it is dirty

	shrunkAtAge reading.Second
}

// Data is what a pending second has taken.
type Data struct {
	Shares  [][]frame.Share
	Reduced []*form.Part // of which shares or panes were taken, and that not every query can use
	Bytes   int
}

// Book implements fetch.Request.
func (p *Second) Book() (_ fetch.Book, pushdown bool) { return p.book, p.pushdown }

// Second implements fetch.Request.
func (p *Second) Second() reading.Second { return p.second }

// Delay implements fetch.Request.
func (p *Second) Delay() reading.Second { return p.Grace.Delay }

// NeededBy reports whether a query needs the second.
func (p *Second) NeededBy(q *query.State) bool { return q.Needs(p.Grace, p.second) }

// MissingFrom implements fetch.Request.
func (p *Second) MissingFrom(group city.StationID) []grid.Cell {
	if len(p.Queries) == 0 {
		return nil
	}
	return p.Coverage.MissingFrom(group)
}

// Waited returns how long the second has been dirty.
func (p *Second) Waited(now node.Now) time.Duration { return now.Mono - p.dirtySince }

// Hold leaves only the given queries, and puts off their build until more data comes, or is no longer expected.
func (p *Second) Hold(queries []*query.State) {
	p.Queries, p.held, p.due = queries, true, p.opened+MaxHold
}

// Denied implements fetch.Request. A second is waited for as long as a query needs it.
func (p *Second) Denied(city.StationID, string) {}
