# Pairs against Raft

The pair was to replace Raft only if it passed a gate: a p99 within 50 ms of 0.7.0's in `city`, `cellular` and `resends`, no answer over 1.2 s in `crash`, and fewer cores.
The last commit with both cores is 5dd6f33f (tag `last-raft`).

Each row is three runs of `gridline-lab bench --profile NAME --json`, alternating with the other core's, on an otherwise idle machine of 32 cores. None had a wrong answer.

## Against 0.7.0, before the switch

The first text of this entry was never committed, though other pages linked to it. These ranges are what was kept of it: the single runs are lost.

| | p99 ms, 0.7.0 | pairs | cores, 0.7.0 | pairs |
|---|---|---|---|---|
| `city`, 30 s | 544 to 595 | 555 to 570 | 7.1 to 7.7 | 5.1 to 5.5 |
| `cellular`, 30 s | 634 to 712 | 634 to 660 | 7.8 to 8.6 | 6.0 to 6.3 |
| `crash` | 551 to 661 | 548 to 923 | 8.1 to 9.3 | 5.8 to 8.6 |

## The pair by itself

That gain has two parts, since the witnesses were deleted from both cores at the same time. We had guessed that most was the pair's: its design expected a quarter to a third of the stations' CPU.
It is an eighth. This is `city` for 30 s, with Raft at 5dd6f33f and pairs at a9881e3f, which has the same pair with Raft deleted:

| | p99 ms | cores | of which stations | bytes written for a reading | sent |
|---|---|---|---|---|---|
| Raft, without witnesses | 618, 584, 619 | 5.38, 5.25, 5.09 | 4.12, 4.11, 3.99 | 34 | 26.8 |
| pairs | 583, 594, 597 | 4.47, 4.86, 4.78 | 3.38, 3.64, 3.57 | 29 | 28.8 |

The two tables are from different days, and cannot be compared with each other.

## On a starved host

In some of the first runs the machine's own host took its cores away for long stretches, and not equally in each run. Pairs then left 2% and 28% of `cellular` unsaved.
The worst of 0.7.0 was 0.4% there, and 14% in `city`. One `crash` run with pairs had an answer of 1.57 s.
