# A bin that waited stopped a network's backfill

Fixed. A hang.

**Found by** an independent test of the fixes to history, with a backfill across a snapshot's restore.

**How it showed.** An area's backfill had all 7,374 readings. That of a network stopped at the seconds which the snapshot lacked, with 3,772, for as long as the archive was behind.

**Cause.** The filler of segments returned at the first bin whose readings might yet come. [The same mistake](one-waiting-backfill-stopped-the-others.md) had been mended only for areas.

**Fix.** It goes on to the end, and then returns to the bins that wait.

**Cost.** Each pass counts the waiting bins again.

**Test.** `TestASegmentsBinThatWaitsHoldsUpNoLaterBin`.
