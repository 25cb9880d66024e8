# Changing a query left windows with neither an answer nor a gap

Fixed. Hang.

**How it showed.** A query was renamed while its windows waited for a group, or for a long grace. Those windows never came. A subscriber or an export that resumed after a change also skipped windows that had been answered, and so did a slow subscriber when its gateway was short of memory.

**Cause.** A change gives the query a new generation. Gateways dropped the old one as if it had been deleted, and nothing said which windows it had had.

**Fix.** The query's row lists its last eight generations and their windows; the oldest stands for all before it, with a refresh that takes in the ends of them all. A cursor begins with a gap, in the old generation, for each that its subscriber has not read to the end. So any gateway can give the gap, also after a restart, and it takes no memory while a subscriber stalls.

**Cost.** A changed query's row has one more field, of up to about 500 bytes, which older nodes ignore. Changes that were made before the upgrade have no such list, so their gap names every second, including ends that the query never had. The windows that a change cuts off are a gap, and are not answered.

**Test.** `TestWindowsThatWaitWhenAQueryIsChangedAreAGap` and the others of change_test.go in internal/gateway. `TestHistoryHoldsThroughAnyFaults` in internal/lab/sim demands every window of a changed query.
