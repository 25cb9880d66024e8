# A restore beside a running old cluster cost a bin for good

Fixed, and never released. Lost history.

**Found by** a review of [the fix for the bin of a move](the-bin-of-a-move-lacks-the-old-readings.md), which had caused it.

**How it showed.** The new cluster had the query, and `restore` was run while the old one was still up. The bin that was open then stayed `incomplete` after every later restore.
That was so if the senders had moved just before it, if it was empty, or if the new cluster had any traffic elsewhere in the city. A gradual move lost one bin of each query for each restore.

**Cause.** The old cluster had not recorded that bin, so the adoption took it to have died, and wrote a `shared` row. The mergers then took the bin as recorded, and never wrote their own.

**Fix** (internal/history/doubts.go). For a bin that the heir has not recorded, the row is a doubt, which only hides. Mergers record the bin all the same, compactions keep their row, and later adoptions go by it.
If the old cluster has since recorded the bin as empty, the doubt is removed from its file.

**Rejected.** Leaving an open bin unmarked: after a failover it would lack the dead cluster's readings, and pass for whole. The store does not say whether a cluster is running.

**Cost.** A file can have two copies of a row. A doubt stays for good in the history of a query that is renamed, or adopted by a third cluster, before it is removed.
So does one of a day's first bin, if the restore is repeated before the old cluster has a bin of that day.

**Test.** `TestABinThatWasOpenAtARestoreIsIncompleteOnlyUntilBothClustersHaveRecordedIt` in internal/history/ask.
