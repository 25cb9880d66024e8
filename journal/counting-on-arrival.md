# Counting delayed readings on arrival

With [later graces](later-graces.md), a saved reading waited for the next rung of a ladder. A feed that is 5 to 60 s late waited 45 s on average, and a 60 s window saw only half of what it could have.
Now a second's frame has delayed readings of every age, and each counts in the next answer. [The tour](../docs/architecture.md) says how, and [the proof](../docs/error.md#delayed-readings) why it is right.

Figures are from `BenchmarkCity/steady` with `-city.late feeds -city.age 130`, unless they say otherwise: one merger, 2 M readings a second and 5,000 queries, on four cores of a busy AMD EPYC.
Each is one run, and runs differ by about a tenth. "Cores" are core-seconds a second. "Wait" is from the last frame to the last answer.

## Large areas: the choice

| design | hidden delay | cores | wait, ms | live memory, GB |
|---|---|--:|--:|--:|
| Three graces, at `17eafa39` | up to 89 s | 0.62 | 106 | 0.7 |
| Six graces, at `17eafa39` | up to 14 s | 1.06 | 208 | 0.9 |
| **Exact counts while open** | none | 1.20 | 31 | 3.3 |

The ladders keep no [cohorts](cohorts.md) and have no readings over two minutes late, which favours them. A kernel had foretold 1.43 cores against 0.98. It and the ladders' script are in [experiments/on-arrival](../experiments/on-arrival).

Counting on arrival was chosen. It costs little more than six graces, and keeps a promise that they cannot. In this benchmark it also answers sooner, since its work is done before the seal.
The price is memory: the store keeps each young reading for two minutes, in 10 bytes, or 1.3 GB here.

The choice held at full size, once [the first version's faults](mergers-at-full-size.md) were mended. These are three alternating runs of [`depot.sh --seconds 95`](../experiments/on-arrival/depot.sh) on a quiet machine of 32 cores, with a `late_s` of 120.
The ladder is `17eafa39` with six graces, each built a second ahead, which is the quickest ladder that we know.

| | p50, ms | p99 | both mergers' cores | their GB | unsaved, % | wrong |
|---|--:|--:|--:|--:|--:|--:|
| Six graces | 619, 600, 591 | 885, 740, 665 | 3.7, 3.8, 3.2 | 5.5, 4.5, 4.8 | 16, 9.3, 0.43 | 74, 89, 93 |
| **On arrival**, at `36fbb7d0` | 559, 561, 557 | 587, 589, 583 | 3.1, 3.0, 2.9 | 7.2, 7.1, 6.9 | 0 | 0 |

All three of the ladder's runs are void, and we did not look for the cause of its failed checks: building a grace ahead is a prototype. Readings that are not saved only spare its mergers work.
Both designs miss the aim of 550 ms, and the ladder misses it by more, on no fewer cores. The runs end before a second is settled or the last grace is due.

These were rejected without being built:

- *File every area.* It reads each reading for each query, and makes up to 120 panes a second for each.
- *Thin what enters and what leaves.* The errors do not cancel, and they outlast the traffic whose budget paid for them.
- *A second cursor for the bins of readings over two minutes late.* They are few, so they are filed in bulk when their bin of arrival ends.

## What each change gained

| change | cores | wait, ms |
|---|--:|--:|
| The first version that was right | 1.58 | 89 |
| File a speculative frame's readings, count a lone query's where they lie, and keep tallies in 16 bits (not measured apart) | 1.32 | 33 |
| Open an area at 768 delayed readings a second, not 2,048, keep no cohorts for stragglers, and take out the leaving second early (not measured apart) | 1.25 | |
| Sift and load without branches, and smaller things | 1.20 | 31 |

| change | load | before | after |
|---|---|---|---|
| Find a window's first and last second with readings before the seal | `-city.late minute` | 1.17 cores, 83 ms | 1.05 cores, 25 ms |
| The store holds only the patches that an open query reads | 50,000 roads | 0.59 cores, store 1.3 GB | 0.48 cores, 0.12 GB |
| A backfill opens only the cells that it needs of a cached frame | `depot` at a fifth of its size | 0.93 cores, p99 782 ms | 0.79 cores, 596 ms |
| A waiting window's newest second is counted apart, which gives its mean, and four classes of steps run side by side | `-city.waits` | 2.51 cores, 3.3 GB | 1.43 cores, 3.8 GB |

## Where it is worse than it was

| load | at `17eafa39` | now |
|---|--:|--:|
| 50,000 stepped roads, late | 0.32 | 0.48 |
| The same, all punctual | 0.14 to 0.15 | 0.21, or 0.18 without cohorts |
| The city, all punctual | 0.19 to 0.23 | 0.26 to 0.28, or 0.22 without cohorts |

Cohorts do not explain all of the punctual roads' loss, and the rest was not found.

30,000 late streets that refresh every second take 1.8 cores and 80 kB each. The kernel took 0.5 cores. A street gets a few readings of each age, so nearly every reading makes a pane, with cohorts and a cache miss.
Keeping a street's raw readings in one list for each second until it settles should mend that. It is not built.

At full size the first version had a p99 of 953 ms in `depot` and 430 in `swift`, on 5.3 and 1.4 cores. [The mergers at full size](mergers-at-full-size.md) says why.

## The benchmark hid three faults

The first run of `depot` at full size answered only 88% of its windows, on 8.5 cores, while the benchmark said 1.3 for one merger.

1. The benchmark measured after 130 s of traffic. In a real run long windows begin before the traffic, and each answer searched their empty seconds again: two fifths of a merger's time.
2. It started no queries. A backfill opened whole frames on the main loop, for a few cells.
3. None of its queries waited. One that does needs its newest second's mean for the flow, and counted that second again by itself: a fifth of a merger's time. `-city.waits` now has them.

A profile of the real program at a twentieth of the size showed the first within a minute. That should have come before any tuning.

## Bugs that the checks found

The merger tests' stations send readings of every age, and an oracle counts each window by second of arrival. It and the simulation found these, all before a release:

- A stepped query filed a span of which only half had come.
- A copy for a restarted partner left out the delayed readings of the step in which the cluster began.
- Taking back a wrong guess also removed a pane of open counts, which had been filed under the same age. It now has the age 0, which no arrival has.
- The store built a span that it had given up.
- With territories, `covered` could be too low.
- The budget took the lists of a query that was catching up as lasting, and suspended it.
- Open readings had no cohorts, since an area is open only while it is busy. But its *window* can be thin: for some seconds after a supplier stops, or for as long as all that arrives is older than the window. One parked vehicle then passed for a standstill.
  The simulation's test of that had one lucky seed, and the merger's audit did not compare cohorts. It now does, for every answer and bin. A thin window finds them in the store once, and its steps then keep them.
  To count them for every open query would have taken a second pass over each reading, and to claim nothing meanwhile would have hidden true jams during a backlog.

One of the first 18 bugs of `TestTheAuditFindsPlantedBugs` went unnoticed at first, which showed a case of shedding that the tests' stations never made.
