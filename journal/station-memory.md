# A station's memory

`city` took 23.5 GB after 1,020 s, and the stations had 17.9 of them, or 45 MB each. A minute of readings was in memory three times over, for two things that are
rare: telling a sender whether an old reading was saved, and bringing a follower up to date. The same bytes were on disk, in the write-ahead log.

Unless a table says otherwise, each figure is from one run on a 32-core machine that was busy with other work. That disturbs memory little, and latency a good deal.

## The last minute

| option | |
|---|---|
| Only the leader keeps it | Saves two thirds at most, and a new leader must read it all from disk anyway. |
| Fingerprints in memory, backed by the disk | About 1 byte a reading proves most late readings late without a read. But a saved one still needs the disk to be sure, so this adds to the next option and cannot replace it. Not built. |
| A file of identities for each second | Lookups would read less, but every reading would be written once more. Not built. |
| Map the log into memory | A page fault would stop all three groups, and a segment is written over while it may still be mapped. Not built. |
| **Read the entries back from the log** | Chosen. It writes nothing more, and costs nothing until somebody asks. |

A member keeps the term and the location of each entry, and drops the entry once it is durable and applied. A ledger keeps, for each sealed second, the indexes of
its entries and the statuses of the readings that it refused. It needs those because a reading can be in the log, be refused as another group's, and have its slot arrive before the seal.
A lookup loads the second and compares whole identities, as before.

Raft's `Storage` is synchronous, and catching up reads megabytes. So `Entries` returns none when they are on disk, which Raft takes as nothing to send.
They are read in the background, and a heartbeat's reply makes Raft ask again. We also thought of handing Raft placeholders and filling them in as they are sent. One slip there would corrupt a follower.

There is a price. A disk that damages the log under a running station used to go unnoticed until the next start. Now a read can find the damage, and the station then stops, and recovers as after any bad disk.

### A flood of resends

One second is read at a time, a slow read is followed by a pause, and waiting lookups have a budget of their own. Seconds stay in memory while they are being asked for, up to 2 M readings a group.
We sent `town`, which has 80,000 readings a second, further readings that were 2 to 55 s old, for 35 s of a run of 72. Every one was told `late`, and no live reading was lost.

| | old readings a second | answers' p99, ms | acks' p99 | stations' cores | MB a station |
|---|---|---|---|---|---|
| before, `4ccfa7c` | 500,000 | 529 | 359 | 0.29 | 44 |
| `98f7577` | 0 | 527 | 360 | 0.17 | 10 |
| | 100 | 534 | 361 | 0.17 | 10 |
| | 500,000 | 532 | 361 | 0.32 | 21 |
| with two rounds a second and a compressed log | 0 | 570 | 625 | 0.13 | 11 |
| | 500,000 | 572 | 622 | 0.28 | 18 |

At first only the seconds that had been asked for stayed. Senders that fall behind ask for each second in turn, so each was evicted and then read again, just when CPU was short.
Now all seconds after one that is being asked for stay too.

## The rest

| `city` | MB a station |
|---|---|
| `4ccfa7c`, after 80 s | 37.7 |
| the last minute on disk, and `gridline-station`, after 45 s | 13.2 |
| one frame builder for three ledgers, frames written at 512 KB in place of 2 MB, buffers given back, no heap profiler, after 80 s | 10.9 |
| with the dictionaries of [the compressed log](bytes.md), after 60 s on an idle machine | 12.5 |

`gridline station` runs `gridline-station` in its own place, with the same command line. So `cluster.json`, units and scripts do not change, and without it everything still works.
It also starts Go's runtime with one processor, not one for each core.

A small heap is collected more often. The collector now takes about 6% of a station's CPU. These five clusters of 24 stations ran side by side for 90 s:

| | MB a station | stations' cores |
|---|---|---|
| `GOGC=30` | 10.3 | 0.216 |
| **60, the default** | 10.9 | 0.197 |
| 100 | 13.2 | 0.187 |
| 200 | 18.6 | 0.185 |
| 60, without `gridline-station` | 15.6 | 0.206 |

So we did not get the small heap for nothing: an operator who has memory to spare can have 5% of the stations' CPU back with `GOGC=100`.

## The slow growth

Twelve stations of `4ccfa7c` ran for 25 minutes with a retention of 120 s. From the fourth minute on they grew by 32 KB a minute each, much as in the soak. It is not a leak.
The collector's goal, which follows the live heap, rose by only 3 KB a minute. The spans in use rose by 20, and the runtime's own tables by 7. We read that as fragmentation.

We had guessed at the heap profiler, whose records are never freed. It accounts for 2 of the 32. We had also guessed at buffers that keep their largest size for ever.
They cannot be much of a steady rise, but they did keep what a burst had taken, and are now given back.

Afterwards twelve stations ran for 41 minutes at `98f7577`, with a retention of 900 s. From the 17th minute on they stayed between 10.1 and 11.2 MB each. A line through those readings
still rises by 18 KB a minute, so the growth is smaller, and we have not shown that it is gone.

A quarter of the city, with all 5,000 queries, ran for 20 minutes. Its stations went from 11.5 to 12.6 MB when other work overloaded the machine, and ended at 12.3.
The mergers, with 200 MB of frames, were level at 950 MB each from the 11th minute.

The earlier soak stalled in its 38th minute. This one did not: it saved every reading, and its one answer of over 700 ms came in the 36th minute, while the machine was compiling.
So no timer of ours causes the stall. It may have been the other work on that machine, or something that needs more stations. We did not find it.

The archive's index does grow, by 32 bytes a frame, until the retention is reached. That is 6 KB a minute and 360 KB after the default hour, which we left as it is.

## The mergers' frames

`-bench City/new-queries -city.age 200 -city.queries 400 -city.workers 2 -city.history H -benchtime 100x`, in `internal/merger`:

| H, MB | merger holds, MB | fetched, MB/s | merger, core-s a second | stations | first answer's wait, p99 |
|---|---|---|---|---|---|
| 1,000 | 1,767 | 1.9 | 0.130 | 0.032 | 0 s |
| **800** | 1,496 | 2.1 | 0.130 | 0.036 | 0 s |
| 200 | 650 | 4.2 | 0.132 | 0.071 | 1 s |

800 MB still holds the common window of 60 s, and is now the default. 200 would save another 1.7 GB in the pair, but doubles what is fetched, which a narrow link cannot spare.

## Five cities on one machine

`city --rate R --seconds 60` at `33c6330`, on an idle machine with 32 cores, one run after another with no memory touched beforehand:

| run | readings/s | p50, ms | p99 | unsaved | cores | stations, GB | |
|---|---|---|---|---|---|---|---|
| 1 | 10 M | 553 | 1,610 | 3.6% | 12.9 | 13.9 | **void**: slow for the first 8 s, then every second's p99 was 620 ms or less |
| 2 | 10 M, with CPU profiles | 528 | 927 | 0.2% | 13.0 | 14.7 | **void** |
| 4 | 10 M | 542 | 829 | 0.08% | 13.3 | 13.5 | 555 ms or less from the 2nd second to the 39th, then 600 to 835 |
| 3 | 14 M | 936 | never | 29% | 22.2 | 26.3 | **void**: about 600 ms from the 3rd second to the 29th, then it collapsed |
| 5 | 20 M | 1,070 | never | 35% | 23.7 | 30.5 | **void**: short of CPU from the start, and collapsed after 31 s |

None met the aim of 750 ms. At 10 M cores were not what was short: half of them were idle. Two other things gave way.

- **The start of the first run on a new machine.** The nodes take 20 GB, and the senders fell over a second behind. We suspect the first touch of that memory.
- **The disk.** In runs 3, 4 and 5, hundreds of processes began to wait for it at once, each time after about 12 GB had been written. Runs 1 and 2 wrote more than that without it.
  So it is probably a limit of the virtual machine's host. At 10 M the cluster went on, more slowly. At 14 M readings became late, the cores filled, and it did not recover within the run.

Two changes followed, in `2b727f5`: late readings no longer make a leader read its log again and again, and a busy station syncs its archive at most every 4 s, unless 8 MB wait.
The same runs at `125729c`, which has other work too, on another new machine:

| run | readings/s | p50, ms | p99 | unsaved | cores | stations, GB | |
|---|---|---|---|---|---|---|---|
| 1 | 10 M | 537 | 1,790 | 2.9% | 12.2 | 12.8 | **void**: slow for the first 7 s |
| 2 | 10 M | 524 | 668 | 0 | 11.4 | 12.3 | |
| 3 | 10 M | 522 | 678 | 0 | 11.7 | 12.3 | |
| 5 | 10 M | 522 | 618 | 0 | 11.3 | 12.3 | |
| 4 | 8 M | 522 | 590 | 0 | 10.1 | 10.6 | |
| 6 | 14 M | 546 | 667 | 0.02% | 15.3 | 16.2 | the highest rate that held |

The disk did not stall this time, and we cannot say whether that is the changes or the machine. **The first run on a new machine is still void**, and these runs are of 60 s, where the aim is 120.
