package gateway

import (
	"runtime"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// With many queries nearly every step from a key to its entry misses the CPU cache, and all subscribers wait for that. So a large
// batch is divided among goroutines. And each step is done for a chunk of answers before the next, so that the processor overlaps the misses.
const (
	mostLanes    = 8
	bytesPerLane = 16 << 10
	chunkAnswers = 32
)

// A lane stores a batch's answers for a subset of the queries, so that lanes can run in parallel. It
// changes only its queries' rings, and notes what is left for the gateway to do.
type lane struct {
	incoming []incoming
	unpacked answer.Answer

	counts  Counts
	ended   reading.Second // the latest time at which an incomplete window was due
	orphans []answer.Packed
	woken   []wokenCursor
}

// An incoming is an answer, with what its lane has found out about it so far.
type incoming struct {
	answer.Packed
	ring  *windowRing
	place **windowRing
}

// A wokenCursor can be queued without touching the cursor, which is in another core's cache.
type wokenCursor struct {
	subscriber *Subscriber
	cursor     *cursor
}

// applyBatch stores each answer of a batch in its query's ring.
func (g *Gateway) applyBatch(now node.Now, from mergerID, batch []byte) {
	lanes := g.divide(batch)
	parallel.For(runtime.GOMAXPROCS(0), len(lanes), func(i int) {
		for chunk := range slices.Chunk(lanes[i].incoming, chunkAnswers) {
			for j := range g.findRings(chunk) {
				g.applyAnswer(now, from, &lanes[i], &chunk[j])
			}
		}
	})
	for i := range lanes {
		g.finishLane(now, from, &lanes[i])
	}
}

// divide gives all the answers of one query to the same lane.
func (g *Gateway) divide(batch []byte) []lane {
	n := uint64(1)
	for n < mostLanes && 2*n*bytesPerLane <= uint64(len(batch)) {
		n *= 2
	}
	for last := (answer.Packed{}); len(batch) > 0; {
		var err error
		if batch, err = last.Next(batch); err != nil {
			g.counts.Malformed++
			break
		}
		l := &g.lanes[last.Query&(n-1)]
		l.incoming = append(l.incoming, incoming{Packed: last})
	}
	return g.lanes[:n]
}

// findRings finds and prefetches each answer's ring. It drops answers that are merely the other merger's copy of a query's last answer.
func (g *Gateway) findRings(chunk []incoming) []incoming {
	for i := range chunk {
		chunk[i].place = g.byKey.place(chunk[i].Query)
		prefetch.Line(chunk[i].place)
	}
	for i := range chunk {
		chunk[i].ring = *chunk[i].place
		if chunk[i].ring != nil {
			prefetch.Line(&chunk[i].ring.lastComplete)
		}
	}
	chunk = slices.DeleteFunc(chunk, func(in incoming) bool { return in.ring != nil && in.End == in.ring.lastComplete })
	for stage := range prefetchStages {
		for i := range chunk {
			if in := &chunk[i]; in.ring != nil {
				in.ring.prefetch(stage, in.End)
			}
		}
	}
	return chunk
}

func (g *Gateway) applyAnswer(now node.Now, from mergerID, l *lane, in *incoming) {
	r, a := in.ring, &l.unpacked
	switch {
	case r == nil:
		l.orphans = append(l.orphans, in.Packed)
		return
	case !r.keeps(in.End) || r.isComplete(in.End):
		return
	case in.Unpack(a) != nil:
		l.counts.Malformed++
	case !r.fits(a):
	case a.Status == answer.Incomplete:
		l.ended = max(l.ended, a.End+r.Delay)
		r.hold(now, from, a)
	case a.Status == answer.Skipped:
		if r.holdSkipped(now, from, a, len(g.view.Layouts) <= 1) {
			l.counts.Gaps++
		}
	default:
		r.settle(&in.Packed)
		g.scheduleCheck(r)
		l.counts.Complete++
		if a.Observed < api.WholeWindow {
			l.counts.PoorlyObserved++
		}
		l.counts.Delays.observe(now, a.End+r.delay, r.created)
	}
	for _, c := range r.cursors {
		if c.wake() {
			l.woken = append(l.woken, wokenCursor{c.subscriber, c})
		}
	}
}

// finishLane does what a lane has left to do, and empties it.
func (g *Gateway) finishLane(now node.Now, from mergerID, l *lane) {
	g.counts.add(&l.counts)
	if l.ended != 0 {
		g.clock.WindowEnded(now, l.ended)
	}
	for i := range l.orphans {
		g.orphans.keep(now, from, &l.orphans[i])
	}
	for _, w := range l.woken {
		w.subscriber.queue(w.cursor)
	}
	*l = lane{incoming: emptied(l.incoming), unpacked: l.unpacked, orphans: emptied(l.orphans), woken: emptied(l.woken)}
}

// emptied keeps a list's memory, but nothing that it points to.
func emptied[T any](list []T) []T { return slices.Delete(list, 0, len(list)) }
