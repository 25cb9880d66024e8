package ruler

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/roads"
)

// A network's table can be a million times the work of a query's answer. So a rule's turn ends with a large table, and its next turn
// comes after those of all small rules. The owners of large rules take turns, however many rules each has.

// turns are the rules that have something to read.
type turns struct {
	small, large []*rule
	taken        int            // by large rules
	lastOf       map[string]int // by owner: the number of its last such turn
	lagMS        atomic.Int64
}

func (r *Ruler) markReadable(w *rule) {
	if w.readable || w.retiredMS != 0 || r.byKey[w.key] != w {
		return
	}
	w.readable = true
	if w.isLarge {
		r.turns.large = append(r.turns.large, w)
	} else {
		r.turns.small = append(r.turns.small, w)
	}
}

// nextLarge takes the first large rule of the owner that has waited longest.
func (t *turns) nextLarge() *rule {
	w := slices.MinFunc(t.large, func(a, b *rule) int { return t.lastOf[a.Owner] - t.lastOf[b.Owner] })
	t.large = slices.DeleteFunc(t.large, func(other *rule) bool { return other == w })
	t.taken++
	t.lastOf[w.Owner] = t.taken
	return w
}

// Lag returns how far the rules are behind the answers that wait for them. Any goroutine may call it.
func (r *Ruler) Lag() time.Duration { return time.Duration(r.turns.lagMS.Load()) * time.Millisecond }

func (r *Ruler) measureLag() {
	var lagMS int64
	for _, w := range r.rules {
		if w.backlogMS != 0 && w.retiredMS == 0 {
			lagMS = max(lagMS, r.seen.millis-w.backlogMS)
		}
	}
	r.turns.lagMS.Store(lagMS)
}

// segmentsPerSift is as many as a piece of a table has, since each goroutine unpacks the pieces that it reads.
const segmentsPerSift = table.PieceSegments

// sift judges, on several cores, the segments of a table that have no match and get none. It counts them, and returns the others in order.
func (w *rule) sift(n *watchedNetwork, whole *gateway.Event) []roads.Segment {
	workers := runtime.GOMAXPROCS(0) - 1 // The streams keep a core.
	if workers < 2 || len(n.segments) <= segmentsPerSift || whole.Gap != "" {
		return n.segments
	}
	chunks := slices.Collect(slices.Chunk(n.segments, segmentsPerSift))
	quiet := make([]map[string]int, len(chunks))
	parallel.For(workers, len(chunks), func(i int) { chunks[i], quiet[i] = w.siftSome(whole, chunks[i]) })
	for _, counts := range quiet {
		for name, count := range counts {
			n.quiet[name] += count
		}
	}
	return slices.Concat(chunks...)
}

// siftSome changes nothing of the rule.
func (w *rule) siftSome(whole *gateway.Event, segments []roads.Segment) (others []roads.Segment, quiet map[string]int) {
	var rows gateway.RowReader
	var converter gateway.Converter
	var e gateway.Event
	var key []byte
	q := whole.Query
	quiet = map[string]int{}
	for _, segment := range segments {
		rows.Read(whole, segment, &e)
		key = alert.AppendKey(key[:0], q.ID, e.Place().SegmentID())
		if s := w.shardOfBytes(key); s.matches[string(key)] == nil {
			if to := w.judgedRow(s, w.Start(), &e, &converter); !to.HasEpisode() {
				name, _ := to.Name()
				quiet[name]++
				continue
			}
		}
		others = append(others, segment)
	}
	return others, quiet
}

// judgedRow returns a segment's state after its row of a window, unless an earlier owner has judged that.
func (w *rule) judgedRow(s *shard, from alert.State, e *gateway.Event, converter *gateway.Converter) alert.State {
	if (e.Answer.End + e.Query.Delay).Millis() <= s.from.of(e.Query) {
		return from
	}
	return w.against(e).Judge(from, e.Place(), converter.Answer(e), e.Answer.Flow)
}
