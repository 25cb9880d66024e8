# A deletion could hide a query that a merger had just heard of

**Found by** an independent test of [the hold for such queries](a-new-query-lost-the-history-of-a-cut.md). It met with the fix that keeps a deleted query's last bins.

**It showed** if a query was made while the mergers reached no coordinator for longer than the retention, and others were deleted or changed in the second in which they returned. Its bins of that time stayed `incomplete`: 8 of 13 in one run.

**The cause.** The table hands out the first bin of its new queries once. The next check takes it, and goes back in the backlog. But a query that left took it too, and went back only within the retention. The merger then reported the new query as written.

**The fix.** Only the check takes it.

**Test:** `TestAQueryThatIsHeardOfLateGetsItsOldBinsThoughAnotherIsDeletedMeanwhile`.
