package format8

import (
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Relink returns the function that history.History.Upgrade applies to stored rows, or nil if the view's cluster needs none.
//
// Each row of history links, by NextArrivalMS, to the next bin in which late readings may have been added to it. 0.9.0 wrote an addition
// only for a bin in which a later grace ended, so its link may point an hour ahead. Since the upgrade, readings arrive in each bin before
// that too, and a reader that followed the stored link would miss them. So the function shortens the link. Compaction stores the new links.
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
