# Measurements of earlier versions

These are the runs that were made along the way, newest first. [docs/performance.md](../docs/performance.md) is for the present version.

Latency is from a window's end until the subscriber holds the complete answer, and includes the 500 ms of grace. Cores and memory are those of all nodes together, with
every copy. [benchmark.md](../docs/benchmark.md) explains the load and the checks, and [peers.md](../docs/peers.md) compares other systems.

## What the runs of 0.10.0 showed

They are in [docs/performance.md](../docs/performance.md). They took four new machines and two hours, while the code was still changing, so they are of four commits.

- **We had taken `stadium`, `backhaul` and `streets` to be no worse, and all three were.** A seal waited 150 ms for a crowd that had left, which 5b522ba3 mended after these runs ([late hubs](late-hubs.md)). 3fd28ecf then made a street cheaper. `backhaul`'s cause was not looked for. Those two were not run again on a quiet machine.
- **`country` slipped** from 6.7 to 8.3 cores at f4194a36 to over 10, on another machine. The mergers have all of the rise.
- **`depot` was to take 0.7 of 0.9.0's cores, and takes 1.1 to 1.4 of them,** with nearly twice the memory. The mergers take 3.0 to 3.3 cores against 2.3 to 2.7. 0.9.0 acknowledges a late reading only at the end of its grace here, hence its 100 s.
- **`nation --upkeep --routed` collapsed at 018b6576,** and held with the same seed after [five mends](nation.md#a-backlog-that-did-not-end).
- **Two runs of `overload` are void,** for readings unsaved outside the peak. We did not find out in which seconds.
- **`crash` has a p99 of 660 ms** where 0.9.0 has 536 to 575. In each run the slow second was the same, the 35th, long after the kills. That may be `stadium`'s seal.
- **`stadium` and `crash` were then run again at 6094a516,** on a fifth machine. Their p99 was 535 to 563 ms, and their slowest answer 580, so it was that seal in both.
- **Not run:** `cellular`, `field`, `relays`, `centre`, `vehicles`, `town`, `depot --routed`, late feeds with a grace of 150 ms, the baseline, and 0.9.0's `feeds`, `overload` and `country`.

## Every load at f4194a36

Three new virtual machines with 32 AMD EPYC cores, alternating with 0.7.0 (43cfbc69) and the baseline. The host stalled the first runs of `backhaul`, `streets` and `overload`, and the second of 0.7.0.
`vehicles` had fewer connections, since those machines allow 20,000 open files, and at the full rate the benchmark's own senders fell behind. [The runs](measurements/runs-f4194a36.csv) have seeds and bytes.

| load | version | p50, ms | p99 | slowest | acknowledgement p99 | unsaved, % | cores | GB |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| `city`, 30 s | **f4194a36** | 517, 518, 518, 517, 518, 521 | 527, 528, 524, 526, 526, 532 | 530, 531, 527, 528, 532, 537 | 589, 585, 591, 587, 590, 588 | 0, 0, 0, 0, 0, 0 | 3.49, 3.63, 3.57, 3.31, 3.63, 4.15 | 5.5, 5.5, 5.4, 5.4, 5.4, 5.4 |
| `city`, 30 s | 0.7.0 | 527, 522, 522 | 604, 573, 578 | 611, 574, 658 | 583, 565, 573 | 0, 0, 0 | 8.02, 6.92, 6.95 | 8.1, 8.0, 8.2 |
| `city`, 30 s | baseline | 690, 662, 677 | 1310, 982, 926 | 1320, 994, 940 | 496, 542, 479 | 0, 0, 0 | 12.68, 10.57, 11.84 | 11.7, 11.8, 11.6 |
| `cellular`, 20 s | **f4194a36** | 551, 567, 548 | 567, 593, 563 | 571, 595, 568 | 588, 589, 590 | 0, 0, 0 | 4.70, 5.21, 4.59 | 5.6, 5.4, 5.6 |
| `cellular`, 20 s | 0.7.0 | 598, 589, 585 | 734, 663, 699 | 737, 666, 704 | 571, 578, 575 | 2.5e-06, 1e-05, 0 | 9.27, 8.95, 9.18 | 7.8, 7.9, 7.8 |
| `field`, 20 s | **f4194a36** | 552, 554, 548 | 561, 564, 560 | 567, 566, 568 | 590, 591, 589 | 0, 0, 0 | 4.65, 4.71, 4.53 | 5.6, 5.5, 5.7 |
| `field`, 20 s | 0.7.0 | 607, 579, 579 | 721, 643, 609 | 723, 652, 612 | 638, 583, 562 | 2.8e-05, 0, 0 | 10.71, 8.38, 8.75 | 7.9, 8.0, 7.9 |
| `stadium`, 30 s | **f4194a36** | 518, 519, 517 | 530, 531, 529 | 656, 658, 533 | 596, 594, 588 | 0, 0, 0 | 3.90, 4.02, 3.79 | 5.9, 6.0, 5.9 |
| `stadium`, 30 s | 0.7.0 | 524, 522, 524 | 599, 587, 647 | 653, 660, 659 | 648, 561, 578 | 0, 0, 0 | 8.17, 7.26, 8.10 | 8.9, 8.9, 8.9 |
| `crash`, 40 s | **f4194a36** | 519, 519, 517 | 535, 655, 540 | 667, 1180, 658 | 598, 599, 588 | 0, 0, 0 | 4.19, 4.44, 3.98 | 6.6, 6.8, 6.6 |
| `crash`, 40 s | 0.7.0 | 524, 522, 524 | 599, 564, 593 | 680, 690, 697 | 561, 575, 594 | 0, 0, 0 | 8.30, 7.79, 8.05 | 9.9, 9.8, 10.1 |
| `resends`, 30 s | **f4194a36** | 548, 547, 546 | 668, 666, 682 | 974, 967, 1390 | 2500, 2500, 2500 | 0.17, 0.17, 0.17 | 5.65, 5.76, 5.63 | 10.1, 10.1, 10.1 |
| `resends`, 30 s | 0.7.0 | 578, 581, 590 | 688, 693, 690 | 796, 804, 840 | 2490, 2520, 2490 | 0.17, 0.16, 0.17 | 10.51, 10.46, 10.83 | 12.3, 12.3, 12.2 |
| `tight`, 20 s | **f4194a36** | 516, 517, 516 | 589, 581, 567 | 590, 582, 583 | 588, 588, 589 | 0, 0, 0 | 4.63, 5.03, 5.05 | 5.8, 5.8, 5.8 |
| `tight`, 20 s | 0.7.0 | 527, 529, 527 | 626, 588, 600 | 631, 597, 603 | 577, 562, 586 | 0, 0, 0 | 8.52, 8.95, 8.83 | 8.7, 8.9, 8.9 |
| `backhaul`, 20 s | **f4194a36** | 901, 702, 708 | 2060, 869, 785 | 3970, 1810, 1950 | 846, 678, 630 | 0.0014, 0, 0 | 10.27, 6.42, 7.16 | 6.4, 6.0, 6.1 |
| `backhaul`, 20 s | 0.7.0 | never, 735, 714 | never, 977, 1020 | never, 1170, 1750 | 5390, 585, 567 | 64, 0, 0 | 12.65, 8.00, 7.74 | 8.0, 8.0, 7.9 |
| `streets`, 20 s | **f4194a36** | 585, 592, 596 | 671, 910, 1040 | 692, 968, 1070 | 595, 591, 591 | 0, 0, 0 | 5.98, 6.49, 7.24 | 9.9, 9.8, 9.9 |
| `streets`, 20 s | 0.7.0 | ?, 691, 582 | ?, 999, 723 | ?, 1180, 784 | ?, 729, 588 | ?, 0, 0 | ?, 14.55, 10.79 | ?, 19.0, 18.7 |
| `overload`, 45 s | **f4194a36** | 1070, 621, 631 | never, 1990, 1930 | never, 2950, 3260 | 19100, 1340, 1410 | 34, 28, 29 | 5.27, 4.38, 4.47 | 8.6, 8.2, 8.1 |
| `overload`, 45 s | 0.7.0 | never, never, never | never, never, never | never, never, never | never, 48900, 51700 | 77, 48, 46 | 5.77, 5.81, 5.76 | 11.9, 11.9, 12.2 |
| `town`, 20 s | **f4194a36** | 504, 504, 504 | 507, 512, 507 | 507, 513, 508 | 548, 546, 551 | 0, 0, 0 | 0.24, 0.23, 0.21 | 0.4, 0.4, 0.4 |
| `town`, 20 s | 0.7.0 | 504, 504, 504 | 505, 505, 505 | 505, 506, 505 | 544, 548, 553 | 0, 0, 0 | 0.50, 0.51, 0.52 | 0.5, 0.5, 0.5 |
| `relays`, 20 s | **f4194a36** | 576, 573, 567 | 607, 620, 601 | 610, 622, 603 | 663, 663, 661 | 0, 0, 0 | 6.49, 6.67, 6.10 | 6.0, 5.9, 6.0 |
| `swift`, 20 s | **f4194a36** | 260, 290, 253 | 329, 365, 327 | 331, 368, 330 | 652, 900, 618 | 0, 0, 0 | 5.44, 6.35, 4.81 | 6.1, 6.2, 6.0 |
| `centre`, 20 s | **f4194a36** | 515, 518, 514 | 545, 544, 544 | 547, 549, 547 | 590, 589, 588 | 0, 0, 0 | 1.67, 1.87, 1.58 | 2.6, 2.5, 2.6 |
| `feeds`, 60 s | **f4194a36** | 619, 640, 613 | 701, 692, 650 | 708, 920, 655 | 686, 690, 679 | 0, 0, 0 | 9.54, 9.21, 8.04 | 9.7, 9.7, 9.5 |
| `vehicles --vehicles 19000`, 20 s | **f4194a36** | 513, 523, 532 | 560, 594, 588 | 562, 611, 589 | 5660, 6480, 2730 | 54, 55, 41 | 2.76, 2.72, 2.52 | 0.4, 0.4, 0.5 |
| `vehicles --vehicles 19000 --rate 19000`, 20 s | **f4194a36** | 505, 505, 504 | 507, 508, 506 | 508, 508, 507 | 576, 585, 585 | 0, 0, 0 | 0.75, 0.74, 0.69 | 0.4, 0.4, 0.4 |
| `country`, 70 s | **f4194a36** | 535, 537, 534 | 861, 731, 622 | 1410, 896, 827 | 616, 599, 600 | 0.0081, 0, 0 | 8.13, 8.25, 6.65 | 34.1, 34.5, 34.6 |

Of the 342,791 answers that were checked, 0 were wrong.

- Run 1 of `backhaul` at 0.7.0 is void: 63.5% of the readings were not saved, and the limit is 0.1%; only 153 answers could be checked exactly.
- Run 1 of `streets` at 0.7.0 is void: it was stopped after six minutes.
- Run 1 of `overload` at **f4194a36** is void: 0.201% of the readings were not saved, and the limit is 0.1%.
- Run 1 of `overload` at 0.7.0 is void: 53.1% of the readings were not saved, and the limit is 0.1%; only 82 answers could be checked exactly.
- Run 2 of `overload` at 0.7.0 is void: 6.2% of the readings were not saved, and the limit is 0.1%; only 1255 answers could be checked exactly.
- Run 3 of `overload` at 0.7.0 is void: 5.37% of the readings were not saved, and the limit is 0.1%; only 1554 answers could be checked exactly.
- Run 1 of `vehicles --vehicles 19000` at **f4194a36** is void: 54.3% of the readings were not saved, and the limit is 0.1%.
- Run 2 of `vehicles --vehicles 19000` at **f4194a36** is void: 55.3% of the readings were not saved, and the limit is 0.1%.
- Run 3 of `vehicles --vehicles 19000` at **f4194a36** is void: 40.7% of the readings were not saved, and the limit is 0.1%.
- The times of `country` are those of its one-second queries. Its slowest roads took 3660, 2140, 1950 ms.

## Kafka and Flink beside 400 stations

Here Gridline has 400 stations, and takes over twice the rival's cores. These runs are of an earlier version; [performance](../docs/performance.md) has today's figures for this load.
When a process is killed, Gridline's answers are hardly delayed, and the rival's stop for seconds.

| three runs of each | Gridline | Kafka and Flink |
|---|---|---|
| cores | 4.71, 5.20, 6.56 | **2.23, 1.94, 2.09** |
| of those, to save readings (stations; brokers) | 3.65, 4.15, 5.37 | 1.01, 0.81, 0.86 |
| of those, to answer (both mergers; both task managers) | 0.86, 0.81, 0.91 | 1.12, 1.04, 1.13 |
| memory, GB | 9.2, 9.5, 9.8 | **5.3, 5.5, 5.4** |
| answer p50, ms | **521, 524, 527** | 676, 668, 674 |
| answer p99, ms | 746, 977, 860 | **722, 706, 715** |
| acknowledgement p99, ms | 561, 806, 762 | **480, 475, 475** |
| slowest answer when a merger, or a task manager, is killed, ms | **534, 528, 1,230** | 6,560, 11,000, 11,300 |
| slowest answer when the busiest station, or a broker, is killed, ms | **675, 666, 718** | 4,190, 5,740, 5,420 |
| readings not saved, in the worst of all six runs | 0.009% | none |
| answers checked in all six runs; those that broke their bound | 22,190; none | 22,099; none |
| of those, with a count that was not exact | none | 17, by at most 5 readings |

The runs are of commit `afdfa58`, last 80 s, and alternate, on a virtual machine with 32 AMD EPYC cores. The two rows about kills are from three further pairs of runs.
Latency is from a window's end, and includes 500 ms of grace in both. [reports.jsonl](../peers/reports.jsonl) has every run.

### Reading the tables

- **At the roadside, the difference is in saving.** Gridline saves each reading in 400 processes that each replicate and sync. The rival sends all of them to three brokers in the centre.
  Neither count includes the senders, which for the rival are a Kafka producer at each station.
- **The machine was not steady in the roadside runs.** Its host withheld 96, 146 and 291 core-seconds during the three steady pairs, and 9, 7 and 483 during those with kills. Gridline's cores rose with that figure, and the rival's steady ones did not.
  In the two quiet pairs Gridline took 5.04 and 4.71 cores, with a p99 of 586 and 608 ms, kills included.
- **The rival's recovery can be faster than this.** In three trials on another machine, its slowest answer after a task manager was killed took 2.4 to 4.4 s.
  Two copies of the job would hide that death, for about one core more; we did not run that.
- **The rival gets favours.** Its first 20 s do not count, where Gridline's latencies count from the first second. It is handed a finished index of the areas, which can miss a point right on a vertex and probably explains its miscounts.
  But 0.4 to 0.45 of its cores are still Java's compiler, which would fall in a longer run.
- **It is not an ordinary Flink job.** It is Java that uses Gridline's own ideas, with a whole batch in each record, and none of Flink's windows or SQL.
- Queries neither come nor go, no history is kept, and windows of over 80 s never fill, in either system.

## Version 0.8.0 on busy hosts

A virtual machine's host can withhold its cores, and that moves these figures more than most of our changes did. Each line is a round of several loads, with the core-seconds withheld from the earlier version and from 0.8.0.

| the runs at f4194a36 | round 1 | round 2 | round 3 |
|---|---|---|---|
| `town`, `cellular`, `city`, `field`, `stadium`, `crash`, `resends`, `tight` | 179, 41 | 27, 39 | 56, 4 |
| `city` beside the baseline, and the loads that 0.7.0 lacks | 19, 91 | 6, 299 | 1, 6 |
| `backhaul`, `overload`, `streets`, and `vehicles` at the lower rate | 2,924, 320 | 676, 57 | 16, 8 |

An earlier set, at 594ffbce, had 1,351 and 1,063 withheld in its first round, 1,042 and 146 in its second, and 57 and 3 in its third. No answer was wrong. Only these figures were kept, so the set was made again:

| load | 0.7.0: p99, ms | cores | 594ffbce: p99, ms | cores |
|---|---|---|---|---|
| `city` | void, 544, 616 | 11.99, 7.26, 7.37 | 1,870 and void, 553, 524 | 7.36, 4.18, 3.49 |
| `cellular` | 1,750 and void, 1,550, 622 | 12.18, 12.16, 8.53 | 1,110, 590, 560 | 8.88, 5.22, 4.28 |
| `field` | 696, 1,590 and void, 630 | 8.45, 13.91, 9.09 | 1,200, 608, 556 | 9.68, 4.96, 4.40 |
| `crash`, its slowest answer | 1,820, 687, 813 | 9.39, 8.45, 7.99 | 2,100, 711, 658 | 4.69, 4.23, 3.94 |
| `swift` | | | 327, 295, 292 | 5.0 to 5.25 |

Five loads also ran at f4194a36 on a machine with a smaller share of its host: [shared-host.csv](measurements/shared-host.csv). There `swift` had a p99 of 327 to 389 ms, `feeds` of 634 to 1,190, and one run of `country` was void.
`vehicles` refused to start, for lack of open files.

What the final runs changed in our beliefs:

- **`swift` misses its 300 ms.** We had taken it for met, from two runs. All six at f4194a36 were at 327 or more, one of them on a quiet host. We have not found whether the code or the machines differ.
- **`streets` is no quicker than at 0.7.0,** and its p99 was worst in the quietest round. `backhaul` gains little in cores, and sends more bytes.
- **`overload` had its first two valid runs.** Both had answers that took about 3 s.
- **`vehicles` with 19,000 connections at 100,000 readings a second loses 41 to 55%.** In one more run, which lost 33%, the senders' own lag had a p99 of 1.75 s, far beyond the grace. We have not shown that the stations have no part in that.

## Every load at 4a04d78

This is from before the fixes of 0.4.0 to 0.7.0, and its stations replicated by Raft. Each run had a new seed, and none is left out.
The runs on 32 cores were made on new virtual machines that ran nothing else. The first and third runs of `city` were the first on their machines.
Those machines share a host with others, and the same load's cores differ by up to a fifth between runs. The runs on 16 cores, among them the third of `streets` and of `town`, had half of a slower machine.
In `overload`, the unsaved readings include those shed at the peak, while the reason for a void run counts only the others.

| load | runs | p50, ms | p99 | slowest | acknowledgement p99 | unsaved, % | cores | of those, mergers | memory, GB | checked | wrong |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `city` | [120 s](measurements/4a04d78/city-1.json)<br>[120 s](measurements/4a04d78/city-2.json)<br>[120 s](measurements/4a04d78/city-3.json) | 525<br>523<br>523 | 549<br>537<br>594 | 684<br>573<br>1400 | 569<br>558<br>591 | 0<br>0<br>0 | 6.04<br>5.51<br>5.53 | 1.10<br>0.97<br>1.03 | 9.6<br>9.5<br>9.9 | 3796<br>3690<br>3576 | 0<br>0<br>0 |
| `city` at the baseline | [120 s](measurements/4a04d78/baseline-1.json)<br>[120 s](measurements/4a04d78/baseline-2.json)<br>[120 s](measurements/4a04d78/baseline-3.json) | 683<br>667<br>656 | 1040<br>858<br>834 | 1400<br>930<br>909 | 420<br>407<br>369 | 0<br>0<br>0 | 11.76<br>10.66<br>10.59 | 2.31<br>2.07<br>2.01 | 22.1<br>22.0<br>22.3 | 3698<br>3611<br>3674 | 0<br>0<br>0 |
| `city` until its windows are full | [1020 s](measurements/4a04d78/full-1.json) **void** | 540 | 1240 | 5020 | 1130 | 0.36 | 8.66 | 1.91 | 12.2 | 3708 | 0 |
| `crash` | [120 s](measurements/4a04d78/crash-1.json)<br>[120 s](measurements/4a04d78/crash-2.json)<br>[120 s](measurements/4a04d78/crash-3.json) | 524<br>523<br>524 | 549<br>564<br>545 | 654<br>665<br>721 | 564<br>560<br>561 | 0<br>0<br>0 | 6.57<br>6.02<br>6.21 | 1.24<br>1.11<br>1.18 | 10.9<br>11.1<br>11.0 | 3753<br>3766<br>3678 | 0<br>0<br>0 |
| `stadium` | [120 s](measurements/4a04d78/stadium-1.json)<br>[120 s](measurements/4a04d78/stadium-2.json)<br>[120 s](measurements/4a04d78/stadium-3.json) | 524<br>522<br>523 | 554<br>531<br>539 | 1220<br>576<br>730 | 561<br>557<br>562 | 0<br>0<br>0 | 6.18<br>5.96<br>6.09 | 1.09<br>1.06<br>1.03 | 10.5<br>10.4<br>10.5 | 3779<br>3733<br>3675 | 0<br>0<br>0 |
| `cellular` | [120 s](measurements/4a04d78/cellular-1.json)<br>[120 s](measurements/4a04d78/cellular-2.json)<br>[120 s](measurements/4a04d78/cellular-3.json) | 586<br>582<br>579 | 654<br>637<br>629 | 669<br>773<br>710 | 559<br>559<br>561 | 0<br>0<br>1.2e-06 | 7.25<br>6.90<br>6.67 | 1.35<br>1.28<br>1.25 | 10.5<br>10.3<br>10.4 | 3684<br>3744<br>3764 | 0<br>0<br>0 |
| `field` | [120 s](measurements/4a04d78/field-1.json)<br>[120 s](measurements/4a04d78/field-2.json)<br>[120 s](measurements/4a04d78/field-3.json) | 581<br>576<br>588 | 699<br>624<br>725 | 891<br>1160<br>946 | 559<br>559<br>607 | 0<br>0<br>5.3e-05 | 7.01<br>6.50<br>7.61 | 1.27<br>1.20<br>1.35 | 10.6<br>10.6<br>11.1 | 3621<br>3672<br>3750 | 0<br>0<br>0 |
| `tight` | [120 s](measurements/4a04d78/tight-1.json)<br>[120 s](measurements/4a04d78/tight-2.json)<br>[120 s](measurements/4a04d78/tight-3.json) | 528<br>526<br>527 | 612<br>535<br>587 | 4790<br>1040<br>2810 | 560<br>559<br>576 | 0<br>0<br>0 | 6.89<br>6.47<br>6.79 | 2.20<br>2.13<br>2.15 | 12.0<br>12.5<br>12.1 | 3742<br>3647<br>3702 | 0<br>0<br>0 |
| `streets` | [120 s](measurements/4a04d78/streets-1.json)<br>[120 s](measurements/4a04d78/streets-2.json)<br>[120 s](measurements/4a04d78/streets-3.json) **void** | 575<br>575<br>1180 | 647<br>652<br>3990 | 800<br>1100<br>never | 561<br>565<br>1040 | 0<br>0<br>0.39 | 8.57<br>8.64<br>10.87 | 3.39<br>3.32<br>4.16 | 24.8<br>24.4<br>26.3 | 3666<br>3864<br>3751 | 0<br>0<br>0 |
| `backhaul` | [120 s](measurements/4a04d78/backhaul-1.json)<br>[120 s](measurements/4a04d78/backhaul-2.json)<br>[120 s](measurements/4a04d78/backhaul-3.json) | 703<br>702<br>696 | 798<br>744<br>738 | 1840<br>1980<br>1710 | 623<br>641<br>613 | 0<br>0<br>0 | 8.21<br>8.43<br>8.34 | 1.71<br>1.75<br>1.72 | 10.6<br>10.5<br>10.6 | 3749<br>3674<br>3706 | 0<br>0<br>0 |
| `overload` | [90 s](measurements/4a04d78/overload-1.json) **void**<br>[90 s](measurements/4a04d78/overload-2.json) **void**<br>[90 s](measurements/4a04d78/overload-3.json) **void** | 1060<br>726<br>never | never<br>never<br>never | never<br>never<br>never | 60100<br>60100<br>60100 | 34<br>39<br>62 | 5.39<br>5.13<br>5.66 | 0.89<br>0.84<br>0.82 | 12.3<br>12.2<br>9.6 | 2470<br>2372<br>967 | 0<br>0<br>0 |
| `town` | [120 s](measurements/4a04d78/town-1.json)<br>[120 s](measurements/4a04d78/town-2.json)<br>[120 s](measurements/4a04d78/town-3.json) | 504<br>504<br>504 | 506<br>505<br>508 | 514<br>513<br>527 | 528<br>536<br>531 | 0<br>0<br>0 | 0.43<br>0.46<br>0.65 | 0.07<br>0.08<br>0.11 | 0.7<br>0.7<br>0.7 | 22837<br>22929<br>22881 | 0<br>0<br>0 |
| `region` | [120 s](measurements/4a04d78/region-1.json) | 730 | 1040 | never | 587 | 8.7e-06 | 60.69 | 16.15 | 136.6 | 3626 | 0 |

- At `4a04d78` on 32 cores (AMD EPYC): `city`, `crash`, `stadium`, `cellular`, `field`, `tight`, `streets`, `backhaul`, `overload`, `town`.
- At `f8463f2` on 32 cores (AMD EPYC): `city` at the baseline.
- At `4a04d78` on 16 cores (AMD EPYC): `city` until its windows are full.
- At `4a04d78` on 16 cores: `streets`, `town`.
- At `4a04d78` on 177 machines: `region`.
- `city` until its windows are full, run 1: void: 0.356% of the readings were not saved, and the limit is 0.1%.
- `streets`, run 3: void: 0.388% of the readings were not saved, and the limit is 0.1%.
- `overload`, run 1: void: 3.23% of the readings were not saved, and the limit is 0.1%; saved 1.97, 2.77, 1.94 M a second in its three phases.
- `overload`, run 2: void: 1.55% of the readings were not saved, and the limit is 0.1%; saved 2.00, 2.10, 1.99 M a second in its three phases.
- `overload`, run 3: void: 32.4% of the readings were not saved, and the limit is 0.1%; only 967 answers could be checked exactly; saved 1.72, 0.97, 1.01 M a second in its three phases.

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
