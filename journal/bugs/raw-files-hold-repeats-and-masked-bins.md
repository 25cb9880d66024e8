# History's files hold repeated and masked bins

**A limit.** The files are internal.

**Found by** a review of the published limits.

**It shows** in a program that adds up every row of the Parquet files. After a fault or a second import it counts a bin twice until the day is compacted, and it always counts masked ones. The API and [the manual's SQL](the-manuals-sql-counts-readings-twice.md) do neither.

**The cause.** Files never change, and writers take no locks, so it is the reader that chooses among copies. A mask must be undoable.

**No fix was tried,** for these reasons. A write that has failed may still land, beside the one that took its place, and a mask can be set while the store is away. So no writer can keep the files right at all times.
A second import could compact its day at once. But that rewrites up to 4.5 GB for each batch, and only shortens the time in which both rows are there.

**Test:** `TestTheFilesHoldABinOnceAfterASecondImport`.

**How it ended.** No writer could do better. A store's reply may be lost, so a writer cannot tell a write that failed from one that will land later. If it does not write again it may lose a bin, and if it does there may be two copies. Giving both one name would not do, since compaction moves bins between files.
A mask must take effect while the store is away, since it answers a stolen station. So there are times at which the files have a masked bin, and nobody can change them.

The manual therefore calls the files internal, and first shows `gridline history -o FILE.parquet`, which goes through the answers. Its SQL is unchanged.
`TestAnAnswerHasABinOnceAndNoMaskedOneWhateverTheFilesHold` replaces the test, and `TestTheManualsSQLCountsEachReadingOfHistoryOnce` holds the SQL.
