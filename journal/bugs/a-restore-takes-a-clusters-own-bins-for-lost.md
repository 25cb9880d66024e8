# A restore takes a cluster's own history for another's, and says that it is left out

**Fixed** in 0.10.0, as the last part says. The rest is as it stood in 0.9.0.

**Found by** an independent test of the operator's tools.

**It showed** when senders move from one cluster to a second and back, with a restore each way. The second restore exits with 1, and says that the second cluster has the only copy of bins and readings that it had adopted from the first.

**The cause.** An adopted bin or file does not say where it came from, so it is [an overlap](clusters-that-overlap-keep-two-archives.md) like any other.

**The fix so far.** A recorded row is marked with its cluster when it is copied. Such a row, or an imported one, is not counted if the heir has the same.
In the archive, a small file for each home and day lists the adopted extents with their cluster and rank, and so outlasts compaction. Those are not counted while that cluster still has them, [undamaged](a-restore-kept-silent-about-the-only-good-copy.md). A later move takes the lists along.

**Rejected.** Passing over all from before the second cluster began, which would hide what it has imported, or adopted from a third. Comparing rows alone, since two clusters can record alike bins of different vehicles.

**It costs** a second reading of the heirs' bins in the overlap, and a listing and a file for each home and day.

**What is left.** Where the marks are missing the restore still errs towards keeping the folder: for what 0.8.0 adopted, and for a day of the archive whose adoption was killed between the copy and the list. So it does for the files that it has no time to verify.

**Tests:** `TestAClustersOwnBinsAreNotCalledLeftOutWhenTheyComeBack`, `TestABinThatAnotherClusterRecordedIsLeftOutHoweverAlike` and `TestAClustersOwnReadingsAreNotCalledLeftOutWhenTheyComeBack`. `TestAClustersOwnReadingsAreNotCalledLeftOutIfTheirAdoptionWasKilled` is expected to fail.

## The end

[A new cluster now continues the history](../adopting-history.md#copying-failed-and-0100-reads-through), and copies nothing. So nothing comes back, and a restore judges no origin.

**Test:** `TestAMoveBackKeepsBothClustersBinsThoughEachRestoreIsCutShort`.
