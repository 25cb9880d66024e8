# A new query had no answer for as long as many others kept coming

Fixed, but for what a burst takes in cores. Late answers.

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

These attempts were not kept:

- The oldest query's turns given to the one with least left: 1,500 s became `incomplete`. All turns given to the one that has waited longest: it took 4.9 s in the last row.
- Two turns in three for the oldest query. Long windows took 2.5 s, but 68 to 288 were late behind 3,000 s.
- Further open ranges for the oldest query. A group is asked for one range at a time, so up to 256 were late with one more, and long windows took 3.6 s with two.
- Letting every new query join a scan that is under way. None was late in the first three rows. But a lone query would lose its own priority and its pushdown to any long scan, which was not measured at the city's size.

A burst of long or differing windows was thus still late, and so were under 32 queries when no scan was under way. That had two further causes:

- The scan did not wait for frames but for its workers. It handed them 1,024 queries' ranges at a time, and each handing over took a round. Now it hands over 8,192.
- Under 32 queries each read the past alone, even from the same stations. Now they start a scan if that needs under half as many fetches.

With that room, the oldest query has every other turn, and the rest go to the oldest with under half as much left. This many first answers were late, and `incomplete`:

| the burst | before | now |
|---|---|---|
| 640 of 10 to 600 s, behind windows of 1,500 s | 385, 12 | 0, 0 |
| the same, behind windows of 3,000 s | 394, 10 | 12, 0; the slowest took 2.06 s |
| 640 of 10 to 600 s | 8, 0 | 0, 0 |
| 640 of 60 to 1,500 s | 122, 460 | 5, 0 |
| 31 of 200 s at once | 15, 2 | 0, 0 |
| 80 of 200 s over 4 s | 12, 8 | 0, 0 |
| 20 of 600 s at once | 4, 12 | 0, 0 |

The windows of 1,500 s in the first row took 2.45 s in place of 3.8 s. Those of 3,000 s in the second are still `incomplete`.
The first guess, that the order of turns was at fault, was wrong: oldest first, shortest first and equal shares all left hundreds late while the batches were small.
With large batches, oldest first left 256 late behind 3,000 s, and the earlier turns 22. Batches of 32,768 gained nothing.

Real processes gained less. Nine stations, the centre and 5,000 readings a second shared three cores, and the mergers had just restarted, so they had no frame. Three runs each:

| the burst | late, before | now | `incomplete`, before | now | slowest, before | now |
|---|---|---|---|---|---|---|
| 20 of 600 s at once | 7 to 8 | 17 to 20 | 6 to 7 | 0 | 5.0 to 5.2 s | 3.2 to 4.6 s |
| 640 of 10 to 600 s over 4 s | 277 to 339 | 187 to 259 | 0 | 0 | 3.5 to 5.0 s | 3.5 to 4.2 s |

Queries that share a scan end together, so fewer of the 20 are on time. The guess was that cores were simply short. There were two more causes:

- A group had one fetch in flight, so a scan waited for round trips. Now a scan of seconds over two minutes old asks two members side by side, for alternate stripes of 32 s. The windows of 3,000 s are then complete.
- A profile of the 20 showed 8,186 builds for 600 seconds. Queries that took part in a scan kept their own ranges too, so the stations packed the same frames again for each.
  Now eight or more that overlap, and have the scan to themselves, fetch nothing alone.

Eight stations and 5,000 readings a second shared three cores with another cluster, on a busy machine. The versions ran alternately, three or four times each:

| the burst | before | now |
|---|---|---|
| 20 of 600 s: the slowest | 3.7 to 5.1 s | 2.3 to 3.5 s |
| how many were late | 15 to 17 | 2 to 20 |
| CPU of all mergers and stations | 4.7 to 5.7 s | 2.9 to 3.9 s |
| 640 of 10 to 600 s, before the second change had its last form: the slowest | 2.8 to 4.6 s | 2.6 to 3.4 s |
| CPU | 8.8 to 10.0 s | 8.1 to 9.1 s |

So on those cores a burst is still late. That is a [limit](../../docs/known-issues.md#load), and it was not measured with cores to spare. These were not kept:

- Two fetches for every past second. A lone query then fetched more plain frames of lent cells. A merger that restarted with its memory full suspended a query, in 12 of 12 runs of a test; why was not traced.
- Moving the overlapping queries into the scan for good. The 20 took 1.2 to 3.2 s, but in the tests they read the past over twice.
- Deciding afresh for each range whether they overlap, which gained almost nothing. Sharing a scan at twice as many bytes: 2.0 to 5.6 s.

A limit on the rate of new queries was not tried: it would refuse what can be served late.

**Cost.** While a long window is being read, newer queries get half of the scan. A few queries that start a scan read all their stations' readings, and not only their own panes.
None of this was measured at the city's size.
During a burst some seconds are read more than once. Queries that come together, as after a restart, are scanned as before.

**Test.** `TestANewQueryIsAnsweredWhileOthersKeepComing`, `TestQueriesThatJoinTheScanOfALongWindowDoNotHoldUpEachOther` and `TestNewQueriesDoNotWaitForTheScanOfAnOlderOnesLongWindow` in internal/merger.
So are `TestABurstOfQueriesWithManyDifferentWindowsIsAnsweredInTime` and `TestAFewNewQueriesOverTheSameStationsReadThePastOnce`. `TestWindowsOfMostOfAnHourAreCompleteAtFirstBesideABurstOfQueries` is a long test.
