# A new query had no answer for as long as many others kept coming

Partly fixed. Late answers.

**How it showed.** In `bench --profile city --attack overload --attack-queries 2000`, a few answers took 3 to 5 s. A trace showed that all were the first windows of queries that were made during the burst.
Those had been acknowledged within 110 ms, and were all answered at the same moment, when the burst ended. In a test whose burst outlasted their patience, they were `incomplete`.

**Cause.** Many new queries share one scan of the past, which goes newest first. Each that joined took it back to the newest second, so none got to the oldest.
That hardly showed until [changes waited for the witnesses](two-old-coordinator-disks.md), which made such a burst last 5 to 9 s.

**Fix.** Every other range of the scan goes on with the oldest query in it.
At half the city's rate on 12 cores, the slowest answer took 1.9 and 1.5 s, against 3.6 to 4.8 s in six runs before. At the full rate on 32 cores it took 1.2 s in one run.

An independent review found that this made it worse for new queries behind a long window. The oldest query's turns did nothing for them, and their own kept going back to the newest second.
So those turns now go to the query that has waited longest. One that joins reads on with the others, and then reads what it has missed. Questions about the past still go newest first.

In the merger's tests, 32 queries with a long window were followed by 640 with one of 200 s, over 4 s. With four seeds, this is how many of the 640 had no complete first answer within 2 s, and the median time until the 32 had theirs:

| the long window | newest first | with the oldest query's turns | with those of the longest waiting |
|---|---|---|---|
| 600 s | 0 to 256; 1.9 s | 0 to 13; 0.5 s | 0 to 13; 0.5 s |
| 1,500 s | 0 to 224; 4.9 s | 111 to 270; 2.3 s | 0 to 9; 3.3 s |
| 3,000 s | 0 to 256; `incomplete` | 401 to 420; `incomplete` | 0 to 13; `incomplete` |
| 1,500 s, and the 640 have 10 to 600 s | 86 to 211; `incomplete` | 158 to 240; 2.0 s | 79 to 159; 2.9 s |

The few that were still late in the first three rows came in a set of just under 32, which shared no scan and was read one query after another. No answer was wrong.
So eight or more that wait now also take part in a scan that is under way. They keep their own ranges, with their priority and pushdown. With three seeds, beside 36 long windows, this many were late:

| the long window | new queries of 200 s | before | now |
|---|---|---|---|
| 600 to 3,000 s | 640 over 4 s | 0 to 14 | 0 |
| 1,500 s | 31 at once | 17 to 18 | 0 |
| 1,500 s | 80 over 4 s | 17 to 20 | 0 to 3 |
| 1,500 s | 640 over 4 s, of 10 to 600 s | 315 to 411 | 351 to 411 |

A burst of long or differing windows is thus still late, and so can under 32 queries be when no scan is under way. These attempts were not kept:

- The oldest query's turns given to the one with least left: 1,500 s became `incomplete`. All turns given to the one that has waited longest: it took 4.9 s in the last row.
- Two turns in three for the oldest query. Long windows took 2.5 s, but 68 to 288 were late behind 3,000 s.
- Further open ranges for the oldest query. A group is asked for one range at a time, so up to 256 were late with one more, and long windows took 3.6 s with two.
- Letting every new query join a scan that is under way. None was late in the first three rows. But a lone query would lose its own priority and its pushdown to any long scan, which was not measured at the city's size.

Left to try: a limit on the rate of new queries.

**Cost.** While a long window is being read, newer queries get half of the scan. They now use all of that, so the long window takes about a second longer than in the middle column.
Eight to 31 single queries take those turns too, which cost the long windows 0.3 to 0.7 s in these runs. That was not measured at the city's size.
During a burst some seconds are read more than once. Queries that come together, as after a restart, are scanned as before.

**Test.** `TestANewQueryIsAnsweredWhileOthersKeepComing`, `TestQueriesThatJoinTheScanOfALongWindowDoNotHoldUpEachOther` and `TestNewQueriesDoNotWaitForTheScanOfAnOlderOnesLongWindow` in internal/merger.
`TestABurstOfQueriesWithManyDifferentWindowsIsAnsweredInTime` there is expected to fail.
