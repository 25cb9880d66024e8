package recorder

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A bin is remade by a one-off query, which is scheduled, backfilled and exchanged between territories like any other.
// It waits for missing stations for as long as they retain its seconds.

// In seconds.
const (
	// remakeSpan bounds a remake's memory, unless one bin is longer.
	remakeSpan = 300
	// remakeLease is how long a territory keeps a remake that its owner no longer asks for.
	remakeLease = 10
)

func (r *Recorder) span() reading.Second { return max(1, remakeSpan/r.bin) * r.bin }

// open appends a new remake to a list, unless it is open already or there is no room. Its bins are then remade later.
func (r *Recorder) open(opened []*query.State, of *query.State, from, to reading.Second) []*query.State {
	key := query.RemakeKey(of.Key, from, to)
	if _, exists := r.remakes[key]; !exists {
		if (len(opened)+1)*query.EmptySize > r.SpareBytes() {
			return opened
		}
		opened = append(opened, r.Queries.NewRemake(of, from, to))
	}
	r.remakes[key] = r.newest
	return opened
}

func (r *Recorder) admit(now node.Now, opened []*query.State) {
	if len(opened) > 0 {
		r.Admit(now, opened)
	}
}

// openAhead opens remakes for the coming seconds of the queries whose own windows skip some, so that those are counted live.
func (r *Recorder) openAhead(now node.Now) {
	var opened []*query.State
	from := (r.newest + pending.LiveSeconds) / r.span() * r.span()
	for _, q := range r.Queries.All() {
		if q.SkipsSeconds() && q.Owned && q.KeepsHistory() && q.FirstBin(r.bin) < from+r.span() {
			opened = r.open(opened, q, max(from, q.FirstBin(r.bin)), from+r.span())
		}
	}
	r.admit(now, opened)
}

// remakeMissing opens a remake of each query's oldest missing bins. A query has only one at work at a time.
//
// While its live seconds are incomplete a remake may only hold memory, so it is put off. But those seconds may just be late,
// for longer than the stations retain them. So after a quarter of the retention the query gets one, and no second beside it.
func (r *Recorder) remakeMissing(now node.Now, c *check) {
	verified := r.checkFrom
	r.checkFrom, r.checkedTo, r.checkedAt, r.missing = c.to, c.to, r.newest, 0
	if len(c.lacking) == 0 {
		return
	}
	coming, busy := r.coming()
	var opened []*query.State
	for _, e := range c.lacking {
		if r.checkFrom = min(r.checkFrom, e.from); e.from < verified {
			r.checkFrom = 0
		}
		var from, to reading.Second
		for i, absent := range e.absent {
			start := e.from + reading.Second(i)*r.bin
			r.missing += bits.OnesCount16(absent)
			for bit, offset := range r.offsets {
				if absent != 0 && coming[binKey{e.firstKey, query.Row{Start: start - offset, Due: start}}] {
					absent &^= 1 << bit
				}
			}
			switch {
			case absent == 0:
			case from == 0:
				from, to = start, start+r.bin
			case start < from+r.span():
				to = start + r.bin
			}
		}
		q := r.Queries.Find(e.key)
		if from == 0 || q == nil || q.Suspended() {
			continue
		}
		atWork, hasOne := busy[e.key]
		if r.isLive(q) && !atWork || from+r.bin <= r.newest-reading.Second(r.View.City.RetentionS/4) && !hasOne {
			opened = r.open(opened, q, from, to)
		}
	}
	r.admit(now, opened)
}

// coming returns the bins that are queued or being remade, and for each query that has remakes, whether one is at work.
func (r *Recorder) coming() (bins map[binKey]bool, busy map[uint64]bool) {
	bins, busy = map[binKey]bool{}, map[uint64]bool{}
	for _, batch := range r.queue {
		for _, b := range batch.bins {
			bins[binKey{b.Key, b.Row}] = true
		}
	}
	for key := range r.remakes {
		if q := r.Queries.Find(key); q != nil && q.Owned {
			for _, row := range q.Remake.Left {
				bins[binKey{q.FirstKey(), row}] = true
			}
			busy[q.Remake.Of] = busy[q.Remake.Of] || q.Building(r.newest-r.View.City.Schedule.Retention(), r.newest-pending.LiveSeconds)
		}
	}
	return bins, busy
}

// isLive reports whether a query has had all of a recent second, as far as it can tell.
func (r *Recorder) isLive(q *query.State) bool {
	return !q.Lacks(r.newest - pending.LiveSeconds)
}

// tendRemakes drops the remakes that are over, and asks other territories for their part in the rest.
func (r *Recorder) tendRemakes() {
	var over []string
	asks := map[int][]wire.QueryRange{}
	expired := r.oldestRetained() - remakeLease
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(r.remakes))) { // the table drops its last query fastest
		q := r.Queries.Find(key)
		if q == nil {
			delete(r.remakes, key)
			continue
		}
		left := q.Remake.Left
		if r.Queries.Find(q.Remake.Of) == nil || len(left) == 0 || left[len(left)-1].Due+r.bin < expired || !q.Owned && r.remakes[key] < r.newest-remakeLease {
			delete(r.remakes, key)
			over = append(over, q.ID)
			continue
		}
		for i := 1; i < len(q.Parts); i++ {
			territory := q.Parts[i].Territory
			asks[territory] = append(asks[territory], wire.QueryRange{Query: q.Remake.Of, First: q.Start(), Count: q.Window})
		}
	}
	r.Drop(over)
	for _, territory := range slices.Sorted(maps.Keys(asks)) {
		for _, merger := range r.View.Layouts[r.Layout].Territories[territory].Mergers {
			r.Env.Send(merger, &wire.Remakes{Layout: r.Layout, To: territory, Wanted: asks[territory]})
		}
	}
}

// Receive opens or renews this territory's part in another's remakes.
func (r *Recorder) Receive(now node.Now, m *wire.Remakes) {
	var opened []*query.State
	for _, w := range m.Wanted {
		q, count := r.Queries.Find(w.Query), reading.Second(w.Count)
		if q != nil && !q.Owned && q.KeepsHistory() && 0 < count && count <= r.span() && 0 < w.First && w.First <= r.newest+r.span() {
			opened = r.open(opened, q, w.First, w.First+count)
		}
	}
	r.admit(now, opened)
}
