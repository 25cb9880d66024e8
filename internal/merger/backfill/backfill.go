// Package backfill schedules the past seconds that queries need after they are created, or after a restart or a pause.
//
// It opens spans a range at a time, so that the past takes bounded memory. It goes newest
// first, because windows slide and the oldest seconds may never be needed. A single query reads only
// its own cells, and the one with least left to read goes first. Many queries at once share one
// scan, in which each second is read, and its tiles are summed, only once. Each kind of range has its own limit.
// Heavy queries share no scan, and the stations are not asked to clip for them.
//
// The package uses these words:
//
//   - A task is the seconds that are left to open for one query, or for a crowd, which is many queries that need the same seconds.
//   - A range is some consecutive seconds that are opened together, for one task or for the scan.
//   - A rider is a single task that also takes part in the scan's ranges, while it keeps its own.
//   - A question is a one-off query.
package backfill

import (
	"cmp"
	"maps"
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
	Territory  *coverage.Territory
	Pending    *pending.Table
	Fetcher    *fetch.Fetcher
	Cache      *framecache.Store
	MaxUnbuilt int
	Rebuilding func() bool // few answers wait for the cores, so more of the past may be built at once
}

// A Scheduler backfills the queries of one territory.
type Scheduler struct {
	config Config

	requests []request
	crowds   map[crowdKey]*task     // tasks in scan that have not started, so that more queries can join them
	tasks    map[*query.State]*task // of one query; each is in single or in scan
	single   []*task
	scan     []*task // in order of key

	turns int // how many ranges the shared scan has had
	// sharing is set when many single tasks need much the same frames, and the scan has no other tasks. They then fetch only as riders,
	// since the stations would otherwise pack those frames again for each.
	sharing bool

	rangeOf        map[*pending.Span]*openRange
	ranges         [kinds]int // how many are open
	changed        bool       // it may have become possible to open a range
	oldestRetained reading.Second
}

// An openRange is some consecutive spans. It ends when each has been built
// once. Whatever is still missing then is slow to arrive, and must not hold up other ranges.
type openRange struct {
	kind    kind
	unbuilt int // spans
}

// New returns an idle scheduler.
func New(c Config) *Scheduler {
	return &Scheduler{config: c, crowds: map[crowdKey]*task{}, tasks: map[*query.State]*task{}, rangeOf: map[*pending.Span]*openRange{}}
}

// Queries is the number of queries with seconds that have not been opened yet.
func (b *Scheduler) Queries() int {
	n := len(b.requests) + len(b.single)
	for _, t := range b.scan {
		n += len(t.queries)
	}
	return n
}

// Ranges is the number of open ranges.
func (b *Scheduler) Ranges() int {
	return b.ranges[cached] + b.ranges[remote] + b.ranges[shared] + b.ranges[heavy]
}

// Built notes that a span has been built, which may end its range.
func (b *Scheduler) Built(p *pending.Span) {
	r := b.rangeOf[p]
	if r == nil {
		return
	}
	delete(b.rangeOf, p)
	r.unbuilt--
	if r.unbuilt == 0 {
		b.ranges[r.kind]--
		b.changed = true
	}
}

// Advance opens as many ranges as the limits allow, and reports whether it opened any. Unless tick is set, it does
// nothing if nothing has changed. With wait set it opens no range, since more queries are about to come.
func (b *Scheduler) Advance(now node.Now, tick, wait bool, oldestRetained reading.Second) (opened bool) {
	if !b.changed && !tick || len(b.requests)+len(b.single)+len(b.scan) == 0 {
		return false
	}
	if !wait || len(b.requests) >= minCrowding {
		b.makeTasks()
	}
	b.changed = wait
	if wait {
		return false
	}
	b.oldestRetained = oldestRetained
	b.shareScan(cached)
	b.shareScan(remote)
	for k := range kinds {
		for b.ranges[k] < b.rangeLimit(k) && b.config.Pending.Unbuilt() < b.config.MaxUnbuilt && b.openRange(now, k) {
			opened = true
		}
	}
	return opened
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
		slices.SortFunc(b.scan, byKey)
	}
}

func (b *Scheduler) openRange(now node.Now, k kind) bool {
	tasks, priority := b.choose(k)
	if len(tasks) == 0 {
		return false
	}
	lead, bytes := tasks[0], rangeBytes
	if k == shared {
		lead = b.nextTurn(tasks)
	}
	if lead.crowd && lead.cadence > 1 { // each span takes some time for every query, however short it is
		bytes = max(bytes, b.config.MaxUnbuilt/b.rangeLimit(shared))
	}
	to := lead.end()
	footprint := b.footprint(tasks, to)
	from := to - rangeSeconds
	if k != remote { // remote seconds arrive as panes, which take little memory
		from = max(from, to-1-reading.Second(bytes/b.bytesPerSecond(footprint)))
	}
	from = max(from, to-1-secondsWithinWork(tasks, to))
	if oldest, _ := b.config.Cache.Oldest(); k == cached {
		from = max(from, oldest)
	}
	if first, end := query.StepAround(lead.cadence, from); first < from && end < to {
		from = end
	}
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.end() <= from })
	lists := make([][]*query.State, len(tasks))
	byCadence := map[reading.Second][]*task{}
	for i, t := range tasks {
		lists[i], byCadence[t.cadence] = t.queries, append(byCadence[t.cadence], t)
	}
	past := pending.Past{Priority: priority, Cells: footprint, Pushdown: k == cached || k == remote}
	past.Book = orders.BookOf(b.config.View.City, b.config.Territory, lists)
	r := &openRange{kind: k}
	for _, past.Cadence = range slices.Sorted(maps.Keys(byCadence)) {
		b.openSpans(now, r, past, byCadence[past.Cadence], from, to)
	}
	for _, t := range tasks {
		t.todo.Clear(from, to)
	}
	if k == shared {
		clear(b.crowds)
	}
	if r.unbuilt > 0 {
		b.ranges[k]++
	}
	return true
}

// openSpans opens a range for the tasks of one cadence, newest first. Each span is as long as their step and what they need allow.
func (b *Scheduler) openSpans(now node.Now, r *openRange, past pending.Past, tasks []*task, from, to reading.Second) {
	for to > from {
		start, _ := query.StepAround(past.Cadence, to-1)
		start = max(start, from)
		var lists [][]*query.State
		for _, t := range tasks {
			var last timeline.Run
			for last = range t.todo.Runs(start, to) {
			}
			start = last.From
			if !last.Unknown {
				lists = append(lists, t.queries)
			}
		}
		if p := b.config.Pending.OpenPast(now, past, start, to, slices.Concat(lists...)); p != nil {
			b.rangeOf[p] = r
			r.unbuilt++
		}
		to = start
	}
}

// rangeLimit is how many ranges of a kind may be open.
func (b *Scheduler) rangeLimit(k kind) int {
	if k == shared && b.config.Rebuilding() {
		return 2 * maxRanges[k]
	}
	return maxRanges[k]
}

// nextTurn returns the task whose newest seconds the shared scan reads next. All other tasks that need the same seconds take part.
//
// The oldest query goes first, so that queries which join do not take the scan back to the newest second each time. But every other
// turn goes to the oldest task that has under half as much left, so that a long window does not make a burst of short ones late.
// Questions have few seconds in common and would need a turn each, so among them the one with the newest seconds goes first.
func (b *Scheduler) nextTurn(tasks []*task) *task {
	b.turns++
	if b.turns%2 == 1 {
		return tasks[0]
	}
	half := tasks[0].todo.Seconds() / 2
	var next *task
	for _, t := range tasks {
		if (next == nil || next.query().Once && t.query().Once && t.end() > next.end()) && (t.query().Once || t.todo.Seconds() < half) {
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
			work += t.work()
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
		if left := t.todo.Seconds() * b.bytesPerSecond(t.footprint); best == nil || left < least {
			best = []*task{t}
			least = left
		}
	}
	if k == heavy {
		return best, fetch.Bulk
	}
	return best, fetch.NewQuery
}

// withRiders returns the tasks of the scan. It adds the single tasks as riders if many of them wait beside the scan, or they need much
// the same frames: their own ranges come one after another, while one range of the scan serves them all. Riders keep their own ranges
// too, which have a higher priority and read less than a scan of the whole territory.
func (b *Scheduler) withRiders() []*task {
	b.single = b.prune(b.single)
	riders := slices.DeleteFunc(slices.Clone(b.single), (*task).isHeavy)
	overlap := b.overlap(riders)
	b.sharing = len(b.scan) == 0 && len(riders) >= minRiders && (b.sharing || overlap)
	if !b.sharing && !overlap && (len(b.scan) == 0 || len(riders) < minRiders) {
		return b.scan
	}
	slices.SortFunc(riders, byKey)
	return slices.Concat(b.scan, riders)
}

// overlap reports whether one scan would serve some tasks with under half of the fetches that they need singly.
// Singly they get panes, of which a reply holds a whole range. The scan gets readings, of which it may hold only a few seconds.
func (b *Scheduler) overlap(tasks []*task) bool {
	var footprints []coverage.Footprint
	singly, longest := 0, 0
	for _, t := range tasks {
		if b.kindOf(t) == remote {
			footprints = append(footprints, t.footprint)
			singly, longest = singly+t.todo.Seconds()*t.footprint.Homes(), max(longest, t.todo.Seconds())
		}
	}
	if len(footprints) < 2 {
		return false
	}
	all := b.config.Territory.Around(footprints)
	return 2*longest*max(all.Homes(), b.bytesPerSecond(all)*rangeSeconds/fetch.WideReplyBytes) < singly
}

// footprint returns the cells needed by the tasks that may take part in a range that ends at to.
func (b *Scheduler) footprint(tasks []*task, to reading.Second) coverage.Footprint {
	var footprints []coverage.Footprint
	for _, t := range tasks {
		if t.end() > to-rangeSeconds {
			footprints = append(footprints, t.footprint)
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
