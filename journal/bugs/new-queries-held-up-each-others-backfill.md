# A new query had no answer for as long as many others kept coming

Partly fixed. Late answers.

**How it showed.** In `bench --profile city --attack overload --attack-queries 2000`, a few answers took 3 to 5 s. A trace showed that all were the first windows of queries that were made during the burst.
Those had been acknowledged within 110 ms, and were all answered at the same moment, when the burst ended. In a test whose burst outlasted their patience, they were `incomplete`.

**Cause.** Many new queries share one scan of the past, which goes newest first. Each that joined took it back to the newest second, so none got to the oldest.
That hardly showed until [changes waited for the witnesses](two-old-coordinator-disks.md), which made such a burst last 5 to 9 s.

**Fix.** Every other range of the scan goes on with the oldest query in it.
At half the city's rate on 12 cores, the slowest answer took 1.9 and 1.5 s, against 3.6 to 4.8 s in six runs before. At the full rate on 32 cores it took 1.2 s in one run.

An independent review found that the oldest query's turns do nothing for newer ones once it is beyond their windows. In the merger's tests, 33 queries with a long window were followed by 640 with one of 200 s, over 4 s.
This is how many of the 640 had no complete first answer within 2 s, and when one of the 33 had its own:

| the long window | before the fix | with it | with the turns given to the query that has least left |
|---|---|---|---|
| 600 s | 8; 3.9 s | 19; 0.9 s | 7; 3.0 s |
| 1,500 s | 12; 4.9 s | 115; 3.1 s | 15; `incomplete` |
| 3,000 s | 0; `incomplete` | 420; `incomplete` | 12; `incomplete` |

The last column is an attempt that was not kept, since it only moves the delay to the long queries. Left to try: a separate scan for each set of queries that come together, or a limit on the rate of new queries. No answer was wrong.

**Cost.** While a long window is being read, newer queries get half of the scan. During a burst some seconds are read more than once. Queries that come together, as after a restart, are scanned as before.

**Test.** `TestANewQueryIsAnsweredWhileOthersKeepComing` in internal/merger. `TestNewQueriesDoNotWaitForTheScanOfAnOlderOnesLongWindow` there is expected to fail.
