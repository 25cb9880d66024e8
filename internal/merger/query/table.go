package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/layout"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Table is the queries of one territory. A query from the view is first compiled in the background, and then admitted.
type Table struct {
	// MemoryAtStart is the merger's limit, if the table is one of its first. It stops the merger if the view's queries do not fit.
	MemoryAtStart int

	layout    *layout.Layout
	territory int
	tiles     *pane.Territory

	keys       map[string]uint64 // by id, of every query whose bounding box overlaps the territory
	uncompiled []*view.Query
	compiling  int
	compiled   []*State // in order of key
	subjects   subjects
	measures   measures
	admitted   []*State // in order of key
	sortedKeys []uint64 // the keys of admitted
	owned      int      // how many of them this territory answers
	initial    []*State // owned queries that are older than the table, and may not have had all their history yet
	loaded     bool     // the queries that were in the view at the start have been admitted

	spanning []uint64 // the keys of queries that it answers with other territories' panes, and of some that are gone

	inView, inCompiled, counted mark // of the queries that it has been given, has begun to compile, and has admitted
}

// A mark says how far one stage of the table has got with the view's queries. The recorder must not report progress for queries that
// have not reached the last stage, or their frames would be dropped before their first bins were made.
type mark struct {
	key      uint64         // the greatest
	firstBin reading.Second // the earliest of any query whose history is new to the table, or LastSecond
}

// moveOn adds all that has been noted in an earlier stage.
func (m *mark) moveOn(earlier *mark) {
	m.key, m.firstBin, earlier.firstBin = earlier.key, min(m.firstBin, earlier.firstBin), LastSecond
}

// NewTable returns an empty table for a territory of a layout.
func NewTable(l *layout.Layout, territory int) *Table {
	tiles := pane.NewTerritory(&l.City.Grid, l.Territories[territory].Cells())
	t := &Table{layout: l, territory: territory, tiles: tiles, keys: map[string]uint64{}, subjects: subjects{}, measures: measures{}}
	t.inView.firstBin, t.inCompiled.firstBin = LastSecond, LastSecond
	return t
}

// ByKey compares queries by key.
func ByKey(a, b *State) int { return cmp.Compare(a.Key, b.Key) }

// All returns the admitted queries, in order of key. The caller must not change the slice.
func (t *Table) All() []*State { return t.admitted }

// Find returns the admitted query with a key, or nil.
func (t *Table) Find(key uint64) *State {
	if i, found := t.search(key); found {
		return t.admitted[i]
	}
	return nil
}

func (t *Table) search(key uint64) (int, bool) {
	return slices.BinarySearch(t.sortedKeys, key)
}

// Between is All for a range of keys.
func (t *Table) Between(from, to uint64) []*State {
	first, _ := t.search(from)
	end, _ := t.search(to)
	return t.admitted[first:end]
}

// Apply applies changes to the view's queries, and returns the admitted queries that were dropped or replaced.
// It passes each to leaving while that still has its panes.
func (t *Table) Apply(changes view.Changes[string, *view.Query], leaving func(*State)) (dropped []*State) {
	var gone []int
	drop := func(id string) {
		key, known := t.keys[id]
		delete(t.keys, id)
		if i, found := t.search(key); known && found {
			gone = append(gone, i)
		}
	}
	for _, id := range changes.Drop {
		drop(id)
	}
	for id, q := range changes.Put {
		t.inView.key = max(t.inView.key, q.Key)
		key, known := t.keys[id]
		if known && key == q.Key {
			continue
		}
		if continues := known && key >= q.FirstKey() && q.Continues.Key == 0; q.KeepsHistory() && !continues {
			t.inView.firstBin = min(t.inView.firstBin, q.FirstBin(t.binLength()))
		}
		drop(id)
		if t.MayOwn(q) {
			t.keys[id] = q.Key
			t.uncompiled = append(t.uncompiled, q)
		}
	}
	slices.Sort(gone)
	for _, i := range gone {
		q := t.admitted[i]
		leaving(q)
		q.Finish()
		t.subjects.remove(q)
		dropped = append(dropped, q)
		if q.Owned {
			t.owned--
		}
	}
	t.admitted, t.sortedKeys = without(t.admitted, gone), without(t.sortedKeys, gone)
	return dropped
}

// without deletes the elements at some ascending indexes.
func without[T any](list []T, indexes []int) []T {
	for n, i := range indexes {
		end := len(list)
		if n+1 < len(indexes) {
			end = indexes[n+1]
		}
		copy(list[i-n:], list[i+1:end])
	}
	return slices.Delete(list, len(list)-len(indexes), len(list))
}

// NoteLastKey says that the table has been given all of its territory's queries up to a key.
func (t *Table) NoteLastKey(key uint64) { t.inView.key = max(t.inView.key, key) }

// Compile compiles all waiting queries in one background job, once the last have been admitted.
func (t *Table) Compile(env node.Env, workers int) {
	if t.compiling > 0 || len(t.compiled) > 0 {
		return
	}
	rows := t.uncompiled
	t.inCompiled.moveOn(&t.inView)
	if len(rows) == 0 {
		t.loaded = true
		t.counted.moveOn(&t.inCompiled)
		return
	}
	if t.loaded { // live seconds must not have to wait for a core
		workers = (workers + 3) / 4
	}
	t.uncompiled, t.compiling = nil, len(rows)
	compiled, room := make([]*State, len(rows)), new(atomic.Int64)
	room.Store(math.MaxInt64)
	if !t.loaded && t.MemoryAtStart > 0 {
		room.Store(int64(limits.MostForDefinitions(t.MemoryAtStart)))
	}
	env.Background(func() {
		parallel.For(workers, len(rows), func(i int) {
			if room.Load() < 0 {
				return
			}
			compiled[i] = t.compile(rows[i])
			if compiled[i] != nil {
				room.Add(-int64(compiled[i].fixedSize()))
			}
		})
		compiled = slices.DeleteFunc(compiled, func(q *State) bool { return q == nil })
		slices.SortFunc(compiled, ByKey)
		compiled = slices.CompactFunc(compiled, func(a, b *State) bool { return a.Key == b.Key })
	}, func(node.Now) {
		if room.Load() < 0 { // Some were left out, so none may be admitted.
			env.Fail(fmt.Errorf("this merger's %d MB hold only about %d of its %d queries, even if all are suspended; raise --memory-mb, or delete queries", t.MemoryAtStart>>20, len(compiled), len(rows)))
			return
		}
		t.compiled, t.compiling = compiled, 0
	})
}

// MayOwn reports whether a query's bounding box overlaps the territory. Package network has the queries of a network.
func (t *Table) MayOwn(row *view.Query) bool {
	return row.Network == "" && t.tiles.Overlaps(t.layout.Bounds(row))
}

// OutlineOf compiles a query that is not in the table. It returns nil unless the territory owns it. Any goroutine may call it.
func (t *Table) OutlineOf(row *view.Query) *State {
	if q := t.compile(row); q != nil && q.Owned {
		return q.Outline()
	}
	return nil
}

// Admitting reports whether any compiled queries wait for Admit.
func (t *Table) Admitting() bool { return len(t.compiled) > 0 }

// Admit adds some of the compiled queries, if they are still in the view, and returns them in order of key. They start suspended.
// It takes the cluster's row, the newest sealed second, and the cluster's time in milliseconds.
func (t *Table) Admit(cluster *view.Cluster, newest reading.Second, millis int64) []*State {
	const atOnce = 1024 // a live second may be waiting
	n := min(atOnce, len(t.compiled))
	batch := slices.DeleteFunc(slices.Clone(t.compiled[:n]), func(q *State) bool {
		key, wanted := t.keys[q.ID]
		return !wanted || key != q.Key || t.Find(q.Key) != nil
	})
	for _, q := range batch {
		q.begin(cluster, newest)
		q.beginBins()
		t.subjects.add(q)
		q.Admitted, q.measures = millis, t.measures.like(&q.Spec)
		q.openAccount(newest, !t.loaded)
		i, _ := t.search(q.Key)
		t.admitted, t.sortedKeys = slices.Insert(t.admitted, i, q), slices.Insert(t.sortedKeys, i, q.Key)
		if q.Owned {
			t.owned++
		}
		if len(q.Parts) > 1 {
			t.spanning = append(t.spanning, q.Key)
		}
		if q.Owned && !t.loaded {
			t.initial = append(t.initial, q)
		}
	}
	t.compiled = t.compiled[n:]
	if len(t.compiled) == 0 {
		t.compiled, t.loaded = nil, true
		t.counted.moveOn(&t.inCompiled)
	}
	return batch
}

// Counted returns the key up to which every query of the view has been admitted, or is not this territory's.
func (t *Table) Counted() uint64 { return t.counted.key }

// FirstNewBin returns the start of the earliest bin of the queries that have been admitted since the value was last
// taken, or LastSecond. It leaves out queries that continue the history of a query that the table had.
func (t *Table) FirstNewBin() reading.Second { return t.counted.firstBin }

// TakeFirstNewBin is FirstNewBin, for the one caller that then looks for those bins.
func (t *Table) TakeFirstNewBin() (first reading.Second) {
	first, t.counted.firstBin = t.counted.firstBin, LastSecond
	return first
}

// Spanning returns the queries that this territory answers with the panes of others.
func (t *Table) Spanning() (queries []*State) {
	t.spanning = slices.DeleteFunc(t.spanning, func(key uint64) bool { return t.Find(key) == nil })
	for _, key := range t.spanning {
		queries = append(queries, t.Find(key))
	}
	return queries
}

// Loaded reports whether the queries that were in the view at the start have been admitted.
func (t *Table) Loaded() bool { return t.loaded }

// Idle reports whether the table has loaded the view's queries, and holds none.
func (t *Table) Idle() bool { return t.loaded && len(t.admitted) == 0 }

// Progress returns how many queries this territory owns, and how many of them may still be backfilling a range of seconds.
//
// Queries that are newer than the table do not count as backfilling, since no other merger has their past either. A query whose
// missing seconds are known, as from a group that is down, counts only while filling reports that more data is about to be counted.
// Each call looks at a bounded number of queries, so the second figure may lag.
func (t *Table) Progress(from, to reading.Second, filling func() bool) (owned, backfilling int) {
	if !t.loaded {
		unadmitted := len(t.uncompiled) + t.compiling + len(t.compiled)
		return t.owned + unadmitted, len(t.initial) + unadmitted
	}
	var waiting []*State
	n := len(t.initial)
	for ; n > max(0, len(t.initial)-mostSeen) && len(waiting) < mostWaiting; n-- {
		q := t.initial[n-1]
		end := floorTo(to, q.step)
		lags, blocked := q.openLags(end)
		if !q.done && !q.Suspended() && (q.hasUnknown(from, end) || lags && !blocked || (lags || q.missesOwnPart(from, end)) && filling()) {
			waiting = append(waiting, q)
		}
	}
	t.initial = append(t.initial[:n], waiting...)
	if len(t.initial) == 0 {
		t.initial = nil
	}
	return t.owned, len(t.initial)
}

// WaitingForOthers returns how many of the queries that Progress found waiting lack only other territories' panes.
func (t *Table) WaitingForOthers(from, to reading.Second) (n int) {
	for _, q := range t.initial[max(0, len(t.initial)-mostWaiting):] {
		if end := floorTo(to, q.step); !q.done && q.hasUnknown(from, end) && !q.lacksOwnPart(from, end) {
			n++
		}
	}
	return n
}

// Rebuilding reports whether most queries were found to wait for their history, so that few answers wait for the cores.
func (t *Table) Rebuilding() bool { return 2*len(t.initial) > t.owned }

func (t *Table) binLength() reading.Second { return reading.Second(t.layout.City.HistoryBinS) }

// mostWaiting and mostSeen bound the queries that one report of progress looks at.
const mostWaiting, mostSeen = 8192, 1 << 17
