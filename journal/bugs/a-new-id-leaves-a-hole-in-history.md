# Moving a history to a new id leaves a hole

**Found by** an independent test of the store.

**It showed** after a backup with an edited id was restored in the same cluster. The bins of a last grace and one more stayed `incomplete`.

**The cause.** The rows that existed were copied. The open bin and all later additions were recorded only for the old query. Masked bins were not copied, so undoing the mask did not bring them back.

**The fix.** Rows that move within a cluster are marked, and a recorder takes a query's bins to begin with any such row. Its usual check then finds the rest missing, and makes them from the stations. Masked bins move too.

**It costs** remakes for one last grace. The column `manifest` has a new value.

**Rejected:** backdating the query, which ends its subscribers' windows. Finishing every bin that awaits additions, which would give another cluster's bins this one's readings.

**Tests:** `TestAQueryThatTakesOverAnothersHistoryGetsTheRestOfItsOpenBins` and `TestAMaskCanBeUndoneAfterAHistoryHasMovedToANewId`.
