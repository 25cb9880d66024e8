package merger

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/merger/build"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A query counts delayed readings in one of two ways (see package query). Usually it files them in panes. Where many arrive it is
// opened, and adds their exact counts from a store that all queries share, which is cheaper. This file decides which queries are
// opened and closed, and keeps the store's readings for as long as they need them.

const (
	// openRate is from how many delayed readings a second an area is opened. It is closed below two thirds of that, where panes have cohorts.
	openRate = pane.MostCohortedPerSecond * 3 / 2
	// stayOpen is for how many seconds few readings must arrive before an area is closed. A closed area cannot be opened again for two
	// minutes, and filing a large one meanwhile takes many times as long. So a stall, a supplier's outage or an overload must not close
	// it.
	stayOpen = 600
	// stayFiled is for how many seconds a query is not opened again, after it lost track of its open readings and had to be recounted.
	stayFiled = 600
	// The store waits so many seconds for a query that is behind. After that, one whose window is long is counted again from the start.
	mostOpenLag = 60
	// A query that has just started takes so many further seconds from the store, since its partner may not have settled those.
	restoreSlack = 10
	// The next second is prepared for only once the last one's slow frames have come, and their answers have been delivered.
	prepareAfter = 200 * time.Millisecond
)

// opening is an engine's queries that count open readings.
type opening struct {
	store   *arrivals.Store
	stepper build.Stepper
	binner  build.Binner
	queries query.Roster
	rates   *arrivals.Rates // the merger's
	rate    int             // as openRate
	stay    reading.Second  // as stayOpen
	room    int             // bytes, for the store

	reviewed reading.Second // no later second has been filed for a query that is built every second
	changed  bool           // any query may have become able to take a step
	moving   []*query.State // the queries that may be able to take a step even if nothing has changed, in order of place
}

func (m *Merger) newOpening(e *engine, builders build.Config) *opening {
	store := arrivals.New(arrivals.Config{
		Territory: e.territory, Tiling: builders.Tiling, Workers: e.workers, Env: m.env, Newest: e.pending.Newest,
		Open: func(now node.Now, s reading.Second) arrivals.Collector { return e.pending.OpenDelayed(now, s) },
	})
	rate := cmp.Or(m.config.OpenRate, openRate)
	return &opening{
		store: store, rates: &m.rates, rate: rate, stay: cmp.Or(m.config.StayOpen, stayOpen), room: m.memory.queries / 2,
		stepper: build.Stepper{Config: builders, Store: store, Sparse: rate * 2 / 3},
		binner:  build.Binner{Config: builders, Env: m.env, Store: store, BinLength: reading.Second(m.view.City.HistoryBinS)},
	}
}

// openBusy opens those of some queries in whose areas enough delayed readings arrive. first gives the second of arrival from which
// each is open. When a late feed begins thousands are opened at once, so their outlines are made in parallel.
func (e *engine) openBusy(now node.Now, queries []*query.State, first func(*query.State) reading.Second) {
	o := e.opening
	if o.rates.InAll() < o.rate {
		return
	}
	var busy []*query.State
	for _, q := range queries {
		if e.isBusy(q) {
			busy = append(busy, q)
		}
	}
	outlines := make([]*pane.Outline, len(busy))
	parallel.ForChunked(e.workers, len(busy), func(_, i int) {
		if busy[i].IsSimple() {
			outlines[i] = o.store.Tiling.OutlineOf(busy[i].Compiled)
		}
	})
	for i, q := range busy {
		if outlines[i] != nil {
			o.queries.Remove(q)
			q.Open(now, o.store, outlines[i], first(q))
			o.queries.Add(q)
			o.changed = true
		}
	}
}

func (e *engine) isBusy(q *query.State) bool {
	o := e.opening
	if e.pending.Newest() < q.FiledUntil || !q.MayOpen() {
		return false
	}
	// Without a filter the frames tell, before a flood has been filed.
	return q.FiledRate() >= o.rate || q.Filter.KeepsAll() && q.Course == nil && o.rates.Reaches(o.rate, q.Compiled.Cover.Inner())
}

// openAtStart is openBusy for a query that has counted nothing yet.
func (e *engine) openAtStart(now node.Now, q *query.State) {
	newest := e.pending.Newest()
	first := newest - pane.SettleAge
	if e.restoring {
		first -= restoreSlack
	}
	q.LiveFrom = newest + 1
	first = min(max(first, q.Oldest(), e.view.Cluster.First), newest+1)
	e.openBusy(now, []*query.State{q}, func(*query.State) reading.Second { return first })
}

// reviewOpen must be called before anything of a second is built. In its first call for a second, it opens and closes queries from
// that second on, recounts those that are lost, and lets the store drop what no query needs.
func (e *engine) reviewOpen(now node.Now, second reading.Second) {
	o := e.opening
	if second <= o.reviewed {
		return
	}
	newest := e.pending.Newest()
	needs, needsOld := query.LastSecond, query.LastSecond
	for _, q := range o.queries.All() {
		if q.Done() {
			o.queries.Remove(q)
			continue
		}
		status := q.OpenStatus()
		switch {
		case status.Lost:
			q.FiledUntil = newest + stayFiled
			e.recount(now, q)
			continue
		case status.Finished:
			o.queries.Remove(q)
		case status.SparseFor >= o.stay:
			q.Close(max(o.reviewed, newest) + 1)
		}
		needs, needsOld = min(needs, status.Needs), min(needsOld, status.NeedsOld)
	}
	if o.queries.Len() > 0 {
		const checked = 3 // seconds, in which a query may look whether it is sparse
		needs, needsOld = min(needs, newest-checked), min(needsOld, newest-checked)
	}
	const tidyEvery = 16 // seconds
	if second%tidyEvery == 0 {
		patches, _ := build.PatchesOf(o.store.Tiling, o.queries.All())
		o.store.HoldOnly(patches)
	}
	o.store.Forget(max(needs, newest-pane.SettleAge-restoreSlack-mostOpenLag), needsOld)
	o.store.Shrink(o.room)
	e.openBusy(now, e.served[1].All(), func(q *query.State) reading.Second { return max(o.reviewed+1, q.LiveFrom) })
	o.reviewed = second
}

// recount replaces a query by one that has counted nothing, and backfills that.
func (e *engine) recount(now node.Now, q *query.State) {
	e.withdraw(q)
	fresh := e.queries.Reset(q, &e.view.Cluster, e.pending.Newest())
	e.resume(now, fresh)
	e.answers.watchDeadlines([]*query.State{fresh})
	e.metrics.recounts.Inc()
}

// stepLive counts the open readings of a live second, as far as they have come or have been guessed.
func (e *engine) stepLive(second reading.Second) {
	if o := e.opening; o.queries.Len() > 0 {
		o.store.Collect(true)
		o.stepper.StepLive(o.queries.All(), e.pending.Newest(), second)
		o.changed = true
	}
}

// catchUpOpen takes a step for the open queries that are behind, and starts their bins. It reports whether there was any such work.
func (e *engine) catchUpOpen(now node.Now, ticked bool) (worked bool) {
	o := e.opening
	if o.queries.Len() == 0 {
		return false
	}
	if o.store.Collect(ticked) || o.changed || ticked {
		o.moving, o.changed = o.queries.All(), false
		o.binner.Start(o.moving, func() { o.changed = true })
	}
	if ticked && now.Mono >= e.openedAt+prepareAfter {
		o.store.Join()
	}
	newest, visited := e.pending.Newest(), slices.DeleteFunc(slices.Clone(o.moving), (*query.State).Done)
	o.moving = o.stepper.CatchUp(visited, newest, now.Mono >= e.openedAt+prepareAfter)
	due := slices.DeleteFunc(visited, func(q *query.State) bool {
		return q.End()+q.Delay > newest+1 || q.Behind || !q.Answers() || !q.Complete()
	})
	e.answers.updateAndAnswer(now, due, newest, func(int) {}, timebox.Clocks{})
	if len(due) > 0 { // Their next windows allow further steps.
		o.moving = append(o.moving, due...)
		slices.SortFunc(o.moving, query.ByPlace)
		o.moving = slices.Compact(o.moving)
	}
	return len(o.moving) > 0
}
