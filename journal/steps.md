# Steps: a million queries in a merger

**Problem.** A merger's cost was queries times seconds. 100,000 of `country`'s roads took it 1.5 cores and 2.8 GB, though they are answered about once a minute. A million did not fit.
Each query had a pane built, added, planned and checked in every second, a table of all speeds for its sum, and some fourteen loops visited it.

Unless it says otherwise, a figure is from `go test ./internal/merger -run - -bench City/steady`, which is one merger without sockets. Those marked *busy* are from four cores of a machine that many others were loading.

## The roofline

A million roads of 100 to 500 m lie on the 5,600 km of lanes of the benchmark's city, so each reading is in about 50 of them, and a road gets 85 readings a second.

| a second of `country` | work | at best |
|---|---|---|
| Clipping: 4.8 cells a road, 17 edges in each, a third of a cell's readings by heading | 85 M tests of 32 points against an edge, about 1 ns each | 0.09 cores |
| Counting | 70 M moving readings, 0.7 ns each | 0.05 |
| Rounding, summing and answering | 17,000 steps, about 5 µs each | 0.09 |
| The 20,000 that refresh every second | 2.5 µs each, mostly 70 cache lines of table | 0.05 |
| Memory | 1 kB of area, 1 kB of clips, and 12 panes of 150 bytes | 4 kB a road |

## The design

- **A step** is the longest of 60, 30, 20, 15, 10 and 5 s that divides a query's window, refresh and bin. No boundary falls inside it, so one pane serves. In a later grace the delays cut it into up to a few parts.
- **A span** takes the place of the pending second. It has a coverage for each of its seconds, so slots are still counted once and `covered` is as exact as before. A second is the span of length one: there is one data path.
  A growing span knows no queries. It is handed the roster when it ends, so a newcomer joins for nothing, and is backfilled only up to the span's start.
- **The minute.** A busy step ends a span 4 s early, and with very many queries another 12 s early. The first gets a quarter of the workers, and the others half. The last 4 s are built after the one-second queries have been answered.
  The second merger starts from the other end of the city. The step's pane is condensed after its answer, and garbage is collected 16 s before, and then put off.
- **Parts of a step spend a third of the bound,** and the step's pane the rest. With all of it spent on each part, their sum could not be rounded, and would have as many entries as all of them.
- **No sum is kept** for up to 120 steps. Twelve panes are added in about 2 µs, and a table takes 14 kB.
- **A listed pane** is the speeds as the clip left them, after three bytes. A window of only such panes is a sorted list, by distance too.
- **By distance,** the vector code that rounds a pane multiplies by the speed itself, and corrects its division in integers. It used to be limited to a weight of 2 million, which is 1,400 readings.
- **No call visits all queries.** The budget keeps a ledger, and reviews small queries in turn. Deadlines are kept in blocks, apart from the queries. Bins are taken in turn. Queries are admitted 1,024 at a time, and backfilled as crowds.
- **One private account** has a query's scheduling. Its six flags became a class and an origin, and only package `budget` changes them. An independent review also proposed dropping the rank that is inherited across a restart. We kept it, since four tests hold that promise.

Large areas have no steps, because a second class of them would build all the tiles again. Nor have queries that span territories: the two mergers of a pair end their spans at different seconds, so their panes would not be interchangeable.
A query whose span overruns is built every second until it is measured to be cheap, which keeps the rules for expensive queries as they were.

## What each part gains by itself

100,000 roads and 2,000 that refresh every second, over one minute after 62 s. One run each, busy, so differences under a fifth mean nothing. Each row lacks only the one thing. With no roads a merger takes 0.03 cores and 264 MB, or at the quiet rate 0.02 and 200.

| | cores | live MB | quiet: cores | live MB |
|---|---|---|---|---|
| before (`70d65cd7`; the first pair after 5 s) | 1.50 | 2,793 | 0.86 | 2,132 |
| now | 0.26 | 1,168 | 0.38 | 1,172 |
| without steps | 0.64 | 3,145 | | |
| without listed panes | 0.25 | 1,186 | 0.52 | 1,901 |
| without vector rounding by distance | 0.25 | 1,166 | | |
| with a running sum for every query | 0.23 | 2,096 | | |
| with the budget and the bins visiting all queries in each second | 0.30 | 1,133 | 0.46 | 1,171 |

*Quiet* is 2 readings a second on each road, windows of a minute, and an answer every second. That is 3.6 µs and 9.5 kB a street, against a roofline of 2 µs and 5.6 kB. With an answer a minute it is 0.3 µs and 5.9 kB.
The vector rounding shows no gain here, since steps leave so few panes to round.

| roads | refresh, s | cores | live MB |
|---|---|---|---|
| 100,000 | 5 | 0.37 | 1,935 |
| 100,000 | 10 | 0.29 | 1,429 |
| 100,000 | 30 | 0.21 | 1,107 |
| 100,000 | 60 | 0.18 | 1,061 |
| 100,000 | 300 | 0.17 | 1,041 |
| 300,000 | as in `country` | 0.43 | 2,372 |
| 1,000,000, before covers lost their copy of the edges and states that of the row (1.1 GB), and with 500 MB more of cache | as in `country` | 1.72 | 8,590 |

**`streets` gained little.** Its 100,000 queries have 85 readings and an answer in every second, and alone still take 0.85 cores (busy). That is about 8 µs each, of which no function has a tenth.
It would need a path of its own, with each second's panes in one array and no state for each query but its table.

## Whole clusters

`gridline-lab bench --profile country` on a machine of 32 cores without AVX-512, one run each. No answer was wrong. Windows were not yet full.

| | seconds | roads: p50, slowest, ms | one-second queries: p99, ms | cores | of those, mergers | GB |
|---|---|---|---|---|---|---|
| One early span. The host was disturbed, three nodes were killed, and 28% of the roads' windows were incomplete. Void. | 130 | 5,980, never | 1,120 | 11.9 | 5.8 | 36.5 |
| The same, with the million registered during the run, in 62 s | 80 | 4,260, 6,570 | 732 | | | |
| Two stages, three quarters of the workers for the last, and deadlines in blocks | 70 | 2,460, 2,640 | 809 | 8.4 | 4.75 | 34.2 |

In the last of those, the one-second queries' p99 was 541 to 635 ms in every five seconds but one, where it was 870. A merger spent 21% of its time clipping, and 18% marking for the garbage collector.

Three changes followed that run, and [were not enough](the-minute.md): collection is put off during the minute, its last span gets half of the workers, and it waits 150 ms for a late frame in place of 60.
Each rests on a guess at why the minute took 2 s in place of the 0.6 that its work should.

**Memory is level.** With 10,000 roads, 100,000 readings a second and 20 MB of cache, one merger's heap was 411 MB after 15 simulated minutes, 419 after 60 and 418 after 90. The queries took 68 MB of that by their own accounts.

## A restart

A merger that starts asks its partner for the complete steps of 1,024 queries at a time, and backfills only what is left: the current step, the start of the last minute's windows, and whatever else the partner lacks.
Both must agree on the layout, the masks and the graces. 100,000 streets with 15-minute windows and an answer every second are 80 million panes. Adding them one by one took 33 core-seconds, and in bulk 15 (busy, from 10,000).
With real processes that all shared four busy cores, and only half a minute of past, such a merger was ready after 11 s. When most queries wait for their past, backfill gets all the workers, and not a quarter.

Later, with full windows: 100,000 streets of 15 minutes that refresh every second, 100,000 readings a second, and real processes on 24 cores that others were also loading.

| seconds | until it was ready | until it had answered the last minute again | its CPU |
|---|---|---|---|
| from its partner | 8.1, 8.2, 9.4 | 11.2, 10.7, 11.4 | 75, 67, 74 |
| and with few collections while it copies, under more load | 9.6, 7.8, 8.6 | 11.1, 10.3, 11.6 | 34, 61, 61 |
| both mergers at once, under much more load | 91 | 105 | 546 and 514 |

Copying is over after 4.5 s. The rest is the last minute. Why one restart took only 34 CPU seconds is not known; its partner had itself started four minutes before, from the stations.
With both lost, each used five cores on average, and it is not known whether it would have used more had they been idle.

## Wrong guesses

- *The merger on a sparse map leaks.* It was the cache of frames filling: a frame has 16 bytes for each cell, even an empty one. With 20,000 cells and 1,000 readings a second the heap went from 111 to 591 MB in 20 minutes, and the cache was 419 of that.
- *`streets` is slow because its queries lie scattered in memory.* With all of them allocated in the order in which they are visited, it took 0.75 cores in place of 0.88 (busy). The rest is flat: no function has a tenth.
- *Prefetching the table's lines for the next query's pane hides their misses.* Adding took 0.52 s in place of 1.73, and the prefetches 0.61. That is 2% of the whole, and was dropped.
- *A restarted merger can skip the windows that its partner has answered.* An independent check restarted both mergers and both gateways in turn, and got gaps for the last minute, which the guarantees say is computed again. It no longer skips them, though that minute is now most of a restart's work. Copying the partner's answers would save it.
- *Five seconds are enough to prepare the minute.* On 32 cores without AVX-512, a million roads were answered after 4.3 to 6 s at the median. We took it that four goroutines were still building the 23 s before the last five, and made the stages above.
  The one-second queries were slow 4 s after each minute, which is when every query was looked at for its deadline. Blocks now hold the times themselves.
- *Looking at a query that is behind costs nothing.* After a restart all of them are, and searching them every 20 ms kept a merger from being ready for over 30 s.
- *A smaller state cannot break a test of memory.* It showed that a restarted merger counted the windows that it was behind with as a lasting need, concluded that its queries had never all fitted, and left six of 40 suspended. It now goes by one window.
