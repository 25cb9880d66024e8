# Measurements of earlier versions

These are the runs that were made along the way, newest first. [docs/performance.md](../docs/performance.md) is for the present version.

Latency is from a window's end until the subscriber holds the complete answer, and includes the 500 ms of grace. Cores and memory are those of all nodes together, with
every copy. [benchmark.md](../docs/benchmark.md) explains the load and the checks, and [peers.md](../docs/peers.md) compares other systems.

## Version 0.3.0

`gridline-lab bench --profile NAME --seconds 60` on a 32-core AMD EPYC virtual machine that ran nothing else, with new seeds. The two commits alternated, three times. Every reading was saved, and no checked answer was wrong.
Version 0.3.0 also keeps history, and gives each answer's mean.

| load | commit | p50, ms | p99 | cores | both mergers | memory, GB |
|---|---|---|---|---|---|---|
| `city` | `f75193c` | 523, 525, 525 | 590, 610, 592 | 4.73, 4.99, 5.02 | 0.80, 0.72, 0.75 | 8.4 to 8.5 |
| | `99f74ca` (0.3.0) | 522, 523, 522 | 582, 565, 578 | 4.87, 4.92, 4.77 | 0.80, 0.78, 0.77 | 8.7 to 8.8 |
| `crash` | `f75193c` | 527, 525, 525 | 600, 571, 610 | 6.78, 5.76, 5.83 | 1.43, 1.07, 1.12 | 10.0 to 10.3 |
| | `99f74ca` | 524, 524, 524 | 585, 580, 621 | 6.07, 6.05, 6.07 | 1.25, 1.19, 1.20 | 10.2 to 10.6 |

Other entries have this version's figures for [overload and `field`](admission.md#results), whose aims were missed, and for [`streets` and `tight`](isolation.md). The rest of this page is about earlier versions.

## The version before

`gridline-lab bench --profile NAME --seconds N` on a 32-core AMD EPYC virtual machine that ran nothing else, with new seeds. The benchmark touched no memory beforehand, but each station now writes to an 8 MB heap
when it starts. "Withheld" is the core-seconds for which the machine's cores waited for their host. Runs are shorter than the usual 120 s, so the p99 is often that of the first second.
No checked answer was wrong in any run that finished. The full reports of these runs were not kept.

`city` for 50 s, alternating with `e5e8908`:

| commit | seed | p50, ms | p99 | acknowledgement p99 | first answer p99 | cores | both mergers | memory, GB | bytes sent / written | withheld |
|---|---|---|---|---|---|---|---|---|---|---|
| `e5e8908` | 102535471 | 528 | 555 | 383 | 1,630 | 7.90 | 0.83 | 14.7 | 49.9 / 69.3 | 7 |
| | 95965732 | 526 | 538 | 386 | 1,610 | 6.90 | 0.54 | 14.6 | 50.1 / 69.0 | 2 |
| | 494630743 | 525 | 537 | 387 | 1,620 | 6.86 | 0.55 | 14.8 | 50.1 / 69.3 | 3 |
| `e854230` | 872841410 | 523 | 590 | 554 | 1,030 | 4.68 | 0.70 | 8.7 | 26.9 / 34.1 | 2 |
| | 195375499 | 522 | 581 | 554 | 1,010 | 4.53 | 0.64 | 8.5 | 26.6 / 33.8 | 1 |
| | 536849174 | 523 | 654 | 593 | 1,030 | 4.74 | 0.70 | 8.5 | 26.7 / 34.0 | 46 |

The cores are 0.68 of what they were, where the aim was 0.6. The p99 is about 50 ms worse, acknowledgements about 170 ms later, and the mergers take more CPU than before.

Other loads, one run for each row:

| load | commit | seconds | p50, ms | p99 | aim | cores | both mergers | withheld | |
|---|---|---|---|---|---|---|---|---|---|
| `stadium` | `2af29f0` | 40 | 524 | 592 | 583 | 5.4 | 0.82 | 2 | |
| `crash` | `2af29f0` | 40 | 530 | 569 | 589 | 7.5 | 1.38 | 138 | slowest 1,290 ms |
| `backhaul` | `2af29f0` | 40 | 732 | 941 | 1,000 | 8.6 | 1.61 | 86 | |
| `cellular` | `2af29f0` | 40 | 639 | 990 | 620 | 8.8 | 1.18 | 382 | |
| | `6535fa4` | 30 | 600 | 1,060 | | 7.0 | 1.25 | 107 | 573 to 696 after the first second |
| `tight` | `2af29f0` | 40 | 553 | 958 | 650 | 7.5 | 2.31 | 126 | the aim for the mergers is 1.5 cores |
| | `6535fa4` | 30 | 537 | 673 | | 6.9 | 2.12 | 22 | |
| `streets` | `2af29f0` | 40 | 1,380 | never | 800 | 13.1 | 6.54 | 837 | **void**: 0.15% unsaved, 74% complete; recovered after 25 s |
| | `6535fa4` | 30 | 648 | 1,030 | | 9.1 | 3.85 | 71 | the mergers hold 5.4 GB together |
| `city --rate 10000000` | `6535fa4` | 30 | 658 | 1,480 | 750 | 16.3 | 2.25 | 160 | **void**: 6.4% unsaved. [Earlier runs](station-memory.md) held |
| `city` on 6 cores | `6535fa4` | 30 | 1,010 | 2,970 | 750 | 4.6 | 0.63 | 0 | **void**: 26% unsaved ([why](slow-machines.md)) |
| `backhaul --rate 6000000 --queries 500 --centre-mbit 12` | `6535fa4` | 30 | | | 1,000 | | | 69 | p99 814 to 909 ms from 10 to 20 s, then windows were lost; stopped before its check ended |

## Earlier measurements

The rest of this page is about versions up to `e5e8908`, which committed four times a second. Unless a section says otherwise, figures are from commit `133ae5b` on an otherwise idle virtual machine with 32 cores of an AMD EPYC (Zen 3, no AVX-512), with 400 station
processes on one disk. Each row is **one run** with a new seed. No run had a wrong answer. [runs.jsonl](measurements/runs.jsonl) has them all, the void ones too.

## Headline

`gridline-lab bench --profile NAME`, 120 s, new seeds, at commit `15b11e2` on 32 idle AMD EPYC cores without AVX-512. `city` alternated with the
[baseline](baseline.md), and `stadium` with `crash`. Every run is listed; these twelve are not in `runs.jsonl`.

| | seed | p50, ms | p99 | max | distant p99 | acknowledgement p99 | cores | one merger | memory, GB |
|---|---|---|---|---|---|---|---|---|---|
| **`city`** (aim: 750 ms, 10 cores, 24 GB) | 933164415 | 534 | **569** | 595 | | 387 | 8.07 | 0.34 | 21.0 |
| | 146351352 | 527 | **542** | 560 | | 384 | 6.84 | 0.29 | 21.1 |
| | 894896913 | 528 | **540** | 545 | | 388 | 7.22 | 0.31 | 21.1 |
| `city` at the baseline, `f8463f2` | 581084288 | 674 | 914 | 1,100 | | 409 | 11.07 | 1.06 | 22.3 |
| | 499530456 | 652 | 820 | 849 | | 378 | 9.62 | 0.92 | 22.1 |
| void: 1.6% unsaved | 827451219 | 1,090 | never | | | 1,590 | 15.25 | 1.36 | 24.3 |
| **`stadium`** (aim: 1,000 ms) | 633797997 | 527 | **549** | 579 | 549 | 381 | 7.02 | 0.32 | 24.1 |
| | 365403873 | 528 | **539** | 544 | 539 | 383 | 7.08 | 0.33 | 23.9 |
| | 595364476 | 528 | **539** | 542 | 539 | 384 | 7.13 | 0.31 | 24.2 |
| **`crash`** (aim: 2,000 ms) | 294715879 | 528 | **545** | 797 | 545 | 381 | 7.32 | 0.40 | 25.1 |
| | 938385421 | 528 | **557** | 795 | 554 | 385 | 7.37 | 0.40 | 24.9 |
| | 173189657 | 526 | **538** | 870 | 538 | 382 | 7.21 | 0.37 | 25.0 |

The baseline's void run is not its fault alone: the host withheld 1,300 core-seconds during it, against 5 to 180 in the other runs.

In the nine runs of the present version every reading was saved, every window was complete, and none of about 3,700 answers checked in each was wrong.
In `city` a reading cost 70 bytes on disk and 50 between nodes, and a new query with a window of up to 60 s had its first complete answer within 1.6 s (p99).
The first window has [since been moved earlier](first-answer.md), by 0.6 s on average.
In `crash` that wait was up to 3.3 s. Memory is after 120 s: the longest windows and the gateways' five minutes are not yet full, and a full-size `city` has not been run until they are.

![The p99 of each second, before and after frames stopped waiting for the seal's commit](measurements/seconds.svg)

Two things to know before comparing:

- **These latencies need readings to arrive a round before their seal**, as `city`'s do. Then [an answer waits for no disk write](ahead-of-the-seal.md). When they come up to the last moment,
  an answer takes about 110 ms after the grace, not 28. With `--grace-ms 250` that is so, and p50 and p99 were 359 and 418 ms.
- **A new virtual machine's first run has a slow first second** (once 1,240 ms), probably because the host supplies memory at first touch. We wrote to 48 GB beforehand.

## The commit interval

`--profile city --seconds 20 --commit-ms N`. In so short a run the p99 is the worst second, which is the first wherever the two columns differ much.

| commit every, ms | rounds a second | cores | acknowledgement p50 / p99 | answer p50 | p99 | worst second after the first |
|---|---|---|---|---|---|---|
| 125 | 8 | 11.6 | 173 / 271 | 526 | 606 | 540 |
| **250** | 4 | 7.1 | 244 / 386 | 527 | 540 | 544 |
| 375 | 3 | 6.2 | 290 / 485 | 526 | 536 | 538 |
| 500 | 2 | 5.2 | 374 / 628 | 622 | 717 | 650 |
| 750 | 2 | 5.4 | 402 / 891 | 526 | 624 | 541 |

A round costs about one core. These runs are of an earlier schedule, which counted rounds from the seal, so that at 500 ms none fell between the last reading's arrival
and the seal; that run also lost 0.013% of its readings. Now one always does, and the default is 500 ms. With it `city` took 5.0 cores where `e5e8908` took 8.5, in one short run each,
and acknowledgements' p99 rose from 386 to 590 ms ([journal](station-cpu.md)).

## How much one machine serves

| readings/s | queries | seconds | p50, ms | p99 | worst second after the first | unsaved | cores | |
|---|---|---|---|---|---|---|---|---|
| **7 M** | 5,000 | 25 | 525 | 637 | 538 | 0 | 9.6 | the highest rate that passed |
| 10 M | 5,000 | 25 | 538 | 1,640 | 1,650 | 12% | 13.7 | **void** |
| 2 M | 50,000 | 30 | 691 | 1,170 | 914 | 0 | 12.4 | under 1 s but for the first second |
| 2 M | 100,000 | 20 | | never | | 2.6% | 16.5 | **void**: 11% of windows complete |

We aimed at 10 M readings and 50,000 queries, and have shown neither. These runs are also too short to fill the stations' minute of readings, which at 7 M would take over 40 GB.
[journal/capacity.md](capacity.md) says what failed first.

## How a merger's cost grows

One second of one merger on one thread, without sockets or new queries, as one thing at a time is changed from `city`. Eight runs shared the machine.

![Core-seconds against readings, queries, area, window and bound](measurements/sweep.svg)

| from | to | core-s a second | |
|---|---|---|---|
| 0.5 M readings/s | 10 M | 0.13 to 0.43 | tiles are sampled, so 20 times the readings cost 3.4 times as much |
| 500 queries | 50,000 | 0.05 to 1.37 | 27 µs a query, on top of 40 ms |
| areas of 10 cells | 10,000 | 0.10 to 0.44 | it follows the border, not the cells |
| windows of 1 s | 300 s | 0.18 to 0.19 | only memory grows, by 2 MB a second of window |
| a bound of 0.05 | 0.001, and exact | 0.14 to 0.25, and 0.62 | |

In a cluster that has run long enough to fill 900 s windows, two new queries a second raise a merger from 0.22 to **0.34** core-s (on 16 threads, still without sockets), and cost the stations 0.08 for each merger.
It then holds 2.4 GB. So the target of 0.35 is met narrowly in this benchmark, and a real merger in such a cluster is probably a little over it.

## Memory and disk level off

A quarter of the city (100 stations, 500,000 readings/s, all 5,000 queries with their churn) ran for 40 minutes with a retention of 900 s, at `853845f`, with 375 MB for each merger's frames. This was on a Xeon
that was busy with other work.

![Memory by role, and disk, over 40 minutes](measurements/soak.svg)

Windows and retention are full after 17 minutes. From then to the 37th, memory went from 7,401 to 7,522 MB and the disk stayed between 11.1 and 11.2 GB. Every window was complete, none of 3,754 checked
answers was wrong, and the p99 was 629 ms. The stations were still creeping up by about 40 KB a minute each, which we have not explained.
In the 38th minute something stalled the cluster for a few seconds, and 0.015% of the run's readings were not saved. We did not find what; memory and disk rose by about 3% then.

Stations have since stopped keeping their last minute in memory, and take about 12 MB each in place of 45. [The journal](station-memory.md) has those runs, and what the creep was.

The whole city has not been run for that long. From its 120 s run and the merger's 2.4 GB, it should level off near 22 GB.

## Making these again

    go build -o ./ ./cmd/...
    journal/measurements/measure ./gridline-lab city --profile city >> journal/measurements/runs.jsonl    # any row above, with its flags
    journal/measurements/sweep 8 > journal/measurements/sweep.tsv
    journal/measurements/history                                                                  # the old city
    journal/measurements/soak ./gridline-lab EMPTY-FOLDER > journal/measurements/soak.tsv
    journal/measurements/plot                                                                     # needs matplotlib

The bottlenecks, in the order in which they were removed: [tiles](tiles.md), [clipping](clipping.md), [a station's round](rounds.md),
[the seal](ahead-of-the-seal.md), [history](history.md) and [slow seconds](slow-seconds.md).
