# A compaction wrote back the bins that `history rm` had removed

Fixed. Security.

**How it showed.** A compaction had read a day when a deleted query's history was removed. That day stayed in the store, with no record by which to remove it again. Two removals at once did the same to each other.

**Cause.** Those who rewrite files did not know of each other.

**Fix.** A removal first writes a tombstone. Whoever has rewritten files then looks for tombstones, and purges the day. A tombstone goes after an hour, with a last purge. It never applies to a query that exists.

**Cost.** A new folder `_removed` in the store, and one more scan of the files' keys for each removal.

**Test.** `TestBinsThatAreRemovedWhileAnotherNodeRewritesThemStayRemoved` and `TestATombstoneSparesAQueryThatStandsAgain` in internal/history.
