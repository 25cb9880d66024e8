package merger

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// A lone query's old seconds are not fetched as readings. The stations, which have to read the frames
// anyway, clip and thin them. The account takes an extract's slots as it would a frame's, but all or none.

// Extractor implements supply.Want.
func (c *claim) Extractor() (key uint64, ok bool) {
	if c.lone == nil {
		return 0, false
	}
	return c.lone.Key, true
}

// Pushdown implements supply.Want.
func (c *claim) Pushdown(cells []grid.Span) []byte {
	return thinning.AppendPushdown(nil, c.lone, cells)
}

func (m *Merger) takeExtract(now node.Now, from string, encoded []byte) {
	x, err := thinning.ReadExtract(encoded)
	if err != nil {
		m.alarm(now, "malformed", "from", from, "error", err)
		return
	}
	for _, e := range m.engines {
		for _, c := range e.claims[x.Second] {
			e.offerExtract(now, c, x)
		}
	}
}

// offerExtract ignores one that holds anything that is not owed. The supply then asks for the readings.
func (e *engine) offerExtract(now node.Now, c *claim, x *thinning.Extract) {
	if len(c.queries) == 0 || c.lone == nil || c.lone.Key != x.Key || !x.Pane.Within(c.lone.Epsilon) {
		return
	}
	took := len(x.Shares) > 0 && c.account.TakeAll(x.Shares)
	if took {
		c.taken.extracted, c.taken.bytes = append(c.taken.extracted, x.Pane), c.taken.bytes+x.Pane.Size()
		e.unbuilt += x.Pane.Size()
	}
	if took && x.Unobserved {
		for _, s := range x.Shares {
			c.account.MarkUnobserved(s.Cell, s.Slots)
		}
	}
	e.followLoans(now, c, x.Transfers, took)
}
