# A full store held back the alerts that it had

Fixed.

**Found by** an independent test of the fixes to alerts.

**How it showed.** A webhook was down, its alerts spilled to the store, and the store's disk filled. After a restart of the gateway the webhook returned, and got nothing for as long as the disk was full.

**Cause.** A failed write had the store left alone for 5 s, for reads too. Then the next write came first, and failed again.

**Fix.** Reads and writes pause apart, and only writes decide whether the store has room.

**Test.** `TestAFullStoreStillGivesItsPages`.
