package tally

import (
	"slices"

	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
)

// A Pile collects a query's lots in bounded memory. When enough have been added, it replaces all the lots of each key by one rounded lot,
// whose size depends on the number of segments and not of readings. Add does that work itself, so the caller must be on a goroutine that
// may be kept busy.
type Pile struct {
	Lots []*Lot

	spec     *view.Spec
	segments int
	added    int // bytes, since the last rounding
}

// NewPile returns an empty pile of a query's lots.
func NewPile(spec *view.Spec, segments int) *Pile { return &Pile{spec: spec, segments: segments} }

// Add takes further lots, and may round all that the pile has. Rounding uses at most half of the query's error bound.
func (p *Pile) Add(lots []*Lot) {
	const leastBytes, bytesPerSegment = 16 << 20, 128
	p.Lots = append(p.Lots, lots...)
	for _, l := range lots {
		p.added += l.Size()
	}
	if p.added < max(leastBytes, bytesPerSegment*p.segments) {
		return
	}
	summer := keyed.NewSummer()
	defer summer.Release()
	rest := p.Lots
	for p.Lots, p.added = nil, 0; len(rest) > 0; {
		first := rest[0]
		isAlike := func(l *Lot) bool { return l.Key() == first.Key() }
		alike := slices.DeleteFunc(slices.Clone(rest), func(l *Lot) bool { return !isAlike(l) })
		sum, sources := NewLot(first.Key()), SourcesOf(alike)
		for piece := range table.Pieces(p.segments) {
			sum.Block = append(sum.Block, summer.Round(sources, piece, keyed.Rounding{Weight: p.spec.Weight, Epsilon: p.spec.Epsilon / 2, Step: first.Step}))
		}
		sum.Facts, sum.Unmatched = SumFacts(alike)
		p.Lots, rest = append(p.Lots, sum), slices.DeleteFunc(rest, isAlike)
	}
}
