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
		prefetch.At(&q.Parts)
		prefetch.At(&q.kept)
	}
	for _, q := range queries {
		prefetch.Start(q.Parts)
		prefetch.Line(unsafe.SliceData(q.Quantiles))
		q.sum.Prefetch()
		prefetch.Line(unsafe.SliceData(q.bins.own.panes))
	}
	for _, q := range queries {
		p := &q.Parts[0]
		p.Coverage.Prefetch()
		p.panes.Prefetch()
	}
	for _, q := range queries {
		q.Parts[0].panes.PrefetchEnds()
	}
}
