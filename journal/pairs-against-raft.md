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

## Against 0.7.0, after the switch

| | commit | p99 ms, 0.7.0 | pairs | cores, 0.7.0 | pairs |
|---|---|---|---|---|---|
| `city`, 20 s | bb5c082d | 625, 587, 560 | 587, 585, 595 | 7.8, 7.1, 7.0 | 4.9, 4.8, 4.7 |
| `cellular`, 20 s | bb5c082d | 707, 653, 624 | 646, 686, 632 | 9.2, 8.5, 8.1 | 6.4, 6.4, 6.2 |
| `crash`, 40 s | 073b1fe5 | 2,880, 2,050, 674 | 704, 640, 571 | 13.8, 11.2, 9.9 | 6.3, 6.9, 6.0 |
| `resends`, 40 s | 073b1fe5 | 946, 683, 1,120 | 673, 912, 712 | 13.3, 9.6, 12.1 | 7.5, 8.5, 10.0 |

The 5,000 queries were all being answered after 1.7 to 2.0 s, against 10.7 to 12.0 s.

**The last two rows are not a fair comparison.** The host was disturbed: in each of 0.7.0's turns the cores waited 415 to 1,226 s for it in all, and in each of the pair's 171 to 188 s.
0.7.0's first `crash` is void, with 42% unsaved. The rows do show that the pair passes its own limits even so: the slowest answers in `crash` took 711, 991 and 676 ms,
with nothing unsaved, and in `resends` every copy got a final status.

## On a starved host

In some of the first runs the machine's own host took its cores away for long stretches, and not equally in each run. Pairs then left 2% and 28% of `cellular` unsaved.
The worst of 0.7.0 was 0.4% there, and 14% in `city`. One `crash` run with pairs had an answer of 1.57 s. [Starved hosts](starved-hosts.md) has what came of that.
