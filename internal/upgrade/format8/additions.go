package format8

import (
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Relink returns the history.History.Upgrade of a view's cluster, or nil if that needs none.
//
// 0.9.0 wrote an addition only for a bin in which a later grace ended, so a row may name one that lies an hour ahead.
// Since the upgrade, readings arrive in each bin before that too, and a reader that followed the stored link would miss them.
// Compaction stores the new links.
func Relink(v *view.View) func(*history.Bin) {
	if v.Cluster.RowsForEachBinFrom == 0 {
		return nil
	}
	length := reading.Second(v.City.HistoryBinS)
	from := v.Cluster.RowsForEachBinFrom / length * length
	return func(b *history.Bin) {
		b.NextArrivalMS = min(b.NextArrivalMS, max(from, b.Arrival()+length).Millis())
	}
}
