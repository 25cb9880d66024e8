# An import cannot replace a recorded bin that has lost an addition

**Found by** the author of [the fix for long stops](a-stop-unmakes-history.md).

**It showed** with later graces, once an addition could no longer be made. The bin was `incomplete`, and an import of all its readings was refused, since the cluster had recorded it.

**The cause.** A recorded first row always came before an imported one, whether or not its additions were there.

**The fix.** The import decides. If an addition is missing and beyond the retention, and the files [are said to cover it](another-fleets-file-replaced-recorded-bins.md) and have no fewer readings than were recorded, its row is marked as replacing the recorded one. Such a row comes first, and later imports of the bin get the mark too.

**Rejected:** having readers and compaction choose between whole bins. They stream rows, and a compaction may see only some of a bin's files.

**It costs** a new column, `replaces`.

**Tests:** `TestAnImportReplacesABinThatHasLostAnAddition` and `TestOnlyAnImportOfAllItsReadingsReplacesARecordedBinAndThatCanBeCorrected`.
