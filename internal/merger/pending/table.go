package pending

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	// LiveSeconds is how many of the newest seconds are live, which means that answers are probably waiting for them.
	LiveSeconds = 3
	// FetchAfter is how long after the first frames of a second the missing ones are fetched.
	FetchAfter = 250 * time.Millisecond
	// MaxHold is for how long after its seal a second's missing frames are expected.
	MaxHold = 1800 * time.Millisecond
	// MostUnbuilt is how many bytes may wait to be built before backfill pauses, if memory is plentiful.
	MostUnbuilt = 192 << 20
)

// A debounce delays the build of an incomplete second until nothing has arrived for quiet, but no longer than limit.
type debounce struct{ quiet, limit time.Duration }

var (
	liveWait     = debounce{10 * time.Millisecond, 120 * time.Millisecond}
	lateWait     = debounce{200 * time.Millisecond, time.Second}
	backfillWait = debounce{time.Second, 5 * time.Second}
)

// Config is what a Table depends on.
type Config struct {
	View      *view.View
	Territory *coverage.Territory
	Fetcher   *fetch.Fetcher
	Cache     *framecache.Store
	Recent    *framecache.Recent
	Standing  *orders.Book                                            // of the queries that need new seconds
	Overlap   func(now node.Now, f *framecache.Frame, cell grid.Cell) // reports a share of which only some slots were missing
	Workers   int
}

// A Table is the pending seconds of one territory.
type Table struct {
	config Config

	bySecond  map[reading.Second][]*Second
	open      []*Second // in the order of opening
	dirty     []*Second
	unfetched []*Second // live ones, whose frames should arrive by subscription

	newest      reading.Second
	newestBuilt reading.Second
	unbuilt     int
}

// NewTable returns an empty table.
func NewTable(c Config) *Table { return &Table{config: c, bySecond: map[reading.Second][]*Second{}} }

// Newest is the newest second that OpenLive has opened, or 0.
func (t *Table) Newest() reading.Second { return t.newest }

// NewestBuilt is the newest second of whose first grace anything has been built, or that no query needed.
func (t *Table) NewestBuilt() reading.Second { return t.newestBuilt }

// Unbuilt is the number of bytes that are taken and not yet built.
func (t *Table) Unbuilt() int { return t.unbuilt }

// Len is the number of pending seconds.
func (t *Table) Len() int { return len(t.open) }

// All returns the pending seconds, in the order of opening.
func (t *Table) All() iter.Seq[*Second] { return slices.Values(t.open) }

// IsLive reports whether answers are probably waiting for a pending second.
func (t *Table) IsLive(p *Second) bool {
	return p.Priority == fetch.Live && !p.Deferred && p.second > t.newest-LiveSeconds
}

// OpenLive opens a second that is newer than any before in its grace, for those of the queries that need it.
// The deferred queries get a pending second of their own, so that the prompt ones never wait for them.
func (t *Table) OpenLive(now node.Now, g schedule.Grace, s reading.Second, prompt, deferred []*query.State) {
	t.newest = max(t.newest, s)
	if p := t.add(now, g, s, fetch.Live, prompt, t.config.Standing, t.config.Territory.Everything()); p != nil {
		t.unfetched = append(t.unfetched, p)
	} else if g.Delay == 0 {
		t.newestBuilt = max(t.newestBuilt, s)
	}
	if len(deferred) == 0 {
		return
	}
	if p := t.add(now, g, s, fetch.Live, deferred, t.config.Standing, t.around(deferred)); p != nil {
		p.Deferred = true
		t.unfetched = append(t.unfetched, p)
	}
}

// around returns cells enough for some queries. It saves looking at many, which need nearly all.
func (t *Table) around(queries []*query.State) coverage.Footprint {
	if len(queries) > len(t.config.Territory.Homes()) {
		return t.config.Territory.Everything()
	}
	footprints := make([]coverage.Footprint, len(queries))
	for i, q := range queries {
		footprints[i] = q.Footprint
	}
	return t.config.Territory.Around(footprints)
}

// OpenPast opens and fetches a past second for those of the queries that need it, or returns nil if none does. They must
// not be waiting for that second already, and book must list them for the stations' orders.
// With pushdown there must be one query, and the stations may compute its panes.
func (t *Table) OpenPast(now node.Now, g schedule.Grace, s reading.Second, priority fetch.Priority, queries []*query.State, book *orders.Book, f coverage.Footprint, pushdown bool) *Second {
	p := t.add(now, g, s, priority, queries, book, f)
	if p == nil {
		return nil
	}
	p.pushdown = pushdown
	t.fetch(now, p)
	t.markDirty(now, p)
	return p
}

func (t *Table) add(now node.Now, g schedule.Grace, s reading.Second, priority fetch.Priority, queries []*query.State, book *orders.Book, f coverage.Footprint) *Second {
	p := &Second{Grace: g, second: s, opened: now.Mono, book: book, Priority: priority, Queries: make([]*query.State, 0, len(queries))}
	for i, needs := range parallel.Map(t.config.Workers, queries, p.NeededBy) {
		if needs {
			p.Queries = append(p.Queries, queries[i])
		}
	}
	if len(p.Queries) == 0 {
		return nil
	}
	p.Coverage = t.config.Territory.Open(f)
	t.bySecond[s] = append(t.bySecond[s], p)
	t.open = append(t.open, p)
	t.offerCached(now, p, p.Coverage.Sources())
	return p
}

func (t *Table) fetch(now node.Now, p *Second) {
	p.fetching = true
	for _, group := range p.Coverage.Sources() {
		t.config.Fetcher.Ask(now, group, p.Priority, p)
	}
}

// FetchOverdue fetches the frames, up to the given second, that should have arrived by subscription and have not.
func (t *Table) FetchOverdue(now node.Now, overdue reading.Second) {
	for ; len(t.unfetched) > 0 && t.unfetched[0].second <= overdue; t.unfetched = t.unfetched[1:] {
		p := t.unfetched[0]
		t.fetch(now, p)
		// If all its groups are lost, nothing will arrive to have it built, and only a build records what is missing.
		if p.Deferred && len(p.Queries) > 0 && !p.dirty && !p.Coverage.Complete() {
			t.markDirty(now, p)
		}
		t.unfetched[0] = nil
	}
}

// markDirty sets the time of a pending second's next build.
func (t *Table) markDirty(now node.Now, p *Second) {
	if !p.dirty {
		t.dirty = append(t.dirty, p)
	}
	if !p.dirty || p.held {
		p.dirty, p.held, p.dirtySince = true, false, now.Mono
	}
	var wait debounce
	switch {
	case p.Coverage.Complete():
	case t.IsLive(p) && now.Mono < p.opened+MaxHold, !t.awaits(now, p):
		wait = liveWait
	case p.Priority == fetch.Live:
		wait = lateWait
	default:
		wait = backfillWait
	}
	p.due = min(now.Mono+wait.quiet, p.dirtySince+wait.limit)
}

// awaits reports whether any group from which something is missing has been heard from lately.
func (t *Table) awaits(now node.Now, p *Second) bool {
	return p.Coverage.Awaits(func(group city.StationID) bool { return !t.config.Fetcher.Silent(now, group) })
}

// Expects reports whether a live second is missing data that is likely to come soon.
func (t *Table) Expects(now node.Now, p *Second) bool {
	return now.Mono < p.opened+MaxHold && t.awaits(now, p)
}

// BuildDue calls build for each dirty second that is due, and returns when the next one will be.
// A second stays dirty if build returns false, which it does after Hold.
func (t *Table) BuildDue(now node.Now, build func(node.Now, *Second) bool) time.Duration {
	wake := time.Duration(math.MaxInt64)
	t.dirty = slices.DeleteFunc(t.dirty, func(p *Second) bool {
		if p.Building {
			return false
		}
		if p.due <= now.Mono && build(now, p) {
			p.dirty = false
			return true
		}
		wake = min(wake, p.due)
		return false
	})
	return wake
}

// Built records that some bytes of a pending second have been counted, and which queries are still missing data.
func (t *Table) Built(p *Second, bytes int, remaining []*query.State) {
	p.Queries, p.Building = remaining, false
	t.unbuilt -= bytes
	if p.Delay() == 0 {
		t.newestBuilt = max(t.newestBuilt, p.second)
	}
}

// Sweep closes the pending seconds that no query needs any more, and those before the oldest that the stations retain.
// To save time, it looks at a second's queries only until it finds one that needs it.
func (t *Table) Sweep(oldestRetained reading.Second) {
	t.open = slices.DeleteFunc(t.open, func(p *Second) bool {
		if p.dirty || p.Building {
			return false
		}
		for n := len(p.Queries); n > 0 && (p.second < p.Grace.Due(oldestRetained) || !p.NeededBy(p.Queries[n-1])); n-- {
			p.Queries = p.Queries[:n-1]
		}
		if len(p.Queries) > 0 {
			t.shrink(p)
			return false
		}
		p.Queries = nil
		t.bySecond[p.second] = slices.DeleteFunc(t.bySecond[p.second], func(other *Second) bool { return other == p })
		if len(t.bySecond[p.second]) == 0 {
			delete(t.bySecond, p.second)
		}
		return true
	})
}

// shrink moves the queries that still need a second to a list of their own size, each time that its age has doubled.
// In a long outage, one query would otherwise keep room for all the others in every second.
func (t *Table) shrink(p *Second) {
	if age := t.newest - p.second; age > max(LiveSeconds, 2*p.shrunkAtAge) {
		p.shrunkAtAge = age
		p.Queries = slices.Clone(slices.DeleteFunc(p.Queries, func(q *query.State) bool { return !p.NeededBy(q) }))
	}
}

// Stop makes every pending second need nothing, so that the fetcher stops asking for them.
func (t *Table) Stop() {
	for _, p := range t.open {
		p.Queries = nil
	}
}
