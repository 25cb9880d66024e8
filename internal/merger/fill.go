package merger

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// The filler opens claims for unfilled seconds, a stretch at a time, so that history takes bounded memory.
//
// It goes newest first, because windows slide: the oldest seconds may never be needed. A query that
// comes alone reads only its own cells, and the one with least left to read goes first. Many at once
// are a crowd, for which each second is read, and its pyramid built, only once.
type filler struct {
	alone     []*standing
	crowd     []*standing // in order of key
	stretches [kinds]int  // under way
	fillable  bool        // there may be a stretch to open
}

// A stretch is some consecutive seconds' claims. It is over when each has had an
// instalment. What they are still owed then is slow to come, and must not hold up the rest.
type stretch struct {
	kind kind
	open int
}

// Each kind of stretch has its own places, so that a fill from memory never waits for the stations.
type kind int

const (
	near kind = iota // one query, from recent frames
	far              // one query, from the stations
	crowded
	kinds
)

var places = [kinds]int{near: 4, far: 3, crowded: 2}

const (
	leastCrowd     = 32
	stretchBytes   = 48 << 20
	stretchSeconds = 64
)

// needHistory marks seconds as unfilled. The query must be in no claim on them.
func (e *engine) needHistory(q *standing, from, to reading.Second) {
	from = max(from, q.floor(), e.view.Cluster.First)
	if q.Once {
		to = min(to, q.next)
	}
	if from >= to || q.done || q.reach.Empty() {
		return
	}
	q.unfilled.Set(from, to, timeline.Missing{})
	if e.fillable = true; !q.queued {
		q.queued, e.alone = true, append(e.alone, q)
	}
}

// release takes a claim out of its stretch.
func (e *engine) release(c *claim) {
	if st := c.stretch; st != nil {
		if c.stretch, st.open = nil, st.open-1; st.open == 0 {
			e.stretches[st.kind]--
			e.fillable = true
		}
	}
}

// fill opens as many stretches as there are places for, and reports whether it opened any.
func (e *engine) fill(now node.Now, ticked bool) (opened bool) {
	if !e.fillable && !ticked || len(e.alone)+len(e.crowd) == 0 {
		return false
	}
	e.fillable = false
	e.gather(near)
	e.gather(far)
	for k := range kinds {
		for e.stretches[k] < places[k] && e.unbuilt < mostUnbuilt && e.openStretch(now, k) {
			opened = true
		}
	}
	return opened
}

// filled reports whether a query has nothing left to fill, and can leave the filler's lists.
func (e *engine) filled(q *standing) bool {
	q.unfilled.Forget(max(q.floor(), e.horizon(e.opened)))
	_, q.queued = q.unfilled.Newest()
	return !q.queued
}

// kindOf says where the newest unfilled second of a query is likely to be found.
func (e *engine) kindOf(q *standing) kind {
	run, _ := q.unfilled.Newest()
	if oldest, ok := e.recent.Oldest(); ok && run.To > oldest {
		return near
	}
	return far
}

// gather moves the lone queries of one kind to the crowd, if there are many.
func (e *engine) gather(k kind) {
	e.alone = slices.DeleteFunc(e.alone, e.filled)
	var alike, others []*standing
	for _, q := range e.alone {
		if e.kindOf(q) == k {
			alike = append(alike, q)
		} else {
			others = append(others, q)
		}
	}
	if len(alike) >= leastCrowd {
		e.alone, e.crowd = others, append(e.crowd, alike...)
		slices.SortFunc(e.crowd, byKey)
	}
}

func (e *engine) openStretch(now node.Now, k kind) bool {
	queries, lane := e.choose(k)
	if len(queries) == 0 || k != near && e.supply.Throttled(now, lane) {
		return false
	}
	var to reading.Second
	for _, q := range queries {
		run, _ := q.unfilled.Newest()
		to = max(to, run.To)
	}
	reach := e.reachOf(queries, to)
	from := to - stretchSeconds
	if k != far { // extracts take little room
		from = max(from, to-1-reading.Second(stretchBytes/e.bytesOf(reach)))
	}
	if oldest, _ := e.recent.Oldest(); k == near {
		from = max(from, oldest)
	}
	st := &stretch{kind: k}
	var waiting []*standing
	for s := to - 1; s >= from; s-- {
		waiting = waiting[:0]
		for _, q := range queries {
			if !q.unfilled.At(s).Unknown {
				waiting = append(waiting, q)
			}
		}
		e.openClaim(now, s, lane, waiting, reach, st)
	}
	for _, q := range queries {
		q.unfilled.Clear(from, to)
	}
	if st.open > 0 {
		e.stretches[k]++
	}
	return true
}

// choose returns the queries whose turn it is.
func (e *engine) choose(k kind) ([]*standing, fetch.Priority) {
	if k == crowded {
		e.crowd = slices.DeleteFunc(e.crowd, e.filled)
		return e.crowd, fetch.Bulk
	}
	e.alone = slices.DeleteFunc(e.alone, e.filled)
	var best []*standing
	least := 0
	for _, q := range e.alone {
		if e.kindOf(q) != k {
			continue
		}
		if left := q.unfilled.Seconds() * e.bytesOf(q.reach); best == nil || left < least {
			best, least = []*standing{q}, left
		}
	}
	return best, fetch.NewQuery
}

// reachOf returns the cells needed by those of the queries that may have a part in a stretch that ends at to.
func (e *engine) reachOf(queries []*standing, to reading.Second) coverage.Footprint {
	var reaches []coverage.Footprint
	for _, q := range queries {
		if run, _ := q.unfilled.Newest(); run.To > to-stretchSeconds {
			reaches = append(reaches, q.reach)
		}
	}
	if len(reaches) == 1 {
		return reaches[0]
	}
	return e.atlas.Around(reaches)
}

func (e *engine) bytesOf(r coverage.Footprint) int { return 1 + e.atlas.Bytes(r, e.supply.FrameBytes) }
