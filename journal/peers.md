# Against ClickHouse and Flink

**The aim** was 10 times less CPU than the best peer that keeps the bound. **It is missed:** one merger takes 2.3 times less, and the whole cluster more. The figures are in
[docs/peers.md](../docs/peers.md). This entry is how the peers came to be that fast, and what that says about Gridline.

## The wrong guess

The aim came from early trials: 69 core-seconds a second for ClickHouse with one statement a query, and 98 for KLL sketches merged
afresh for each window. We expected to have to shrink the city until the peers kept up. But those trials measured a careless design, not
the engines. Given Gridline's own four ideas, every peer sustains the whole city:

1. a pane each second, added to a window and later taken away;
2. tiles that all queries share;
3. for each border cell, only the edges that matter to it;
4. speeds are a few thousand integers, so exact counts are smaller work than any sketch.

We could have withheld them, and shown a factor of ten. Anybody who then tuned a peer for an afternoon would have overturned it.

## One index for both

A general point-in-polygon call for each of 58 M tests a second would have decided the contest by itself, so the referee hands both
peers a finished index. A border cell is a list of *terms*: half-planes between two latitudes, each with a sign, which add up to the
winding number. Being a sum, it suits SQL: a term's readings are counted with weight 1 or -1, and no step has to bring a reading's
edges together. At 100 m, 259,036 of the 389,932 border cells have one term, and there are 711,036 terms in all.

The sum is wrong for a reading right on a vertex with the area below it. That miscounts about 3 answers in 10,000, by one reading, and breaks no
bound. Mending it would have cost the peers time, so it is reported and left.

The checker stopped at a wrong count, and snapped areas nearly always have one. `audit.Measure` now gives the rank error regardless.

## Tuning

All figures here are from a busy 32-core Xeon (load average 10 to 170), in runs of 12 to 28 s, or the best of a few repeats for a single
statement. Those on one row ran side by side, or within a minute. Differences under 15% mean little.

### ClickHouse

Core-seconds for one step of one second of the city, with 100 m cells:

| step | ways tried | kept |
|---|---|---|
| summing whole tiles for each query | `sumMap` 22.5; `quantilesExactWeighted` 3.0; `sumResample` after `ARRAY JOIN` 2.3; `sumResampleArray` 1.8; `quantilesTimingWeighted`, which is not exact, 1.6 | `sumResample`: a dense array, and the result subtracts |
| the same, with all five tile sizes | `GROUP BY query, speed` 2.8; `sumResampleArray` 1.1 | |
| counting the tiles | `GROUP BY tile, speed` 1.3 and `countResample` 1.15 for five sizes; `countResample` 0.3 to 0.5 without the 2 × 2 tiles | no 2 × 2 tiles |
| testing border readings | `arrayFilter` 1.05; without lazy column replication 0.80; also without short circuits 0.72; `ARRAY JOIN` 0.60 | `arrayFilter`: with the counting that follows it was 1.8 against 2.2 |
| bringing a query's parts together | `GROUP BY query` spends 0.35 s on one thread, merging 5,000 dense states | a row for each query and `arrayReduce`: somewhat more CPU, but all of it parallel |

The serial steps mattered more than the total, because a second's work must end within a second. Windows are differences of running
totals, so a long one costs no more than a short one, and a quantile is found in two steps of about 64 instead of a scan of 5,000.
All tables are in memory. MergeTree tables and materialised views were not tried: they would add work, and with it durability.

In cores, for the whole job: cells of 100 m 5.8 against 50 m 5.0; then on 8 threads 50 m 4.4 against 35 m 4.7; blocks of 4 queries the same as blocks of 16.

### Flink

A record for each reading would have measured Flink's serialisers, and its sliding windows add a pane to every window that holds it. So
records are whole batches and whole panes, the operators keep their own windows, and there are no checkpoints. What is left of Flink is its threads, exchanges and watermarks.

| summary | tried, in cores |
|---|---|
| exact counts, whole city | cells of 100 m 1.03 against 50 m 0.89; later 50 m 0.79 against 25 m 0.75; sharing tiles from 400 readings instead of 1,000, with 2 × 2 tiles, 0.86 |
| | the parallel collector 1.05 against G1 1.10; parallelism 2 with larger tiles 0.88, but 180 ms later than 4 |
| exact counts, a fifth of it | Java 17 and Java 25 both 0.21 |
| KLL, whole city | cells of 100 m 8.9 to 9.8; 50 m 7.1; 25 m 7.4 |
| KLL, a fifth of it | Java 17 with DataSketches 6.2 1.14 against Java 25 with 9.0 0.73 |
| | a tile gets a sketch from 5 × k readings 0.80, from 2 × k 0.66 to 0.72, from k 0.61 |

Two thirds of KLL's time on Java 17 was the sort in its compactions, which is why we tried a newer Java: from 22 on it sorts with vector instructions.
Merging windows, which we had feared, took under a tenth once they were two stacks that turn at different times. Territories are cut by
estimated work, since queries gather even more than traffic does, and the heap is fixed: growing it paused the job for 1.7 s.

## What it says about Gridline

- **Answering is cheap for anyone who has the ideas.** Under 800 lines of Java with no vector instructions and no thinning cost 0.65 to 0.76
  cores, against a merger's 0.64 in one round and 0.33 in the next. The merger does more (400 connections, new queries filled from history, proof of coverage, bands).
- **Finer cells are worth a trial in the merger.** Going from 100 m to 25 m saved the Java job a quarter, since a border cell then holds a sixteenth of the readings.
- **Over four fifths of Gridline's cores are the stations'**: 400 processes that drop repeats, replicate, sync and acknowledge. No peer was
  asked to do that. A like-for-like rival is Kafka with three replicas in front of two checkpointed jobs, and we have not measured it.
- **Snapping buys little.** It saves a tuned peer a tenth to a third of its CPU, and breaks more than a quarter of the bounds.
