package network

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/timebox"
	"github.com/gridline/gridline/internal/roads/tally"
)

// Config is what a Territory depends on.
type Config struct {
	Env    node.Env
	View   *view.View
	Clock  *clustertime.Merger
	Source *source.Source
	Budget *budget.Scheduler
	Maps   *Maps
	Outbox *Outbox

	Place  table.Source
	Shards []city.ShardID // its own, in order

	Workers      int
	Clocks       timebox.Clocks
	MaxUncounted int // bytes of blocks that may wait to be matched

	// These are the rules of all of a merger's queries.
	// Deadline is when a window with some cut-off is answered though it is incomplete, if its readings have been sought since some time.
	Deadline func(q *view.Spec, cutoff reading.Second, since int64, behind bool) int64
	// OldestEnd is the end of the oldest window that a gateway may still wait for.
	OldestEnd func(q *view.Spec, newest reading.Second) reading.Second
	// SureFrom is the second before which no window is complete.
	SureFrom func() reading.Second
}

// A Territory runs the network queries of one territory of one layout. It must be replaced when any group's masks change.
type Territory struct {
	Config
	masks   map[city.StationID]view.Masks
	stopped bool
	newest  reading.Second // that is sealed
	started bool           // the queries that were in the view at its start have been admitted

	rows    map[string]*view.Query   // by id
	changed bool                     // the rows, since the queries were made to match them
	queries []*query                 // in order of key
	regions map[string]*tally.Region // by version; nil while it is being worked out

	shards         []*shard // in order
	shardsChanged  bool
	uncounted      [pastLane + 1][]*arrival // new seconds, and all others
	uncountedBytes int
	jobs           int // under way
}

// New returns a territory without queries.
func New(c Config) *Territory {
	t := &Territory{Config: c, masks: map[city.StationID]view.Masks{}, rows: map[string]*view.Query{}, regions: map[string]*tally.Region{}}
	for id, g := range c.View.Groups {
		if len(g.Masks.Spans) > 0 {
			t.masks[id] = g.Masks
		}
	}
	return t
}

// Apply notes the network queries among some changes.
func (t *Territory) Apply(changes view.Changes[string, *view.Query]) {
	drop := func(id string) {
		t.changed = t.changed || t.rows[id] != nil
		delete(t.rows, id)
	}
	for _, id := range changes.Drop {
		drop(id)
	}
	for id, q := range changes.Put {
		if drop(id); q.Network != "" {
			t.rows[id], t.changed = q, true
		}
	}
}

// Stop frees all queries, and ignores the work that is still under way.
func (t *Territory) Stop() {
	t.stopped = true
	for _, q := range t.queries {
		q.endSeries(everySeries)
		t.Budget.Close(&q.account)
	}
	t.queries, t.shards = nil, nil
}

// Advance does what is due, given the newest second that is sealed, and reports whether more is due at once.
// The caller leaves it out while other queries' answers are being made.
func (t *Territory) Advance(now node.Now, newest reading.Second, redundant bool) (more bool) {
	newSecond := newest != t.newest
	t.newest = newest
	if t.changed || !t.started {
		t.admit(now, redundant)
	}
	for _, q := range t.queries {
		if q.answering == nil {
			q.skipTo(t.OldestEnd(&q.Spec, newest))
		}
	}
	t.followVersions(now)
	for _, q := range t.queries {
		if newSecond {
			t.tend(q)
		}
		end := q.end
		t.answerIfDue(now, q)
		more = more || q.end != end
	}
	t.openNewSeconds()
	t.startJobs()
	return t.startReads(now) || more
}

// admit makes the queries match the rows.
func (t *Territory) admit(now node.Now, redundant bool) {
	t.queries = slices.DeleteFunc(t.queries, func(q *query) bool {
		gone := t.rows[q.ID] == nil || t.rows[q.ID].Key != q.Key
		if gone {
			q.endSeries(everySeries)
			t.Budget.Close(&q.account)
		}
		return gone
	})
	t.unsubscribe()
	t.changed = false
	var reviews []budget.Review
	for _, row := range slices.SortedFunc(maps.Values(t.rows), func(a, b *view.Query) int { return cmp.Compare(a.Key, b.Key) }) {
		network, known := t.View.Networks[row.Network]
		t.changed = t.changed || !known
		if i, found := slices.BinarySearchFunc(t.queries, row.Key, func(q *query, key uint64) int { return cmp.Compare(q.Key, key) }); known && !found {
			q := &query{Query: row, step: row.Step(reading.Second(t.View.City.HistoryBinS)), end: row.FirstEnd, chargedFrom: t.newest}
			a := budget.Application{Key: row.Key, Indexes: network.Newest().MatcherBytes, Origin: budget.OriginOf(!t.started, t.Clock.Millis(now)-row.Created)}
			q.account = budget.Open(a, t.newest)
			t.queries, reviews = slices.Insert(t.queries, i, q), append(reviews, budget.Review{Account: &q.account})
		}
	}
	t.started = true
	if len(reviews) > 0 {
		t.Budget.Admit(t.newest, reviews, redundant)
	}
}

// followVersions gives each query that is served a series for each version that it needs.
func (t *Territory) followVersions(now node.Now) {
	var added []*series
	var needed []string
	ended := false
	for _, q := range t.queries {
		var versions []view.NetworkVersion
		if !q.suspended() {
			versions = t.View.Networks[q.Network].From(q.Query, q.start())
		}
		ended = q.endSeries(func(s *series) bool {
			i := slices.IndexFunc(versions, func(v view.NetworkVersion) bool { return v.Version == s.region.Version })
			return i < 0 || i == 0 && s.from > q.start() // The second is if the version before it has left the view too soon.
		}) || ended
		for i, v := range versions {
			needed = append(needed, v.Version)
			if region := t.region(now, v.Version); region != nil && q.seriesOf(v.Version) == nil {
				from := q.start()
				if i > 0 {
					from = max(from, ceilTo(v.Since, q.step))
				}
				s := &series{query: q, region: region, from: from, began: from, beganAt: t.Clock.Millis(now)}
				q.series, q.filling, added = append(q.series, s), true, append(added, s)
			}
		}
	}
	maps.DeleteFunc(t.regions, func(version string, r *tally.Region) bool { return r != nil && !slices.Contains(needed, version) })
	if ended {
		t.unsubscribe()
	}
	if len(added) > 0 {
		t.subscribe(added)
	}
}

// region returns the territory's part of a version, or nil until that is known.
func (t *Territory) region(now node.Now, version string) *tally.Region {
	atlas := t.Maps.Atlas(now, t.View.City, version)
	region, begun := t.regions[version]
	if atlas != nil && !begun {
		var made *tally.Region
		t.regions[version] = nil
		t.Env.Background(func() { made = atlas.Region(t.Shards, t.Place.Territory == 0) }, func(node.Now) { t.regions[version] = made })
	}
	return region
}

// tend rounds and sums a query's lots, and keeps it within the memory that there is.
func (t *Territory) tend(q *query) {
	if q.suspended() {
		return
	}
	q.filling = false
	for _, s := range q.series {
		filled := t.filledBefore(s)
		q.filling = q.filling || filled != lastSecond
		s.over = min(filled, t.newest-batchSeconds-1)
		s.round()
		if filled == lastSecond && s.from <= q.start() && q.answering == nil {
			s.sumWindow(t.newest)
		}
	}
	if !q.settle(t.newest) {
		t.Budget.Evict(&q.account)
		q.endSeries(everySeries)
		t.unsubscribe()
	}
}

// Idle reports whether Advance has nothing to do.
func (t *Territory) Idle() bool { return t.started && !t.changed && len(t.queries) == 0 }

// Accounts yields those of the queries.
func (t *Territory) Accounts(yield func(*budget.Account) bool) {
	for _, q := range t.queries {
		if !yield(&q.account) {
			return
		}
	}
}

// Needs returns the shards whose readings it needs with their positions, in order.
func (t *Territory) Needs() []city.ShardID {
	ids := make([]city.ShardID, len(t.shards))
	for i, s := range t.shards {
		ids[i] = s.id
	}
	return ids
}

// NeedsChanged reports whether Needs has changed since the last call.
func (t *Territory) NeedsChanged() (changed bool) {
	changed, t.shardsChanged = t.shardsChanged, false
	return changed
}

// AddProgress counts the queries, and those that could not answer yet for lack of a map or of their past.
func (t *Territory) AddProgress(p *wire.LayoutProgress) {
	p.Queries += len(t.rows)
	p.Backfilling += max(0, len(t.rows)-len(t.queries))
	for _, q := range t.queries {
		if !q.suspended() && (q.filling || q.seriesOf(t.View.Networks[q.Network].At(q.Query, q.start()).Version) == nil) {
			p.Backfilling++
		}
	}
}
