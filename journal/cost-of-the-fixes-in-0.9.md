# What the fixes of 0.9.0 cost

Each bug's [entry](bugs) has its own cost. This is their sum, on one machine of 32 cores, in runs that alternated with 0.8.0 (7fa5b4f7). No checked answer was wrong.
`city` ran for 30 s at fbca41e1. `crash` ran for 40 s, three times at fbca41e1 and four times at db8cdace. A few fixes came later.

| | | p99, ms | slowest, ms | cores | memory, GB |
|---|---|---|---|---|---|
| `city` | 0.8.0 | 538, 524, 526 | 527 to 543 | 4.00, 3.40, 3.46 | 5.4 to 5.5 |
| | with the fixes | 525, 524, 528 | 529 to 532 | 3.55, 3.56, 3.56 | 5.5 |
| `crash` | 0.8.0 | 544, 532, 539, 705, 662, 537, 535 | 667 to 883 | 4.1 to 4.6, and 6.0 on a disturbed host | 6.5 to 6.8 |
| | with the fixes | 672, 536, 541, 539, 542, 545, 535 | 662 to 673, and once 2,240 | 4.1 to 4.5 | 6.8 to 7.1 |

The first run of `crash` with the fixes is void: 1% of its readings were not saved. It was not traced, and its seed was not kept. At that commit a restarted station
[read all its logs back](bugs/a-restart-read-every-log-back.md), which shed readings in another test, and has since been mended. That may be the cause.

After the fixes for seconds in doubt, held frames, old stores and alerts, the same runs at 796763d2 gave these. None was void or wrong.

| | | p99, ms | slowest, ms | cores | memory, GB |
|---|---|---|---|---|---|
| `city` | 0.8.0 | 551, 534, 527 | 530 to 552 | 3.88, 3.90, 3.67 | 5.4 to 5.5 |
| | with the fixes | 530, 537, 559 | 532 to 562 | 3.58, 4.07, 4.09 | 5.5 |
| `crash` | 0.8.0 | 580, 544, 536 | 668 to 682 | 4.75, 4.66, 4.43 | 6.7 to 6.9 |
| | with the fixes | 543, 540, 547 | 660, 1,090 (seed 644785483, not traced), 669 | 4.18, 4.62, 4.64 | 6.8 to 6.9 |
| `resends`, 25 s at 31b2dfb3 | 0.8.0 | 643, 675, 675 | 969 to 1,200 | 7.07, 5.89, 10.42 | 9.3 to 9.4 |
| | with the fixes | 572, 1,030, 671 | 963 to 1,330 | 5.95, 9.27, 5.92 | 9.3 to 9.7 |

In the two runs of `resends` with over nine cores, the machine waited for its host's cores over ten times as long as in the others.

At 99dd5ac0 the spare is also sent each second's entries, which takes [a quarter more bytes](bugs/only-the-pair-can-settle-a-resend.md) between stations. `crash` ran for 40 s and the others for 25 s, the last two at daad6914. None was void or wrong.

| | | p99, ms | slowest, ms | cores | memory, GB |
|---|---|---|---|---|---|
| `city` | 0.8.0 | 565, 527, 542 | 530 to 566 | 4.27, 3.53, 4.65 | 5.2 to 5.3 |
| | with the fixes | 528, 537, 535 | 531 to 541 | 3.53, 4.44, 4.37 | 5.8 to 5.9 |
| `feeds` | 0.8.0 | 677, 616, 643 | 622 to 686 | 8.26, 7.54, 8.16 | 7.2 |
| | with the fixes | 633, 725, 646 | 637 to 731 | 7.73, 9.99, 9.82 | 7.3 to 7.6 |
| `crash` | 0.8.0 | 658, 686, 548 | 941 to 1,770 | 5.28, 4.37, 4.59 | 6.6 to 6.8 |
| | with the fixes | 540, 545, 567 | 666 to 675 | 4.37, 4.76, 4.93 | 7.6 to 7.8 |
| `resends` | 0.8.0 | 665, 713, 676 | 966 to 1,140 | 6.25, 6.21, 6.57 | 9.2 to 9.4 |
| | with the fixes | 666, 670, 663 | 966 to 1,030 | 5.84, 7.08, 6.83 | 9.7 to 9.9 |

At b71d78ff, with the records of deleted queries and the rule for machines, both ran for 25 s. None was void or wrong.

| | | p99, ms | slowest, ms | cores | memory, GB |
|---|---|---|---|---|---|
| `city` | 0.8.0 | 546, 527, 527 | 532 to 552 | 4.09, 3.73, 3.46 | 5.3 to 5.4 |
| | with the fixes | 530, 531, 529 | 533 to 541 | 3.59, 3.72, 3.60 | 5.9 to 6.0 |
| `feeds` | 0.8.0 | 721, 625, 613 | 614 to 725 | 9.75, 7.60, 7.23 | 7.1 to 7.2 |
| | with the fixes | 623, 622, 622 | 625 to 630 | 7.70, 7.39, 7.52 | 7.3 to 7.4 |

## Availability

- A restarted station is healthy after 6.4 s in the simulation, where it took 5.1 s. One of three machines that returns takes [about 15 s more](bugs/a-machine-was-healthy-before-its-seats-returned.md).
- A station that is short of disk while the archive is behind [sheds new readings](bugs/stations-dropped-frames-that-were-not-archived.md). With one such disk of three, 11 to 16% were not saved.
- Without the archive, stations [hold frames for history](bugs/history-gives-up-bins-that-stations-had.md) too, so a store that stays away ends in shedding.
- On two machines, each group [depends on one member](bugs/no-stand-in-while-a-third-machine-is-down.md), and while only one of several runs nothing is saved.
- Each change by a client takes [one more round trip](bugs/a-request-that-was-given-up-ran-later.md) to the leader.
- A road that empties straight after a jam [keeps its alert](bugs/silence-ended-a-jam.md) until a vehicle passes.

## Formats

Messages have version 9 and folders format 8, so the upgrade stops all nodes and has no way back. The coordinators' rows have format 5. A stream of columns takes [93 bytes an answer](bugs/columns-stated-no-area.md), where it took 42.
