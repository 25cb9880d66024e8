# Admission on a machine that many stations share

This is the second design of [admission control](admission.md). The first read only how long work waited.

## The problem

With the first design, `bench --profile overload` no longer collapsed, but 0 to 2% of the peak's windows came within 2 s, and two runs of three had not recovered 30 s later.
A trace of every station's rounds showed why. The kernel favours processes that use little, so on a full machine only the largest stations waited long. They did nearly all the shedding,
which could not make room. The small ones saw no delay, shed nothing, and searched their logs freely.

## What was built

**A station also reads the idle share of its own cores,** from `/proc/stat`. All stations of a machine see the same figure at the same time, so they shed alike.
When the cores are full and timers are late, a station limits itself to 1.2 times what it was taking. That costs nothing unless its demand has risen.
The idle share then says how far to move the limit, where the first design could only step. Without a surge, it takes the limit below the usual load [only if timers are 150 ms late](bugs/shedding-kept-itself-going.md).

Four things added work just when there was no room for it, and were changed with it:

- A router asked a slow leader's followers for a new leader again and again. It now asks once, and they remember that for 30 s. Its longer timeout under strain is deleted.
- Counts of shed readings went out in needless messages of their own around each seal. Now only those of the closing second do.
- A sender hedged to a neighbour whenever a station was slow. It now gives a station that has lately been slow up to 1.8 times as long.
- Searches of the log are paced by the idle share, and the first ones after a lull are spread over a second.

## Three faults that it brought

Other checks found these, and `overload` did not.

- **A busy neighbour also leaves no core idle.** The first version shed 3 to 4% beside one, and the neighbour took whatever that freed. A short wait now counts only after a surge.
  Then 12 machines, one of them with eight busy loops, shed 0.001 to 0.007%.
- **Searches were paced too slowly on a half-idle machine,** so that after one outage 10,390 resends never settled ([review](independent-review.md)). They now slow down only on cores that are over half full.
- **`--slow-stations both` went from a p99 of 700 ms to 910.** We suspected a mechanism that had been deleted, and were wrong: switching it on changed nothing.
  The benchmark stalls a disk by holding up `pread`, and that is how the station's loop read `/proc/stat`. So each stalled disk froze its station for a second. It now uses `read`.

## Options that lost

These are runs of `overload --stations 200 --queries 2500` on three virtual machines of eight cores, of which the nodes had three or four. Each figure is what was saved at the peak, in M a second,
and the share of its windows that came within 2 s. The machines differed much more than the options, so compare only within a column. The trial ran first in each pair.

| peak of 3 M | slow machine | middling | fast |
|---|---|---|---|
| as built | 0.83, 86% | 2.36, 100% | 2.95, 100% |
| the work that waits counts as load (d2aa648) | 0.47, 57% | 1.69, 70% | 2.25, 94% |

| peak of 4 M, two pairs | slow machine | middling | fast |
|---|---|---|---|
| as built | 1.13, 97%; 1.10, 73% | 1.86, 97%; 1.67, 93% | 3.90, 100%; 3.85, 100% |
| twice the idle share after a surge (d8d73d5) | 0.47, 77%; 0.73, 87% | 1.15, 81%; 1.35, 97% | 2.85, 100%; 3.95, 100% |

We expected both to trade some readings for prompter answers. They only lost readings: most of a full machine's work does not depend on them.

These were single runs at full size, on a machine where `city` took 5.95 cores, and so did not fit on six:

| option | result |
|---|---|
| as built | 1.4, 0.8 and 0.7 M saved in the three phases, and hardly a window complete. A merger ran for 2 s and waited 31 s for a core, over its threads. |
| mergers, gateways and coordinators at nice -20 | They took a third of the cores. Next to nothing was saved for half a minute, and then windows came within 4 s. |
| `--commit-ms 1000` | 1.5, 1.1 and 1.0 M, and at most a quarter of the windows complete. |

So shedding works only above a floor, which is what the cluster costs with no readings.

## Results

**The aims for `overload`, for six cores and for 10 M readings a second are missed, with this design as with the first.** No checked answer was wrong in any run.
The runs are of 4a04d78, on an otherwise idle virtual machine with 32 AMD EPYC cores, and none is left out. Those marked \* are of c01b406, a few commits earlier.

    gridline-lab bench --profile overload --peak-rate N

The nodes have six cores, of which the usual 2 M a second already takes about five. The aims were, at the peak, 85% of the most that they can save and 99% of windows within 2 s, and nothing shed 5 s later.
Every run was void, for readings that were shed outside the peak.

| peak | saved before, at and after it, M a second | windows within 2 s in each, % |
|---|---|---|
| 4 M | 1.99, 1.74, 1.96 | 98, 4, 100 |
| | 1.99, 2.27, 1.99 | 100, 99.4, 100 |
| | 2.00, 3.64, 1.99 | 100, 96, 99.7 |
| 6 M | 1.97, 2.77, 1.94 | 97, 95, 88 |
| | 2.00, 2.10, 1.99 | 98, 85, 100 |
| | 1.72, 0.97, 1.01 | 26, 0, 2 |
| 12 M | 1.37, 0.77, 1.03 | 0, 0, 52 |
| | 1.99, 1.61, 1.92 | 96, 42, 97 |
| | 1.99, 1.26, 1.71 | 96, 0, 38 |

```mermaid
xychart-beta
    title "Saved against offered, on six cores: the best and the worst run"
    x-axis "offered, M readings a second" [2, 4, 6, 12]
    y-axis "saved" 0 --> 4
    line [2.00, 3.64, 2.77, 1.61]
    line [1.37, 1.74, 0.97, 0.77]
```

In the last run of 6 M and the first of 12 M, the cores were full before the peak. Less and less was then saved, and few windows or none were complete. With more room the aims are met: on the fast machine above,
where the usual load took half of the cores, all three runs were valid, saved 96% or more of a threefold or fourfold peak, and answered every window within 2 s.

| load, three runs of 60 s | result | aim | |
|---|---|---|---|
| `city` under `taskset -c 0-5`, senders included | 2.1, 13.5 and 16.5% unsaved; p99 1,810, 2,180, 2,020 ms | valid, 900 ms | **missed** |
| `city --rate 10000000`, 120 s \* | First runs on two new machines: 16 and 2.3% unsaved, p99 4,160 and 1,020 ms. A later run: 0.085%, 949 ms, 13.7 cores. | valid, 750 ms | **missed** |
| `city --backlogs 10` | Others lost 2,925, 0 and 0 readings of 120 M. The feeds lost 544, 0 and 0 live ones of 1 M, and the slowest took 746, 718 and 802 ms. | none lost, 2 s | met in two runs |
| `field`, 120 s | Stations took 1.18, 1.19 and 1.41 times `city`'s cores; p99 699, 624, 725 ms | 1.3, 700 ms | met in two runs |
| `city` \* | p99 556, 563, 598 ms; 5.30, 4.92, 5.42 cores | f75193c: 551, 591, 568; 4.95, 5.02, 5.04 | as fast, about 4% more cores |
| `crash` \* | p99 580, 581, 581 ms | f75193c: 576, 584, 571 | met |
| `stadium`, two runs \* | p99 557, 557 ms; 5.78, 5.88 cores | f75193c: 621, 574; 5.56, 5.30 | as fast, 7% more cores |
| `city --slow-stations both` | p99 771, 770, 659 ms; under 100 readings unsaved | f75193c, on another machine: 747, 702, 687 | about level |
| [`region` with a busy neighbour](scaling-out.md) on one of 50 machines, 120 s, once, at a937984 | 0.086% unsaved, p99 1,130 ms. In an earlier run the mergers had too little memory, and 2.9% of windows were not complete. | 0.1%, 1.2 s | met, narrowly |

A `stadium` of half the size behind a narrow link, with its senders, on eight cores, shed 0.1 to 3.9%. Before the last changes to the controller, on other machines, it shed at most 0.03%.
We do not know which of the two made the difference.

## Where the time goes

This is `perf record` of six full cores, early in the run at nice -20. Stations had 64% of them. As shares of all six:

| | % |
|---|--:|
| applying logs, at leaders and followers | 11 |
| sending messages | 9 |
| writing and syncing logs | 6 |
| Go's monitor thread, which each of those calls wakes | 6 |
| reading senders' batches and routing them | 5 |
| CBOR | 4 |
| collecting garbage | 3 |

The rest is reading sockets, switching between processes, and a long flat tail. In the second before any reading came, 1.8 of the cores were already busy.
A third design would have to lower that floor, and not steer better. We know of three leads, and have built none:

- Submit a log's write without a thread, with io_uring. The call and the monitor thread are about a fifth of a station's fixed cost.
- Send fewer messages. `city` has about 20,000 a second, of which 60% are forwards and their acks.
- Keep a starved merger from falling further behind. Once it has, it sorts the missing stations of every incomplete answer, which took 14% of its time, and clears new pages, which took 18%.

## Size

The aim was fewer lines and constants than at f75193c, and it is missed. `internal/station` went from 12,629 lines and 193 named numeric constants to 13,436 and 212, which includes the mends of [wrong answers](two-histories.md).
The client and the load generator went from 4,092 and 49 to 4,972 and 64.
