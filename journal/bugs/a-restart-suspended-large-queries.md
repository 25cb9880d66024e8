# After a restart of well-filled mergers, large queries kept getting gaps

Fixed. Late answers.

**How it showed.** The mergers had 60 large queries, and small ones up to nearly 90% of their memory. A minute after a rolling restart, most of the large ones were still being suspended and resumed.

**Cause.** After a start every query is a newcomer. The small ones were placed first, and a large newcomer gets room only below 75%.

**Fix.** For five minutes after a start, the small queries that were in the view do not count against the memory or the CPU of the others that were. Large queries alone still get only 75%, which is [a bug of its own](a-restart-suspends-queries-that-had-grown.md).

**Cost.** For those minutes, a large query that was suspended before the restart may take room that it would not have had.

**Test.** `TestQueriesThatFilledAMergerAreAllServedAfterItsRestart` and `TestQueriesThatFilledAMergersCoresAreAllServedAfterItsRestart` in internal/merger.
