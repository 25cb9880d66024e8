# Two rounds a second

**Problem.** Stations took five sixths of `city`'s cores, mostly whether or not readings came. Each made four rounds a second, all at the same
instants. `strace` showed why a round is dear: a station forwards to about nine neighbours and hears from as many, so forwards and acks are two
thirds of its messages, and each finds the processor's caches cold. The profile was flat. No single item had more than a seventh.

We aimed at 0.6 of the cores with acknowledgements within 600 ms, at `cellular` within 620 ms, and at `city` on 6 cores. **The first was met in the one comparison
that we made. The other two were missed.**

## The schedule

Two rounds a second had been [tried](measurements.md#the-commit-interval), and made answers 90 ms slower and acknowledgements too slow. Rounds were counted
from the seal, so none fell between the last reading and the seal, and all stations queued for the disk at once. Now (`145a0a2`):

- **One round falls half way through the grace, and the other half a second later.** The seal has no round of its own. Its frame goes out on the strength
  of the [pin](late-inside-the-grace.md), and its entry waits for the next round.
- **A round crosses the city in 130 ms.** Random phases would be simpler, but a forwarded reading would then wait for two rounds, up to a second.
  Neighbours must be nearly in step, so the phase goes by position. The three stations that keep each other's logs share their syncs, and must be exactly
  in step, so they are now chosen from one band across the city.
- **A batch that just misses its round gets a commit of its own.** Without that, a simulated link of 20 ms made an acknowledgement take 1,080 ms.
- **Only one follower gets heartbeats between rounds, and pins.** It refuses pre-votes, which is enough to prevent an election. The timeouts are unchanged. The other
  is asked for a pin if the first has not replied in 20 ms.
- **A station that uses a tenth of its CPU or its uplink keeps four rounds.** Half a second's work at once would trip its admission control.

The price is in acknowledgements: 333 ms at the median, from 242. `"commit_ms": 250` buys them back with CPU.

## What else was tried

Small clusters side by side on a **busy** machine, for 24 s, with seeds 1 and 2. The figures are the stations' cores. Compare only within a row.

| change | stations | without | with | |
|---|---|---|---|---|
| A `timerfd` in place of Go's timer (`fbebf8e`) | 50 | 0.520, 0.509 | 0.472, 0.476 | Kept. Go's timers also wake its monitor thread. Context switches fell by 40%. |
| Usual messages decoded by hand, and written without a goroutine (`52f1286`) | 50 | 0.474, 0.479 | 0.446, 0.453 | Kept. |
| All ready sockets read before the logic advances (`af815a1`) | 36 | 0.318, 0.313 | 0.319, 0.302 | Kept, so that a station that gets its core late does not commit before it has read its batches. |
| Neighbours' messages left in their sockets until the commit (`fbebf8e`, removed in `5121047`) | 50 | 0.472, 0.476 | 0.503, 0.482 | Our best guess, and wrong. Its own wake-ups and system calls cost what it saved. |
| Followers apply twelve entries at a time | 36 | 0.317, 0.283 | 0.307, 0.290 | Nothing, and a slower change of leader. |
| `SCHED_BATCH` | 36 | 0.317, 0.283 | 0.314, 0.289 | Nothing. |
| `GOGC=150` | 36 | 0.317, 0.283 | 0.300, 0.280 | Little, for a third more memory. |

Not built: forwarding through one station in each district. It would halve the messages, but they are now only about 40% of the cost, and it adds
bytes, two hops and a station on which twenty others depend. Feeding one follower in bulk would save few messages and no sync.

## The whole city

An otherwise idle virtual machine with 32 AMD EPYC cores, 25 s a run, and a new seed for each. `45b0d4d` also has other work, such as compressed logs, which costs CPU.
In so short a run the p99 is the worst second, which at `45b0d4d` was the first in every run on 32 cores.
Only the figures below were kept of these runs. No checked answer was wrong.

| | profile | p50, ms | p99 | acknowledgement p99 | stations' cores | all nodes' | unsaved |
|---|---|---|---|---|---|---|---|
| `e5e8908` | `city` | 530 | 569 | 386 | 7.43 | 8.55 | 0 |
| `45b0d4d` | `city` | 523 | 578 | 590 | 3.99 | 4.99 | 0 |
| | `stadium` | 524 | 588 | 563 | 4.36 | 5.44 | 0 |
| | `crash` | 530 | 584 | 565 | 6.01 | 8.18 | 0 |
| | `cellular` | 611 | 725 | 558 | 4.71 | 6.00 | 0 |
| | `city` on 6 cores | 938 | never | 2,250 | 3.82 | 4.57 | 2.6%: **void** |
| | the same, stations at `nice` 10 | never | never | 19,600 | 4.15 | 5.22 | 87%: **void** |
| `5d45644` with slow readings committed before the seal | `cellular` | 593, 580 | 707, 670 | 558, 554 | 4.58, 4.75 | 5.89, 6.01 | 0 |
| | `city` on 6 cores | 664 | never | 2,350 | 3.45 | 4.44 | 4.8%: **void** |
| | `city` on 8 cores | 619 | 1,570 | 1,170 | 4.07 | 5.04 | 0.6%: **void** |

That is 0.58 of the cores. But `e5e8908` took more here than the 5.8 to 7 that it has taken elsewhere, and on small clusters on the busy machine the stations' ratio was only about 0.77.

## Slow readings

A leader whose readings kept coming until the seal used not to pin, and committed them with the seal, so that a change of leader made none of them late.
That put a sync on every answer's way. Now it pins anyway, and commits them before the seal. That gained 20 to 30 ms, and has one rule fewer. Its price is the one that
the [guarantees](../docs/guarantees.md) already state, for the last 50 ms.

The close was then still a whole round, by all stations at once. So a station that has had slow readings in the last 5 s forwards them once more before it.
These are single runs of `cellular`, of 15 s each and with new seeds, on the idle machine. Nothing was unsaved. Only about 50 answers of each were checked.

| forwarded, and committed, at | p50, ms | p99 | a second's p99 from the fourth second on | stations' cores |
|---|---|---|---|---|
| the close alone | 601 | 660 | 593 to 636 | 5.68 |
| 400 ms, and 10 ms after arrival | 586 | 673 | 574 to 604 | 5.00 |
| 380 and 410 ms (kept, with 415) | 589 | 653 | 574 to 618 | 5.32 |

In the last two the p99 is the first second, in which no station has seen a slow reading yet. The last two are within each other's noise.

## Six cores

A second's median is 560 to 690 ms for ten seconds and more on end, so the steady work fits. But the first five to nine seconds are overloaded, and in one
run a stall after 17 s was not made up before the end. With the senders, 5 of the 6 cores are in use, so a backlog drains slowly. We did not find out what the stall was.
Two changes keep lateness from adding work (`0d755c9`): a commit between rounds waits for the one before it, and a router whose
leader proved to be slow, and not lost, stops asking for another. Their effect was not measured by itself.

We later profiled the whole machine, second by second. The first seconds spend two things that later ones do not.

- **Collections.** The first readings make every buffer grow, in a heap of about 2 MB. Collectors took 1.1 and 1.5 cores in the first two seconds, and 0.3 later (busy machine).
- **Page faults.** On a new virtual machine they took 0.9 to 2.2 cores in each of the first eight seconds, nearly all in clearing pages, which is where the host supplies them.

The overload then feeds itself. Routers dial other members to look for a leader, senders turn to other stations and ask about sealed seconds, and leaders change. All that needs more CPU and more new memory.
Three runs of 15 s on the idle machine never recovered, and left 63 to 73% unsaved, which is much worse than the runs above. `GOGC=200` did not help, and neither did a ballast of 2 MB.

So a station now writes to a heap of 8 MB as it starts, and keeps that size for a minute (`cmd/internal/stationcmd/warmup.go`). Two clusters of 30 stations, side by side on the busy machine:

| | a station's CPU in the first four seconds, ms | in the next nine, mean | MB a station in that minute |
|---|---|---|---|
| before | 9.4, 10.3, 8.6, 9.5 | 7.9 | 10.6 |
| after | 6.6, 7.1, 7.1, 8.5 | 7.5 | 13.3 |

Dialling took 0.2 cores in the first three seconds, and answering the dials more. So a station now connects beforehand to all members of the nearest groups, as it did only with TLS.

**Six cores are still too few.** These changes have not been run on an idle machine. We ran `city` for 15 s on six cores of the busy one, at a raised priority, and with the
nodes' folders in memory, so that no sync cost anything. All had the larger heap. The runs differ more than the designs do, and none met 750 ms.

| | unsaved | p99, ms |
|---|---|---|
| nothing more | 11%, 8.3% | 1,940, 1,870 |
| connected beforehand (kept) | 0.1%, 7.5% | 1,570, 1,650 |
| slow leaders do not resign, and seals wait for no router | 0.5% | 2,410 |
| both | 5 readings | 1,030 |

The last two rows suggest that those remedies for one slow station do harm when all are slow. That needs runs on an idle machine.
