package gateway

import "github.com/gridline/gridline/internal/quantile/prefetch"

// ReadLatestOf sets each event to the newest answer of the query with the same index, or its Query to nil if there is none.
// Keys holds the queries' keys. It is several times as quick as ReadLatest for each, since their cache misses overlap.
func (g *Gateway) ReadLatestOf(queries []*Query, keys []uint64, events []Event) {
	var rings [32]*windowRing
	for first := 0; first < len(queries); first += len(rings) {
		some := rings[:min(len(rings), len(queries)-first)]
		for i := range some {
			if some[i] = *g.byKey.place(keys[first+i]); some[i] == nil {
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
					events[first+i].Query = nil
				case stage < prefetchStages:
					r.prefetch(stage, r.newest)
				default:
					r.read(r.newest, &events[first+i])
				}
			}
		}
	}
}
