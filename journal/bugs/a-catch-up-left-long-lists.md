# Small queries kept the memory of a catch-up

Partly fixed.

**How it showed.** `TestQueriesThatFilledAMergerAreAllServedAfterItsRestart` failed once. It is deterministic, but a merger that was 85% full before its restart was 98 to 99% full after it,
so any small change could tip it over. Of 12 seeds, one failed.

**Cause.** A restarted merger answers the last minute's windows again, and a query then holds a dozen seconds at once. Its list of panes never shrank, which left each small query 280 to 640 bytes larger.

**Wrong guess.** That buffers from pools made the count of memory vary between runs. Two runs of each seed gave the same bytes.

**Fix.** A list that is over twice what the window needs is made anew. The same mergers are now 87 to 89% full after the restart.

**Open.** The catch-up itself still takes that room for some seconds. In one seed of the 12, another than before, the largest queries are suspended meanwhile, and have gaps.

**Test.** The same, which now also compares the memory before and after.
`TestQueriesThatNearlyFilledAMergerHaveNoGapsWhileItCatchesUp` in internal/merger is expected to fail.
