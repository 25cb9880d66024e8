# A query on a network

## The problem

A million corridors are a million queries at every node, and each counts the readings of the roads beside it too. With [matching](road-matching.md), one query can answer for every segment.
It must keep every promise of a standing query, and not delay the small ones beside it. The aim was a million segments and 2 million readings a second, for a window of five minutes, with 0.6 cores and 1.5 GB, and every row at a subscriber 1.5 s after the minute.

## The choices

Only the chosen side of each was built. The others were rejected by reasoning, and have no figures.

| question | chosen | rejected |
|---|---|---|
| Where do readings come from? | Blocks from the merger's `source`, as for a question about the past. It already takes each slot once and fetches what is missing. So live seconds, refills, remade bins and backfills have one path. | A hook where the engine counts a second. That saves a copy (0.02 cores), and needs its own coverage, fetches and late shares. |
| Who has a segment on a border? | The territory of its first cell, which also reads the neighbour's shards within reach. | Sending panes between territories. That saves frames, and makes each table wait for another pair. |
| How does a table travel? | In pieces of 4,096 segments, each acknowledged, with 512 kB under way. Other answers wait behind no more than that. | With the ordinary answers, where 42 MB would stand before them. |
| Which map has a window? | The one in force at its start, so the new one only has to count from then on. | The one at its end, which needs a refill from the stations for each edit. |
| When does the work run? | In background jobs of about 10 ms, on half of the cores, and none is started while a second is being built. A due table gets all cores but one. | In the build of each second. |

Nothing is allocated for one segment. Readings are staged at 4 bytes, and rounded into blocks with a record for each segment ([the proof](../docs/error.md#the-segments-of-a-network)). Eight seconds before a cut-off the window is summed, so that only one block and the last runs are left for the minute.

## The merger alone

`go test ./internal/merger -run - -bench Nation -benchtime 5x` has 2 million punctual readings a second, of which a tenth are on a thousandth of the streets. The query is by distance, with ε 0.01 and history, beside 200 that refresh every second.
It had four cores of a virtual EPYC with a load of about 40 on 32, and no sockets. Memory is the most live heap, sampled every 10 s, without the cache of frames (100 MB) and the tables kept for gateways (240 MB).

| | cores | MB | seal to last piece, s | small queries, p50 and p99, ms |
|---|--:|--:|--:|--:|
| without the network's query | 0.03 | 217 | | 16, 23 |
| with it | 0.46 | 1,305 | 0.8 to 1.1 | 16, 29 |

The peak is while a bin of history is written; between those it is 1,070 MB. Other runs of the same two gave a p99 of 29 without, and 26 to 36 with. The prototype had 0.55 cores and 1.1 GB, without cohorts, thresholds or history.

| part | ns a reading | what limits it |
|---|--:|---|
| rounding and summing ahead | 90 | A reading is sorted once, and its entry decoded and encoded three times. Varints and a sparse histogram make a branch for each entry. |
| matching | 40 | [36 ns of arithmetic](road-matching.md) |
| staging | 20 | two passes over 4 bytes |
| rows | 18 | 2.2 µs a row, of which a sixth is the sampling interval |
| copying into blocks, and the main loop | 16 | |
| history | 7 | |

**The roofline.** A reading moves about 100 bytes in all, which is 10 ns at 10 GB/s, so instructions are the limit. Matching needs 36 ns. We estimate 10 ns for staging and sorting, 2 ns for each of six passes over an entry, and 5 ns for rows.
That is 63 ns or 0.13 cores, and we are 3.5 times from it, mostly in rounding. Records with columns of fixed width would be the next thing to try.

| tried, each by itself | memory | CPU | |
|---|---|---|---|
| Letting go of a bin's readings once its file is made | 1,670 to about 990 MB | the same | Kept. A queue of writes still pointed at the last bin, and so at five minutes of replaced blocks. |
| Rounding a filling step's blocks again once it has 2, and not 16 | 1,068 to 986 MB | a quarter more in rounding, or 0.04 cores | Not kept, since cores are nearer to their aim. |
| Spending ¾ of the bound on a step, and not ½ | 4% less | the same | Not kept. It was measured at a quarter of the size, before the first row's fix. |
| No cohorts | a third less | the same | Measured likewise, only to know their price. |

We first blamed the cohorts and the loose blocks for missing the aim in memory, and tuned those. It was the leak.

## On real processes

`GRIDLINE_LONG=1 go test ./cmd/gridline -run Nation -v -nation.segments 1000000 -nation.rate 500000 -nation.refresh 60 -nation.tables 3` runs three stations, a merger, a gateway, the sender and the subscriber, all on those four cores.
With a quarter of the readings, and a grace of 0.5 s, a table's first row came 1.2 to 1.7 s after the minute, and its last 2.4 to 3.7 s after it (three tables for the first row, six for the last). **So the aim of 1.5 s is missed here,** and has not been tried on separate machines.
A gateway sends no row until it has the whole table, so the merger's time and the stream's add up. A small query's answers came after 512 ms at the median and 530 ms at p99. Putting the map took 8 to 9 s.

That run found a wrong answer which no smaller test had. A row's error was rounded up to ε itself, and the band of a share was then wider than 2ε by one rounding, in 3 of 2,955 rows. The error now stops 2⁻⁴⁷ short of ε.

## Late readings and two queries

The first run of [`nation`](nation.md) at full size gave the network 36% of a merger, most of it rounding. The benchmark above had hidden that, since its readings were punctual.
It now takes `-city.late feeds -nation.both -nation.age 17`. All figures here are from a busy machine, with a tenth of the segments and readings, and include 0.04 cores that do not grow with those.

| | cores | MB |
|---|--:|--:|
| before | 0.49 | 988 |
| with the first three changes below, which were only timed together | 0.12 | 531 |

| change | why | by itself |
|---|---|---|
| A reading is staged once, under its step, its first cut-off and its bin of arrival. | It was staged and rounded once for windows and again as an addition. Lots are joined as soon as no window or bin tells them apart. | |
| A step is rounded a minute after its end, or when runs have 256 bytes a segment. Small runs are joined by copying. | Each sixteenth lot of a step that was over had the whole step rounded again, and late readings bring 40 lots a second. Rounding every 16 readings of a segment saved nearly no memory. | |
| A table of filings by step, in place of a map by second. | The map took 3% of a merger. | |
| Loops that take an entry of one byte without a call. | | With the next row, `BenchmarkRounding`'s window went from 9.8 to 7.4 µs a segment. By the profile this row is 15%. |
| Cohorts in words of eight bytes ([patch](../experiments/segments-small-cohorts.patch)) | | The other 10%, for 12% more memory. Not kept. |

At full size, on real processes, the network's jobs then took 0.34 cores of a merger, against 0.73. Neither run had filled the windows, and both fell behind.

The punctual benchmark at full size now takes 0.35 cores and 1,284 MB, against 0.46 and 1,305 above.

**The roofline, again.** Matching needs 36 ns for a reading. Each query stages it in about 5 ns and sorts it in 10. A window decodes an entry in about 1.5 ns, and there are 0.6 entries a reading in each of 20 steps.
With rows and history that is about 100 ns, or 0.2 cores. With full windows we estimate 0.6 from the benchmark's profile, half of it in summing windows.
Two things would close half of that gap, and were not built: sharing the lots of queries with the same filter (about 0.15 cores and 1.5 GB), and keeping sums of five steps (0.05 cores).

**A starved merger** did more than a healthy one. These were mended, and not timed apart:

- A missing or shedding shard was noted for each of its 2,000 cells, in each second, age and lot. It is now one note until a table is made. `City.CellsOf` went through all cells each time, and is now remembered.
- A window that came due during its sum threw that away and began again. It now waits for the sum, which gets all cores.
- Jobs are started by the main loop. When other queries held that for most of a second, the network got 0.35 cores while others were free, and a table became a gap. A job is now longer by as much as the last one waited for the loop.

## From the seal to the subscriber

Each merger of a pair still makes every row, so that neither needs the other. But they begin at opposite ends, and a gateway has the table when they meet. That needed no message.
The gateway writes a batch while it makes the next ones, and the Go client decompresses the next batch while it reads one.

These are three alternating runs on a quiet machine of 32 cores, of `bench --profile nation --seconds 60 --refresh 20s --rate 1500000 --queries 5000`. The later program also has others' work on stations and small queries.

| | first row, ms | last row, ms | rows' p99 | mergers' cores |
|---|---|---|---|---|
| e78f0316 | 876 to 1,163 | 1,735 to 4,218 | 4,090, 2,340, 2,410 | 4.34, 3.35, 4.03 |
| with the changes so far | 799 to 919 | 1,684 to 1,922 | 1,900, 1,770, 1,820 | 1.83, 1.68, 1.43 |

**Wrong guess:** that the gateway must send pieces before their table is whole. The table is whole 0.25 s after the small queries are answered, so that could gain 0.15 s, and would complicate every reader. The stream takes 0.9 s.

A table costs about 1.7 s of CPU at each merger, 2 s at the gateway and 1.5 s in the client, so it comes much later where those share busy cores. The client's rows were probably the slowest stage, and are now made on four goroutines. That has not been timed on a quiet machine.
The segments' boxes take a sixth of the gateway's time to compress, and never change, so they could be kept compressed.

## How it is checked

The checker tries every street for every reading. It checks each row in the merger's tests, in the simulation under random faults with late senders and a change of map, and on real processes that are killed.
Of 16 planted bugs, two were at first not found: a window that counts a second past its cut-off, and a lost piece that is not sent again. Each now has a test.

## What is left

- A table that lacks a station waits for its patience as a whole.
- A restarted merger fills from the stations, not from the other of its pair, and needs the store for the map.
- Matching is not charged to any query's budget. An old version matches every reading for `late_s` and a bin more.
- Raising `late_s` makes both mergers fill their windows again at once.
