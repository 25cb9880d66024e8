# Isolation

## The problem

No query may crash a node, cost a reading, cause a gap in an established query, or delay another by over 100 ms. The [first design](counted-cost.md) counted each query's work and memory by hand,
from its shape and the last second's traffic. An independent review then broke that rule in nine ways, on small real clusters:

| attack | what the count missed | before | now |
|---|---|---|---|
| Twelve areas whose parts cross | Crossing edges defeat the index. | Another query was 10 s late. | Its worst answer took 521 ms. |
| The same, with compact frames | The station trusted the same count. | 13 to 40% of the readings were lost. | None was, and 527 ms. |
| A comb over 168 cells | Its indexes were built under the lock. | 2,300 ms | 519 ms |
| 300 combs in one cell | Likewise. | 960 ms | 583 ms |
| A comb with 2 million crossings | It was charged for indexes while it was suspended. | All other queries were suspended. | Refused. |
| 30,000 tiny queries, and then 300 readings | Every window's table grew at once. | Both mergers passed their limit. | The newest are refused or suspended, and the peak is 268 MB of 600. But the worst answer took 941 ms, and we did not find out why. |
| 1,500 exact windows that end together | Whole windows were summed under the lock. | Seconds of delay each minute. | 631 ms, with windows of 30 s. |
| 270 queries with 128 quantiles and an hour's patience | Gateways had no limit. | A gateway died. | Refused when the gateways' share is full. |
| A position with 1.9 million numbers | It was ignored, but stored. | 3.8 MB at a cost of 1. | Refused. |

These are single runs. Without an attack the other query's answers take about 505 ms. So two of them still miss the aim of 100 ms.

Each could have been patched. But the count had to be kept true by hand for every change to the arithmetic, and filters and corridors were about to add more cases.

## Time

| option | for | against |
|---|---|---|
| Mend the count | It is known before the work, and the simulation replays it. | The next case is found by an attacker. Three loops existed to correct it by real time, and two more to restrain those. |
| Limits alone | Nothing to measure. | A limit that lets `tight` through allows a thousand edges in a cell of 400,000 readings. |
| Time each query, and act at the next plan | True whatever the code does. | The first second does all the harm. |
| **Time each query, and stop it when it overruns** | The harm is bounded, and the loops need only say that they are making steps. | A look at the clock for each query. A thread that loses its core makes a query seem slow. |

We built the last. A query that is stopped loses that second, which backfill builds again. So stopping adds no new way to count.

A query goes down a ladder. In a live build it may take twice its recent time, and beyond that it draws on slack that all share: 25 ms, or 80 ms ahead of the seal. If it is stopped there, it is built with the other deferred queries, within 20 ms.
If it is stopped again it is built alone, within 500 ms. If that fails twice it is suspended. It cannot be measured then, so its time is taken to fall by an eighth each second, until it fits and is tried again.

The scheduler goes by the median of three seconds. That removes nearly all the noise of a busy machine, so the capacity is now a fixed half of the cores. Nothing reads the kernel's run queue or the logic's busy time any more.
Backfill has no pacing either: it comes last in one queue, and has a fixed number of goroutines.

The clock is passed in. The whole-cluster simulation gives none, so nothing overruns there. The merger's own simulation gives one that jumps at random, and still replays from its seed.

A station has one thread, so it goes by its CPU time. It stops clipping after 60 ms and 0.5 µs for each reading, and sends that home's exact readings for the next 10 s.

Three things were long under the merger's lock whatever their cost was known to be. Indexes are now built only ahead of the seal, and large ones only in the background. A window's sum moves a few seconds at a time, however far the window jumps.
The results of background builds, and windows that have piled up behind a missing station, are handled 3 ms at a time.

## Memory

| option | |
|---|---|
| Reserve the worst case | Chosen for gateways, where it is exact, and for indexes. For panes it is 33 kB for each exact second, and 66 kB for each window's sum. By arithmetic, `streets` would reserve over 20 GB at a merger that uses 4. |
| Reserve by the last seconds, and check once a second | As before. All queries can grow in the same second. |
| **Reserve by the last seconds, and take any more from what is unreserved before it is allocated** | Chosen for mergers. A query that finds nothing left is emptied at once. |

That made the correction by the live heap unnecessary, and it has gone.

## The figures

No checked answer was wrong in any run. The first machine is an EPYC of 32 cores that ran nothing else. The second is 16 cores of a Xeon whose other 16 were busy.
"Before" is f75193c. It has no history and no means, which the later runs pay for.

| run | machine | before: p99, ms, and the pair's cores | now |
|---|---|---|---|
| `city`, 60 s | first | 605, 0.85 | 576, 0.70 |
| `tight`, 60 s | first | 606, 1.80 | 606, 1.91 |
| `city`, 90 s | second | | 605, 0.77 |
| `tight`, 90 s | second | 665, 1.64 | 635, 1.75 |
| `streets`, 60 s, three runs | first | | 749, 685 and 694; 4.14, 4.03 and 3.82 |
| `streets` with 155,000 queries, 60 s | second | | 1,050, 4.3; all complete, and about 700 after the first four seconds |
| `streets` with 205,000 queries, 60 s | second | | 2,410, 6.7; void, with 0.35% unsaved |

In runs this short the p99 of `city` and `tight` is that of their first second. Their usual seconds take 520 to 545 ms.

`streets` meets its aim of 800 ms, and misses that of 3 cores. Its stretches are now corridors with a direction, so the earlier 855 ms and 2.93 cores are of an easier load.
Half of a merger's time is the streets' own panes, a sixth is windows and answers, and a tenth is garbage collection. No single step is over 11%. These changes took its p99 from 1,080 ms to about 700:

- The loops over queries prefetch their memory, 16 queries at a time. That took a second of `BenchmarkCity -city.streets 100000` from 1.41 to 1.24 core-seconds, in single runs on a busy machine.
- The two mergers of a pair answer from opposite ends, so a gateway has every answer when each is half done. A gateway also uses huge pages. These were not measured apart.
- A merger begins a garbage collection between two seconds' work if one is about to be due. In alternating runs, p99 was 920, 722 and 706 ms without that, and 749, 685 and 694 ms with it.

Larger chunks of neighbouring queries for each goroutine made no difference that we could measure.

## Size

| | before | now |
|---|--:|--:|
| mechanisms that measure and react | 8 | 5 |
| their constants, about | 69 | 46 |
| their lines, about | 1,400 | 1,250 |

The five are the scheduler, the limits on one build, the queue, the refusal of new queries, and a station's packing. Gone are the counted cost, both corrections of capacity, the pacing of backfill and the moving of territories.
The aim was half the mechanisms and under half the constants, and we missed it. The five also cover what was not covered at all: growth within one second, gateways, and a station's memory.

## Wrong guesses

- **That it was enough to check a query's memory just after it had grown.** 30,000 tables were made and dropped within 100 ms, and the garbage killed a merger. A table is now reserved before it is made.
- **That the memory limit was the heap's.** A resource limit also counts 8 MB for each thread's stack, and on 32 cores a merger died with half of its memory free. It now lowers its number of threads to fit.
- **That established queries were safe if they were placed first.** Cheap queries on a quiet road are established too after 15 s. When they grew, the most expensive query was an innocent one. Those that have just doubled now rank lower.
- **That a new query should not begin once the slack is gone.** When traffic started under `streets`, all its queries were new, tens of thousands were deferred, and answers took 4 s. That rule now applies only to large areas, in their first two seconds.
- **That building an index was part of a query's work.** A comb over 168 cells built all its indexes in one second, was suspended for it, lost them, and began again. Indexes now get a quarter of a query's time.
- **That the slowest queries should be deferred whenever the prompt ones take too long.** With 205,000 queries on 16 busy cores that deferred thousands of cheap ones, each of which then cost more, and 7% of the windows were incomplete. Queries under 0.1 ms are now always prompt.
- **That one slack would do for both builds of a second.** When traffic started under `tight`, its 500 queries in one cell used up 25 ms, and that second took 1,120 ms. Ahead of the seal there is now more, and small indexes are built there: 641 ms.
- **That the median would do for choosing how many goroutines build a second.** It lags by two seconds, and the second second of `streets` took 1,340 ms. The build now goes by its own last time.

## An independent review

Somebody who had not written this read it, and attacked real clusters of three stations with one token that had the default limits. Mergers and gateways had 1,000 MB.
Another user's query over the whole city ran meanwhile. In no run was one of its windows incomplete, a gap or out of order. Its counts were compared with the senders' record in the last nine runs, and were exact.
The delays below are from single runs of about a minute, with a whole cluster on four quiet cores. Undisturbed, that query's answers took 502 ms.

The mergers and stations held:

| attack | the other query's slowest answer, ms |
|---|--:|
| 454 queries over the city, each with its own headings or least speed, weighed by distance, at 100,000 readings a second | 513 |
| MultiLineStrings of 1,000 crossing lines in one busy spot, with a direction | 528 |
| Both kinds at once, with compact frames and with panes | 527 and 543 |
| 238 exact queries that skip most seconds, so that hidden queries make their history. New queries still had an answer in 1 s | 512 |
| One-off questions on a tangled corridor 100 km wide, from 30 connections | 658 |

Very wide or long corridors were refused, or cost most of the token's quota. Listing and searching 4,500 queries, subscribing and hanging up, and replacing alert rules as fast as allowed made no answer take 1 s, even on busy cores.

The gateways did not hold. Their memory was reserved for queries, and a request could take any amount:

| attack | before | the limit | now |
|---|---|---|---|
| Twelve bodies of 4 MB at `/v1/ask`, each a list of 1.4 million wrong values | stopped by us at 2,500 MB | A token has one large body decoded at a time. | 640 MB |
| Four requests for history with 2.5 million values, or with 250,000 answers and long ids | 2,240 and 2,470 MB | The reply is written an answer at a time. | 870 and 740 MB |
| History in 10,000 steps that each lack a bin | 1,030 MB | A request has an eighth of the memory. | refused |
| A subscriber that reads nothing, while a query with 7 MB of answers is changed again and again | a heap of 9,500 MB after 25 s | Unread deleted queries have an eighth of the memory. | a heap of 150 MB |
| 100 exports of queries with 256 values | 900 MB; an answer took 2,140 ms | A token has 8, and pays for each row. | 430 MB; 630 ms |
| Imports of one bin each | 20,000 files in 100 s; another user's history timed out, and lacked a bin | A day takes 2,000 files. | that history took 0.3 s |
| Imports of 263,000 bins with 2^32 readings each, weighed by distance | The sum overflowed: an `ok` answer had an error of 3.3 | A bin that would overflow is missing. | `incomplete` |
| History by the hour over 230 years | seconds of CPU for each request | It counts against the token's quarter of a core. | |

Three things are only written down, among [the limits](../docs/guarantees.md#an-expensive-query-hurts-only-itself). Requests are limited for each token and not in all, the store of history has no quota,
and four scrapes of `/v1/metrics` delayed an answer by 300 ms. Those scrapes, the questions and the exports above miss the aim of 100 ms.
