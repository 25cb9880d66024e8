package query

import (
	"sync"

	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A panePool keeps one copy of each pane for all the queries of a subject. It goes by a pane's contents, so queries share
// also the panes that were merged with late data, or backfilled at different times. A nil pool shares nothing.
type panePool struct {
	mu    sync.Mutex
	panes map[sketch.Pane]pooled
	bytes int // of the copies that it keeps
	held  int // the bytes that there would be without sharing
}

type pooled struct {
	pane    sketch.Pane
	holders int
}

// pooledOverhead is about the bytes of an entry in the map.
const pooledOverhead = 64

// hold returns the pool's copy of a pane, which must later be released.
func (pool *panePool) hold(p sketch.Pane) sketch.Pane {
	if pool == nil || p.Size() == 0 {
		return p
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	entry, found := pool.panes[p]
	if !found {
		entry.pane = p
		pool.bytes += pooledOverhead + p.Size()
	}
	entry.holders++
	pool.held += p.Size()
	pool.panes[entry.pane] = entry
	return entry.pane
}

func (pool *panePool) release(p sketch.Pane) {
	if pool == nil || p.Size() == 0 {
		return
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	entry := pool.panes[p]
	pool.held -= p.Size()
	entry.holders--
	if entry.holders > 0 {
		pool.panes[entry.pane] = entry
	} else {
		delete(pool.panes, p)
		pool.bytes -= pooledOverhead + p.Size()
	}
}

// shareOf returns the part of the pool's memory that is due to a query which holds held bytes of panes.
func (pool *panePool) shareOf(held int) int {
	if pool == nil || held == 0 {
		return held
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return int(float64(pool.bytes) * float64(held) / float64(max(held, pool.held)))
}

// subjects finds the queries of a table that count the same readings, and gives them a pool.
type subjects map[pane.Subject]subject

type subject struct {
	queries int
	only    *State    // until there is a second query
	pool    *panePool // from then on
}

func (all subjects) add(q *State) {
	s := all[q.Compiled.Subject()]
	s.queries++
	switch {
	case s.queries == 1:
		s.only = q
	case s.pool == nil:
		s.pool = &panePool{panes: map[sketch.Pane]pooled{}}
		s.only.join(s.pool)
		s.only = nil
	}
	q.join(s.pool)
	all[q.Compiled.Subject()] = s
}

func (all subjects) remove(q *State) {
	s := all[q.Compiled.Subject()]
	s.queries--
	if s.queries == 0 {
		delete(all, q.Compiled.Subject())
	} else {
		all[q.Compiled.Subject()] = s
	}
}

// join moves the query's panes into a pool.
func (q *State) join(pool *panePool) {
	q.pool = pool
	for i := range q.Parts {
		var pooled sketch.Series
		for s, p := range q.Parts[i].panes.Between(0, LastSecond) {
			pooled.Set(s, pool.hold(p), false)
		}
		q.Parts[i].panes = pooled
	}
}
