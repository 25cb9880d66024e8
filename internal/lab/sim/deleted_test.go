package sim_test

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// releaseDeleted has each gateway do a round of what its API does in the background, by its own view.
func (c *cluster) releaseDeleted(releasers map[*gateway.Gateway]*history.Releaser) {
	for _, m := range c.all(view.Gateway) {
		m.Do(func(node.Now) {
			v := m.gateway.View()
			if v == nil || len(v.Deleted) == 0 {
				return
			}
			if releasers[m.gateway] == nil {
				releasers[m.gateway] = &history.Releaser{}
			}
			r := releasers[m.gateway]
			if rowIDs, _ := r.Store(context.Background(), c.history(), r.Next(v)); len(rowIDs) > 0 {
				c.After(0, func() {
					c.call(control.Request{ReleaseDeleted: rowIDs}, func(*control.Reply) { c.tally["rows released"]++ })
				})
			}
		})
	}
}

func (c *cluster) rowsOfDeleted() int { return len(c.gatewayView.Deleted) }

// deletedWithBins returns the deleted queries that must have all their bins. Those that a lost store had are not made again once the row is released.
func (c *cluster) deletedWithBins() []*query {
	return slices.DeleteFunc(slices.Clone(c.queries), func(q *query) bool {
		return q.acked == nil || q.lastBinEnd == 0 || c.storeLostAt >= q.row.FirstBin(binS)
	})
}

// checkDefinitions demands that a backup of the store, taken now, could list every query that has a bin in it.
func (c *cluster) checkDefinitions() {
	if c.failing {
		return
	}
	ctx := context.Background()
	defined, err := c.history().Defined(ctx)
	must(err)
	must(c.history().Recorded(ctx, c.view.Cluster.First/binS*binS, max(c.view.Cluster.First, min(c.Second(), c.view.Cluster.First+3600)), func(b *history.Bin) {
		if !defined[b.Generation] {
			c.violation("generation %d has a bin in the store, and no definition", b.Generation)
		}
	}))
}
