# Isolation by counted cost

This design was replaced by [measured time](isolation.md). Commit f75193c has its code.

## The problem

A few legal queries stopped all the others. A second was built for all queries at once, a query's `cost` ignored traffic, a merger did not know how much
memory it had, and a station clipped whatever area a fetch brought. `gridline-lab bench --attack` reproduces these.

Making clips and windows cheaper moves the limit but does not remove it. So the mechanism had to hold for whatever is expensive.

## Knowing what a query costs

| option | for | against |
|---|---|---|
| Time each query | True, whatever the code does. | The simulation cannot replay it. It is known only after the harm, and never for a query that is suspended. A busy machine blames the wrong query. |
| Count steps while building | Replays. | Still after the harm, and it adds to the hottest loops. |
| **Count steps from the shape and the last second's readings in each cell** | Replays. Known before the work, also for suspended queries, backfill and stations. | The count must be kept true by hand. |

We built only the third. `BenchmarkWork` sets the count beside the real time. When it was written, in ms for a second of `city`:

| queries | counted | real |
|---|---|---|
| the usual 5,000 | 152 | 159 |
| 5,000 with a loose bound | 56 | 98 |
| 1,000 exact | 193 | 147 |
| 12 combs across the city | 49 | 59 |

In a run of `tight` on 100 stations the counts added up to 0.97 cores, and each merger took 0.98.

A count can still be wrong, and a machine slow. So two real measurements correct the *capacity*, never a query's rank: how long the merger's logic is busy,
and the live heap. The simulation leaves both out.

## What gives way

An expensive query is deferred: its seconds are pending seconds of their own, built in the background. If it does not fit there either, it is suspended. The merger then says so for
each window, so the gateway gives the gap at once and with the reason. Silence would have held up the query's later windows for 13 s.

A query that is suspended for CPU keeps its panes, so only the missed seconds are filled in later. One that is suspended for memory gets a new, empty state. Emptying the old one would have let
a build that was still running count a second twice.

Serving the cheapest first serves the most queries. But then anyone can evict a long window by registering cheap queries, and it takes long to fill again after they have gone.
So queries that have been served for 15 s are placed first, and the cheapest-first rule applies within each of the two classes.

Memory is reserved for the full window from the start. Otherwise hour-long windows would all be accepted, and fail together much later.

The leader refuses a query by the mergers' heartbeats, plus an estimate for those that are newer than the heartbeat. A token's `cost` was no use for that: it is a bound for the busiest hour, at about 100 kB for even the smallest query.

## Results

These are single runs of 45 s on a shared machine of 32 cores, of which other work took 4 to 26. They show collapses, but cannot settle a difference of 50 ms. None is of the full `city`.
"Before" is a183a46, with 60 stations and 1,000 queries. "After" is 7540244, with 100 stations and 5,000 queries, and also has the cheaper clips and windows.

| attack | the others' p99 before and during it, in ms: before | after |
|---|---|---|
| 12 combs | 1,880 and 3,510 | 536 and 531 |
| 100 combs; after, 300 | 518 and never; 36% of all windows complete | 586 and 1,550; all complete, and under 540 from the sixth second of the attack |
| 1,500 exact hours; after, with a limit of 1,500 MB | 567 and 579; all accepted, and too short a run to exhaust anything | 633 and 614; 11 accepted and 1,489 refused |
| questions about a comb, with stations of 0.3 cores | 513 and 639; 0.05% of the readings unsaved | 534 and 564; all saved |

The 300 combs miss the aim of 50 ms while they are being registered. We have not found whether that is the gateways' time or the mergers'.

Three more runs with 60 stations, at commits between those two:

- With one thread for each merger, 30,000 queries were offered on top of 5,000. 11,556 were refused. The others' p99 went from 662 to 958 ms, all their windows were complete, and all were on time as soon as the overload had been deleted.
  Most of the accepted newcomers were still `incomplete`, waiting for their backfill.
- With 100,000 of `city`'s queries and two threads, 46% of the windows were complete, and the median answer was back at 745 ms by the end. The first 35 s were erratic.
- With a data limit of 1.5 GB from `ulimit`, 1,500 exact queries of 300 s were accepted before there was traffic. When it came, two thirds of the windows became gaps, and a merger's peak was 654 MB.

## When to cut capacity

At first, capacity was cut whenever the logic had been busy for 85% of two seconds, whatever it was busy with. On a busy machine `streets` then collapsed into gaps and stayed there.
The mergers' metrics, in a run with 60 stations, showed three causes:

1. Taking in 1,600 queries a second kept the logic busy while there was no traffic yet. The counted work was 0.04 cores, so capacity fell from 11.2 cores to its floor of 0.1. Then the traffic came, and needed 0.48.
2. A suspended query cost more than one that was served. Its backfill task was visited several times at every tick, and there were 57,000. Capacity stayed at the floor.
3. The logic's time is wall time. While it seemed to be always busy, a profile gave it 0.28 cores. It was waiting for cores.

| option | for | against |
|---|---|---|
| A higher floor | One constant. | A machine that really is slow could never shed enough. |
| Go by the process's CPU time | Ignores stolen time. | It includes the collector and the workers, so it does not say whether the one logic keeps up. |
| **Leave out work that ends by itself, and wait longer while starved** | Only time that suspending would save can cause it. | A real overload is shed a second later, and on a starved machine after 20 s. |

We built the third. The time of registration, backfill and changes of service still makes backfill give way, but cuts nothing. The live seconds must take 85% at three plans in a row,
or at twenty while the kernel says that the threads wait for cores. Capacity grows back by at least a fifth each second. The tasks of suspended queries are set aside.
A parallel loop now waits for its work and not for its goroutines, so a thread that starts late delays nothing.

With only the first two causes removed, the same run registered all queries at full capacity and was complete for 15 s. Then the load average reached 250, a merger got half a core, and it
suspended half its queries without catching up. That is why starvation is treated apart. With that too, capacity stayed whole through two minutes of registration at load averages of 200 to 900.

Single runs afterwards, on 32 cores of which other work took 19 to 29. No checked answer was wrong. The latencies are not those of an idle machine.

| run | complete | p50 and p99, ms | the pair's cores | what else |
|---|---|---|---|---|
| the full `streets`, 25 s | 100% | 814 and 1,680 | 2.96 | Capacity was never cut. The last 15 seconds' p99 were 670 to 1,030 ms. |
| `tight` with 100 stations, 25 s | 100% | 601 and 1,050 | 0.82 | The p99 is the first second's. |
| one thread for each merger, and 30,000 queries on top of 5,000 | 100% of the others' windows | the others' p99 was 1,550 during it | | 8,890 were refused. All were on time as soon as it had been deleted. |

The same overload had cost the others 958 ms with the eager cuts, on a quieter machine. So part of that rise may be the price of cutting later.

## Wrong guesses

- We first deferred a query of under 10 ms only when all together took 120 ms on every core. Once combs had become cheap, 772 of them fitted under that, and the others' p99 rose from 626 to 1,500 ms on a busy machine.
  But the fair queries of `tight` cost as much each. Now such a query must find the total under 25 ms to become prompt, and keeps its place up to 120 ms.
- We took the counted work for the only sign of a shortage of CPU. A merger with one thread then accepted 38,000 queries more, far beyond its room, because it had not yet compiled them and so had not counted them. Now a slow compile is a shortage too.
- We paced backfill by setting the time of its next start from the cores that were spare at that moment. One shared scan for 17,000 new queries then stopped all backfill for 40 s, well after they had been deleted. Now the work owed drains at the present rate, and single queries, shared scans and expensive queries each have their own bucket.
- We scaled a query's counted pane size by its measured one. When traffic fell, the old large panes made the factor huge, and the suspended query, having no panes, could never correct it. The factor is now at most 2.
