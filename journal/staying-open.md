# An area stays open through a gap

**Problem.** On a busy machine `feeds` slowed to a p99 near a second, in three runs of three, and did not recover. `depot` took 4.7 cores in some runs and 6 to 7 in others.

**Cause.** A busy area [counts its delayed readings while they are open](counting-on-arrival.md). It was closed as soon as one sampled second brought it under 512 of them.
Any stall gives such a second, and so does a hub that sheds. A closed area cannot be opened again until its open readings have left, which takes up to two minutes. Meanwhile it files each reading by itself, so 100 areas of the whole city each sort 1.3 M readings a second.
That kept the cores full, so more was shed, and more areas closed.

**Decision.** An area is closed only after ten minutes of such seconds.

Unless it says otherwise, each figure is one run with seed 11, on ten cores of a machine whose other cores were busy. No checked answer was wrong.

## How it was found

| guess | what refuted it |
|---|---|
| New queries fetch more as the run gets older | `depot --seconds 150` took 5.8 cores, and 5.6 with `--churn 0`. |
| A step that loses its core overruns its 20 ms, and the window is counted again | A build that logged each such event saw none, in three runs. |

The run without new queries had met a stall, and its profile had filing at 10% of a merger, and 3.9 GB of garbage from it. A run that met none had 3%. The logging build then showed several hundred areas closed after each stall.

## What it gained

`depot --seconds 70`, with all stations frozen for 3 s at second 30. The first run was also disturbed at its sixth second.

| | areas closed at the end | cores, from second 35 | a second's p99 in the last 30, ms | acknowledgements' p99, s |
|---|--:|--:|--:|--:|
| closed after one second | about 780 | 6.7 | 563 to 1,220 | 52 |
| **after ten minutes** | 0 | 4.8 | 550 to 621 | 7.4 |

| option | why not |
|---|---|
| Stay open for as long as it takes to open again | An overload or a supplier's outage often lasts longer, and a backlog follows it. |
| Several open ranges, so that an area opens again at once | It removes the case, but the proof, the bins and the copies for a partner all assume one range. Not built. |
| Never close | A street that was flooded once would keep a share of the store and its steps for good. |

**What is left.** `feeds --seconds 120` still slowed from its second 50 on those ten cores, which its senders and other work shared: a p99 of 2.9 s, and acknowledgements after 104 s. Its mergers took 2.9 cores, against 3.9 in a like run before, and its stations 3.8.
We take that for a plain lack of cores, but did not profile it.

Readings that come back ten to twelve minutes after they stopped are still filed, for up to two minutes.

## The answers of the stall itself

In the second run the slowest came after 8.9 s, against 6.3 before. Hubs resume at different times, so the open queries stand at several seconds, and each group of them loads the same piles.
[Stepping those furthest behind first](../experiments/laggards-first.patch) should let them share. Two pairs of runs at half the rate showed no gain, but three of the four were starved by other work. It is not in the program.

## Shedding made the mergers dearer too

While stations shed, a frame lists most cells at many ages. Each query looked at every row in its range, and added it through a map: 16% of a merger in `feeds`, and 3% more to sort the rows.
A shard's rows are now summed once for the queries that have all its cells, and the others look up their own cells. This was not timed by itself.

## The second in which a feed begins

Opening 3,300 areas took 165 ms on the main loop, most of it in a lookup for each tile. That is gone, and the outlines are made side by side.
The second window of `depot` took 623 to 726 ms in four runs before, and 569 to 588 in three after. Windows still grow in the first two seconds, which takes 20 to 60 ms.

## Why `depot` misses its aims

The aims are 550 ms and 2.5 cores. An undisturbed run of 110 s had a median of 562 ms and 4.9 cores, of which the mergers took 2.7 and the stations 2.1. Their [rooflines](mergers-at-full-size.md#the-roofline) are 0.44 and [0.6](late-hubs.md#the-roofline).

| a calm second, ms after its end | |
|---|---|
| 476 to 489 | The twelve hubs' last readings come. |
| to 517 | Their panes are built and joined: 110 ms of CPU, since 20,000 readings make every query walk its border. Both mergers do that at once. |
| to 526 | The confirmations, which have waited, are taken one by one. |
| to 535 | The comparison with the guesses, and the answers. |
| to 545 | The gateway and the subscriber. |

A p99 of 550 leaves 5 ms for all jitter. Closing a second sooner would gain up to 15, but would take that time from the senders' grace.

No part of a merger is over a fifth of it: steps of open queries 20%, the collector and the allocator 18%, punctual panes 11%, loading piles 10%, and fetched frames about 10%.
Collecting half as often would save an eighth of a core in each merger, for 0.35 GB. At 8 GB for the price of a core that gains under a tenth of a core, so it was left (*computed*).
**Half the cores is out of reach of small changes.** Of a merger's 3.2 GB of live heap, the store has 1.3, and the piles' buffers 0.55. The cache of frames adds 0.8 once queries are being registered.
