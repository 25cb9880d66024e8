# A merger died while it made the bins of an outage again

Fixed. Crash.

**How it showed.** An independent test of limits and stress kept both mergers away for three minutes, with 2,000 exact districts and bins of 10 s. One of 1.2 GB died within seconds of its return.

**Cause.** A remake took 300 s of all queries at once.

**Fix.** It takes as many queries as fit a sixth of the merger's memory if each row has all the speeds that it can. The next piece begins when that one has been written, and the next span when all have had their turn.

**Cost.** Each piece reads its span again and takes a second or more, so thousands of exact queries with short bins catch up slowly on a small merger.

**Rejected.** Leaving the other queries to the next check: those that cannot be completed would then always go first.

**Test.** `TestExactBinsAreMadeAgainForAsFewQueriesAtATimeAsFitTheMemory` in internal/merger.
