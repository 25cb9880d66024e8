# An old removal erased a restored query's new history

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** A query's history was removed, and a restore brought the query back. When it was deleted within the hour, the 1,480 readings that it had recorded since were gone too.

**Cause.** It continued the old key, whose tombstone was overlooked only while the query stood.

**Fix.** A restore gives no history that has a tombstone, and says so.

**Cost.** None.

**Test.** `TestAQueryIsNotGivenAHistoryThatWasRemoved`.
