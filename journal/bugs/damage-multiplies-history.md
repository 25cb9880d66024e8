# With one damaged file, every compaction added another copy of its day to the store

Fixed. Lost data.

**How it showed.** Found by an independent review, and shown in a unit test. A day that is large enough for several files grew by nearly its whole size every five minutes. That would fill the store, after which new bins are lost.

**Cause.** A compaction wrote its first new files before it came to the damage, and then removed nothing. The next took those files as input too, and so gave its own new names.

**Fix.** All the files are read and verified before any is written.

**Cost.** A compaction reads its files twice.

**Test.** `TestCompactionsThatMeetDamageLeaveNoCopies` in internal/history.
