# Shelved alerts were given up while a full store could not take them

Fixed. It was never released.

**Found by** an independent test of the fixes to alerts.

**How it showed.** With the store's disk full, alerts [waited on the owner's disk](alerts-were-dropped-while-a-disk-had-room.md). That gateway was restarted, and the other took over.
Two minutes later it called those pages lost, though the first gateway was healthy and had them.

**Cause.** A full store can be read, so it said that the pages were not there. The new owner took that to mean that their gateway was away.

**Fix.** An owner that misses such a page tries to write one itself. The two minutes count only while that works.

**Rejected.** The compactor's probe, whose empty file fits on a full disk.

**Cost.** After a change of owner, that rule's later notifications wait until the store has room, as they do while it cannot be read.

**Test.** `TestANewOwnerWaitsForShelvedPagesWhileTheStoreCannotTakeThem`.
