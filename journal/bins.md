# Months of history

Two ordinary tasks could not be done: a quarter-hourly 85th percentile before and after a change, and bus speeds on weekday mornings. Answers were kept for
five minutes and readings for an hour, and exported percentiles cannot be added up. Sketches can, with the same bound, so history is a sketch for each query and bin.

## How a bin is made

| option | |
|---|---|
| A second, hidden query whose window is the bin | It needs no new code for backfill or territories. But it doubles the queries on the path that answers wait for, and holds 300 panes for each. |
| Sums for each cell, with queries answered from them later | Areas are exact, so border cells would need every reading. |
| **The query adds up its own panes** | Chosen. They exist already. Every 32 s, after the answers have left, it merges the new ones into one. |

The first two were rejected by argument, and not measured. The first is still there, as the exception. A bin that was missed is *remade* by a hidden one-off query, which is budgeted, backfilled and exchanged between territories
like `POST /v1/ask`, but waits for stations until their retention ends. A query whose refresh is longer than its window has no panes for the seconds between, so it always gets one, ahead of time.

## What was missed

The first plan had each query keep a list of the bins that it had missed, and each writer a list of those that had failed. A restart loses both, so the store had to be read at the start anyway.
Now that is the only rule: after each bin, compare the store with what it should hold. It reads three small columns, from one bin before the oldest that was missing last time. If that bin is gone, the store has
lost files, and the whole retention is checked. Restarts, outages, changed queries, a full queue and an emptied folder all need no code of their own.

Both mergers of a pair have every bin. We first meant them to write the same name, so that one overwrites the other. But they may have different sets of complete queries, and then the overwrite loses rows.
So files never change, and readers take each bin once. The second merger waits three seconds and writes only what is absent, which keeps copies rare for those who read the files directly.

Names by content alone are not safe once rows can be removed. One node rewrites X as Y without a query, and removes X. Another merges X and Y, gets X again, and removes Y. Both are gone.
A name therefore also hashes the names of the files that it replaces.

## An eighth of the bound

We expected a bin to be as small as a pane. It is not: panes spend all of the bound, their slacks add, and nothing is left to round the sum. The sum of 300 panes has an entry for nearly every speed.
So a query with history builds its panes for a little less than its bound.

| share of the bound for panes | entries in a bin of `city` | `city`, MB a day | `streets`, MB a day |
|---|---|---|---|
| all | 2,049 | 3,268 | 7,999 |
| **⅞** | 332 | 427 | 4,542 |
| ¾ | 191 | 317 | |

That is `go test ./cmd/gridline -run - -bench HistorySize`. The first eighth does nearly all the good, and makes panes a seventh larger. The mergers of `city` took 0.72 cores with history and 0.69 without,
which includes this. Small streets gain little: their panes are exact anyway, so their bins already had the whole bound.

## Files

| option | |
|---|---|
| A file for each query and day | The simplest to read and to remove. But 105,000 queries make 42 million files in 400 days, and each five minutes must still be written as one. |
| Sums by hour and by day, beside the bins | They only help steps of a day or more, since an hour's sum has as many entries as several bins. Reading was fast enough without, for one query. [They came later.](history-sums.md) |
| The sketch's own encoding, in a binary column | DuckDB and pandas could not add bins up. |
| **One kind of file, sorted by query and time, merged by the hour and then by the day** | Chosen. A name says which queries and seconds are inside, and one merge serves reading, compaction, imports and removal. |

## Changing a query

Everything that counts or delivers relies on a query never changing. So a change is a new query, with a new generation, that remembers the first one, under which the bins are kept.
The bin in which it happens is remade. The price is that windows which were not answered yet end with the old generation.
