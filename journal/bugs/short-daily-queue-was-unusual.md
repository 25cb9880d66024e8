# The rule for unusual queues fired for a daily one

Fixed. A wrong answer.

**Found by** an independent test of an office's work with roads.

**How it showed.** A queue of 20 minutes at the same time on each of 15 days raised an alert.

**Cause.** The usual speed was one mean for the whole hour, and a window of five minutes was held against it.

**Fix.** It is the slowest of the hour, its quarters and the quarter before it. A quarter needs as many readings as an hour does.

**Tests.** `TestAShortDailyQueueIsUsual` in internal/gateway/httpapi.

**Cost.** A rule reads history six times an hour in place of once, and misses an unusual queue in an hour that has a usual one as slow.
