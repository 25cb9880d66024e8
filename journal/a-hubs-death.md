# A hub's death

## The problem

In `crash` with [hubs](groups.md#a-hubs-death), a kill just before a seal delayed answers by 2 s and left 2% unsaved, in two runs of three. We guessed that sending the open seconds to the spare was slow. That took under 50 ms.
A trace of each step, with 96 stations and 445,000 readings a second on the hub, showed the rest:

| after the kill, ms | |
|---|---|
| 60 to 380 | The backup decodes the open seconds for its proposal. Each needs the dictionary of up to twelve seconds, and each was decoded from the period's start. |
| to 1,130 | The proposal's timer, set from the time before that work, has run out. So it is made again, twice. The spare's vote waits meanwhile. |
| to 1,380 | The new writer decodes the same seconds once more. |
| at 1,790 | Its admission control takes the stalled rounds' demand for what it can bear, and cuts its limit from 496,000 to 14,000. That is what lost the readings. |

## What was done

One run each of `crash --stations 96 --rate 240000 --queries 600 --seed 1401`, on four cores of a busy machine with files in memory. The changes of a row were not timed apart, but the trace shows their steps.

| | slowest answer, ms | unsaved | decoding for the proposal; for the new writer, ms |
|---|---|---|---|
| before | 2,170 | 3.7% | 316, three times; 217 |
| Decode once. Empty the dictionary after 16 MB. Never cut a limit below half of the usual load at once. First seal after 70 ms, not 200. | 887 | 0 | 138; 2 |
| Also: a hub lends punctual readings beyond 240,000 a second | 659 | 0 | 33; 1 |

That 659 ms was of the *next* second, whose seals waited 150 ms for the dead station's router. A router whose connection breaks is no longer waited for. Nor is any after a change of the plan, since its readings may now go to a borrower.

That last rule went by the plan, and cost `city` its p99: 659 to 687 ms in five runs, for 527 to 567. Its busiest hub now lends slots, and takes some back about 15 s later. A loan runs on for some seconds after the plan has ended it.
By then the borrower expected those routers again, and held one seal for them. The gateways' traces blamed `forward`, and a line for each held seal showed one router falling silent at nine hubs at once.
A writer now compares each second's own slots with the last one's, and expects no router in that second or the next. One run with the same seed then had no such second, and a p99 of 613 ms on a busy machine.

`stadium` still took 660 to 665 ms. When the crowd leaves, its stations have nothing more for the borrowers, and ten of those waited for them. Silence cannot tell that from a stall.
So a writer now pings a router that has missed the last round, and does not wait for one that replies before the close. That costs no message in a usual second, where a marker from each router would.
Two runs of 30 s on ten busy cores then had a p99 of 615 and 585, both from their first second, and 541 and 524 in the crowd's last. With a short grace the last round is the close, so there the wait remains.

The shorter wait broke a promise, which a test caught: the first seal must say whether the old writer was silent, and that verdict took 150 ms. It now comes by the first seal.

| not chosen | why |
|---|---|
| A backup that decodes as it goes | It would cost every hub about a tenth more, all the time. |
| Sending the spare the period's coded entries | They are twice the bytes, and the log would have to take sealed seconds. |
| Lending above 150,000 | Slots return only below 45% of the limit, which a usual hub would never reach. |
| Counting delayed readings towards the limit | They cannot be lent, and each of a lent cell needs a question to the borrower. |

**The costs.** A group of 170,000 readings a second empties its dictionary every six seconds, not twelve, which we reckon at 8% more bytes in its log. Groups under 85,000 are not affected.
A data centre does not lend for this, since that would undo its senders' routing.

## At full size

On a quiet machine of 32 cores, two clusters at a time on 16 cores each, with 0.9.0 and commit 4b047891 in turn. That commit still waited for routers after a change of the plan. The host withheld 30 to 40 core-seconds in each run of 0.9.0, and 251, 62 and 113 in ours. No checked answer was wrong.

| 28 s | p99, ms | slowest | cores | unsaved |
|---|---|---|---|---|
| `stadium`, 0.9.0 | 1,010, 1,920, 570 | 1,100, 2,420, 657 | 5.0, 4.9, 4.5 | under 0.02% |
| `stadium` | 1,340, 661, 662 | 1,350, 663, 680 | 4.3, 3.1, 3.2 | under 0.01% |
| `tight`, 0.9.0 | 1,120, 2,010, 788 | 2,210, 2,470, 1,010 | 6.2, 5.9, 5.3 | 0.2%, 0.9%, 0 |
| `tight` | 990, 684, 663 | 1,200, 686, 664 | 4.9, 4.0, 3.8 | 0 |

| `crash` for 36 s, killed so many ms into a second | 410 | 170 | 450 | 440 | 490 | 710 |
|---|---|---|---|---|---|---|
| slowest answer of the run, ms | 982 | 1,120 | 669 | 803 | 817 | 953 |
| of the two windows that the kill can delay | not printed | under 620 | under 620 | 803 | 684 | 680 |

At most 0.04% was unsaved. **The aim of 700 ms in every run is missed.** The first two runs had their slowest answers in their first seconds, on a disturbed host.
In the others, most slow answers came after the dead nodes had returned, and lost their time in delivery to the mergers. We did not find out why.
