# Against Kafka, Flink and ClickHouse

[docs/peers.md](../docs/peers.md) compares Gridline with Kafka and Flink. This entry says how that rival was built and tuned, and then keeps an earlier comparison with peers that saved nothing.

## Kafka and Flink

**The aim was a third of the rival's cores. It was missed by far: the rival takes fewer than Gridline.**

### The wrong guess

For the aim to be met, three copies in Kafka, checkpoints and the search for repeats would have had to cost about 14 cores. They cost about one and a half.
Their usual cost comes from a Kafka record and a keyed lookup for each reading, and a tuned job needs neither.

### Choices

- **A record is a station's batch,** in columns, at 20 bytes a reading. Brokers and Flink then handle 800 records a second, not two million.
- **A station sends twice a second,** as often as a Gridline station commits. Acknowledgements take about as long in both.
- **Each record says which second its station has finished.** A watermark from timestamps alone would drop acknowledged readings as late whenever a broker fails.
  The price is that one silent station holds every answer up. A real job would need a timeout, and would then have to say what is missing.
- **Repeats are dropped after the readings are divided by place,** in one hash table for each open second. Copies have the same position, so they meet.
- **Panes use each query's bound.** The earlier job kept exact counts, which would have made every checkpoint many times larger. Now one is about 160 MB after 70 s, and takes under 0.2 s as a rule.
- **Answers are written at least once,** and the subscriber drops repeats. A transactional sink would hold them until the next checkpoint.
- **Failures are noticed sooner than by default:** a broker's session ends after 2 s, not 9, and Flink's heartbeats come every 250 ms, not every 10 s. We did not run the defaults.

### Tuning

The whole city for 60 s, of which the last 40 count, on an idle machine with 32 AMD EPYC cores. One run each, with seed 1, in this order, changing one thing from the first row.
The two runs of the first row differ by 0.4 cores, probably because a new virtual machine's first runs pay for its memory. So only large differences mean anything.

| tried | cores | brokers | task managers | Java's compiler, in all | p99, ms | acknowledgement p99 | |
|---|--:|--:|--:|--:|--:|--:|---|
| four tasks, state on the heap, no compression | 2.65 | 1.32 | 1.23 | 0.56 | 725 | 484 | |
| a record every 50 ms | 3.29 | 1.99 | 1.20 | 0.55 | 698 | 29 | |
| zstd | 2.98 | 1.58 | 1.29 | 0.60 | 729 | 570 | |
| brokers sync every batch (`log.flush.interval.messages=1`) | 2.78 | 1.48 | 1.18 | 0.60 | 915 | 563 | |
| RocksDB, with incremental checkpoints | 2.47 | 1.03 | 1.33 | 0.62 | 738 | 476 | |
| two tasks and two partitions | 1.90 | 0.81 | 1.00 | 0.42 | 883 | 476 | |
| followers fetch at once, as by default | 2.41 | 1.17 | 1.15 | 0.37 | 666 | 455 | |
| lz4 | 2.34 | 1.05 | 1.18 | 0.63 | 692 | 476 | |
| one network and two I/O threads a broker; followers wait up to 50 ms | 2.04 | 0.73 | 1.21 | 0.47 | 738 | 508 | the threads were kept |
| the first row again | 2.23 | 0.97 | 1.16 | 0.59 | 709 | 475 | |

With heaps of 1.5 GB the job gave no more answers after a task manager was killed, probably because the other had too little memory for all of it. The heaps are now 4 GB, and only what is touched counts.
At first the task manager that registered first got the whole job, so killing the other showed nothing. The job now waits for both.

On a Xeon with 16 quiet cores, one run each, the slowest answer after a task manager was killed took 2.4 s when the last checkpoint was 2.6 s old, and 4.4 s when it was 8.4 s old.
With a checkpoint every 2 s it also took 4.4 s, for somewhat more CPU, so the interval stayed at 10 s. In the runs of the comparison it took 6.6 to 11.3 s, and we did not find out why.

Not tried: a record for each reading, Flink SQL, and two copies of the job side by side. Two copies would hide the death of a task manager, as Gridline's pair of mergers does, for Flink's cores again.

### Late and repeated readings

A pane for each second cannot be thinned and stored while readings of sixty ages still join it. So for `depot` each territory keeps every window's exact counts, and the readings themselves.

- **One kind of change.** A reading enters a window when it has arrived and is as old as the query's wait, and leaves when it is older by the window's length. Both are "the readings that reach age *d* in this second", and all queries with the same *d* share their tiles.
- **A second's readings are a few sorted runs,** merged when they are within a factor of six. The arrivals that are too young for some *d* get a speed that is not counted, which is cheaper than to remove them.
- **Only the whole window is thinned,** once, when it is sent to be answered.
- **Repeats** are told by a 64-bit hash, in a table for each second.
- **There are no checkpoints.** The state grows by 45 MB a second, and to write it would only have added to the rival's cores.
- **The cut-off is in the record,** which names its second of arrival. So the checker knows exactly which answers must count each reading.

It has not been tuned by measuring: its cells of 50 m, the factor of six and the G1 collector are guesses. A run of 150,000 readings a second and 400 queries had 3,277 answers checked, with every count exact.

One run at full size, of 90 s on 18 cores of a busy machine, took **2.29 cores** over its last 35 s: 1.61 in the task managers and 0.57 in the brokers. It had 12.5 GB, a p50 of 838 ms and a p99 of 1,020, and all 1,301 checked counts were exact.
So late readings cost the rival little more than punctual ones. To take half of its cores, Gridline would need 1.15.

Three runs of 100 s on a quiet machine followed, each with the seed of the run of Gridline before it, and each with other settings:

| | cores | task managers | GB | p50, ms | p99 |
|---|--:|--:|--:|--:|--:|
| cells of 50 m, four tasks | 2.21 | 1.56 | 16.1 | 825 | 930 |
| cells of 25 m, with the tiles of `city` | no answer came; we did not find out why | | | | |
| cells of 50 m, two tasks and two partitions | 2.02 | 1.43 | 14.6 | 1,010 | 1,170 |

The first stays, since latency is judged first. Checkpoints were not added: they could only cost the rival more, and it already takes under half of Gridline's cores.

## The earlier comparison: peers that saved nothing

Commit `3dfabaf` has its harness in `peers/`. The aim was a tenth of the CPU of the best peer that keeps the bound, and it was missed: one merger took 2.3 times less, and the whole cluster more.
ClickHouse and Flink were given the `city` load, each reading once, and neither saved nor replicated anything.

### The runs

Each round ran on one otherwise idle virtual machine with 32 AMD EPYC cores (family 25, model 1, in the second), one entrant at a time, with seed 1.
There are only one or two runs of each, and the same code differed by 7 to 17% between rounds. Latency is from a window's
end and includes 500 ms of grace. No answer was missing in any run, and no peer fell behind.

#### Second round: commit 645cc99, Java 25, DataSketches 9.0

| entrant | cores | p50 ms | p99 ms | checked | bounds broken | worst error / bound | miscounted |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gridline, all 407 nodes | 8.26 | 532 | 546 | 18,541 | 0 | 0.87 | 0 |
| … one merger of that run | 0.33 | | | | | | |
| Gridline with no queries coming or going, as the peers have it | 7.89 | 531 | 545 | 18,579 | 0 | 0.96 | 0 |
| … one merger of that run | 0.29 | | | | | | |
| Flink, exact counts by hand | 0.76 | 717 | 774 | 18,459 | 0 | 0 | 4 |
| Flink, KLL | 5.12 | 909 | 944 | 18,459 | 0 | 0.62 | 7 |
| ClickHouse, exact counts | 5.33 | 1,069 | 1,148 | 18,459 | 0 | 0 | 7 |
| Flink, KLL, snapped | 3.60 | 820 | 869 | 18,505 | 28.0% | 246 | 98% |

#### First round: commit 35ad293, Java 17, DataSketches 6.2

| entrant | cores | p50 ms | p99 ms | checked | bounds broken | worst error / bound | miscounted |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gridline, all 407 nodes | 9.32 | 545 | 1,160 | 18,583 | 0 | 0.91 | 0 |
| … one merger of that run | 0.64 | | | | | | |
| Flink, exact counts by hand | 0.65 | 686 | 756 | 18,459 | 0 | 0 | 6 |
| Flink, KLL | 8.06 | 1,002 | 1,059 | 18,459 | 0 | 0.67 | 3 |
| ClickHouse, exact counts | 4.97 | 1,033 | 1,072 | 18,459 | 0 | 0 | 5 |
| Flink, exact counts by hand, snapped | 0.59 | 656 | 695 | 18,505 | 28.2% | 246 | 98% |
| Flink, KLL, snapped | 6.29 | 999 | 1,053 | 18,505 | 27.9% | 292 | 98% |
| ClickHouse, exact counts, snapped | 3.32 | 897 | 924 | 18,505 | 28.5% | 245 | 98% |

Gridline's was the first run on that round's fresh machine, and its code changed between the rounds. We have not separated the two effects.

- Flink is 2.3.0 on a mini-cluster, and ClickHouse is 26.11 through chdb 4.6. Cores are the kernel's figures, without the senders and the checker.
  "One merger" is half of the pair's cost, and leaves out the gateways (0.06 to 0.16 cores), which send the answers on.
- Runs last 70 s, and snapped ones 40 s. So windows of over a minute never fill, for anybody. In their last 10 s, when most windows
  are full, the peers took at most 9% more than the table says.
- The city, the queries and the traffic's model come from the same seed. The readings also depend on the time of day, so they are alike but not identical between runs.
- With exact areas, a peer's miscounts are all of one reading. The index that we give them can miss a point right on a vertex.
- KLL broke no bound here, but promises that only with 99% confidence for each answer.
- The peers get several favours, among them a finished index and 20 s to warm up. The Flink job with exact
  counts is in effect a merger written again in Java, with no library sketch and none of Flink's windows or state.

### The wrong guess

The aim came from early trials: 69 core-seconds a second for ClickHouse with one statement a query, and 98 for KLL sketches merged
afresh for each window. We expected to have to shrink the city until the peers kept up. But those trials measured a careless design, not
the engines. Given Gridline's own four ideas, every peer sustains the whole city:

1. a pane each second, added to a window and later taken away;
2. tiles that all queries share;
3. for each border cell, only the edges that matter to it;
4. speeds are a few thousand integers, so exact counts are smaller work than any sketch.

We could have withheld them, and shown a factor of ten. Anybody who then tuned a peer for an afternoon would have overturned it.

### One index for both

A general point-in-polygon call for each of 58 M tests a second would have decided the contest by itself, so the referee hands both
peers a finished index. A border cell is a list of *terms*: half-planes between two latitudes, each with a sign, which add up to the
winding number. Being a sum, it suits SQL: a term's readings are counted with weight 1 or -1, and no step has to bring a reading's
edges together. At 100 m, 259,036 of the 389,932 border cells have one term, and there are 711,036 terms in all.

The sum is wrong for a reading right on a vertex with the area below it. That miscounts about 3 answers in 10,000, by one reading, and breaks no
bound. Mending it would have cost the peers time, so it is reported and left.

The checker stopped at a wrong count, and snapped areas nearly always have one. `audit.Measure` now gives the rank error regardless.

### Tuning

All figures here are from a busy 32-core Xeon (load average 10 to 170), in runs of 12 to 28 s, or the best of a few repeats for a single
statement. Those on one row ran side by side, or within a minute. Differences under 15% mean little.

#### ClickHouse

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

#### Flink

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

### What it says about Gridline

- **Answering is cheap for anyone who has the ideas.** Under 800 lines of Java with no vector instructions and no thinning cost 0.65 to 0.76
  cores, against a merger's 0.64 in one round and 0.33 in the next. The merger does more (400 connections, new queries filled from history, proof of coverage, bands).
- **Finer cells are worth a trial in the merger.** Going from 100 m to 25 m saved the Java job a quarter, since a border cell then holds a sixteenth of the readings.
- **Over four fifths of Gridline's cores are the stations'**: 400 processes that drop repeats, replicate, sync and acknowledge. No peer was
  asked to do that.
- **Snapping buys little.** It saves a tuned peer a tenth to a third of its CPU, and breaks more than a quarter of the bounds.
