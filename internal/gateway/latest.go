package gateway

import "github.com/gridline/gridline/internal/quantile/prefetch"

// ReadLatestOf sets each event to the newest answer of the query with the same index, or its Query to nil if there is none.
// Keys holds the queries' keys. It is several times as quick as ReadLatest for each, since their cache misses overlap.
func (g *Gateway) ReadLatestOf(queries []*Query, keys []uint64, events []Event) {
	var rings [32]*windowRing
	for first := 0; first < len(queries); first += len(rings) {
		some := rings[:min(len(rings), len(queries)-first)]
		for i := range some {
			some[i] = *g.byKey.place(keys[first+i])
			if some[i] == nil {
				some[i] = g.byID[queries[first+i].ID] // it has been changed or deleted
			}
			if some[i] != nil {
				prefetch.At(some[i])
			}
		}
		for stage := 1; stage <= prefetchStages; stage++ {
			for i, r := range some {
				switch {
				case r == nil || r.newest < r.oldest:
					r.readFormer(&events[first+i])
				case stage < prefetchStages:
					r.prefetch(stage, r.newest)
				default:
					r.read(r.newest, &events[first+i])
				}
			}
		}
	}
}

// inherit gives a new ring the newest window of old, the ring of the query's previous generation, which may be nil. That window is shown
// until the new generation has one, so that a change takes no query out of a ranking. It is shown under the present name, labels and limit.
func (r *windowRing) inherit(old *windowRing) {
	if old == nil || old.FirstKey() != r.FirstKey() || old.MinCount != r.MinCount {
		return
	}
	e := new(Event)
	if old.newest >= old.oldest {
		old.read(old.newest, e)
	} else if !old.readFormer(e) {
		return
	}
	q, was := r.Query, e.Query
	q.Key, q.Window, q.Refresh, q.FirstEnd, q.text = was.Key, was.Window, max(q.Refresh, was.Refresh), was.FirstEnd, was.text
	q.Quantiles, q.Thresholds = was.Quantiles, was.Thresholds
	e.Query, r.former = &q, e
}

// readFormer sets e to the window that a ring, which may be nil, has inherited. If there is none, e's Query is nil.
func (r *windowRing) readFormer(e *Event) bool {
	if r == nil || r.former == nil {
		e.Query = nil
		return false
	}
	values, above := append(e.Answer.Values[:0], r.former.Answer.Values...), append(e.Answer.Above[:0], r.former.Answer.Above...)
	*e = *r.former
	e.Answer.Values, e.Answer.Above = values, above
	return true
}
