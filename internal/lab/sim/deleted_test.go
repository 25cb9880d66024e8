package sim_test

import (
	"context"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/view"
)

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

func TestADeletedQueryGetsTheAdditionsThatArrivedByItsEnd(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.useLate(7)
		q, from := c.recordWithoutArchive()
		startMergers := c.powerOff(c.all(view.Merger)...)
		c.Run(20 * s)
		c.delete(q, func() {})
		c.Run(10 * s)
		startMergers()
		c.awaitRecorded(c.Second())
		r := api.HistoryRequest{FromMS: from.Millis(), ToMS: q.lastBinEnd.Millis()}
		if a := c.auditSteps(q, r, c.owedHistoryOf(q, r), "history")[0]; a.Status == api.Incomplete {
			c.violation("%s has only %.2f of its bins", q.row.ID, a.Covered)
		}
	}, []string{"steps of history", "delayed readings saved"})
}
