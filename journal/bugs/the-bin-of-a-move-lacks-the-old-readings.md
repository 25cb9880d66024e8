# The bin in which senders move can lack the old cluster's readings

**Fixed** in 0.10.0, as the last part says. The rest is as it stood in 0.9.0.

**Found by** the author of [the fix for overlaps](an-overlap-can-pass-for-empty.md), and confirmed by a review.

**It showed** if the new cluster already had the query, and the senders moved in the middle of a bin. After `restore`, history answered for that bin with the new cluster's readings alone.
If the old cluster was stopped during that bin, it had no row of it, and the restore said nothing.

**The cause.** A bin that the heir had recorded with readings always stood.

**The fix so far** (internal/history/shared.go). The heir's bin becomes `incomplete` if the old one has readings too, and the city was idle for a part of it, or only the old cluster had the bin before, or the old bin has more readings,
or they differ and the archives have a cell and second that only the old cluster had. So does the bin after one that only the old cluster had, if the old one never recorded it.
The row that says so keeps the heir's readings, or [hides them](an-early-restore-cost-a-bin.md) if the bin is still open.

**Rejected.** Adding the two: senders may have fed both clusters for a part of the bin. Making every bin of an overlap `incomplete`: feeding both for a week is a good way to move, and those bins are right.
Without archives, a bin in the midst of a gradual move looks just like those once the new cluster has the most readings. [The proof](clusters-that-overlap-keep-two-archives.md) covers that.

**It costs** the bins at both ends of each pause of the city while both clusters are fed, the first bin in which both are fed, and any in which the new cluster missed a reading that the old one saved.

**What is left.** If the old cluster has stored the bin and the new one has not, or awaits its later graces, the restore may not be able to tell. It counts the old readings as left out, and exits with 1. The new bin then stands until the restore is repeated.
Marking all such bins as `shared` was rejected, since a later restore could not see that one was empty, or right. [Doubts](an-early-restore-cost-a-bin.md) were not tried for them.

**Tests:** `TestTheBinOfAMoveHasBothClustersReadingsOrIsIncomplete`, and sharedbins_test.go in internal/history/ask, in which `TestTheBinOfAMoveIsIncompleteThoughItIsStoredAfterTheRestore` is expected to fail.

## The end

[A new cluster now continues the history](../adopting-history.md#copying-failed-and-0100-reads-through), and copies nothing. The seconds of the move are hidden when bins are read, so it does not matter when either cluster stores that bin.
The first bin in which senders fed both clusters is such a bin too, and is `incomplete` for good.

**Test:** `TestTheBinOfAMoveIsIncompleteThoughItIsStoredAfterTheRestore`, in internal/history/succession.
