# Repeats on arrival

[0.9.0](delayed-readings.md) logged every copy of a delayed reading, and dropped repeats when a grace ended. So an acknowledged reading could stay hidden for up to an hour, an ack could state only an upper bound,
and a late feed wrote 104 bytes for each reading. To count a reading in the next answer, the writer has to know at once whether it is a repeat.

**The writer now drops repeats before it logs them.** The log is its verdict, so a frame stays a function of its own second's entries, and no other member needs an index.
[Replication](../docs/replication.md#delayed-readings) has the rule.

All times here are from four cores of a 32-core AMD EPYC on which 8 to 19 others were busy, and each is from one run. Trust the bytes, and the ratios of runs that followed each other.

## What it gains and costs

`bench --profile feeds --stations 3 --rate 300000 --queries 10 --seconds 50 --seed 7`. Each group then has 100,000 readings a second, which is near a station of `depot`. No checked answer was wrong.

| | 0.9.0 | on arrival | and new rows in columns, tables sized ahead | aim |
|---|--:|--:|--:|--:|
| Bytes written for a reading | 104 | 60, 64 | 59 | 50 |
| Bytes sent | 55 | 48, 49 | 47 | 35 |
| Acknowledgement p99, ms | 686 | 573, 585 | 586, with an outage | 650 |
| Answers' p99, ms | 556 | 528, 539 | 528, likewise | 550 |
| Stations' cores | 0.19 | 0.19, 0.21 | 0.24 | |
| Stations' memory, MB | 267 | 556, 542 | 590 | |

A delayed reading counted at most 0.74 s after its ack. **The aims for bytes were missed, the cores did not fall, and the memory doubled.** The differences in cores are within this machine's noise.

Those runs are too short to fill the index. `depot` on three stations for 220 s has 20,000 cells, and so frames with only 15 readings a cell. It wrote 92 bytes and sent 66, where a run of 50 s had 74 and 65.
The index's files had 5 of those bytes, and will have 18 in a steady state with an hour's `late_s`. With the default of two minutes it writes none. Its stations took 457 MB each, and the p99 was 656 ms for acks and 780 for answers, with the mergers and the senders on the same four cores.
The index then kept 128 s in memory. It now keeps 80, since searches of the disk took only 0.6% of the CPU.

Where the bytes of the run of 50 s go:

| | each | written | sent |
|---|--:|--:|--:|
| Entries: two logs, and three copies of the arrivals | 9.4 | 47 | 19 |
| Frames: three copies, and two mergers | 7.3 | 22 | 29 |
| Forwards and acks | 22 | | 15 |

To reach 50, the pair's log would have to be its arrivals, which saves 19. The log's files are shared by all of a station's groups and written over every minute, so that is a new log, and was not built.
To reach 35, senders must route by place.

## Coding

Delayed readings go through the same encoder, with one more column, and a dictionary of their own. So a refill can decode either kind without the other, and a delayed entry need not wait for the punctual dictionary to move on.

| in `depot`, whose every reading has a random delay | bytes | first of its vehicle in a period | bits of the others: vehicle, x, y, ms, speed, age |
|---|--:|--:|---|
| punctual | 9.2 | 29% | 5.6, 14.3, 13.7, 7.7, 10.1 |
| delayed, in 0.9.0 | 20 | | |
| delayed | 11.2 | 28% | 5.1, 16.7, 16.0, 7.7, 10.1, 5.8 |

- We had expected 7 or 8 bytes. A vehicle's readings are split between the two dictionaries, and come out of order, so both kinds suffer.
- Writing those first records in columns saved 0.7 bytes sent, where we had computed 2. It is kept for vehicles that report less often than a period, all of whose records are first ones.
- A vehicle that sends half a minute at once was new in each of its records. A second pass over the block names it once: under 5 bytes a reading in the test, for 20.

## The index

| option | verdict |
|---|---|
| A filter, and the second read back at each hit | A hit costs 0.5 ms for 5,000 readings, and a reading in twenty is a repeat. Not built. |
| Numbering the vehicles, for rows of 12 bytes | A second lookup for each reading. Not built. |
| **Whole identities in a table for each second, 18 bytes a row** | 25 bytes a reading. It takes 15% of a station's CPU, and half of that is waiting for memory. |

The rows are kept in order of hash. So a search for a new reading ends early, and a table grows, or becomes a file, in one pass. A file's buckets have checksums, since a flipped bit would count a reading twice.
A second's later rows make further runs, which are merged so that each is over twice as long as the next.

`BenchmarkJudging` took 221 ns a reading while tables grew by halves. A table now begins with the size that earlier seconds have reached, and growing fell from 3.1% of the profile to 0.6%.

The index is filled only on demand. A city with the default `late_s` and punctual radios has an empty one: `field` took 88 MB with it, and 89 without. One straggler costs only the last few seconds.

## Loans and former homes

| option | verdict |
|---|---|
| The borrower goes on saving its slots' delayed readings | Every window would have to wait for former borrowers, and routers to remember past loans. |
| The router asks the borrower, and tells the home | Three trips for each reading, and no way to follow a chain of homes. Not built. |
| **The home asks, through its own router** | One round trip, no sync. A former home is asked in the same way, and asks its own borrower. |

The price is that no loan can move delayed readings. A busy cell's late feed stays with its home until its shard moves.

## One way of settling resends

If every epoch had arrivals, the spare's copies in memory and the copying of logs could go, which is about 600 lines. `field` on 8 stations, for 20 s:

| | `late_s` 0 | 120, unused |
|---|--:|--:|
| Bytes written | 40.3 | 64.8 |
| Bytes sent | 37.4 | 38.0 |
| Stations' cores | 0.06 | 0.07 |

That would make every punctual city write 61% more, so **both ways stay.** They meet in one place: a group without arrivals answers a question from its log.

## Shed readings

A frame cannot take back what it says, and most shed readings are sent again within a second. To state a lot at once would put every throttled backlog in doubt for good.
To hold lots in the writer's memory would lose them with it. So a lot is logged three seconds ahead, and struck out if its witnesses are saved by then. A lot that is shed again moves on, by up to a quarter of its age.

Lots had no limit in bytes, which was a mistake. Once they had a row for each cell and class, a fault run on uplinks of 237 kB/s collapsed 9 times of 9 (`faults --seed 1 --stations 6 --rate 600 --only cut-backhaul --late-s 60`). Each router sent 40 to 100 kB/s of lots, and the writer's log took 140 to 250 kB/s while it shed nearly everything. Its epochs stalled, and two thirds of the answers were incomplete. Limits on questions to borrowers, and on delayed commits, changed nothing. Without the rows it passed, but `observed` would be too high again.
Now lots get a tenth of a stated uplink, at the router and at the writer. Beyond that the writer writes their second off, once: none of it counts as observed in the group's cells, even if all is saved later.
0.9.0 forgave until the grace's end, so a slow resend now leaves `observed` too low where it did not. That is the safe side.

## A backlog

With `--supplier-outage 15s`, a quarter of the suppliers catch up at four times their pace. The answers' p99 was 528 ms, as without. A backlog of an hour was not run on real processes.
In simulated time, four minutes of it go through an index of 1 MB twice, the second time at a new writer, while a recent feed is saved at each first try.

With a grace under 500 ms the last round is the close itself, so delayed readings are still logged just before the seal. To count them ahead there needs an earlier speculative frame, which was not tried.

## A busy hub

The first run of `depot` at full size, on a quiet machine, had an ack p99 of 12 s, 69 bytes written and 67 sent. Its stations took 3.7 cores and 7.6 GB, while its mergers were far behind.
We suspected the index's limit on memory. But three stations at 900,000 readings a second passed that limit, and had 645 ms.

At 1.7 million the busiest took 62% of a core, and delayed readings were allowed only 60%. That rule was made when their cost came at the end of a grace, too late for a queue to show it.

| delayed readings may fill | ack p99 | answers' p99, ms | readings sent again |
|---|--:|--:|--:|
| 60% of the CPU | 57 s | 781 | 2,390,044 |
| **85%** | 680 ms | 684 | 38,785 |

The machine was busier in the first of those runs. The uplink keeps its 60%. A surge on stations whose CPU is capped was not run again.

## What the checks found

[The model](../internal/lab/repeatmodel) has 4.1 million states in 258 histories of homes, loans and epochs, with one switch. It finds all ten planted bugs. A first form had a step for each second that an index reads, and 45 million states, with the same result.
Writing it down showed that a reading's own second must be sealed, and not just closed: a successor opens it again.

- **A repeat was saved twice,** in one of 200 seeds of the stations' own tests. A batch's keys shared a buffer with those of a second that was indexed while the batch was judged. No model could have shown that.
- A new writer's refill kept its index full, and so no recent reading was saved until it ended. A refill now stops at a lower mark. Our first fix left it only an eighth of the budget in each round, and made 25 of 1,000 seeds too slow.
- A group that had yet to take a raised `late_s` up called every resend `unknown`.
