# Twelve stations in a data centre

**Problem.** `centre` was to take half the cores and memory of [Kafka with Flink](peers.md), which takes about 2.1 cores and 5.3 GB. It took 1.5 and 4.3.
In [three pairs of runs](../docs/peers.md#in-a-data-centre) it now takes 0.49, 0.47 and 0.46 of the memory. **The aim for cores is missed,** at 0.61, 0.72 and 0.75.
The earlier figure was from another machine. In one alternating pair of 50 s on a quiet one, beside two overloaded clusters, all but the last change below took it from 1.72 cores and 3.5 GB to 1.41 and 2.3, and the stations from 1.03 cores to 0.72.
In a further run, which has no partner, it took 1.61 cores. Three more were lost to a disturbed host.

Unless it says otherwise, a figure is from one pair of clusters that ran side by side on six cores of a busy machine, with `--churn 0 --no-history`. Compare only within a row.

## Cores

The profile was flat. No function of a station had over 6%, and system calls had 24%. So we looked for work that is done too often.

| change | stations' cores, before and after | |
|---|---|---|
| A connection keeps the buffer of a long message | 0.98, 0.94 (disturbed) | It was grown for each and then dropped: 28 of the 109 bytes allocated for a reading. |
| Bursts of 32,768 readings, not 8,192 | 0.85, 0.67 | |
| Bursts of 131,072, which is hardly any | 0.84, 0.62; against 32,768: 0.64, 0.60 | |
| The router adds usual readings in a loop of their own | not timed by itself in a cluster | |

**Bursts were the one large gain, and no profile showed them.** A router sends ahead of a round what its uplink could not carry between the round's two steps. The size suited 30 Mbit/s, so each of
twelve stations sent twenty bursts a second, and each burst woke most of the others and ended a batch in every block. The cost was spread over sockets, the scheduler, batches and acks.
A burst is now what the stated uplink carries in 35 ms, and an unstated one counts as 200 Mbit/s. On a narrower link that nobody has stated, a round's readings may miss its commit and need another.

A merger takes 0.26 cores, over half of it for clipping and thinning. Both of a pair do that work, where Flink does it once. We did not change it.

### Not built

| | would gain | why not |
|---|---|---|
| Scrubbing frames by a checksum of their stored bytes | 3% of the stations | It changes the format on disk. To scrub more slowly would find damage later. |
| One buffer for a writer's whole second | 1%, by the profile | It would hold more memory. |
| Forwarded batches read into reused memory | 2% | Who may keep a message would become part of every handler's contract. |

## Memory

| change | MB, before and after | |
|---|---|---|
| [Frames only as far back as they are read](frame-cache.md#only-as-far-back-as-it-is-read-taken) | mergers 2,786, 1,463 | on different machines |
| `GOGC=25` everywhere, as a trial | all 2,726, 2,306 | 1.58 and 1.59 cores, after 30 s |
| A station's garbage is a quarter of a large heap, not 60% | stations 1,307, 1,031 | with the buffer and the bursts |
| The same rule for mergers and coordinators, and 48 MB of unread frames for 96 | mergers 1,386, 1,190; coordinators 142, 118 | The mergers' cores rose from 0.51 to 0.57. |
| What must be scanned counts twice | all 2,481, 2,626 | The mergers' cores fell from 0.54 to 0.52, and with 30,000 streets from 0.59 to 0.55. |

A collection costs what it has to scan, and these heaps are nearly all bytes. So one rule now serves three kinds of node: garbage may be 15% of the heap, and more for what must be scanned, up to the node's old percentage.
A small station keeps its 60%. The last row gives memory back for cores, since the first rule made a merger of many streets a tenth dearer.

Of the stations' 600 MB that are live, 180 are log entries back to the dictionary's start, at the writer and the backup. A switch needs them at once, so they stay.

## A wrong guess

Go's profiler showed 8% of a merger in `asyncPreempt`. `perf` showed none, so that was the profiler's own.
