# What a late feed costs a hub

[Counting on arrival](repeats-on-arrival.md) took the stations of `depot` from under 2 cores to 3.2 in a run of two minutes, and to 7.0 in one of six on a busy machine. Its answers and acks were slower too.
This is the search for that work, and for the time between the end of the grace and the frame.

Unless a table says otherwise, times are single runs on a 32-core AMD EPYC of which others kept 8 to 20 cores busy. Trust the bytes, and the shares within one profile.

## The result

A quiet machine of 32 cores, with e78f0316 and 6dd148df in turn. The later one also has that day's work on mergers and routers. No checked answer was wrong.
There were three runs of each. The host withheld most of the cores during the first of each, which gave no report, and some during the next of e78f0316, which is marked.

| | before | after | aim |
|---|--:|--:|--:|
| `depot --seconds 80`: p99, ms | never\*, 667 | 578, 575 | 550 |
| Acknowledgements' p99 | 26,100\*, 618 | 595, 577 | 650 |
| Stations' cores | 3.48\*, 2.07 | 1.87, 1.92 | 1.5 |
| All cores | 8.71\*, 5.93 | 4.64, 4.81 | 2.5 |
| Stations' memory, GB | 6.3\*, 5.4 | 3.2, 3.2 | |
| Bytes written | 65\*, 64 | 68, 80 | 50 |
| Bytes sent | 64\*, 63 | 65, 66 | 35 |
| `backhaul --seconds 24`: p99 | 1,180\*, 1,020 | 890, 927 | 900 |
| Its stations' cores | 6.8\*, 6.7 | 7.1, 6.9 | |

So short a run flatters the earlier program, whose index reaches the disk only after 80 s. The later one's does after 38 s, which is why it writes more here. The stations are still three times above their roofline, and their profile is flat.

On a busy machine, `feeds --seconds 110` took 6.8 cores and 13.7 GB, of which the stations had 3.4 and 6.1. Its p99 was 962 ms. In three runs of three it slowed from about second 80, where answers waited for the mergers' builds and not for commits. [A later entry](staying-open.md) has the cause.
`city` took 2.3 cores and 7.4 GB, of which the stations had 1.3 and 4.1, and sent 47 bytes a reading.

## The roofline

For 2 million readings a second, two thirds of them delayed. *Computed* from the unit costs of [the stations' CPU](station-cpu.md).

| | ns a reading | cores |
|---|--:|--:|
| Parsing, routing and acknowledging | 30 | 0.06 |
| The index: a miss of the cache with many under way, and 18 bytes written twice | 30 | 0.06 |
| Reading the disk for old readings and their repeats: one in thirty, at 2 µs | 70 | 0.14 |
| Sorting by vehicle and coding the entries | 40 | 0.08 |
| Sorting the frame, compressing it, and checking it at two members | 45 | 0.09 |
| SHA-256 of the frame and the arrivals at three members: 60 bytes at 2 GB/s | 30 | 0.06 |
| 65 bytes sent and 80 written, at 0.4 ns each | 60 | 0.12 |
| | 305 | 0.6 |

## Each change by itself

`bench --profile depot --seconds 120 --seed 11`. The figures are CPU seconds of all twelve stations in the last minute, of 194 before and 163 after the first two changes.

| | before | after |
|---|--:|--:|
| Serving fetches | 35.5 | 18.4 |
| The index in memory | 24 | 15 |
| Writing it to the disk | 9.3 | about 4 |
| Searching the disk | 9.3 | 7.9 |
| The stations' memory | 5.8 GB | 3.5 GB |

### Fetches

Mergers fetch in a healthy run because two queries are registered each second, and their windows reach back beyond the cache of frames. That came to nine seconds of the whole city for each second.
A hub's frame has 170,000 readings, and a fetch wants some cells of it. The station decompressed all of it to check its checksum, cut the cells out, and compressed their delayed readings again.

- It now keeps a checksum of the compressed bytes in memory, and cuts cells out of those. Scrubbing gains as much.
- A length for each share would make that several times quicker again, for 0.03 bytes a reading in `depot` and ten times as much on a sparse map. Skipping by the columns' widths needs no new format, and was chosen.
- Delayed readings travel exact in every form. So where they are the most, the station no longer makes panes of the rest. Those took 4.9 of the 18.4 s.

### The index

| option | verdict |
|---|---|
| Rows in a hash table, in order of hash (before) | A new reading moved a dozen rows in a table of 4 MB, of which a hub had 80. |
| **Rows in order of arrival, and a table of four-byte slots** | One miss, in a quarter of the memory. `BenchmarkJudging` fell from 221 ns to about 100. A file is made by one counting sort. |
| Fingerprints of 64 or 80 bits in place of identities | Rows of 10 or 12 bytes. With 64 bits the city would lose a reading every few years. It stays exact. Not built. |
| Numbering the vehicles | About 14 bytes a reading for 24, but a second miss, and a second read of the disk. Not built. |
| A bit for each second in the coder's dictionary | No miss for a vehicle that reports once a second, but a repeat would search up to 120 sorted runs, and so would every reading of a quicker vehicle. Not built. |
| A filter for the whole hour | 9 GB in the city. |
| **A filter for each run, dropped by bytes times age** | 1.3 bytes a reading for about two minutes. It lets a second leave memory at 38 s and not at 80. |

The old rule for spilling had a flaw. Its limit was the memory of the newest 80 s, so to write one of those lowered the limit as much as the use. It wrote young seconds again and again, and each merge sorted them.
A second now stays until seven in eight of the readings have come, by a running estimate. Files were also opened for each search, which in a full hour is about once for each reading. They stay open.

The search still takes 4% of the CPU, since it now starts at 38 s. `nation`, whose suppliers send a minute at once, had collapsed at its second 125 with a third of the stations' CPU in searches, and no longer does.

### Smaller things

Their shares are from the profile before each.

| | share |
|---|--:|
| A hub looked up each delayed reading's shard for former homes, twice, though it had none (`feeds`) | 2.8% |
| The speculative frame was hashed for nothing, and the backup hashed each frame twice | 1% |
| An ack's statuses were coded by a call for each | 1.3% |
| Buffers of over 1 MB were not used again; lists of shares, and a frame with its trailer, were made anew | 27% of the 270 bytes that a reading allocated |

We had expected page faults to be a large hidden cost, and planned huge pages. `perf` shows 16% in the kernel, and under 2% in faults. Not built.

## From the grace to the frame

A trace of a third of `depot` on four stations, with routing senders and 200 queries. Times are medians, in ms after the second's end.

| | before | after |
|---|--:|--:|
| The last commit | 501 | 476 |
| It is on both disks | 510 | 478 |
| The frame and its digest are made | 511 | 485 |
| The confirmation leaves | 520 | 502 |
| Answers' p50 | 543 | 526 |
| Acknowledgements' p99 | 746 | 574 |

**A late feed never pauses.** So some readings always came between the closing commit and the seal, and each seal waited for a sync, a new frame and its difference from the speculative one. An answer waits for the slowest of all those disks.
With a `late_s` the writer now closes the second at its last commit, 25 ms before the seal, or 12 with a short grace. What comes after that is saved as delayed, and counts a second later: about one reading in 400 of `depot`.
That was always so for a reading that reached another station in the last 50 ms, and the promise is 150. The seal itself is not moved. A writer that awaits a router, or doubts its clock, closes as before.

With a short grace this has a cost: it took the acks' p99 of `swift` on 64 stations from 547 ms to 989, for no quicker answers. [Not closing early there](../experiments/late-close-with-a-short-grace.patch) gave 550, and was undone.
With that patch, an emptied station on narrow uplinks is not healthy within its 150 s (seed 3 of `TestAnEmptiedStationOnNarrowUplinksIsHealthyWithinMinutes`, whose grace is 200 ms).

The slow acks had another cause. A batch that just misses a round gets a commit 10 ms later. But one that missed the early close was first looked at after the seal, when all waiting batches are checked again, and that pass asked for no commit.
It now does for a new batch. In a simulation with a link of 30 ms, the ack comes within 100 ms of the seal, and not a round later. Real runs on 64 stations missed no round with or without that, so the gain at full size is not measured.

The test's failure was a matter of seconds. It is bytes over bandwidth, and its seed 3 is near the limit in every design. These are seconds until all are healthy, at `3fd28ecf`:

| seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| as it was | 116 | 90 | 116 | 144 | 140 | 110 |
| not closing early | 116 | 90 | 116 | 148 | 140 | 110 |
| **a commit for the new batch** | 124 | 90 | 116 | 144 | 140 | 110 |

Not closing early would still leave a round's wait to a batch that comes while the seal is under way, and wrote 47 bytes a reading for 43.

`swift` still misses its 220 ms. A hub's frame leaves at about 145 ms at best, and all 260 ms of a merger's CPU then follow the seal. On a sixth of the city, one run of each design had a p99 of 197 to 240.
A further speculative round at the second's end would leave 110 ms of that work, for a third round at every station. Not built.

**A writer's own batches missed their round.** Its router handed them over at the commit, when their search of the disk had only begun. So they took an extra commit, and counted a second later. All delayed batches now go at the round's first step.

**A busy station's further round fell on the seal,** at 503 ms, and put the confirmation's p90 at 514. It now waits until 575.

## A new writer

It reads the arrivals back, newest first. For a hub's hour that is 600 million readings, and some 90 s of a core (*computed*). Nearly every batch has an old reading, so each waited 1.2 s, and was judged at each commit meanwhile.
A refill that has lasted 2.4 s now rests half of the time, and old readings are `unknown` at once. The test has an ack after under 1.2 s, for 1.9.
After a kill on a starved machine, 9% of the CPU went to looking up each saved reading among the router's kept ones. It now looks only for seconds that have some.

A warm index at the backup would end that wait, for a third more CPU and twice the memory at all times. Not built.

## The bytes

The aims were 50 written and 35 sent. **Neither is met.**

| | each | written | sent |
|---|--:|--:|--:|
| Entries: two logs, and three copies of the arrivals | 10 | 50 | 20 |
| Frames: three copies, and two mergers | 6 | 18 | 24 with the members' |
| The index's files, with a `late_s` beyond two minutes | 18 | 18 | |
| Forwards and acks, unless the sender routes | | | 16 |

| option | would save | why it was not built |
|---|---|---|
| The pair's log serves as its arrivals | 20 written, and 1% of the CPU | The log is written over in place so that a sync never waits for the file system's journal. To keep its files would put that wait on every ack. It would still leave 66. |
| Members make the frame from the entries | 12 sent | Each would decode and sort all readings: about a quarter more CPU. |
| Rows on the disk in only the bits that they need | 4 written | Little. |
| A period of 24 s | 3 written, 1 sent | A switch would have twice as much to decode. |
| Forwards coded against a dictionary, as entries are | 9.5 sent, which takes `city` from 47 to 37 | About 0.2 cores, or a twelfth of `city`'s, and state in each router for each writer. |
