// Package backfill schedules the past seconds that queries need after they are created, or after a restart or a pause.
//
// It opens pending seconds a range at a time, so that the past takes bounded memory. It goes newest
// first, because windows slide and the oldest seconds may never be needed. A single query reads only
// its own cells, and the one with least left to read goes first. Many queries at once share one
// scan, in which each second is read, and its tiles are summed, only once. Each kind of range has its own limit.
// Heavy queries share no scan, and the stations are not asked to clip for them.
package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// MinSharedScan is how many queries must be waiting before they share a scan.
const MinSharedScan = 32

// minRiders is how many single queries must be waiting before they also take part in a scan that is under way.
const minRiders = 8

const (
	rangeBytes   = 48 << 20
	rangeSeconds = 64
	rangeWork    = 500 * time.Millisecond // by the queries' measured work
)

// Each kind of range has its own limit, so that a backfill from memory never waits for the stations.
type kind int

const (
	cached kind = iota // one query, from the frame cache
	remote             // one query, from the stations
	shared             // many queries
	heavy              // one heavy query
	kinds
)

var maxRanges = [kinds]int{cached: 4, remote: 3, shared: 2, heavy: 1}

// Config is what a Scheduler depends on.
type Config struct {
	View       *view.View
	Grace      schedule.Grace
	Territory  *coverage.Territory
	Pending    *pending.Table
	Fetcher    *fetch.Fetcher
	Cache      *framecache.Store
	MaxUnbuilt int
}

// A Scheduler backfills the queries of one territory, in one grace. Its seconds are due seconds.
type Scheduler struct {
	config Config

	tasks  map[*query.State]*task // each is in single or in scan
	single []*task
	scan   []*task // in order of key

	turns int // how many ranges the shared scan has had
	// Many single tasks were found to need much the same frames. While they have the scan to themselves they fetch nothing alone,
	// since the stations would pack those frames again for each.
	sharing bool

	rangeOf        map[*pending.Second]*openRange
	ranges         [kinds]int // how many are open
	changed        bool       // it may have become possible to open a range
	oldestRetained reading.Second
}

// A task is the backfill of one query.
type task struct {
	query *query.State
	todo  timeline.Timeline // set for the seconds that the query needs, and for which it is in no pending second
}

// end returns the second after the newest that is left to do.
func (t *task) end() reading.Second {
	run, _ := t.todo.Newest()
	return run.To
}

// isHeavy is also true of a query whose area is so large that describing it to each station would hold up the merger.
func (t *task) isHeavy() bool { return t.query.Account.Heavy() || t.query.Account.Large() }

// An openRange is some consecutive pending seconds. It ends when each has been built
// once. Whatever is still missing then is slow to arrive, and must not hold up other ranges.
type openRange struct {
	kind    kind
	unbuilt int // pending seconds
}

// New returns an idle scheduler.
func New(c Config) *Scheduler {
	return &Scheduler{config: c, tasks: map[*query.State]*task{}, rangeOf: map[*pending.Second]*openRange{}}
}

// Queries is the number of queries with seconds that have not been opened yet.
func (b *Scheduler) Queries() int { return len(b.tasks) }

// Ranges is the number of open ranges.
func (b *Scheduler) Ranges() int {
	return b.ranges[cached] + b.ranges[remote] + b.ranges[shared] + b.ranges[heavy]
}

// Add schedules some seconds for a query, which must be in no pending second for any of them.
func (b *Scheduler) Add(q *query.State, from, to reading.Second) {
	from = max(from, q.Oldest(b.config.Grace), b.config.View.Cluster.First)
	if to = q.BeforeQuiet(b.config.Grace, to); q.Once {
		_, to = q.Needed(b.config.Grace, to)
	}
	if from >= to || q.Done() || q.Footprint.Empty() {
		return
	}
	t := b.tasks[q]
	if t == nil {
		t = &task{query: q}
		b.tasks[q] = t
		b.single = append(b.single, t)
	}
	t.todo.Set(from, to, timeline.Missing{})
	b.changed = true
}

// Built notes that a pending second has been built, which may end its range.
func (b *Scheduler) Built(p *pending.Second) {
	r := b.rangeOf[p]
	if r == nil {
		return
	}
	delete(b.rangeOf, p)
	if r.unbuilt--; r.unbuilt == 0 {
		b.ranges[r.kind]--
		b.changed = true
	}
}

// Advance opens as many ranges as the limits allow, and reports whether it opened any.
// Unless tick is set, it does nothing if nothing has changed.
func (b *Scheduler) Advance(now node.Now, tick bool, oldestRetained reading.Second) (opened bool) {
	if !b.changed && !tick || len(b.tasks) == 0 {
		return false
	}
	b.changed = false
	b.oldestRetained = b.config.Grace.Due(oldestRetained)
	b.shareScan(cached)
	b.shareScan(remote)
	for k := range kinds {
		for b.ranges[k] < maxRanges[k] && b.config.Pending.Unbuilt() < b.config.MaxUnbuilt && b.openRange(now, k) {
			opened = true
		}
	}
	return opened
}

// prune removes the tasks that have nothing left to do.
func (b *Scheduler) prune(tasks []*task) []*task {
	return slices.DeleteFunc(tasks, func(t *task) bool {
		t.todo.Forget(max(t.query.Oldest(b.config.Grace), b.oldestRetained))
		if _, left := t.todo.Newest(); left && !t.query.Done() {
			return false
		}
		delete(b.tasks, t.query)
		return true
	})
}

// kindOf goes by how long a task's query takes, and by where its newest second is likely to be found.
func (b *Scheduler) kindOf(t *task) kind {
	if t.isHeavy() {
		return heavy
	}
	if oldest, ok := b.config.Cache.Oldest(); ok && t.end() > oldest {
		return cached
	}
	return remote
}

// shareScan moves the single tasks of one kind to the shared scan, if there are enough of them.
func (b *Scheduler) shareScan(k kind) {
	b.single = b.prune(b.single)
	var matching, others []*task
	for _, t := range b.single {
		if b.kindOf(t) == k {
			matching = append(matching, t)
		} else {
			others = append(others, t)
		}
	}
	if len(matching) >= MinSharedScan {
		b.single = others
		b.scan = append(b.scan, matching...)
		slices.SortFunc(b.scan, func(x, y *task) int { return query.ByKey(x.query, y.query) })
	}
}

func (b *Scheduler) openRange(now node.Now, k kind) bool {
	tasks, priority := b.choose(k)
	if len(tasks) == 0 {
		return false
	}
	to := tasks[0].end()
	if k == shared {
		to = b.nextTurn(tasks).end()
	}
	footprint := b.footprint(tasks, to)
	from := to - rangeSeconds
	if k != remote { // remote seconds arrive as panes, which take little memory
		from = max(from, to-1-reading.Second(rangeBytes/b.bytesPerSecond(footprint)))
	}
	from = max(from, to-1-secondsWithinWork(tasks, to))
	if oldest, _ := b.config.Cache.Oldest(); k == cached {
		from = max(from, oldest)
	}
	book := orders.NewBook(b.config.View.City, b.config.Territory)
	for _, t := range tasks {
		if t.end() > from {
			book.Add(t.query)
		}
	}
	r := &openRange{kind: k}
	var queries []*query.State
	for s := to - 1; s >= from; s-- {
		queries = queries[:0]
		for _, t := range tasks {
			if !t.todo.At(s).Unknown {
				queries = append(queries, t.query)
			}
		}
		if p := b.config.Pending.OpenPast(now, b.config.Grace, s, priority, queries, book, footprint, k == cached || k == remote); p != nil {
			b.rangeOf[p] = r
			r.unbuilt++
		}
	}
	for _, t := range tasks {
		t.todo.Clear(from, to)
	}
	if r.unbuilt > 0 {
		b.ranges[k]++
	}
	return true
}

// nextTurn returns the task with which the shared scan goes on. All others that need the same seconds take part.
//
// The oldest query goes first, so those that join do not take the scan back to the newest second each time. But it gives every
// other turn to the oldest that has under half as much left, so a long window does not make a burst of short ones late.
// Questions have few seconds in common and would need a turn each, so they go newest first.
func (b *Scheduler) nextTurn(tasks []*task) *task {
	if b.turns++; b.turns%2 == 1 {
		return tasks[0]
	}
	half := tasks[0].todo.Seconds() / 2
	var next *task
	for _, t := range tasks {
		if (next == nil || next.query.Once && t.query.Once && t.end() > next.end()) && (t.query.Once || t.todo.Seconds() < half) {
			next = t
		}
	}
	return cmp.Or(next, tasks[0])
}

// secondsWithinWork returns how many seconds a range that ends at to may have besides its first.
func secondsWithinWork(tasks []*task, to reading.Second) reading.Second {
	work := time.Duration(1)
	for _, t := range tasks {
		if t.end() > to-rangeSeconds {
			work += t.query.Account.Work
		}
	}
	return reading.Second(rangeWork / work)
}

// choose returns the tasks for the next range of a kind.
func (b *Scheduler) choose(k kind) ([]*task, fetch.Priority) {
	if k == shared {
		b.scan = slices.DeleteFunc(b.prune(b.scan), func(t *task) bool {
			leaves := t.isHeavy()
			if leaves {
				b.single = append(b.single, t)
			}
			return leaves
		})
		return b.withRiders(), fetch.Bulk
	}
	b.single = b.prune(b.single)
	var best []*task
	least := 0
	for _, t := range b.single {
		if b.kindOf(t) != k || k == remote && b.sharing {
			continue
		}
		if left := t.todo.Seconds() * b.bytesPerSecond(t.query.Footprint); best == nil || left < least {
			best = []*task{t}
			least = left
		}
	}
	if k == heavy {
		return best, fetch.Bulk
	}
	return best, fetch.NewQuery
}

// withRiders returns the tasks of the scan, and the single ones if many wait beside it or they need much the same frames. Their own ranges come one after
// another, and the scan's serve them all. They keep their own too, which go first and read less than a scan of the whole territory.
func (b *Scheduler) withRiders() []*task {
	b.single = b.prune(b.single)
	riders := slices.DeleteFunc(slices.Clone(b.single), (*task).isHeavy)
	overlap := b.overlap(riders)
	if b.sharing = len(b.scan) == 0 && len(riders) >= minRiders && (b.sharing || overlap); !b.sharing && !overlap && (len(b.scan) == 0 || len(riders) < minRiders) {
		return b.scan
	}
	slices.SortFunc(riders, func(x, y *task) int { return query.ByKey(x.query, y.query) })
	return slices.Concat(b.scan, riders)
}

// overlap reports whether one scan would serve some tasks with under half of the fetches that they need singly.
// Singly they get panes, of which a reply holds a whole range. The scan gets readings, of which it may hold only a few seconds.
func (b *Scheduler) overlap(tasks []*task) bool {
	var footprints []coverage.Footprint
	singly, longest := 0, 0
	for _, t := range tasks {
		if b.kindOf(t) == remote {
			footprints = append(footprints, t.query.Footprint)
			singly, longest = singly+t.todo.Seconds()*t.query.Footprint.Homes(), max(longest, t.todo.Seconds())
		}
	}
	if len(footprints) < 2 {
		return false
	}
	all := b.config.Territory.Around(footprints)
	return 2*longest*max(all.Homes(), b.bytesPerSecond(all)*rangeSeconds/fetch.WideReplyBytes) < singly
}

// footprint returns the cells needed by those of the tasks that may take part in a range that ends at to.
func (b *Scheduler) footprint(tasks []*task, to reading.Second) coverage.Footprint {
	var footprints []coverage.Footprint
	for _, t := range tasks {
		if t.end() > to-rangeSeconds {
			footprints = append(footprints, t.query.Footprint)
		}
	}
	if len(footprints) == 1 {
		return footprints[0]
	}
	return b.config.Territory.Around(footprints)
}

// bytesPerSecond is an estimate, and never zero.
func (b *Scheduler) bytesPerSecond(f coverage.Footprint) int {
	return 1 + b.config.Territory.Bytes(f, b.config.Fetcher.FrameBytes)
}
