# Another fleet's file replaced recorded bins

**Found by** an independent test of the fixes to the store.

**It showed** after a move, in bins that had lost their additions. A plain import of other vehicles replaced their 500 saved readings with its own 1,000. No release had it.

**The cause.** [The fix that lets an import finish such a bin](an-import-cannot-finish-a-recorded-bin.md) took a count that was no smaller as proof that the files had its readings.

**The fix.** Files replace a recorded bin only with `--covers`, which says that they have all readings of that time. A program's bins are whole by definition, so they still can.

**Rejected:** comparing the speeds. Bins have no vehicles, and a larger fleet on the same road would pass.

**Test:** `TestFilesReplaceARecordedBinOnlyIfTheyAreSaidToCoverIt`.
