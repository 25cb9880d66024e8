# History's files hold repeated and masked bins

**Open.**

**Found by** a review of the published limits.

**It shows** in a program that adds up every row of the Parquet files. After a fault or a second import it counts a bin twice until the day is compacted, and it always counts masked ones. The API and [the manual's SQL](the-manuals-sql-counts-readings-twice.md) do neither.

**The cause.** Files never change, and writers take no locks, so it is the reader that chooses among copies. A mask must be undoable.

**No fix was tried,** for these reasons. A write that has failed may still land, beside the one that took its place, and a mask can be set while the store is away. So no writer can keep the files right at all times.
A second import could compact its day at once. But that rewrites up to 4.5 GB for each batch, and only shortens the time in which both rows are there.

**Test:** `TestTheFilesHoldABinOnceAfterASecondImport`.
