# History and the archive by second of arrival

## The problem

With later graces, a late reading fell due at one of at most six ages, and everything that counts after the event used that:

- A bin had an addition only for the bins in which a grace ended. The recorder kept the missing ones in a 16-bit mask.
- A note of a block was about one grace.
- The tally kept a table of 3,600 bins for each grace.

A reading now counts from its second of arrival, at any age up to `late_s`. That is up to 21,600 ages, and one missing frame lacks readings of all of them.
History must still state an exact cut-off, a bin must appear no later than before, and what 0.9.0 stored must open whole.

## Which rows a bin has

| option | |
|---|---|
| One row two minutes after the bin's end, and one for each further bin | The first proposal. Every bin would appear two minutes later than it did. Rejected without building. |
| Rows for ranges of arrival that double | A step's cut-off must be a boundary for each of its bins that is not final, and is never before the step's end. So every bin's end must be a boundary. Rejected. |
| No empty additions; the row of the bin of arrival lists the additions that go with it | A reader would need rows beyond its period and its day, and an import that replaces that row would destroy the list. Rejected. |
| **The bin at its end, and an addition for each later bin of arrival, empty or not** | Chosen. The schema, the chain and the reader stay. With the default of 120 s that is two rows, as before. |

The price is empty rows when `late_s` is long. `BenchmarkRowsOfADay`: 1,000 queries, bins of 300 s with 40 speeds and 10 more in the first addition. One run on 4 cores of a machine with a load of 40.

| `late_s` | rows of a bin | bytes of a bin | writing, ms a bin | one check, ms | compacting the day, s | reading the day by quarter hours, s |
|--:|--:|--:|--:|--:|--:|--:|
| 0 | 1 | 72 | 10 | 4 | 1.8 | 0.27 |
| 120 | 2 | 92 | 14 | 5 | 2.7 | 0.45 |
| 3,600 | 13 | 124 | 49 | 55 | 9.7 | 1.2 |
| 21,600 | 73 | 217 | 167 | 1,000 | 43 | 6.5 |

The check's figure is for a day that was never compacted. The old ladder of 5 s, 30 s, 2 min and 1 h had three rows, so an hour costs more than it did. Steps of whole hours come from sums, which the rows do not touch.
Bins of 5 s with a `late_s` of six hours would have 4,321 rows each. That works, but nobody should want it.

Compaction could drop an empty addition and let the row before it lead past it. We designed that and left it out. A reader whose files are compacted under it goes on from the last key that it saw,
and would then await a row that is gone: a passing `incomplete`. The upgrade's links (below) would also have to be told from such links. It is worth building if hours of `late_s` become usual.

One `Checklist` now says which rows should exist, for the recorder's check, for its writes and for the mending from the archive. There had been three versions.
A query hands over only the parts that have readings, and the recorder adds the empty rows. Rows go to one file for each hour of their own bins, where each offset had had a file: 4,321 at worst.

## The upgrade

Our first belief was that old rows need nothing, since an old reading arrives in its old due second. That is true of the readings, but not of the links.
An old row names its next addition, perhaps an hour ahead. After the upgrade, readings arrive in each bin before that one. A reader that followed the stored link would skip them, and call the answer complete.

| option | |
|---|---|
| Rewrite the old rows at the upgrade | Answers are wrong until that has happened, and the store may be away. |
| Take any row that turns up before the awaited one | Right if all rows are there, but a missing one goes unnoticed. |
| **Shorten the links as they are read** | Chosen: no link leads past the bin that the cluster had recorded up to when it was upgraded. Compaction stores the shortened links. |

A later cluster that continues this history does not know that second. So the reader also does the second option, which covers files that were not yet compacted at the move.
The checklist does not miss a row that a stored row leads past, or the upgrade would remake an hour of empty additions. Of two copies of a row, the one that leads further therefore wins.

On real processes, 0.9.0 ran with graces of 5 s and an hour and bins of 5 s, and saved 2,440 readings. After the upgrade 2,040 more were sent, many of them for old seconds.
History and the archive then had the exact count in each of 14 bins, at two cut-offs each.

## Notes on a range of ages

A note of what is missing now has a range of ages, so a lost frame is one note and not `late_s` of them. Nothing says which part of the readings is delayed.
So `covered` is the worse of two shares: of the punctual seconds, and of the pairs of second and age. Counting all ages alike would call a step that lacks a borrower's frames 99% covered.

One thing got stricter. A hole in an archive of 0.9.0 now makes the whole `late_s` before it `incomplete`, where it took only the seconds whose graces ended in the hole. Files that say what they lack are read as before.

## Counting rows of any age

A table for each age would take 300 MB for six hours. A caller's bins depend on the second of arrival only in a few spans, so the tally keeps a table by own second for each span.

The encoder sorts a cell's rows by their own second. Two hours of four busy cells, 5.8 million readings, 5 to 60 s late, asked in steps of five minutes. The time is the best of 15, in three alternating runs on a busy machine.

| | bytes a reading | a question, ms |
|---|--:|--:|
| 0.9.0, punctual | 5.30 | 15, 11, 16 |
| now, punctual | 5.34 | 12, 18, 17 |
| 0.9.0, graces of 5, 30 and 120 s | 6.19 | 17, 15, 20 |
| now, in order of arrival | 6.80 | 32, 38, 41 |
| **now, in order of own second** | 6.22 | 18, 20, 18 |

The first version looked up each row's bin by a call, and took 22 to 24 ms for the punctual case. A loop over the tables alone brought that back.

## What the simulation showed

Runs with history had had no late senders, because three seeds failed with them. Both causes were in the checks. A changed query that waits takes over the windows that are still waiting, so its first window may lie
that far before the change, and the old query owes only the windows before that one. The checks now say so, and two runs in three have late senders.
No random seed had caught a planted loss of a deleted query's additions, since mergers mostly write those before they hear of the deletion. A directed run deletes the query while all mergers are down.

## After a long stop

After a stop of 4 h with a `late_s` of six hours, history was still `incomplete` three minutes after the restart. We first suspected the number of rows, which are nearly all empty.
The cause was the pace. A remake took 300 s of arrivals, and the next began only after the next check, which is at least 3 s later. Its queries were also taken a few at a time, as if each row were full.
A remake now takes up to an hour of seconds in which no group has a frame, and counts their rows as empty. With a stop and a `late_s` of an hour, in simulated time, a bin from before the stop is final within 8 s. It had taken 30 to 45.
