# An adopted overlap cost a backfilled bin its delayed readings

**Found by** an independent test of the fixes to history and the archive.

**It showed** in a new cluster with a later grace, which had [adopted an overlap](a-move-drops-the-end-of-the-archive.md) that ended within a bin. A backfilled query had 678 of that bin's 914 readings, and called that final.

**The cause.** Adopted seconds are read like imported ones, and a bin with any of those lost its additions. That is right only for imports, which are of whole bins.

**The fix.** A bin loses them only if those seconds reach its end. It costs nothing.

**Test:** `TestABinInWhichAnAdoptedOverlapEndsKeepsItsAdditions`.
