# Queries that were restored ahead of a move had an empty history until it

**Found by** an independent test of the fixes to the store.

**It showed** when the queries were restored while the new cluster stood by, and again after the move. History said `empty`, fully observed, for the time between, while the archive had 500 readings in each bin. The restore failed each time.

**The cause.** A query adopted no bin from after it was registered, since it records those itself.

**The fix.** Where the new cluster is known to have been idle, the old one's rows are written with `replaces`. Only whole bins with readings are, since the query's own empty addition would pass for a missing one. The others are counted, and the restore fails as before.

**Test:** `TestWholeBinsAreAdoptedInPlaceOfThoseThatAnIdleClusterHasRecorded`.
