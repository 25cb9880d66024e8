# Changes of queries piled up in the store's roster

Fixed. It could fill the store's disk. It was never released.

**Found by** an independent test of [the fix that caused it](a-store-that-is-put-back-forgets-a-deleted-query.md).

**It showed** with 100,000 queries that were renamed 10,000 times a second. `_standing` grew from 61 MB to 380 MB in a minute, and is pruned only every five.

**The cause.** Every 2 s, gateways wrote a record of each query that had changed.

**The fix.** They write only new queries at that pace. Changed ones follow at the five-minute compaction, so each has one record in that time, however often it changes.

**It costs** freshness: in a store that was put back, a deleted query may be listed as it was five minutes before the backup. Its bins are the same.

**Test:** `TestChangesOfAQueryDoNotPileUpInTheRoster`.
