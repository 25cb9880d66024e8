# Delayed readings at the stations

[Later graces](later-graces.md) need stations to save a reading up to six hours after its second, count it once, and give the same frame from any member.
The [pair](the-pair.md) seals a second in half a second, and was not to change. So a delayed reading is logged in the second in which it arrives, and a later frame is a function of sealed seconds.

[Later work](untidy-feeds.md) changed what arrivals hold, and what all this costs.

Unless a figure says otherwise, it is from one run on four cores of a busy AMD EPYC.

## Where repeats are dropped

`BenchmarkRepeats` has one group's second: 5,000 readings in five graces.

| | CPU for each group | memory for each group, with an hour's grace |
|---|---|---|
| On arrival, with every open second's index in memory | not built | about 35 bytes a reading, so 640 MB |
| On arrival, reading the second back | 0.56 to 0.61 ms for each second that a round touches. In `feeds` that is about a hundred, twice a second: 0.12 cores | none |
| **At the grace's end** | 0.60 to 0.76 ms a second for all four frames, sorting included | none |

The price is that an acknowledgement's grace is only an upper bound, and that a repeat takes disk space. A lookup after the last grace does read the second back, and gives the true grace.

## What is kept

Each second has *arrivals*: its loans, and all its batches as they were logged. A second store keeps them, with the code that keeps frames. The frame ends with their hash, and they
begin with the frame's, so the one digest that the pair seals proves either without the other.

We had planned to keep identities in every city, so that an emptied member would get them back by repair. That lost. With graces that no reading uses, `field` on 32 stations has:

| | one grace | four more |
|---|--:|--:|
| Stations' cores | 0.29 | 0.33 |
| Bytes written for each reading | 34 | 84 |
| Bytes sent | 31 | 64 |
| p99 of answers, ms | 554 | 558 |

So only epochs with later graces have arrivals. The first later grace has that cost even without readings, since any punctual reading may be repeated.
A further one without readings costs a frame of 40 bytes a second, which is stored so that repair has no special case.

After [later work](untidy-feeds.md), at 7ccb6a63, `field` on 8 stations writes 37.2 bytes for each reading with one grace, 59.6 with an unused later one, and 59.5 with four. It sends 28.8, 36.4 and 36.9, and takes 0.19, 0.17 and 0.19 cores.
So only the first has a cost. That cannot be nothing: a repeat can come at any time until the grace ends, and only a stored identity tells it from a new reading.

Arrivals are not compressed. By calculation, packing their columns would save an eighth. A hash in place of each identity would save half, and would now and then lose a reading.

## Sorting by second

An hour's frame needs a few readings from each of 3,600 seconds of arrivals.

| option | verdict |
|---|---|
| An index of which arrivals have which seconds | Its memory grows with the readings. Not built. |
| A file for every few seconds | Hundreds of small appends at each flush. Not built. |
| Every member sorts | Three times the writes, to save a new writer some seconds. Not built. |
| **The writer has 1 MB of buffers, and appends the largest to one file as linked chunks** | One sequential write, and few reads for a second whose readings trickle in. |

That *spool* is only a copy, and is never synced. A new writer makes it again from the arrivals, newest first. So the short graces go on at once, and the hour's waits until 360 MB have been read.
No reading stays in memory, but the indexes do: about 250 bytes for each second of each group, or 5 MB a station with an hour's grace.

## Who owns a delayed reading

A borrower that was down may have sealed a second without taking its loan. In the first grace such readings are `late`. With later graces that would lose readings in every outage of a busy cell.
So the borrower saves them on the home's word, which the router passes on. They go in a share of their own, so that a router that lies spoils no other.

A second's graces are those of its own epoch, and not of the epoch in which a reading arrives. Otherwise a reading could be `late`, and then be saved once a longer grace had been added.

## How many graces

`feeds` on 32 stations with 1,000 queries, for 40 s:

| later graces | stations' cores | mergers' cores | p50 and p99, ms |
|---|--:|--:|--:|
| 1 h | 0.52 | 0.16 | 532, 556 |
| 30 s, 1 h | 0.49 | 0.17 | 529, 580 |
| 5 s, 30 s, 2 min, 1 h | 0.50 | 0.22 | 546, 588 |
| 1, 5, 10, 20 and 30 s, 1 h | 0.55 | 0.35 | 569, 618 |

Stations hardly notice the number. Mergers do, so two that are shorter than the usual window are about right. No grace of 2 minutes or more ends in such a run.

## What `feeds` costs at full size

The aims were a p99 of 650 ms, on 1.5 times the cores of `field`. **Both were missed.** These runs had 400 stations on 32 cores, three of each. None left a reading unsaved, or had a wrong answer.

| | seconds | stations' cores | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| `field` | 20 | 4.7 | 580 | 633, 649, 637 |
| `feeds`, as first built, with the profiler on | 64 | 18 | 740 | 1190, 1090, 1110 |
| A burst is sent only to the groups that have much of it; acks are decoded by hand | 64 | 12.7 | 701, 697, 681 | 968, 775, 847 |
| A second's last acks go with the next round's | 40 | 12.0, 13.2, 11.4 | 734, 694, 655 | 1790, 960, 759 |
| A supplier's connection wakes a writer only before a commit or a seal | 40 | 10.9, 11.1, 10.3 | 698, 677, 657 | 903, 757, 735 |

The last two rows alternated, and the host was disturbed in their first two runs. A shorter run has fewer of its late readings, so they cannot be compared with the row above, and the acks' own gain is not known.
Mergers took 1.5 to 2.5 cores, against 1.15.

We had guessed that bytes and repeats would be the cost. But making later frames is 3% of the stations' profile, and keeping and sorting arrivals about 12%.
Most of the rest comes from where the readings enter: 16 stations each forward to all 400, three times a second. Small runs hid the worst of it, a rule that sent everything after each 8,192 readings.
Relaying through 20 stations would need a ninth of those messages. It was not built, since a stolen relay could acknowledge other groups' readings.

## A surge of late readings

`feeds --surge --station-cores 0.1`, on 24 stations, asks for about all the CPU that they have. `field` gets through it with every window complete.

| | unsaved | windows complete |
|---|--:|--:|
| As first built | 39% | 80% |
| The planner counts delayed readings | 9.8% | 80% |
| They may fill only 60% of a station's CPU or uplink | 39% | 93% |
| Routers remember two minutes of loans | 0, 0 | 93%, 100% |

The last was the cause: routers knew only the present loans, so the busy homes got every delayed reading of their lent slots, only to send it on.
The late frames that are left came from a supplier's own station, which was full though it shed nine tenths of them.

## An hour's grace for eighty minutes

`bench --profile feeds --stations 8 --rate 4000 --queries 48 --churn 0 --window 60 --retention 300 --seconds 4800`, once, at 934c0fb1, which is before the fixes below.
All 19.1 million readings were saved, and every window was complete, also of the queries that wait an hour. None of 3,448 answers was wrong. The p99 was 554 ms, and 56 ms after a later cut-off.

| minute | 0 | 15 | 30 | 45 | 60 | 65 | 70 | 75 | 78 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| private memory of all nodes, MB | 200 | 409 | 566 | 716 | 864 | 934 | 967 | 980 | 984 |

So memory was level only in the last ten minutes. The stations had 143 MB at most, and the two mergers 741. By the code that is their cache of frames, which fills until the retention or `--history-mb` ends it,
and the retention counts from the last grace. No heap profile was taken.

A second run, of 90 minutes at 19a426c8, also saved everything and had no wrong answer. Its memory did not level: 997 MB at minute 73, and 1,032 at minute 87. So those runs do not show level memory.

### For a hundred minutes, node by node

The same load ran for 6,000 s at b9b45063, twice side by side. In the second, the mergers had `--history-mb 50`. Each saved all of its 23.9 million readings, and none of about 3,500 answers was wrong.

| private memory in MB, at minute | 15 | 30 | 45 | 60 | 70 | 80 | 90 |
|---|--:|--:|--:|--:|--:|--:|--:|
| eight stations | 88 | 114 | 132 | 141 | 147 | 143 | 142 |
| two mergers | 132 | 211 | 291 | 370 | 415 | 422 | 428 |
| two mergers with the small cache | 140 | 193 | 200 | 206 | 210 | 216 | 220 |
| gateways and coordinators | 116 | 117 | 121 | 126 | 135 | 131 | 135 |

**The stations are level once the grace has passed, and the mergers nearly.** What grows in the first hour is indeed the mergers' cache of frames, which its limit bounds.
They then gained about 0.3 MB a minute each. Heap profiles of minutes 90 and 97 show no growth in either run, so that is probably the allocator's, but the run is too short to prove it.

Four cores were shared with other tests. In minutes 95 and 96 those starved both clusters at once: 0.3% of all windows were not complete, the p99 of the whole run became 1.7 s, and the stations' memory rose to 232 MB, and had only partly fallen by the end.
Apart from that, 13 and 15 seconds had an answer that took over 1 s.

## What the simulation found

[Its runs](../internal/lab/sim/late_test.go) have late senders, repeats in other graces and added graces, through every kind of fault. Each reading is asked about after its last grace, so that answers can be checked exactly.
It finds all six planted bugs, five of them within two seeds. It found no wrong count, and these:

- A request with several batches named the wrong grace, if a shorter one was added while it waited.
- Lookups of seconds in doubt waited in the queue, which then looked overloaded, so all other lookups were shed. They are now `unknown` at once.
- Repair waited 6 s for a dead station once for each series, and a group now has up to eight. It waits once.
- On a narrow uplink, copies of arrivals held up the pair's own messages. They are now left out there: the backup has them in its log, and the spare repairs them.
- That repair then took half of the uplink, and is now paced. Our first guess, that delayed readings filled the log, was wrong.
- A group that had joined later called a reading `expired`, when a router had wrongly guessed that it was the borrower. The home is now asked.
- A merger with a full cache dropped a borrower's live frame before the home's had come, and fetched it again.
- A loan that its borrower had missed cost a fetch again at the end of every grace. A live later frame now shows that as well.

An independent review found what it had not. Later frames were given up by the clock, so a leap of all clocks, or a stop that outlasted the retention, lost acknowledged readings.
They now go by the age of the first frames. And a drained station kept its last arrivals for ever, since only new seconds made old ones expire.
