package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/merger/layout"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Table is the queries of one territory. A query from the view is first compiled in the background, and then admitted.
type Table struct {
	layout    *layout.Layout
	territory int
	tiles     *pane.Territory
	quiet     []Quiet // of each later grace

	keys       map[string]uint64 // by id, of every query whose bounding box overlaps the territory
	uncompiled []*view.Query
	compiling  int
	subjects   subjects
	admitted   []*State // in order of key
	loaded     bool     // the queries that were in the view at the start have been admitted

	lastKey, countedKey uint64 // the greatest key in the view, and the one up to which all have been admitted
}

// NewcomerSeconds is how long a query must have been served before it is established.
const NewcomerSeconds = 15

// inheritedSeconds is time enough after a start for the queries to fill their windows, and to become established.
const inheritedSeconds = 300

// NewTable returns an empty table for a territory of a layout.
func NewTable(l *layout.Layout, territory int) *Table {
	tiles := pane.NewTerritory(&l.City.Grid, l.Territories[territory].Cells())
	t := &Table{layout: l, territory: territory, tiles: tiles, keys: map[string]uint64{}, subjects: subjects{}}
	for _, g := range l.City.Schedule.Later() {
		t.quiet = append(t.quiet, Quiet{Grace: g})
	}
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
	return slices.BinarySearchFunc(t.admitted, key, func(q *State, key uint64) int { return cmp.Compare(q.Key, key) })
}

// Apply applies changes to the view's queries, and returns the admitted queries that were dropped or replaced.
func (t *Table) Apply(changes view.Changes[string, *view.Query]) (dropped []*State) {
	drop := func(id string) {
		key, known := t.keys[id]
		delete(t.keys, id)
		if i, found := t.search(key); known && found {
			t.admitted[i].Finish()
			t.subjects.remove(t.admitted[i])
			dropped = append(dropped, t.admitted[i])
			t.admitted = slices.Delete(t.admitted, i, i+1)
		}
	}
	for _, id := range changes.Drop {
		drop(id)
	}
	for _, id := range slices.Sorted(maps.Keys(changes.Put)) {
		q := changes.Put[id]
		t.lastKey = max(t.lastKey, q.Key)
		if key, known := t.keys[id]; known && key == q.Key {
			continue
		}
		drop(id)
		if t.tiles.Overlaps(t.layout.Bounds(q)) {
			t.keys[id] = q.Key
			t.uncompiled = append(t.uncompiled, q)
		}
	}
	return dropped
}

// NoteLastKey says that the table has been given all of its territory's queries up to a key.
func (t *Table) NoteLastKey(key uint64) { t.lastKey = max(t.lastKey, key) }

// Compile compiles all waiting queries in one background job, and passes them to then, which should Admit them.
// After a restart they are thus admitted together, and one scan of history serves them all.
func (t *Table) Compile(env node.Env, workers int, then func(node.Now, []*State)) {
	if t.compiling > 0 {
		return
	}
	rows := t.uncompiled
	lastKey := t.lastKey
	if len(rows) == 0 {
		t.loaded = true
		t.countedKey = lastKey
		return
	}
	if t.loaded { // live seconds must not have to wait for a core
		workers = (workers + 1) / 2
	}
	t.uncompiled = nil
	t.compiling = len(rows)
	compiled := make([]*State, len(rows))
	env.Background(func() {
		parallel.For(workers, len(rows), func(i int) { compiled[i] = t.compile(*rows[i]) })
	}, func(now node.Now) {
		t.compiling = 0
		t.countedKey = lastKey
		then(now, compiled)
	})
}

// Admit adds those of the compiled queries that are still in the view, and returns them in order of key. They start suspended.
// It takes the cluster's row, the newest sealed second, and the cluster's time in milliseconds.
func (t *Table) Admit(compiled []*State, cluster *view.Cluster, newest reading.Second, millis int64) []*State {
	compiled = slices.DeleteFunc(compiled, func(q *State) bool {
		if q == nil {
			return true
		}
		key, wanted := t.keys[q.ID]
		return !wanted || key != q.Key || t.Find(q.Key) != nil
	})
	slices.SortFunc(compiled, ByKey)
	compiled = slices.CompactFunc(compiled, func(a, b *State) bool { return a.Key == b.Key })
	for _, q := range compiled {
		q.begin(cluster, newest)
		q.beginBins(t.binLength())
		t.subjects.add(q)
		q.Admitted = millis
		q.initial = !t.loaded
		if q.Account = q.openAccount(); t.loaded { // Until it has been measured, it is taken to need what the coordinators allowed for.
			q.Account.Reserved = max(q.Account.Reserved, q.Memory-q.Account.Fixed)
		}
		if q.initial {
			q.Account.Inherited = inheritedSeconds
			q.Account.Old = millis-q.Created > NewcomerSeconds*1000
		}
	}
	last := max(len(t.admitted)-1, 0)
	t.admitted = append(t.admitted, compiled...)
	if !slices.IsSortedFunc(t.admitted[last:], ByKey) {
		slices.SortFunc(t.admitted, ByKey)
	}
	t.loaded = true
	return compiled
}

// Counted returns the key up to which every query of the view has been admitted, or is not this territory's.
func (t *Table) Counted() uint64 { return t.countedKey }

// Loaded reports whether the queries that were in the view at the start have been admitted.
func (t *Table) Loaded() bool { return t.loaded }

// Idle reports whether the table has loaded the view's queries, and holds none.
func (t *Table) Idle() bool { return t.loaded && len(t.admitted) == 0 }

// Progress counts the queries that this territory owns, and those of them that still wait for history in a range of seconds.
// Queries that are newer than the table are not counted as waiting, since no other merger has their history either.
func (t *Table) Progress(from, to reading.Second) (owned, backfilling int) {
	if !t.loaded {
		owned = len(t.uncompiled) + t.compiling
		backfilling = owned
	}
	for _, q := range t.admitted {
		if !q.Owned {
			continue
		}
		owned++
		q.initial = q.initial && !q.done && !q.Suspended() && q.hasUnknown(from, to)
		if q.initial {
			backfilling++
		}
	}
	return owned, backfilling
}

func (t *Table) binLength() reading.Second { return reading.Second(t.layout.City.HistoryBinS) }
