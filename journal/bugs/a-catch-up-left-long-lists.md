# Small queries kept the memory of a catch-up

**How it showed.** `TestQueriesThatFilledAMergerAreAllServedAfterItsRestart` failed once. It is deterministic, but a merger that was 85% full before its restart was 98 to 99% full after it,
so any small change could tip it over. Of 12 seeds, one failed.

**Cause.** A restarted merger answers the last minute's windows again, and a query then holds a dozen seconds at once. Its list of panes never shrank, which left each small query 280 to 640 bytes larger.

**Wrong guess.** That buffers from pools made the count of memory vary between runs. Two runs of each seed gave the same bytes.

**Fix.** A list that is over twice what the window needs is made anew. The same mergers are now 87 to 89% full after the restart.

The catch-up itself still took that room for some seconds, and the largest queries were suspended meanwhile, with gaps. Three more changes ended that:

- Queries that were there at the start, and fit together, may [borrow](a-new-layout-needs-room-for-every-window-twice.md) beyond their room for 15 s. Lending for five minutes let queries that simply grew take the loan, which an older test caught.
- One that is suspended all the same keeps its windows for the 5 s that a catch-up may take, so they catch up in turns. Keeping only those whose patience had not ended lost 11 to 35 of 48 queries' missed windows, after outages of 6 and 11 s.
- A list of exactly twice the need is made anew too. Those had left a merger 2% fuller, so that its queries no longer counted as fitting.

**Cost.** For 15 s after a start, a query that is suspended for memory while all would fit has its gaps stated only when its patience ends.

**Test.** The same, which also compares the memory before and after, `TestQueriesThatNearlyFilledAMergerHaveNoGapsWhileItCatchesUp` and `TestManyLargeQueriesThatFilledAMergerHaveNoGapsWhileItCatchesUp`.
