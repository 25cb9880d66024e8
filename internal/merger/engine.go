package merger

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/pane"
)

const (
	// When time leaps by more seconds than this, the merger was paused. What it missed is history.
	longestStep = 3
	// usualReadings is about how many a cell has each second in a busy city.
	usualReadings = 100
)

// An engine answers for one territory of one layout.
type engine struct {
	*Merger
	layout    *layout
	place     int
	atlas     *coverage.Territory
	territory *pane.Territory
	stopped   bool

	keys       map[string]uint64 // of the queries that are, or may turn out to be, this territory's
	uncompiled []view.Query
	compiling  int
	queries    []*standing // in order of key
	set        *pane.Set   // those that need new seconds
	founded    bool        // the queries that were in the view at the start have been admitted

	opened   reading.Second // the newest second that has had its live claim; 0 until the clock is set
	built    reading.Second // the newest second that has had an instalment
	woke     int64          // when time last leapt, by the clock; patience counts from then
	deadline int64          // no query's patience ends before this

	headStart headStart

	claimTable
	builder
	filler
	exchange
}

func newEngine(m *Merger, l *layout, place int) *engine {
	g := &m.view.City.Grid
	e := &engine{Merger: m, layout: l, place: place, atlas: l.atlases[place], keys: map[string]uint64{}}
	e.territory = pane.NewTerritory(g, e.atlas.Cells())
	e.set = pane.NewSet(g, m.config.Workers)
	e.set.Reserve(usualReadings * e.atlas.Size())
	e.claims = map[reading.Second][]*claim{}
	e.post = make([]parcel, len(l.atlases))
	e.see(view.Changes[string, view.Query]{Put: m.view.Queries})
	return e
}

// stop lets go of everything, also of what the supply is still asking for.
func (e *engine) stop() {
	e.stopped = true
	for _, c := range e.open {
		c.queries = nil
	}
}

func (e *engine) see(changes view.Changes[string, view.Query]) {
	for _, id := range changes.Drop {
		e.drop(id)
	}
	for _, id := range slices.Sorted(maps.Keys(changes.Put)) {
		q := changes.Put[id]
		if key, known := e.keys[id]; known && key == q.Key {
			continue
		}
		e.drop(id)
		if e.territory.Overlaps(e.layout.bounds(&q)) {
			e.keys[id] = q.Key
			e.uncompiled = append(e.uncompiled, q)
		}
	}
}

func (e *engine) drop(id string) {
	key, known := e.keys[id]
	delete(e.keys, id)
	if i, found := e.find(key); known && found {
		e.leaveSet(e.queries[i])
		e.queries[i].finish()
		e.queries = slices.Delete(e.queries, i, i+1)
	}
}

func (e *engine) find(key uint64) (int, bool) {
	return slices.BinarySearchFunc(e.queries, key, func(q *standing, key uint64) int { return cmp.Compare(q.Key, key) })
}

func byKey(a, b *standing) int { return cmp.Compare(a.Key, b.Key) }

func (e *engine) leaveSet(q *standing) {
	if q.inSet {
		q.inSet = false
		e.set.Remove(q.Key)
		e.orders.touch(q)
	}
}

// compile lays all waiting queries over the grid, in the background. Those of a
// restart are thus admitted together, and share their history.
func (e *engine) compile() {
	if e.compiling > 0 || len(e.uncompiled) == 0 {
		e.founded = e.founded || e.compiling == 0
		return
	}
	rows, compiled := e.uncompiled, make([]*standing, len(e.uncompiled))
	e.uncompiled, e.compiling = nil, len(rows)
	e.env.Background(func() {
		spread(e.config.Workers, len(rows), func(i int) { compiled[i] = newStanding(e.layout, e.place, e.territory, rows[i]) })
	}, func(now node.Now) {
		if e.compiling = 0; !e.stopped {
			e.admit(now, compiled)
		}
	})
}

func (e *engine) admit(now node.Now, compiled []*standing) {
	e.keepTime(now)
	compiled = slices.DeleteFunc(compiled, func(q *standing) bool {
		if q == nil {
			return true
		}
		key, wanted := e.keys[q.ID]
		_, twice := e.find(q.Key)
		return !wanted || key != q.Key || twice
	})
	slices.SortFunc(compiled, byKey)
	compiled = slices.CompactFunc(compiled, func(a, b *standing) bool { return a.Key == b.Key })
	for _, q := range compiled {
		q.begin(e.view.Cluster.First, q.oldestOwed(e.opened))
		q.since, q.founding = e.clock.Millis(now), !e.founded
		e.needHistory(q, q.floor(), e.opened+1)
		if q.wantsFrom(e.opened + 1) {
			q.inSet = true
			e.set.Add(q.compiled)
			e.orders.touch(q)
		}
	}
	e.queries = append(e.queries, compiled...)
	if !slices.IsSortedFunc(e.queries, byKey) {
		slices.SortFunc(e.queries, byKey)
	}
	e.founded = true
	e.answer(now, compiled, nil)
	for _, q := range compiled {
		e.deadline = min(e.deadline, e.deadlineOf(q))
	}
}

// keepTime opens the live claims of the seconds that should have been sealed by now.
func (e *engine) keepTime(now node.Now) {
	newest := e.clock.Newest(now)
	if !e.clock.Known() || newest <= e.opened {
		return
	}
	for _, q := range e.queries {
		q.skipTo(q.oldestOwed(newest))
		e.skipExpired(q, newest)
		if !q.wantsFrom(newest - longestStep) {
			e.leaveSet(q)
		}
	}
	if newest-e.opened > longestStep {
		for _, q := range e.queries {
			e.needHistory(q, e.opened+1, newest)
		}
		e.opened, e.woke = newest-1, e.clock.Millis(now)
	}
	e.sweep()
	for e.opened < newest {
		e.opened++
		e.openClaim(now, e.opened, fetch.Live, e.queries, e.atlas.Everything(), nil)
	}
}

// advance does what is due, and returns when it must next be called.
func (e *engine) advance(now node.Now, ticked bool) time.Duration {
	if !e.clock.Known() {
		return math.MaxInt64
	}
	e.keepTime(now)
	e.compile()
	wake := e.buildDue(now)
	if e.fill(now, ticked) {
		wake = e.buildDue(now)
	}
	wake = min(wake, e.startAhead(now))
	if ticked {
		e.chaseLive(now)
		e.chasePanes(now)
	}
	if e.clock.Millis(now) >= e.deadline {
		e.losePatience(now)
	}
	e.sendPanes()
	return min(wake, now.Mono+time.Duration(min(e.deadline-e.clock.Millis(now), 1000))*time.Millisecond)
}

// losePatience answers the windows that have waited long enough. It looks at every query, and
// so it is not done more often than need be, however many different patiences there are.
func (e *engine) losePatience(now node.Now) {
	const leastGap = 20 // milliseconds
	e.answer(now, e.queries, nil)
	e.deadline = math.MaxInt64
	for _, q := range e.queries {
		e.deadline = min(e.deadline, e.deadlineOf(q))
	}
	e.deadline = max(e.deadline, e.clock.Millis(now)+leastGap)
}

// deadlineOf returns when, by the clock, a query's next window must be answered even if it is not whole.
// Data is not missing before it can have been sealed, nor before this merger has had time to ask for it.
func (e *engine) deadlineOf(q *standing) int64 {
	if q.done || q.home != e.place {
		return math.MaxInt64
	}
	const least = 500 // milliseconds
	return max(q.next.Millis()+max(q.Wait(e.clock.Grace), e.clock.Grace+least), e.askingSince(q)+max(q.timeToCatchUp(), least))
}

// answer gives, for each of some queries, all the answers that are due. It first calls update, if there
// is one, on the same goroutine, so that a query's window is brought into the cache only once.
func (e *engine) answer(now node.Now, queries []*standing, update func(i int)) {
	for len(e.sheets) < chunks(len(queries)) {
		e.sheets = append(e.sheets, new(sheet))
	}
	millis := e.clock.Millis(now)
	spreadQueries(e.config.Workers, len(queries), func(c, i int) {
		if update != nil {
			update(i)
		}
		for q := queries[i]; !q.done && q.home == e.place && q.next <= e.opened+1; {
			if !q.whole() && millis < e.deadlineOf(q) {
				break
			}
			q.answer(e.sheets[c])
		}
	})
	for _, s := range e.sheets[:chunks(len(queries))] {
		e.outbox.Add(now, s.encoded)
		e.metrics.count(s.counts)
		s.reset()
	}
}

// progress says how far this engine is from being able to stand in for those of older layouts.
// Queries that came after it began are left out of Filling: they are as new to the others.
func (e *engine) progress() wire.LayoutProgress {
	p := wire.LayoutProgress{Layout: e.layout.id, Newest: e.built}
	if len(e.queries) == 0 && e.founded {
		p.Newest = e.opened
	}
	if !e.founded {
		p.Queries = len(e.uncompiled) + e.compiling
		p.Backfilling = p.Queries
	}
	for _, q := range e.queries {
		if q.home != e.place {
			continue
		}
		p.Queries++
		if q.founding = q.founding && q.hasBlank(e.horizon(e.opened), e.opened-longestStep); q.founding {
			p.Backfilling++
		}
	}
	return p
}
