# A GTFS bridge whose output was not read kept its lease

Wrong answer, left by [the fix for dead sources](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent test of the clients and connectors.

**How it showed.** The reader of the bridge's output stopped. The bridge then polled no more, and 45 s later its roads were `empty` with no mark.

**Cause.** Only a poll could say that the bridge was not at work.

**Fix.** It is not at work either once the next poll is 5 s overdue, for whatever reason. It still stops polling while its output is blocked, as other commands do.

**Test.** `TestABridgeWhoseNextPollIsOverdueIsNotAtWork`.
