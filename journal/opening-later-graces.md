# Opening what 0.9.0 stored with later graces

**The problem.** 0.9.0 counted a delayed reading when its grace was due, from a later frame for each second and grace. Counting on arrival has one frame for each second, and no graces.
At the moment of an upgrade a station's disk has three kinds of delayed reading:

1. in later frames, whose graces were due before the stop. History and the archive may or may not have them yet;
2. only in the arrivals, with repeats, because their grace was still open. With an hour's grace that is everything over two minutes late of the last hour;
3. either of those, in a borrower's group. The new mergers take delayed readings only from a cell's home.

All were acknowledged. In the test's stored cluster, with graces of 3 s, 12 s and 10 min, the second kind is a fifth of all readings.

**Chosen.** An old reading arrives in its old due second, or in the first second of its group's first new epoch if that is sooner. No answer of 0.9.0 had a cut-off that late, and no new one has an earlier cut-off.
So every stored cut-off stays true, and history and the archive need no second way to count. A [proxy](../internal/upgrade/ladder/proxy.go) at the merger's edge fetches later frames, the borrowers' too, and hands the merger ordinary frames.
Each station [makes](../internal/upgrade/ladder/pass.go) the later frames of the second kind once, and its store repairs them like any others. None of these was built but the chosen one; the others failed on paper.

| option | why not |
|---|---|
| Keep the old frame maker and the mergers' graces for one release | Two ways to count in every merger, and the 1,700 lines that the change was to delete. |
| Stations resend the old readings to the new cluster, which drops repeats anyway | Until they have, answers lack readings that were due, and are wrong. After a long stop the readings are `late`. |
| Serve each old second as one frame with all its readings, as if they had been punctual | Simplest for windows, and borrowers come for free. But history and the archive hold some of those readings already, and would have to replace stored rows. |
| Let them arrive in the second in which they were really logged | A stored row may cover that second without them. They would be lost to history. |
| Keep their due seconds, also those after the upgrade | Live frames would wait for the old ones for up to six hours, and for ever if an old epoch stayed in doubt. |
| Put the frames together at the home station | It would have to fetch from its borrowers, which only mergers do. And the frame with all open graces can exceed the largest message: about 66 MB for a group of `depot` (computed). |
| Let the open graces arrive in the second *before* the new epoch | The first plan. That second may be one that 0.9.0 sealed and stored. |

**One pass, without a spool.** The old maker sorted all delayed readings by their own seconds, on disk. Only the readings of missing frames are needed, and only their earlier copies can strike them out.
Reading the arrivals from the newest to the oldest meets each such reading before its earlier copies, so one pass with a table of just those readings is enough. The table holds a million, and further passes take the rest.
The first rule for a full table kept the two seconds next to be read. A later pass starts far above its wanted seconds, so it kept none and never ended. The test with room for one reading found that.

**A borrower's word.** A resend of an old reading is told its second of arrival by the group that logged it. A borrower first went by its own new epoch, though the reading is in its home's frames.
Where the two began in different seconds, `counted_from_ms` was off by as much; no count was wrong. It now goes by the home's epoch. This was found by reading, and then shown by a test.

That mend left a case. A station that indexed the reading before the home's new epoch was in its view stated the old due second, an upper bound. The home itself could do so too, if its view lagged.
Such a second of arrivals is now left out of the index and read again each round, so resends that need it are `unknown` until the home has begun. That includes the borrower's own late readings from before the upgrade.
A mark on the single reading would spare those, but needs a second pass over the index and its spilled files, for a case that lasts while one lender is down just after one upgrade.

**What differs from 0.9.0.** The shed share of a grace that was open is set against all copies that were logged, repeats included, so it can be slightly too low.
Old epochs stay in the view for `late_s` longer, since the proxy knows old seconds by them.
