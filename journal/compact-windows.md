# Compact windows, and queries that share an area

**Problem.** With `streets`, 105,000 queries, 2.4 GB of a merger's 3.8 GB heap were windows' tables: each query had room for every speed up to 50 m/s in 32 bits, however few
its readings. Every second of every window was an object of its own, and the garbage collector took a sixth of the merger's CPU. An exact pane took up to 4 bytes for each
speed that occurred, and equal queries did all their work twice.

## What was changed

| | before | now |
|---|---|---|
| A window's sum | A table of 32-bit weights, 23 KB | A sorted list up to 256 readings, then a table of 16, 32 or 64 bits as the count needs. 0.7 GB in all for `streets`. |
| A dense pane | 2 or 4 bytes for each speed that occurs | 1 to 16 bits for every speed, whichever is smallest, with the exceptions listed |
| Older seconds | One object and a 16-byte header for each | Bundles of 16 seconds. An hour of one reading a second takes under 24 bytes a second. |
| A large tile, for bounds under 0.0005 | Every reading is read by every query | A histogram is made once, and added |
| The same area and filter | Nothing shared | The strictest query's pane is built, and rounded further for the others. Equal panes are kept once. |

One second's panes, on one core of a busy shared Xeon (`go test ./internal/quantile/pane -run - -bench City/panes -cpu 1`, with `-exact -queries 1500` or `-tight`):

| | ms before | ms now | bytes a pane before | now |
|---|---|---|---|---|
| `city` | 157 | 158 | 220 | 207 |
| 1,500 exact queries with `city`'s areas | 236 | 129 | 7,151 | 2,693 |
| `tight` (with the [index of edges](many-edges.md)) | 9,718 | 577 | 5,230 | 1,472 |

Panes are shared by their contents, not by who built them. So queries that were created at different times, or whose seconds were merged with late data, still keep one copy.
Each query has its own sum, because windows differ. The scheduler counts each such query's work as if it were alone, which is safe, and too much.

## What is still large

1,500 exact hour-long queries on one area keep an hour of panes once, and 58 KB of lists each. With 1,500 *different* areas of `city` they need 1,500 × 3,600 × 2,693 bytes, which is 14.5 GB
in place of 39 GB. No encoding makes that small: to slide, an exact window must know the speeds of the second that leaves it. A merger refuses what it has no room for.

The alternative is to keep no old panes, and read each leaving second from the stations again. We did not build it. Queries with different windows would each need a different second,
so every query would have each of its stations read a frame from disk every second. And a window whose readings have all been counted would become incomplete when a station that it needed
an hour ago is down.

## Whole clusters

One run each, with new seeds, on an idle machine with 32 cores (AMD EPYC). Every window was complete, no reading was unsaved, and none of over 2,300 checked answers in each run was wrong.
"Now" is `eaac3af`, which does not yet have the finer raster, the scheduling of queries, or frames relayed within a pair. Cores and memory are for both mergers together.

| profile | seconds | p50, ms | p99, ms | the first second's p99 | the other seconds' | cores | GB |
|---|---|---|---|---|---|---|---|
| `streets`, before (`09a7089`) | 40 | 691 | 1,170 | 1,250 | 721 to 1,060 | 2.96 | 10.6 |
| `streets`, now | 40 | 627 | 849 | 943 | 655 to 775 | 2.76 | 6.0 |
| `streets` with 205,000 queries, now | 30 | 770 | 1,530 | 1,670 | 838 to 1,400 | 5.60 | 9.3 |
| `tight`, now | 40 | 527 | 632 | 635 | 523 to 560 | 1.60 | 3.4 |
| `city`, now | 40 | 523 | 592 | 596 | 522 to 535 | 0.58 | 2.2 |

In so short a run the 99th percentile is that of the first second, in which traffic goes from nothing to its full rate. Memory is still growing at the end, since the longest windows are 900 s.

Two things outside the merger were changed as well. The benchmark scored all subscriptions under one lock, and a subscription that waited for it read its next answers late; "before" was measured
with the corrected benchmark too. And the Go client read `empty` answers with the general JSON parser, which matters when most streets are quiet.

**On a machine that is far too busy** (a load average of 60 to 200), `streets` was slow but complete before the scheduler came. With it, `streets` at first collapsed into gaps,
and `tight` had 5 to 10% of its windows in gaps. [Isolation](counted-cost.md#when-to-cut-capacity) has the causes.
