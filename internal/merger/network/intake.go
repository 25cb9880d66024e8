package network

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// batchSeconds of a shard are matched together unless a window waits for them, since that reads each part of the map once.
	batchSeconds = 5
	// livePatience is how long a shard's new seconds wait for a missing group, before its other cells are counted.
	livePatience = 500 * time.Millisecond
	// retryPause is the rest between two passes over a shard's gaps.
	retryPause = 500 * time.Millisecond
	// readsAtOnce bounds the time that one call spends on starting reads.
	readsAtOnce = 16
)

// kinds says which of a cell's readings in one second of arrival are meant: punctual, delayed or
// both. Only the cell's home has delayed readings, while borrowers may have punctual ones.
type kinds uint8

const (
	punctual kinds = 1 << iota
	delayed
	allKinds = punctual | delayed
)

// A read is some seconds of arrival in a shard that some series have not counted.
type read struct {
	from, to reading.Second
	cells    []grid.Cell // in order; nil for all of the shard's
	kinds    kinds
	series   []*series        // it is replaced, and never changed
	groups   []city.StationID // that lacked them, if it has been tried
	mayCome  bool             // some station that may have them has not said otherwise
	masked   bool             // so it is not tried again: a change of masks starts everything afresh
}

// joins reports whether another read goes on where this one ends, and is otherwise alike.
func (r *read) joins(next *read) bool {
	return r.to == next.from && r.kinds == next.kinds && r.masked == next.masked && r.mayCome == next.mayCome &&
		slices.Equal(r.series, next.series) && slices.Equal(r.groups, next.groups) && slices.Equal(r.cells, next.cells)
}

// trim leaves out what no series needs any more, and reports whether anything is left.
func (r *read) trim() bool {
	needless := func(s *series) bool { return s.ended || s.from >= r.to || s.until <= r.from }
	if slices.ContainsFunc(r.series, needless) {
		r.series = slices.DeleteFunc(slices.Clone(r.series), needless)
	}
	from, until := r.to, r.from
	for _, s := range r.series {
		from, until = min(from, s.from), max(until, s.until)
	}
	r.from, r.to = max(r.from, from), min(r.to, until)
	return r.from < r.to
}

// A lane is reads that are made one at a time, in order. Each shard has four, so that no kind of read waits for another.
type lane struct {
	queue   []*read
	current *read // its block is being made or counted
}

const (
	liveLane   = iota
	pastLane   // what a series needs from before it began
	gapLane    // what was missing when it was read
	costlyLane // new seconds, for the queries whose matching is costly
	lanes
)

// A shard is the state of reading one shard's blocks for the territory's series.
type shard struct {
	id     city.ShardID
	series []*series      // that need it; replaced, and never changed
	opened reading.Second // later seconds are in no read yet
	lanes  [lanes]lane

	gaps      []*read // for the next pass
	nextPass  time.Duration
	pastFails bool // the last read of its past got nothing, so nobody waits for its other reads
}

// reads yields all of the shard's reads. The seconds that are not opened yet count as one more read.
func (s *shard) reads(yield func(*read) bool) {
	for i := range s.lanes {
		if current := s.lanes[i].current; current != nil && !yield(current) {
			return
		}
	}
	for _, queue := range [...][]*read{s.lanes[liveLane].queue, s.lanes[pastLane].queue, s.lanes[gapLane].queue, s.lanes[costlyLane].queue, s.gaps} {
		for _, r := range queue {
			if !yield(r) {
				return
			}
		}
	}
	yield(&read{from: s.opened, to: lastSecond, kinds: allKinds, series: s.series})
}

const lastSecond = view.Never

// enqueue adds a read to a queue. If it adjoins a like read in the queue, the two become one.
func enqueue(queue []*read, r *read) []*read {
	for _, other := range queue {
		switch {
		case other.joins(r):
			other.to = r.to
			return queue
		case r.joins(other):
			other.from = r.from
			return queue
		}
	}
	return append(queue, r)
}

// open makes a read of the shard's seconds before one.
func (s *shard) open(to reading.Second) {
	if s.opened < to {
		s.lanes[liveLane].queue = enqueue(s.lanes[liveLane].queue, &read{from: s.opened, to: to, kinds: allKinds, series: s.series})
		s.opened = to
	}
}

// subscribe adds some new series to their shards, and queues reads of their past, back to the first second that each needs. Either all
// of them are remakes, or none is.
func (t *Territory) subscribe(added []*series) {
	if len(added) == 0 {
		return
	}
	for _, one := range added {
		for _, id := range one.region.Shards {
			if i, found := slices.BinarySearchFunc(t.shards, id, func(s *shard, id city.ShardID) int { return int(s.id - id) }); !found {
				t.shards = slices.Insert(t.shards, i, &shard{id: id, opened: max(t.newest+1, t.View.Cluster.First)})
				t.shardsChanged = true
			}
		}
	}
	for _, s := range t.shards {
		readers := slices.DeleteFunc(slices.Clone(added), func(one *series) bool { return !one.region.Reads(s.id) })
		if len(readers) > 0 {
			if readers[0].query.remake != nil { // so that no read of new seconds has them
				s.open(slices.MaxFunc(readers, func(a, b *series) int { return int(a.until - b.until) }).until)
			}
			s.series = slices.Concat(s.series, readers)
			s.lanes[pastLane].queue = append(s.lanes[pastLane].queue, &read{from: t.View.Cluster.First, to: s.opened, kinds: allKinds, series: readers})
			s.lanes[pastLane].queue = slices.DeleteFunc(s.lanes[pastLane].queue, func(r *read) bool { return !r.trim() })
		}
	}
}

// unsubscribe removes the series that have ended from the shards, and drops shards that no series needs.
func (t *Territory) unsubscribe() {
	t.shards = slices.DeleteFunc(t.shards, func(s *shard) bool {
		s.series = slices.DeleteFunc(slices.Clone(s.series), func(one *series) bool { return one.ended })
		t.shardsChanged = t.shardsChanged || len(s.series) == 0
		return len(s.series) == 0
	})
}

// openNewSeconds opens each shard's seconds in batches, and the shards take turns. Shortly before a cut-off it opens all that are sealed.
func (t *Territory) openNewSeconds() {
	awaited := slices.ContainsFunc(t.queries, func(q *query) bool { return len(q.series) > 0 && q.cutoff() <= t.newest+2 })
	for i, s := range t.shards {
		if awaited {
			s.open(t.newest + 1)
		} else { // The newest second's frames may still be on their way.
			s.open(t.newest - (t.newest+reading.Second(i))%batchSeconds)
		}
	}
}

// startReads reports whether more could be started at once.
func (t *Territory) startReads(now node.Now) (more bool) {
	started := 0
	for lane := range lanes {
		for _, s := range t.shards {
			// The past leaves room for new seconds.
			if t.uncountedBytes > t.MaxUncounted || lane != liveLane && t.uncountedBytes > t.MaxUncounted/4 {
				break
			}
			if started == readsAtOnce {
				return true
			}
			if r := s.take(now, lane); r != nil {
				t.start(now, s, lane, r)
				started++
			}
		}
	}
	return false
}

// take returns the next read of a lane, unless one is under way.
func (s *shard) take(now node.Now, index int) *read {
	l := &s.lanes[index]
	if l.current != nil {
		return nil
	}
	if index == gapLane && len(l.queue) == 0 && now.Mono >= s.nextPass {
		l.queue, s.gaps, s.nextPass = s.gaps, nil, now.Mono+retryPause
	}
	for len(l.queue) > 0 {
		r := l.queue[0]
		l.queue = l.queue[1:]
		if index == liveLane && slices.ContainsFunc(r.series, (*series).isCostly) {
			costly := *r
			costly.series = slices.DeleteFunc(slices.Clone(r.series), func(one *series) bool { return !one.isCostly() })
			r.series = slices.DeleteFunc(slices.Clone(r.series), (*series).isCostly)
			s.lanes[costlyLane].queue = enqueue(s.lanes[costlyLane].queue, &costly)
		}
		switch {
		case !r.trim():
		case r.masked:
			s.gaps = enqueue(s.gaps, r)
		default:
			l.current = r
			return r
		}
	}
	return nil
}

func (t *Territory) start(now node.Now, s *shard, lane int, r *read) {
	request := source.Request{
		Extent: past.Extent{Home: s.id, From: r.from, To: min(r.to, past.HourOf(r.from)+past.Hour)}, Cells: r.cells,
		MaxBytes: max(t.MaxUncounted/2/len(t.shards), 1<<20), Priority: fetch.NewQuery, Patience: limits.BlockPatience,
	}
	switch {
	case (lane == liveLane || lane == costlyLane) && r.from > t.newest-2*batchSeconds:
		request.To, request.MaxBytes, request.Priority, request.Patience = min(request.To, r.from+2*batchSeconds), 0, fetch.Live, livePatience
	case lane == gapLane && r.to <= t.newest-2*batchSeconds:
		request.Priority = fetch.Bulk
	}
	t.Source.Read(now, request, func(_ node.Now, result source.Result) {
		if !t.stopped {
			t.receive(s, lane, result)
		}
	})
}

// An arrival is the block of a lane's current read, which waits to be counted.
type arrival struct {
	shard *shard
	lane  int
	read  *read
	block *past.Block
	bytes int

	mayCome bool // what the block lacks
}

func (t *Territory) receive(s *shard, lane int, result source.Result) {
	l, b := &s.lanes[lane], result.Block
	if r := l.current; b.To < r.to {
		rest := *r
		rest.from, r.to = b.To, b.To
		l.queue = slices.Insert(l.queue, 0, &rest)
	}
	a := &arrival{shard: s, lane: lane, read: l.current, block: b, mayCome: result.MayCome || len(result.Unheard) > 0}
	for _, cell := range b.Cells {
		a.bytes += past.RowBytes * len(cell.Rows)
	}
	queue := min(lane, pastLane)
	if lane == costlyLane || lane != liveLane && slices.ContainsFunc(a.read.series, (*series).isCostly) {
		queue = costlyLane
	}
	t.uncounted[queue] = append(t.uncounted[queue], a)
	t.uncountedBytes += a.bytes
}

// counted ends the read of a block that has been counted, and queues new reads for what the block lacked.
func (t *Territory) counted(now node.Now, a *arrival, lacking []*read) {
	s := a.shard
	s.lanes[a.lane].current = nil
	t.uncountedBytes -= a.bytes
	for _, r := range lacking {
		s.gaps = enqueue(s.gaps, r)
	}
	switch a.lane {
	case pastLane:
		s.pastFails = len(lacking) > 0 && a.bytes == 0
	case gapLane:
		s.nextPass = now.Mono + retryPause
	}
}

// filledBefore returns a second before which a series has been given all of its past that can be had.
func (t *Territory) filledBefore(one *series) reading.Second {
	before := lastSecond
	for _, s := range t.shards {
		l := &s.lanes[pastLane]
		if l.current != nil && !s.pastFails && slices.Contains(l.current.series, one) {
			before = min(before, l.current.from)
		}
		for _, r := range l.queue {
			if !s.pastFails && slices.Contains(r.series, one) {
				before = min(before, r.from)
			}
		}
	}
	return before
}
