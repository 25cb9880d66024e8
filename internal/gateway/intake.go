package gateway

import (
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// applyBatch stores each answer of a batch in its query's ring.
//
// With many queries nearly every step from a key to its entry misses the CPU cache. So each step is done for a chunk of answers
// before the next step, in loops short enough for the processor to overlap the misses.
func (g *Gateway) applyBatch(now node.Now, from mergerID, batch []byte) {
	var last answer.Packed
	for len(batch) > 0 {
		var n int
		n, batch = g.split(batch, &last)
		chunk := g.chunk[:n]
		for i := range chunk {
			chunk[i].place = g.byKey.place(chunk[i].Query)
			prefetch.Line(chunk[i].place)
		}
		for i := range chunk {
			if chunk[i].ring = *chunk[i].place; chunk[i].ring != nil {
				prefetch.Line(&chunk[i].ring.lastComplete)
			}
		}
		// What is left is not merely the other merger's copy of a query's last answer.
		chunk = slices.DeleteFunc(chunk, func(in incoming) bool { return in.ring != nil && in.End == in.ring.lastComplete })
		for stage := range prefetchStages {
			for i := range chunk {
				if in := &chunk[i]; in.ring != nil {
					in.ring.prefetch(stage, in.End)
				}
			}
		}
		for i := range chunk {
			g.applyAnswer(now, from, &chunk[i])
		}
	}
}

// An incoming is an answer, with what applyBatch has found out about it so far.
type incoming struct {
	answer.Packed
	ring  *windowRing
	place **windowRing
}

// split finds the next chunk of a batch's answers, which follow last.
func (g *Gateway) split(batch []byte, last *answer.Packed) (n int, rest []byte) {
	for ; n < len(g.chunk) && len(batch) > 0; n++ {
		var err error
		if batch, err = last.Next(batch); err != nil {
			g.counts.Malformed++
			return n, nil
		}
		g.chunk[n].Packed = *last
	}
	return n, batch
}

func (g *Gateway) applyAnswer(now node.Now, from mergerID, in *incoming) {
	switch r, a := in.ring, &g.unpacked; {
	case r == nil:
		g.orphans.keep(now, from, &in.Packed)
	case !r.keeps(in.End) || r.isComplete(in.End):
	case in.Unpack(a) != nil:
		g.counts.Malformed++
	case !r.fits(a):
	case a.Status == answer.Incomplete:
		g.clock.WindowEnded(now, a.End+r.Delay)
		r.hold(now, from, a)
	case a.Status == answer.Skipped:
		if r.holdSkipped(now, from, a, len(g.view.Layouts) <= 1) {
			g.counts.Gaps++
		}
	default:
		r.settle(&in.Packed)
		g.scheduleCheck(r)
		g.counts.Complete++
		if a.Observed < answer.WellObserved {
			g.counts.PoorlyObserved++
		}
		g.counts.Delays.observe(now, a.End+r.delay, r.created)
	}
}
