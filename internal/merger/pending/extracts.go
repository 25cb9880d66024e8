package pending

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// The old seconds of a single query are not fetched as readings. The query is pushed down to the stations, which have
// to read the frames anyway. They reply with extracts: the query's pane of a frame, and the slots that the pane covers.

// Extractor implements fetch.Request.
func (p *Second) Extractor() (key uint64, ok bool) {
	if p.pushdown == nil {
		return 0, false
	}
	return p.pushdown.Key, true
}

// Pushdown implements fetch.Request.
func (p *Second) Pushdown(cells []grid.Span) []byte {
	return thinning.AppendPushdown(nil, p.pushdown, cells)
}

// OfferExtract gives an extract to the pending second that asked for it. A pane cannot be split, so the
// extract is ignored unless all its slots are missing. The fetcher then asks for the readings instead.
func (t *Table) OfferExtract(now node.Now, x *thinning.Extract) {
	for _, p := range t.bySecond[x.Second] {
		if len(p.Queries) == 0 || p.pushdown == nil || p.pushdown.Key != x.Key || !x.Pane.Within(p.pushdown.Epsilon) {
			continue
		}
		took := len(x.Shares) > 0 && p.Coverage.TakeAll(x.Shares)
		if took {
			p.Data.Extracted = append(p.Data.Extracted, x.Pane)
			p.Data.Bytes += x.Pane.Size()
			t.unbuilt += x.Pane.Size()
		}
		if took && x.Unobserved {
			for _, s := range x.Shares {
				p.Coverage.MarkUnobserved(s.Cell, s.Slots)
			}
		}
		t.finishOffer(now, p, x.Transfers, took)
	}
}
