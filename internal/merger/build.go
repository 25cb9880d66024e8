package merger

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// An instalment is what a claim has taken since its last one, on its way to becoming panes.
// Building it touches nothing but the instalment and what is immutable.
type instalment struct {
	claim *claim
	taken
	queries []*standing
	yields  []yield // one for each query
}

type yield struct {
	lack  timeline.Missing // once this instalment is counted
	pane  sketch.Pane
	ready sketch.Pane // of further readings, from the head start or the stations' extracts
	unmet bool        // the query cannot use one of the thinned shares
}

// builder is an engine's means of building. Live seconds are built on the spot, since answers wait
// for them. The rest is built in the background: for a few queries one by one, for many with a set.
type builder struct {
	sheets    []*sheet
	flat      []frame.Share
	few, many backlog
	crew      *crew
}

type backlog struct {
	claims  []*claim
	running int
}

const (
	fewQueries  = 4
	mostFewJobs = 3
	jobBytes    = 16 << 20
	jobQueries  = 20_000 // its yields are counted in one call of the logic
)

// buildDue builds, or hands to the background, the claims whose time has come. It returns when the next one's will.
func (e *engine) buildDue(now node.Now) time.Duration {
	wake := time.Duration(math.MaxInt64)
	e.stirred = slices.DeleteFunc(e.stirred, func(c *claim) bool {
		switch {
		case c.building:
			return false
		case c.due > now.Mono:
			wake = min(wake, c.due)
			return false
		case e.isLive(c) && e.buildWholeQueries(now, c):
			wake = min(wake, c.due)
			return false
		case e.isLive(c):
			in := e.cut(c)
			e.spendHeadStart(in)
			e.buildLive(now, in)
		case len(c.queries) <= fewQueries && c.lane != fetch.Live:
			c.building, e.few.claims = true, append(e.few.claims, c)
		default:
			c.building, e.many.claims = true, append(e.many.claims, c)
		}
		c.stirred = false
		return true
	})
	for len(e.few.claims) > 0 && e.few.running < mostFewJobs {
		e.launch(&e.few, (*instalment).buildEach)
	}
	if len(e.many.claims) > 0 && e.many.running == 0 {
		if e.crew == nil {
			e.crew = &crew{set: pane.NewSet(&e.view.City.Grid, max(1, e.config.Workers/4))}
		}
		e.launch(&e.many, e.crew.build)
	}
	return wake
}

func (e *engine) buildLive(now node.Now, in *instalment) {
	if len(in.queries) > 0 {
		e.flat = in.buildWith(e.set.Panes, e.flat)
	}
	e.count(now, in)
	e.outbox.Flush(now)
	e.metrics.instalments.WithLabelValues("live").Inc()
	e.metrics.gathering.Observe((now.Mono - in.claim.first).Seconds())
}

// launch builds the first few claims of a backlog in the background.
func (e *engine) launch(b *backlog, build func(*instalment)) {
	var job []*instalment
	for bytes, queries := 0, 0; len(b.claims) > 0 && bytes < jobBytes && queries < jobQueries; {
		in := e.cut(b.claims[0])
		job, bytes, queries = append(job, in), bytes+in.bytes, queries+len(in.queries)
		b.claims[0], b.claims = nil, b.claims[1:]
	}
	b.running++
	e.metrics.instalments.WithLabelValues("background").Add(float64(len(job)))
	e.env.Background(func() {
		for _, in := range job {
			build(in)
		}
	}, func(now node.Now) {
		b.running--
		for _, in := range job {
			if in.claim.building = false; !e.stopped {
				e.count(now, in)
			}
		}
	})
}

// cut takes what a claim has taken, together with what each query will lack once that is counted.
func (e *engine) cut(c *claim) *instalment {
	in := &instalment{claim: c, taken: c.taken, queries: c.queries, yields: make([]yield, len(c.queries))}
	c.taken = taken{}
	if !c.account.Complete() {
		spreadQueries(e.config.Workers, len(in.queries), func(_, i int) { in.yields[i].lack = c.account.Missing(in.queries[i].reach) })
	}
	return in
}

// buildEach builds each query's pane by itself. There must be no thinned shares.
func (in *instalment) buildEach() {
	for i, q := range in.queries {
		in.yields[i].pane, in.yields[i].ready = q.compiled.Pane(in.shares...), sketch.Merge(q.Epsilon, in.extracted...)
	}
}

// buildWith builds the panes with the method of a set that holds at least those of the instalment's queries that
// still need its second. It returns flat, which it uses for scratch.
func (in *instalment) buildWith(panes func([]frame.Share, []pane.Thinned) []pane.Result, flat []frame.Share) []frame.Share {
	for _, shares := range in.shares {
		flat = append(flat, shares...)
	}
	if len(flat)+len(in.thinned) == 0 {
		return flat
	}
	i := 0
	for _, r := range panes(flat, in.thinned) {
		for i < len(in.queries) && in.queries[i].Key < r.Query.Key {
			i++
		}
		if i < len(in.queries) && in.queries[i].compiled == r.Query {
			in.yields[i].pane, in.yields[i].unmet = r.Pane, len(r.Unmet) > 0
		}
	}
	clear(flat)
	return flat[:0]
}

// A crew is a set for the background, which holds the queries of the last instalment that it built.
type crew struct {
	set     *pane.Set
	members []*pane.Query // in order of key
	flat    []frame.Share
}

func (c *crew) build(in *instalment) {
	if len(in.shares)+len(in.thinned) == 0 {
		return
	}
	old, members := c.members, make([]*pane.Query, len(in.queries))
	for i, q := range in.queries {
		for members[i] = q.compiled; len(old) > 0 && old[0].Key <= q.Key && old[0] != q.compiled; old = old[1:] {
			c.set.Remove(old[0].Key)
		}
		if len(old) > 0 && old[0] == q.compiled {
			old = old[1:]
		} else {
			c.set.Add(q.compiled)
		}
	}
	for _, q := range old {
		c.set.Remove(q.Key)
	}
	c.members, c.flat = members, in.buildWith(c.set.Panes, c.flat)
}

// count adds an instalment's panes to their queries, and gives the answers that this makes possible.
func (e *engine) count(now node.Now, in *instalment) {
	c, s := in.claim, in.claim.second
	e.answer(now, in.queries, func(i int) {
		q, y := in.queries[i], &in.yields[i]
		if !q.needs(s) {
			return
		}
		if own := &q.parts[0]; y.unmet {
			q.replace(own, s, sketch.Pane{})
			own.known.Clear(s, s+1)
		} else {
			q.add(own, s, y.ready)
			q.add(own, s, y.pane)
			own.known.Set(s, s+1, y.lack)
			if y.lack.None() {
				own.markUnobserved(s, s+1, c.account.Unobserved(q.reach))
			}
		}
	})
	c.queries = nil
	for i, q := range in.queries {
		switch y := &in.yields[i]; {
		case y.unmet: // it starts this second afresh, in a claim that takes exact shares only
			e.needHistory(q, s, s+1)
			e.metrics.unmet.Inc()
		case !y.lack.None() && q.needs(s):
			c.queries = append(c.queries, q)
		}
		if len(e.post) > 1 && q.home != e.place && q.needs(s) {
			e.postSecond(q, s)
		}
	}
	e.unbuilt -= in.bytes
	e.built = max(e.built, s)
	e.release(c)
}
