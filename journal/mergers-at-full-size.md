# The mergers on a late feed, at full size

**Problem.** With readings [counted on arrival](counting-on-arrival.md), `depot` had a p50 of 625 ms and a p99 of 953, and its mergers took 5.3 cores. The package's benchmark answered 27 ms after the last frame, and we did not know why the program did not.

**Result.** On a quiet machine the p99 is 583 to 589 ms and the mergers take 3.0 cores, in three runs of 95 s. The aims of 550 ms and one core are both missed.
Unless a figure says "quiet", it is from one run on 18 busy cores. Those runs are fit for shares and CPU times, and not for latencies.

## Where the time went

A build that logged each phase of the main loop, with its wall and CPU time, showed it in the first second that we looked at ([the script](../experiments/on-arrival/stamps.py)).

| ms after the second's end | what the loop did |
|---|---|
| 32 to 382 | It copied cached frames for a new query, in calls of 60 to 80 ms. The speculative frames had been waiting since 250. |
| 398 to 574 | The early build, which so ran past the seal. Its panes and its open counts took turns, and each left most workers idle. |
| 597 to 648 | The confirmations, and the readings that they add. One goroutine compared all twelve frames with their guesses, since workers were counted by frames and a hub's is huge. |
| 700 to 1000 | One new query caught up, a second at a time. Each step visited all 3,300 open queries, which took 2 ms. |

So the counting was ahead of the seal as designed, and **work for new queries** pushed it back. The benchmark's `steady` starts no queries, and its frames are 400 small ones.
We had suspected wrong guesses, which the log never showed.

**Why the stations served so many fetches.** Two queries start each second, and most have a window of a minute or more. The cache holds 44 s of a late feed, so each merger fetches the rest. Two thirds of that are delayed readings, which travel exact.
A station decompressed a hub's whole frame for a few cells, which it no longer does. About a third of the bytes are of no use, since an open query has its young readings from the store. A fetch of only the punctual section was not built: its reply would be offered to every other span of that second.

## Each change

| change | measured | before | after |
|---|---|--:|--:|
| A backfill's shares alias the cached frame | longest search on the loop, ms | 80 | 3 to 10 |
| | garbage from opening frames, MB/s | 99 | 40 |
| Only the queries that have just moved are visited again | loop's time for one query's catching up, ms | 100 to 175 | its own steps |
| Workers by shares, not frames, for the comparison at the seal | ms | 9 to 16 | 3 to 5 |
| Open counts run beside the build of panes; batches load and crowded tiles merge on several goroutines (not measured apart) | early build in a calm second, with the next changes too, ms | 170 to 200 | 65 to 90 |
| Ten seconds of the store are joined in a block; a pile is loaded once for all who read it; its memory is prefetched (not measured apart) | loading piles in `BenchmarkCity`, cores | 0.32 | 0.14 |
| | queries of unusual lengths, likewise | 0.18 | 0.09 |
| Tallies from 2,000 readings, not 600 | tiles' part of counting, likewise | 0.23 | 0.20 |
| Stopped readings are left out of tiles, and four are counted at a time | a kernel, ns a reading | 0.92 | 0.30 |
| | tiles' part, of a merger | 14% in the benchmark | 7% in the program |
| A window's newest open second is counted only if no later one has readings | of a merger | 4.7% | under 1.4% |
| Old readings reach the bins once a minute, from piles | of a merger | 6% in the benchmark | under 1.4% in the program |

The store's cost was cache misses and not arithmetic. One second's readings lay in up to 120 slices of each patch, 35 at a time, and each class of windows read them again.

Binning the old readings less often made the store keep them six times as long, as 720,000 shares of 160 bytes with five pointers each. They are now columns.

For small queries on a late feed, the search for [one stop](thin-evidence.md) keeps each filed second's totals, shed readings are indexed by cell, listings are joined before they are merged, and bins are added up before the seal.
The first two were 25% and 12% of a merger in `nation`. We did not measure these apart.

## The last readings

About 3% of a late feed's punctual readings come after the speculative frame. They are few, but every query must walk its border again, and join two panes. That took 40 ms after the last confirmation, which came at 516.
A writer already closes such a second 25 ms before its seal. It now sends the difference then, as a hint, and the confirmation repeats it. A merger builds the hints once it has all of them, and uses that only if the confirmations' bytes are the same.
So a hint that is lost or wrong costs time and nothing else.

In one run of 40 s on busy cores, the hints' build began at 485 ms and took 25 to 30. The work after the last confirmation fell from 40 ms to between 7 and 14, and a calm second's median from 555 to 536.
The confirmations themselves came about 7 ms later, on the same cores. The run's p99 was still 642, from its first seconds.

On a quiet machine it gained only half of that. These are three alternating runs of `d0e7ecb0` and `b3d013ca`, with every checked answer right:

| | p50 without, ms | with | p99 without | with | mergers' cores without | with |
|---|--:|--:|--:|--:|--:|--:|
| `depot`, 20 s | 589, 567, 565 | 554, 557, 557 | 761, 594, 589 | 579, 597, 580 | 2.3, 2.3, 2.3 | 2.4, 2.2, 2.3 |
| `swift`, 15 s | 257, 254, 264 | 258, 264, 253 | 373, 412, 395 | 419, 436, 397 | 1.3, 1.4, 1.4 | 1.3, 1.4, 1.3 |

So `depot`'s median gains about 10 ms, and its p99 nothing that is certain. `swift` gains nothing, since its speculative frame is already its last. Its p99 is that of its first two seconds, in which windows grow and areas are opened.
Later seconds take 245 to 307 ms, so the aim of 220 is missed even without those: with a short grace, the whole build of 270 ms of CPU lies after the seal.

## The roofline

In the city's 5,000 areas there are 367,000 border cells with readings. For 2 M readings those hold 50 M points to test. The 235,000 tiles are 22,000 tallies of 10 kB, and 84 M readings in smaller ones.
The unit costs are estimates, but for the 0.3 ns, which is measured.

| one exact pass over 2 M readings | | ms |
|---|---|--:|
| Visiting border cells | 20 ns each | 7 |
| Updating 5,000 windows | 100 MB at 20 GB/s | 5 |
| Testing points | 0.15 ns each | 8 |
| Counting the moving readings that are taken | 73 M at 0.3 ns | 22 |
| Adding tallies | 220 MB | 11 |
| In all | | 53; measured 148, on a busy core |

| one merger, in cores | passes | piles | frames and answers | new queries | roofline | measured |
|---|--:|--:|--:|--:|--:|--:|
| `city` | 0.05 | | 0.02 | 0.02 | 0.09 | 0.38 |
| `depot` | 0.14 | 0.03 | 0.02 | 0.03 | 0.22 | 1.5, quiet |

In `depot` a delayed reading is counted three times: when it enters, when it leaves, and for its bin. Each area's border is visited four times a second.
The aim of half a core is twice that roofline, and the program is seven times above it. What is left is flat:

| of a merger in `depot`, after 150 s | % |
|---|--:|
| Counting from shared piles, and loading them | 13 and 10 |
| The collector and the allocator, for 270 MB of garbage a second | 18 |
| Panes of punctual readings, built twice | 12 |
| Queries that read the store alone: unusual lengths, and new ones | 11 |
| Reading and unpacking frames, about half of them fetched | 11 |
| Filing, and counting panes ahead | 7 |

## Memory in `city`

The aim of 3.0 GB for the cluster is out of the mergers' reach: 400 stations take 3.9 GB, and most of them write no group. Each merger has 1.35 GB, of which 0.8 is the cache of frames.
A [smaller cache](frame-cache.md) still costs cores, and `--history-mb` is there for those who would rather have the memory.

## Not built

- **Answers ahead of the seal.** In `streets` nothing changes at the seal, and 105,000 answers then take 370 ms of CPU, or 70 ms. They could be encoded before it.
- **Raw readings for small queries.** 20,000 late streets take 58 µs each a second, spread over making, appending, summing and joining panes of a reading or two.
- **Queries with steps of 5 and 10 s** are built whole at their seal, in the background, and are answered some 20 ms after the others. They are 0.4% of `depot`'s answers.
