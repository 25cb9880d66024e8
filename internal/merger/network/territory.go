package network

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/history"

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
	Env     node.Env
	View    *view.View
	Clock   *clustertime.Merger
	Source  *source.Source
	Budget  *budget.Scheduler
	Maps    *Maps
	Outbox  *Outbox
	History *history.History // nil if the merger has no store
	Log     *slog.Logger

	Place  table.Source
	Shards []city.ShardID // its own, in order

	Workers      int
	Clocks       timebox.Clocks
	MaxUncounted int // bytes of blocks that may wait to be matched

	// Follows reports whether this merger is the second of its pair, and the first is alive.
	Follows   func(node.Now) bool
	SpareRoom func() bool // whether the stations' disks can hold frames for bins that the merger has no room to make

	// Deadline and OldestEnd apply the same rules as for the merger's other queries. Deadline returns when a window with the
	// given cut-off is answered although it is incomplete, if its readings have been sought since the given time.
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
	queries []*query                 // the standing ones, and remakes
	regions map[string]*tally.Region // by version; nil while it is being worked out
	loaded  []string                 // the versions that the served queries are charged for

	shards         []*shard // in order
	shardsChanged  bool
	uncounted      [lanes][]*arrival // by lane. Gaps wait with the past, and all blocks of costly queries in their lane.
	uncountedBytes int
	jobs           int // under way
	costlyJobs     int // under way, besides those
	stretch        int // by how many times its usual length a job is made longer

	recording
}

// New returns a territory without queries.
func New(c Config) *Territory {
	t := &Territory{Config: c, masks: map[city.StationID]view.Masks{}, rows: map[string]*view.Query{}, regions: map[string]*tally.Region{}}
	t.ledgers, t.deleted = map[uint64]*ledger{}, map[string]view.Deleted{}
	t.NoteDeleted(c.View.Deleted)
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
		drop(id)
		if q.Network != "" {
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
	newest = max(newest, t.newest) // It may have come from an engine that was further on.
	newSecond := newest != t.newest
	t.newest = newest
	if t.changed || !t.started || newSecond {
		t.openLedgers()
	}
	t.admit(now, redundant)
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
		end, bin := q.end, q.bin
		t.answerIfDue(now, q)
		t.binIfDue(now, q)
		more = more || q.end != end || q.bin != bin
	}
	t.useStore()
	t.openNewSeconds()
	t.startJobs(now)
	return t.startReads(now) || more
}

// admit makes the queries match the rows, and the bins that are missing.
func (t *Territory) admit(now node.Now, redundant bool) {
	before := len(t.queries)
	t.queries = slices.DeleteFunc(t.queries, func(q *query) bool {
		gone := t.rows[q.ID] == nil || t.rows[q.ID].Key != q.Key
		if q.remake != nil {
			gone = q.isOver() || t.ledgers[q.HistoryKey()] == nil
			t.stale = t.stale || gone
		}
		if gone {
			q.endSeries(everySeries)
			t.Budget.Close(&q.account)
		}
		return gone
	})
	if len(t.queries) < before {
		t.unsubscribe()
	}
	added := t.newQueries()
	t.queries = append(t.queries, added...)
	remakes := t.startRemakes(now)
	t.queries = append(t.queries, remakes...)
	var reviews []budget.Review
	for _, q := range append(added, remakes...) {
		a := budget.Application{Key: q.Key, Question: q.remake != nil}
		a.Indexes, _ = mapBytes(t.versionsOf(q), t.loaded)
		if q.remake == nil {
			a.Origin = budget.OriginOf(!t.started, t.Clock.Millis(now)-q.Created)
		}
		q.account, q.chargedFrom = budget.Open(a, t.newest), t.newest
		reviews = append(reviews, budget.Review{Account: &q.account})
	}
	t.started = true
	if len(reviews) > 0 {
		t.Budget.Admit(t.newest, reviews, redundant)
	}
}

// newQueries returns a new query for each row that has no query yet, unless the row's network has yet to reach the view.
func (t *Territory) newQueries() (added []*query) {
	if !t.changed {
		return nil
	}
	t.changed = false
	for _, row := range slices.SortedFunc(maps.Values(t.rows), func(a, b *view.Query) int { return cmp.Compare(a.Key, b.Key) }) {
		_, known := t.View.Networks[row.Network]
		t.changed = t.changed || !known
		if !known || slices.ContainsFunc(t.queries, func(q *query) bool { return q.Key == row.Key && q.remake == nil }) {
			continue
		}
		q := &query{Query: row, step: row.Step(t.binLength()), end: row.FirstEnd}
		if t.ledgers[row.HistoryKey()] != nil {
			q.bin = max(row.FirstBin(t.binLength()), floorTo(t.newest-batchSeconds, t.binLength()))
		}
		added = append(added, q)
	}
	return added
}

// tend rounds and sums a query's lots, and keeps it within the memory that there is.
func (t *Territory) tend(q *query) {
	if q.suspended() {
		q.account.Weighed(0, 0) // The budget lowers its guess from what the query had reserved, until that fits.
		return
	}
	q.filling = false
	for _, s := range q.series {
		filled := t.filledBefore(s)
		q.filling = q.filling || filled != lastSecond
		s.settled = min(filled, t.newest-batchSeconds-1) - min(t.View.City.Schedule.Late(), settleSeconds)
		s.round()
		if filled == lastSecond && s.serves(q.start()) && q.answering == nil {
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
func (t *Territory) Idle() bool { return t.started && !t.changed && len(t.queries)+len(t.ledgers) == 0 }

// Accounts yields each query's account, and whether the query is a standing query and not a remake.
func (t *Territory) Accounts(yield func(_ *budget.Account, standing bool) bool) {
	for _, q := range t.queries {
		if !yield(&q.account, q.remake == nil) {
			return
		}
	}
}

// AddRoom says what each standing query that is served takes, so that the coordinators can tell whether another map fits.
func (t *Territory) AddRoom(room *wire.MergerRoom) {
	for _, q := range t.queries {
		if q.remake != nil || q.suspended() {
			continue
		}
		if room.OnNetworks == nil {
			room.OnNetworks = map[uint64]wire.NetworkRoom{}
		}
		others := room.OnNetworks[q.Key]
		room.OnNetworks[q.Key] = wire.NetworkRoom{Used: others.Used + q.account.Booked(), Window: others.Window + q.windowBytes}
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

// AddProgress counts the queries, and the queries that could not answer yet for lack of a map or of their past readings.
func (t *Territory) AddProgress(p *wire.LayoutProgress) {
	p.Queries += len(t.rows)
	p.Backfilling += len(t.rows)
	for _, q := range t.queries {
		answers := q.suspended() || !q.filling && q.seriesOf(t.View.Networks[q.Network].At(q.Query, q.start()).Version) != nil
		if row := t.rows[q.ID]; answers && q.remake == nil && row != nil && row.Key == q.Key {
			p.Backfilling--
		}
	}
	t.addWritten(&p.Written)
}
