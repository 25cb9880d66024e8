# A million answers on the minute

**Problem.** In `country`, the roads took 2.5 s on the minute, and the one-second queries had a p99 of 809 ms. [Steps](steps.md) ended with three guesses at why.
This time each stage was timed in tenths of a second: the mergers' jobs and counting, the gateways' intake and reads, and the subscribers' batches.

## The roofline

CPU seconds for the last 4 s of a million roads, from profiles of that burst on 32 cores without AVX-512:

| | all of it | until each road has had one answer |
|---|--:|--:|
| a merger builds the panes | 7.3 | 3.7 |
| it counts them, and answers | 5.7 | 2.9 |
| a gateway stores all the answers, and sends half | 2.6 | 2.3 |
| the subscribers read and check them | 3.5 | 3.5 |

Two mergers, two gateways and the subscribers need 21 s, and the stations 3 in each second. That is 0.75 s of the whole machine, after the 0.65 that the seal and the first job take: **1.4 s.**
About a fifth of a merger's part is the first touch of fresh memory, which only the first minutes of a cluster pay. But windows are short then, and full ones have more panes to add.

## What was found

- **Garbage was collected in the burst.** The 18 s around the minute allocate 2.8 GB, and the doubled allowance was 2.7. Both mergers marked for 0.7 s on every core, and a gateway's streams stood still meanwhile.
- **A gateway held its lock for a whole second,** 0.9 µs an answer, nearly all of it cache misses. The one-second answers of the next second queued behind that.
- **Its streams kept their batches back** for as long as more answers were waiting, which was all the time. That is why the median road was as late as the slowest.
- **Sixteen workers did the work of four.** Go wakes one thread, which wakes the next. On busy cores each waited 1 to 5 ms for its turn, and a slice of 4,096 queries was over before most had begun.

## What each change gained

| change | by itself |
|---|---|
| One parallel pass over all the queries, whose caller sends finished chunks meanwhile | From the seal to the last answer of 105,000 streets on five cores (`BenchmarkCity`), alternately: 142 and 135 ms before, 75 and 67 after. |
| No collection in the rush, and one after it | 7.8 of a merger's 19.6 CPU seconds in the burst were marking, and then none. |
| A gateway divides a batch among up to 8 goroutines, by query | Its lock was held 0.9 µs for each answer, and then 0.6 to 0.75 on a disturbed host. That is far less than was hoped, probably for the same slow waking. |
| A stream of columns sends at least every 100 ms | Not timed apart. With the three above, the median road went from 2,070 to 1,400 ms. |
| What several jobs have built is counted at once, while the next jobs run. It goes out in batches of 400 kB. | Not timed apart. At first up to 41,000 were gathered, for which a live second waited 100 ms on busy cores. It is now 25,000. |
| Past two thirds of the last span, a merger whose partner is alive uses half as many workers | Not timed apart. |

`gridline-lab bench --profile country --seconds 70`, on 32 cores without AVX-512. One run each, so they are a record of the work and no comparison. [Performance](../docs/performance.md) has the later, repeated runs.

| | roads: p50, slowest, ms | one-second queries: p99, slowest | cores | GB |
|---|---|---|---|---|
| `519f5ac4`, with the three guesses | 2,070, 3,390 | 692, 894 | 8.7 | 34.7 |
| with the first four rows above, and other work; the host was disturbed | 1,400, 2,170 | 594, 697 | 7.4 | 33.8 |

## Cost against queries and refresh

With all the changes above. `--profile country` with `--queries` and `--refresh`, one run each of 40 to 70 s, on 24 cores with AVX-512 that others were loading. So go by the cores and the memory more than by the times.
The stations took 2.1 to 2.4 cores and under 4 GB in each. Windows were not full.

| roads | refresh, s | cores | mergers' | gateways' | GB | slowest road, ms | one-second queries: p99 |
|---|---|---|---|---|---|---|---|
| 100,000 | 1 | 4.7 | 1.97 | 0.46 | 12.3 | 1,020 | 936 |
| 100,000 | 10 | 3.1 | 0.86 | 0.13 | 9.7 | 813 | 525 |
| 100,000 | 60 | 3.0 | 0.71 | 0.10 | 10.2 | 742 | 527 |
| 100,000 | mixed | 3.3 | 0.79 | 0.12 | 10.1 | 1,010 | 554 |
| 300,000 | mixed | 4.1 | 1.39 | 0.21 | 16.1 | 1,220 | 629 |
| 1,000,000, with 3% replaced during the run | mixed | 7.5 | 3.86 | 1.29 | 37.0 | 2,560 | 1,110 |

A first run with 300,000 was void: the machine's load passed 300, 7% of the readings were not saved, and 130,000 windows were incomplete.
In the last row the replacement took 14 s and no window was incomplete, but some one-second answers took 2.8 s. The gateways took over twice their usual cores, and why was not looked into.

**Full windows.** One merger with 100,000 roads, at the full rate, after 67 simulated minutes (`BenchmarkCity`): 0.24 cores, and 380 MB of panes. So a million should add some 4 GB to each merger, and the cluster take about 42.
That is reckoned: a run with a million at a tenth of the rate was stopped before its end, at 13.8 GB with the benchmark's store of history in the same process.
Summing a full window takes about 7 µs, against 2.3 in a short run. That adds 5 CPU seconds to each merger's burst, which no run of a whole cluster has had.

## Kills

With `--seconds 90 --kill gateway=15 --kill coordinator=55`, in one run at the second of those rows, the gateway died in the middle of a minute's burst. Every window was complete, and none was a gap.
A new query was acknowledged 0.6 s after the gateway's death, and 4.3 s after the leader's. No subscriber moves back, so the other gateway sent all of the next minute's answers, which took 3.7 s.

The same kills on five cores left 169,000 windows `incomplete`, as an earlier run on a disturbed host had left 28%. The kills were not the cause: the mergers had all the frames, but took 9 s
to build them, and the patience of 5 s ran out. Patience is for missing data, so a window whose last step has not been built now waits up to 7 s more, which is just under what the gateways wait.

## What failed

- *Huge pages for all of a merger's heap,* and not only for 3 GB: 1.32 cores against 1.30, with a million roads in `BenchmarkCity`.
- *Reading a road's dozen lists of points into two allocations.* A million rows had 6 million objects in place of 14, and a collection took the same 0.3 s. Reading took a third longer.
  A merger's marking is slow because it comes to its objects in no order, and not because they are many.
- *Longer passes will make up for the slow waking.* On a machine that others were loading, passes of 41,000 queries still had only four or five workers at a time. Some ended 40 ms after their last worker, which was not explained.

## Not done

- Summing a window and answering could be part of the job that builds its last pane, and would then wake nobody. That needs a lock for each query, or a copy of its list of panes.
- A gateway's reads take its lock too, 0.5 µs an answer. That is what limits one gateway with all the subscribers.
- `streets` is no cheaper. Of its 6.1 cores the stations take 2.6, the mergers 2.6 and the gateways 0.7, so 0.4 of the old 10 would leave the mergers a quarter of what they take.
  A quarter of a gateway's part is the system calls of its streams, each of which is written to for every batch. Gathering for a few milliseconds would save most of those, and cost as much latency.
