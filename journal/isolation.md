# Isolation

## The problem

No query may crash a node, cost a reading, cause a gap in an established query, or delay another by over 100 ms. The [first design](counted-cost.md) counted each query's work and memory by hand,
from its shape and the last second's traffic. An independent review then broke that rule in nine ways, on small real clusters:

| attack | what the count missed | what happened |
|---|---|---|
| Twelve areas whose parts cross | Crossing edges defeat the index. | Another query was 10 s late. |
| The same, with compact frames | The station trusted the same count. | 13 to 40% of the readings were lost. |
| A comb over 168 cells | Its indexes were built under the lock. | Another query took 2,300 ms. |
| 300 combs in one cell | Likewise. | 960 ms |
| A comb with 2 million crossings | It was charged for indexes while it was suspended. | All other queries were suspended. |
| 30,000 tiny queries, and then 300 readings | Every window's table grew at once. | Both mergers passed their limit. |
| 1,500 exact windows that end together | Whole windows were summed under the lock. | Seconds of delay each minute. |
| 270 queries with 128 quantiles and an hour's patience | Gateways had no limit. | A gateway died. |
| A position with 1.9 million numbers | It was ignored, but stored. | 3.8 MB at a cost of 1. |

All nine [now keep the rule](#the-attacks). Four larger attacks that we tried afterwards do not.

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

Fresh memory is also slow: when 24,000 windows wanted tables in one second, another query waited 120 to 280 ms for the kernel to supply the first 2,000. So the queries whose windows grow are answered after the others.

## The attacks

These ran at 4a04d78, once on each of three 8-core virtual machines. A whole cluster of three or six stations, and the attacker, shared those cores. Another user's small query ran meanwhile, and took 501 to 513 ms when undisturbed.
Its counts were compared with the senders' record. In no run was one wrong, a window missing, a reading unsaved or a node dead. An attack that is not refused lasts 10 to 130 s.

The first nine, and the slow link, are also tests of the project: `cmd/gridline/hostile_test.go` and `TestAMergerBehindANarrowLinkOfItsOwnCostsItsPartnerNothing`. The script that timed them is not in the repository.

| attack | what becomes of it | the other query's slowest answer, ms |
|---|---|--:|
| Twelve areas whose parts cross | deferred | 508, 512, 510 |
| The same, with compact frames | | 508, 515, 531 |
| A comb over 168 cells | served | 502, 502, 504 |
| 300 combs in one cell | 185 are accepted | 544, 532, 530 |
| A comb with 2 million crossings | refused | 503, 502, 507 |
| 30,000 tiny queries, and then 300 readings | 24,000 are accepted; a merger's peak is 264 MB of 600 | 533, 528, 545 |
| The same, under a hard limit on memory | | 520, 510, 522 |
| 1,500 exact windows of 60 s that end together | served | 553, 532, 545 |
| 290 queries with 128 quantiles and an hour's patience | about 80 are accepted | 502, 501, 507 |
| A position with 1.9 million numbers | refused | 502, 501, 503 |
| One merger's own link is slow | its partner answers everything | 503, 502, 503 |
| Four scrapes at a time of 200 queries with 256 values | slowed down | 513, 515, 514 |
| 100 exports of those | eight run at a time, slowly, and the rest are refused | 519, 517, 510 |
| Questions about tangled corridors, from 30 connections | about 1,400 are answered | 508, 508, 510 |
| **100,000 cheap queries** | served | **623, 632, 623** |
| **2,000 exact queries across a cell of 100,000 readings a second, 250 more each second** | half are deferred | **668, 633, 629** |
| **Eight requests that each register 170 MB of a gateway's rings** | served | 576, **636**, 516 |

`gridline-lab bench --profile city --stations 100 --queries 1250 --seconds 60 --attack NAME` ran on the same machines. The last two rows are from 114dbad. No checked answer was wrong.

| attack | the others' p99 before it, ms | during it | unsaved, % |
|---|--:|--:|--:|
| `combs` | 539, 539, 525 | 521, 523, 517 | 0 |
| `hours` | 567, 545, 555 | 532, 517, 517 | 0 |
| `questions` | 517, 517, 521 | 528, 528, 532 | 0 |
| `overload` | 677, 602, 718 | 584, 557, 538 | 0, 0, 0.016 |
| **`combs --attack-queries 300`** | 560, 549, 561 | **1,370, 973, 1,130** | **0.05, 0.04, 0.09** |
| The same, with the mergers and the stations each on cores of their own | 518, 587, 521 | **1,110, 1,010, 1,380** | 0 |

The rows in bold miss the rule.

- **Many cheap queries add up.** Each takes a merger and a gateway a microsecond or two. A query in the middle of 100,000 usually took 558 to 579 ms. Earlier runs had single seconds of up to 758.
- **Queries are prompt until they have been measured.** While the 2,000 arrived, one or two seconds were over 600 ms. Afterwards the usual answer took 510.
- **The first answers of new queries touch a gateway's fresh memory.** It is faulted in by a background job, but answers that come within some hundred milliseconds overtake that. An earlier run had 746 ms.
  Registering the 24,000 tiny queries also took the other query to just over 600 ms in two of 16 earlier runs.
  We tried allocating the rings in that job too, so that registering held the lock for less. It was worse, 621 and 821 ms, since an early answer then waited for a whole ring. It was taken back.
- **The root token's requests are not slowed down.** Decoding 300 areas of 10,000 vertices at once, and indexing them in both mergers, filled the machine, and a full machine sheds readings. An earlier run on a noisier machine lost 8%.
  Giving the mergers `--workers 2` did not reliably help: 603, 836 and 1,410 ms, the last with 0.9% unsaved.
  With cores set apart nothing was lost, and nearly all slow answers waited in the gateways, which shared one core with the coordinators.

Two mechanisms were switched off to see whether they pay.

| switched off | load | with it | without | |
|---|---|--:|--:|---|
| Deferring the slowest queries when the prompt ones take too long | the 2,000 exact queries; the other's median, ms | 508, 508, 510 | 560, 566, 578 | Kept. With 6,000 more of `tight`'s queries it showed no gain. |
| Collecting garbage between seconds | `streets` with 100 stations and 41,000 queries; p99, ms | 648, 655, 1,130 | 663, 1,220, 771 | These machines were too noisy to tell. Kept for its earlier gain, below. |

## The highest number of queries

This is `streets` at 4a04d78 on five 8-core virtual machines: one for each merger, one for both gateways, and two for the stations and the senders. Runs last 60 s. All windows were complete, and no checked answer was wrong.

| queries | p99, ms | the pair's cores |
|--:|--:|--:|
| 35,000 | 741, 791, 702 | 2.13, 2.05, 2.11 |
| 55,000 | 868, 743, 753 | 2.74, 2.67, 2.71 |
| 75,000 | 889 | 3.33 |
| 105,000 | 880 to 950 in each 5 s after the first; the run was cut short, and not checked | |

So with 8 cores for each merger, 800 ms holds in three runs of three with 35,000 queries, and in two of three with 55,000. On a quiet machine of 32 cores it held with 105,000 ([the table](../docs/performance.md) has the newest runs), and no higher number was tried there.
On 16 cores of a busy machine, runs with 80,000 and 130,000 were void, with 0.3 and 0.6% unsaved.

## A new query's wait

It is no worse. These are `city` with 200 stations for 120 s, with the same seed for both versions on each machine. One run of the old version did not start.

| the first answer of a query that refreshes every second, ms | f75193c | 114dbad |
|---|--:|--:|
| p50 | 518, 517 | 518, 519, 480 |
| p99 | 1,010, 1,010 | 1,020, 1,010, 1,010 |

## The figures when it was built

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
Half of a merger's time is the streets' own panes, a sixth is windows and answers, and a tenth is garbage collection. No single step is over 11%.
A second round of changes tested headings in the vector code that clips, copied readings in order of heading, and prefetched more. A second of `BenchmarkCity -city.streets 100000` now takes 1.30 to 1.36 core-seconds on the 8-core machines above,
without the sockets, and its profile is as flat. [Sharing the work within a pair](sharing-a-pair.md) would save more, at a price in latency that we declined.

These changes took its p99 from 1,080 ms to about 700:

- The loops over queries prefetch their memory, 16 queries at a time. That took a second of `BenchmarkCity -city.streets 100000` from 1.41 to 1.24 core-seconds, in single runs on a busy machine.
- The two mergers of a pair answer from opposite ends, so a gateway has every answer when each is half done. A gateway also uses huge pages. These were not measured apart.
- A merger begins a garbage collection between two seconds' work if one is about to be due. In alternating runs, p99 was 920, 722 and 706 ms without that, and 749, 685 and 694 ms with it.

Larger chunks of neighbouring queries for each goroutine made no difference that we could measure.

## Size

Lines are those of the whole files. Constants are the named ones, and numbers in the code other than 0 and 1. Each cell has f75193c, and then 4a04d78.

| | mechanisms that measure and react | constants | lines |
|---|--:|--:|--:|
| a merger's waits, scheduling and backfill, and refusing queries | 8, 7 | 91, 77 | 2,078, 2,026 |
| [delivery](send-windows.md#size) | 11, 9 | 137, 72 | 2,454, 2,224 |
| transferring slots | 2, 1 | 54, 52 | 1,106, 1,095 |
| all | **21, 17** | **282, 201** | **5,638, 5,345** |

The aim was half the mechanisms and under half the constants, and we missed it. Of the first row, four are gone: both corrections of capacity, the pacing of backfill and the moving of territories.
Four remain: a build's wait for frames, suspending, deferring, and refusing new queries. Three are new: a query that overruns is stopped, a station gives up clipping, and garbage is collected between seconds.

## Wrong guesses

- **That it was enough to check a query's memory just after it had grown.** 30,000 tables were made and dropped within 100 ms, and the garbage killed a merger. A table is now reserved before it is made.
- **That the memory limit was the heap's.** A resource limit also counts 8 MB for each thread's stack, and on 32 cores a merger died with half of its memory free. It now lowers its number of threads to fit.
- **That established queries were safe if they were placed first.** Cheap queries on a quiet road are established too after 15 s. When they grew, the most expensive query was an innocent one. Those that have just doubled now rank lower.
- **That a new query should not begin once the slack is gone.** When traffic started under `streets`, all its queries were new, tens of thousands were deferred, and answers took 4 s. That rule now applies only to large areas, in their first two seconds.
- **That building an index was part of a query's work.** A comb over 168 cells built all its indexes in one second, was suspended for it, lost them, and began again. Indexes now get a quarter of a query's time.
- **That the slowest queries should be deferred whenever the prompt ones take too long.** With 205,000 queries on 16 busy cores that deferred thousands of cheap ones, each of which then cost more, and 7% of the windows were incomplete. Queries under 0.1 ms are now always prompt.
- **That 24,000 growing queries delayed the others by their arithmetic.** They were built on only two goroutines, since there were few readings. Mending that saved 15 ms ahead of the seal, and the delay stayed. It was the fresh memory.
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

Since then all tokens' requests share one limit, and the store of history has a quota. Scrapes, questions and exports cost the other query 130 to 300 ms in these runs on four cores, and under 20 ms [in the later ones](#the-attacks) on eight.
Those had a new script, so the difference may not all be the code's.
