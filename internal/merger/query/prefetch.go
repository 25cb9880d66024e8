package query

import (
	"unsafe"

	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// Prefetch asks for the memory that it takes to count a new second of some queries, and to answer them. It
// follows each pointer for all the queries before the next, so that their cache misses overlap.
func Prefetch(queries []*State) {
	for _, q := range queries {
		prefetch.At(q)
		prefetch.At((*byte)(unsafe.Add(unsafe.Pointer(q), prefetch.Bytes)))
		prefetch.At(&q.bins)
	}
	for _, q := range queries {
		prefetch.Start(q.Parts)
		q.sum.Prefetch()
	}
	for _, q := range queries {
		p := &q.Parts[0]
		p.Coverage.Prefetch()
		p.observed.missed.Prefetch()
		p.panes.Prefetch()
	}
	for _, q := range queries {
		q.Parts[0].panes.PrefetchEnds()
	}
}

// PrefetchAfter asks for what it takes to schedule a query that comes a little after the ith.
func PrefetchAfter(queries []*State, i int) {
	const ahead = 8
	if i+ahead < len(queries) {
		prefetch.At(queries[i+ahead])
	}
}
