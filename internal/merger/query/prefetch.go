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
		if chunks := p.panes.chunks; len(chunks) > 0 {
			prefetch.Line(&chunks[0])
			prefetch.Line(&chunks[len(chunks)-1])
		}
	}
	for _, q := range queries {
		if chunks := q.Parts[0].panes.chunks; len(chunks) > 0 {
			chunks[0].bundle.Prefetch()
			prefetch.At(chunks[len(chunks)-1].open)
		}
	}
	for _, q := range queries {
		q.Parts[0].panes.at(q.kept).Prefetch()
	}
}
