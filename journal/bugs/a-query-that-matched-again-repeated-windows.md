# A query that matched a selector again repeated windows

Fixed. Other.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A query that waits 10 s lost a label, and got it back 2 s later. Its subscriber got a gap over four windows, and then those four again. 0.8.0 gave each once.

**Cause.** [The last gap](a-query-left-its-stream-without-a-gap.md) takes in the windows that are waiting, and the next generation that matches begins with those same windows.

**Fix.** A subscriber by selector goes on after what it has had of the query's earlier generations. A gap that has not been read yet is shortened instead.

**Cost.** That subscriber gets no answers for the windows of the gap, which may be as long as the query's grace.

**Rejected.** Ending the gap with the old generation's own windows, which leaves the waiting ones without a notice if the query never matches again.

**Test.** `TestAQueryThatMatchesAgainRepeatsNoWindowOfItsGap`.
