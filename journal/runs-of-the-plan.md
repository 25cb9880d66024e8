# Runs of the plan

The measurements behind [the planner](../docs/architecture.md#the-planner). In all of them each station had a group of its own.

## A narrow link to the centre

    gridline-lab bench --profile backhaul
    gridline-lab bench --profile stadium --centre-mbit 40
    gridline-lab bench --profile backhaul --rate 6000000 --queries 500 --centre-mbit 12 --plan full

The benchmark puts the coordinators, mergers and gateways in a network namespace, and limits the packets on the way to and from it. The link adds 20 ms each way, counts the headers of TCP and IP,
carries packets of up to 9,000 bytes, and drops those that would wait over a second.

The aim is a p99 of 900 ms, and of 1 s for the dense load of the third command. **It is not met reliably.** These runs are of 4a04d78, lasted 120 s, and had no wrong answer.
With `--untold` and `--halve-at`, p99 is of the windows from 15 s later. [Performance](../docs/performance.md) has `backhaul` itself on 32 cores, and [the journal](send-windows.md#the-final-runs) has earlier runs and the reports.

| p99, ms | a smaller city, on 8 cores of its own | full size, on 16 cores, which are too few |
|---|---|---|
| `backhaul` | 980, 975, 934 | |
| with the stadium | 1,180, 963, 1,100; all **void**, with 3.9%, 0.12% and 0.19% unsaved | 1,690, 1,650, 1,880; the last **void** |
| `--untold` | 892, 898, 930 | 999, 1,560, 1,900 |
| `--halve-at 30`, from twice the width | 889, 984, 926 | 1,330, 1,630, 1,700 |
| dense, `--plan full` | 916, 856, 903 | 2,040, 2,140, never; all **void** |
| dense, `--plan fractions` | fails: 1 to 2% of windows complete | fails likewise, in two runs |

The smaller city has half the stations, queries and width, but the stadium's whole crowd. The dense one has a quarter of each. All stations pack their frames at the same moment, so a machine that runs many needs spare cores.

**Halving 40 Mbit/s misses the aim by far.** The city's smallest frames take 16 Mbit/s, and heartbeats and headers most of the rest. In one earlier run every window was complete, with p99 at 1.9 s.

![p99 against the link's width](../docs/narrow-link.svg)

The plot is of the dense load at a tenth of its size, with no queries coming or going. Each dot is a run of 60 s at 4a04d78, on four cores, and the lines join the medians of three ([experiments/narrow-link](../experiments/narrow-link)).
To answer within 1 s, exact delivery needed 3.2 Mbit/s and a bound of 0.001 needed 1.6. Bounds of 0.01 and 0.05 did so at 1, the narrowest link that was tried.

## The stadium on roadside stations

These runs were made before batches and frames were compressed, when a reading took about twice the uplink that it does now.

    sudo gridline-lab bench --profile stadium --stations 48 --queries 600 --seconds 28 --station-cores 0.1 --plan fractions
    gridline-lab bench --profile stadium --stations 48 --queries 600 --seconds 28 --station-mbit 64 --plan off

All 48 stations are limited alike, and three go from about 5,000 to 250,000 readings a second in 5 s. A run passes with at most 0.1% unsaved and p99 within 2 s.
Each row is three runs with new seeds. In all of them every window was complete, and no checked answer was wrong.

| limit | plan | unsaved, % | p99, ms | distant p99, ms | |
|---|---|---|---|---|---|
| 0.1 core | none | 16, 22, 23 | 1,240 to 2,240 | 841 to 1,080 | fails |
| | fractions | 0, 0, 0 | 587 to 736 | 559 to 667 | passes |
| | fractions and error | 0, 0, 0 | 591 to 738 | 589 to 667 | passes |
| | *no surge* | 0, 0, 0 | 562 to 615 | the same | |
| 64 Mbit/s | none (quiet) | 23, 23, 24 | 1,260 to 1,300 | 922 to 1,120 | fails |
| | fractions | 0, 0, 0 | 642 to 1,090 | 636 to 664 | passes |
| | fractions and error | 0, 0, 0 | 600 to 939 | 599 to 668 | passes |
| | *no surge* | 0, 0, 0 | 582 to 606 | the same | |
| 40 Mbit/s | fractions (quiet) | 0, 0, 0 | 575 to 730 | 558 to 597 | passes |
| | fractions and error (quiet) | 0, 0, 0 | 625 to 775 | 563 to 610 | passes |
| | *no surge* (quiet) | 0, 0, 0 | 598 to 890 | the same | |
| 24 Mbit/s | fractions (quiet) | 0.33, 0.77, 0.81 | 1,200 to 1,340 | 888 to 988 | fails |
| | fractions and error (quiet) | 0.14, 0.27, 3.0 | 1,130 to 1,570 | 829 to 1,430 | fails |
| 12 Mbit/s | fractions and error (quiet) | 29, 31, 32 | 1,980 to 2,640 | 1,530 to 2,360 | fails |

"Quiet" runs were made six at a time on a 32-core machine with no other work, at commit bbc0c34. The others were made a few commits later on one that was busy.
The nodes' files were in memory, for one disk would have tied the stations together. [experiments/roadside](../experiments/roadside) has the scripts, and every run in `results.csv`.

Six more runs at 64 Mbit/s with a plan **lost 3 to 9%**. They were the first on a new virtual machine whose host was withholding its CPUs, and every reading cost twice as much as later.
One of their seeds passed when repeated. But a run beside them with no limit on the uplink lost nothing: a station near its limit has no room to catch up after a stall.

## When each control helps

**Fractions** help when a station can receive its readings, but cannot also store and replicate them. Owning a reading costs about 45 bytes of uplink, and forwarding it 16. With 0.18 of a core
no plan was needed. At 24 Mbit/s the station cannot even forward everything: it refuses the rest, senders turn to its neighbours, and with fractions alone over 99% is still saved. Error makes that less steady: two further runs lost 1.6% and 5%. At 12 Mbit/s those are full too.

**Error** did not lower latency. These runs used an earlier design, which made sketches of single hot cells and sent them to both mergers.

![Latency against allowed error](../docs/plan.png)

It made a hot cell's delivery 3 to 7 times smaller ([journal/thinning.md](thinning.md)). But delivery is only 12 of the 45 bytes, the rest being the copies that make a reading safe.
Slot transfers have already spread it over many uplinks, and speculative frames are sent while the grace is still running, so p50 is within 50 ms of the grace with no error at all.
It costs CPU, so it is never used for a station that lacks that. 

## The rest of what the plan promises

| | how it was seen |
|---|---|
| Load moves within 2 s of the overload. | It moves before. Without a plan, readings are lost from the third or fourth second of the surge. In the passing runs above, the first slot transfer was planned 0.5 to 1.1 s into it, and a destination had reported readings by 1.7 s. |
| Distant queries keep their latency. | Their median p99 is within 10% of that without a surge in each setting that passes. |
| Unequal stations get unequal fractions. | With `--station-mbit 48,48,96,24 --seconds 80`, destinations with 96 Mbit/s were given 72,000 readings a second on average, those with 48 got 21,000, and the only one with 24 got 5,700. One run; 0.017% unsaved. |
| Slots return to their homes, and do not flap. | In that run all were home 12 s after the surge. There and in the passing runs above, no cell was transferred a second time. With too little capacity some are: up to 51 times in all at 12 Mbit/s. |
| One cell that outgrows a station is split. A stricter query that comes while it is sent as panes gets its bound. | `GRIDLINE_LONG=1 go test ./cmd/gridline -run OneHotCell`, on real processes, with every answer checked. The newcomers' bounds are 0 and 0.001. |
| The kernel agrees with `--uplink-mbit`. | `experiments/roadside/shaped.sh` puts each station behind a 64 Mbit/s token bucket. Without a plan 35% was lost; with fractions and `--uplink-mbit 60`, nothing. With fractions and stations that were not told, 17%. One run each. |
| A re-plan is quick. | [journal/planner.md](planner.md). |
