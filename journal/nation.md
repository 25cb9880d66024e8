# The benchmark of a nation

**Problem.** No profile had late feeds and a million segments together, or zones. `depot` has the first, and a test on real processes the second, with punctual readings and one query.
So nobody knew what they cost together. [The manual](../internal/lab/bench/README.md#a-nation) describes the profile.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who makes a second's readings? | Each supplier has a range of vehicles, and makes its own. | `feeds` makes a second for all stations in one goroutine. At 400 to 900 ns a reading, that cannot make 2 M a second. |
| Where does a reading find its street? | In an array of 64 bytes for each. A second takes 0.81 to 0.87 s of one core. | In the map's features, which took 1.6 to 1.8 s, for two or three misses of the cache. Both are from `BenchmarkNation` on a machine that was saturated. |
| Which rows are checked exactly? | Those of 300 streets, half drawn by traffic, each matched against the streets near it. | Whole towns, as the test does: the checker's matcher tries every street, and a few towns touch only a few shards and seldom a busy street. Not timed. |
| Are the other rows there? | Each table's count, and the sum of its ids' hashes. | A set of a million ids, which would add to the latency that is being measured. |
| Bytes between zones | The kernel's counters for each connection, read by `ss` every 5 s. | `gridline_sent_bytes_total` has no peers, and leaves out TLS and etcd. A proxy would add cores and delay. |
| A dark zone | Frozen to the end. | Killed: that closes connections, so the others learn of it at once. |

A supplier sends to a fixed station, and so eleven readings in twelve are forwarded. Feeds that are sorted by `writer_url` would cost less.

**Wrong guess:** that the city would have 2,400 cells, 50 for each shard. A cell's side is at most 65,536 units, so this map has 95,260, and all that costs by the cell is 40 times as dear.

## Small runs

Each is one run, on four cores of a busy machine, with a `--refresh` of 10 s in the first two and 20 s in the others. No checked answer was wrong, all windows were complete, and all readings were saved.

| segments | rate | queries | stations | seconds | p50, p99 | rows: p50, p99 | cores: stations, mergers | bytes: sent, between zones | checked |
|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 40,000 | 400 | 6 | 40 | 511, 518 ms | 674, 711 ms | 0.10, 0.17 | 103, 92 | 6,587 |
| 50,000, `--upkeep` | 100,000 | 1,000 | 12 | 100 | 524, 932 ms | 1,250, 1,530 ms | 0.39, 0.92 | 91, 68 | 13,106 |
| 1,000,000 | 100,000 | 1,000 | 12 | 60 | 532, 578 ms | 1,770, 2,750 ms | 0.52, 0.44 | 144, 119 | 5,720 |
| 100,000 | 500,000 | 500 | 12 | 64 | 535, 1,210 ms | 1,500, 2,970 ms | 0.98, 0.92 | 67, 56 | 6,144 |

In the second, the p99 was 932 ms during the restarts and 992 ms in the dark. The machines took 7 to 12 s each. Runs so short offer only a half to three quarters of their rate.

- **Bytes between zones** are over twice the aim of 25, even where fixed costs matter least. Five sixths of all that is sent crosses.
- **A minute's batch is slow.** In the last run acknowledgements took up to 27 s, and the largest batch could have 1.2 M readings. A sender's window for a backlog falls to 32,768 readings when acks are slow, which would explain that, but this was not tested.
  At full size the largest supplier has 82,000 a second.
- **A million rows** took 0.8 to 1.6 s from the first to the last, after 1.0 to 1.2 s for the first. Rounding was a quarter of a merger's CPU, and making rows a sixth.
- **The senders' own lag** is probably that of the batches, which are copied whole. Their suppliers share no pacer with the others.

**A run that failed.** A million segments at 300,000 readings a second were tried while other work took the cores, and then all the memory. No window was complete after a minute, and the run was stopped without a report.
Its profiles show only what a starved merger does, but that is extra work when it can least afford it:

| of one merger | |
|---|---|
| 10% of the CPU | `City.CellsOf`, which goes through all cells each time that a block has a note about a whole shard |
| 11% | `Coverage.AppendShed`, for the small queries |
| 10%, partly the first row's | `network.gapsOf`, which has a map entry for each cell and second |
| 460 of 1,570 MB | what was shed, refused or missing, by cell: `ObserveShare`, `readRefusals` and lists of groups |

## Full size

Each is one run of 180 s, on 18 cores of which other work took 7.5 to 11, so that none was idle. No checked answer was wrong, and all ended with a report.

| program | unsaved | small queries: p50, p99 | tables: last row | cores: stations, mergers | GB | bytes between zones |
|---|---|---|---|---|---|---|
| e78f0316 | 11% | 632 ms, never | 3.6 s, 3.5 s, and two never | 7.6, 4.2 | 17.6 | 55 |
| with filters in the stations' index, and [less rounding](network-queries.md#late-readings-and-two-queries) | 0 | 643, 2,430 ms | 4.5 s, 14.9 s, and one never | 4.4, 4.1 | 15.9 | 54 |
| with cheaper small queries, and longer jobs on a busy merger | 0 | 633, 1,360 ms | 2.7, 5.9, 6.5 and 5.3 s | 4.0, 3.4 | 17.1 | 64 |

The first collapsed after 125 s: searching the index of repeats on disk took a third of the stations' CPU, and three groups then kept changing their writers.
In the second, a quarter of a merger went into finding one vehicle's stop in the small queries' windows, which grew as those filled.
In the third every window and row was complete, and the whole cluster took 8.0 cores. **It misses the aims of 600 ms, 2 s and 25 bytes.** Its tables' first rows came after 1.7 to 4.3 s.
We did not find out how much of that is the lack of free cores, and how much a sum or a count that was behind. No window of 15 minutes was full.

## New queries without a first answer

Some new queries had no complete answer in the minute before they were deleted. On six machines that began near second 240 of every run. Each window had an `incomplete` answer or a gap, so no promise was broken.

A merger's 800 MB of frames hold about 50 s, and 85% of these queries have a window of 300 s or more. The rest is fetched. **A station reads and checks a whole frame to give one street of it,** and that is about 1.2 MB for each second.
Two new queries a second, each lacking 200 s, have the stations read about 400 MB a second for each merger. A read ends after 4 MB, a merger fills three such queries at a time, and a station gives the past a quarter of a core, or 3% when it is short of time.
The need grows with the cluster's age until the windows are full, so the queries begin to queue. Once 32 wait they share a scan, which takes all the readings of their shards. That is the 18 bytes of `FetchReply` for each reading.

We guessed that this scan was the cause. These runs were side by side on busy cores, with `--stations 3 --rate 400000 --segments 50000 --queries 2000 --churn 8 --seconds 120 --refresh 40s`, and mergers with `--history-mb 48`. In both the queue began near second 80.

| | waiting at seconds 90, 100, 110 | first answer's p99: all; windows to 60 s | `FetchReply`, bytes a reading |
|---|---|---|---|
| as it is | 29, 31, 13 | 21 s; 21 s | 52 |
| [no scan unless it takes fewer fetches](../experiments/no-scan-for-streets.patch) | 41, 53, 67 | never; 14 s | 4.6 |

So the scan costs bytes, but shortens the queue, and it stays. In the second run a third of the stations' CPU went into reading frames, checking them and skipping the cells that nobody wanted. We did not find which of the three limits is met first.

**It is not mended.** That needs frames whose parts can be read and checked alone, or one read that makes the panes of all the queries that wait. A larger `--history-mb` should avoid it, at 16 MB for each second, but was not tried.

## Upkeep

Each is one run on a busy machine. No window or row was missed or incomplete, all readings were saved, and no checked answer was wrong.

| segments | rate | queries | `--refresh` | seconds | a machine took | p99: restarts, dark zone | the slowest answer | tables' last rows |
|---|---|---|---|---|---|---|---|---|
| 100,000 | 100,000 | 1,000 | 20 s | 200 | 8 to 12 s | 1,050, 782 ms | 1.4 s | 1.0 to 1.7 s |
| 1,000,000 | 800,000 | 10,000 | 30 s | 240 | 7 to 12 s | 924, 969 ms | 5.7 s | 1.8 to 5.9 s |

The mergers restarted within the first 95 s, and so had little to read again. With full windows at full size that is 2,000 M readings, which has not been tried.

## On a quiet machine

These are 018b6576 at full size for 180 s, on 32 cores. No checked answer was wrong.

| | core-seconds that the host withheld | small queries' p99 | last row | unsaved | cores: all nodes, senders | GB | bytes between zones |
|---|---|---|---|---|---|---|---|
| steady | 6, 5 | 579, 582 ms | 1.9, 2.15 s | 0 | 7.0, 7.1; 2.3 | 15, 16 | 66, 67 |
| steady | 1,181 | 1,440 ms | 5.0 s | 0 | 12.7; 3.5 | 17 | 77 |
| `--upkeep --routed` | 153 | never | never | 4.6% | 14.8; 9.1 | 23 | 56 |

## A backlog that did not end

The last of those runs missed no window during its restarts, but never recovered from them. It had missed 68,000 windows before the zone went dark, and then missed 72%.
Two other runs had the same look. On six machines, a writer changed and the senders then grew to 24 GB, though the stations used a third of a core each and shed 1%.
And after a stall at 20,000 readings a second, one station shed 18,000 delayed readings a second and saved 100.

We guessed at repairs, spooling and hedges. In small runs on full cores, profiles of each ten seconds showed no repairs or hedges to speak of, and spooling was 5% of the stations' CPU. The causes were these:

| cause | how we knew | the change | by itself |
|---|---|---|---|
| One `shed` or `unknown` reading in a batch halved the sender's window. Each batch has readings of every group, so one new writer kept every supplier to 32,768 readings for each round trip. | From the code, and the six machines' counts: 2% `unknown`, and seven changes of one group's writer. At 1.2 s a round trip that is 27,000 a second, and the mean supplier has 42,000. | The window shrinks when over a quarter of the last second's readings have failed. | In a test with one group of twelve down, it grows to 262,144, where it fell to 32,768. No small run fills a window, so none shows this. |
| Each of 576 routes ranked, sorted and tried all its waiting batches 20 times a second. | 17 to 31% of the senders' CPU. | All are tried once a second. Other looks merge in the new ones, and skip those that must fail like an earlier one. | A look at 1,200 takes 18 µs, and took 111. With cold caches and the sending it is still a quarter of the senders' CPU. |
| A new writer leaves old readings `unknown` until it has read their seconds. The resends went to other stations, which forwarded them back. Those were then avoided, and each route dialled a new scout every second. | Dialling was 29% of the senders' CPU in the most starved run, and 8% in another. | A resend stays with a writer that saves others, for eight tries. | Little: dialling fell from 8% to 7% during the restarts, and from 4% to 2% after them. Forwarded bytes were a tenth fewer. |
| Each route had its own free allowance of 2,000 resends a second. For 48 senders that is 1.15 M. | Stations shed 1 M a second, of a load of 250,000. | The routes that use it share it. | In the first 80 s, 5.3 M were shed, against 10.2 M in a run with only the changes above. |
| A station shed the same vehicles' delayed readings each time, and counted every copy as demand. So the share rose, and it took only that much of the *new* readings, far under its limit. | From the code: live readings had a guard against this, and delayed ones none. In a test at a share of three quarters, all 1,492 resends were shed again. | Other vehicles are shed in each second. | The last two rows below. |

One allowance for the whole sender was not chosen. After an outage, each of a city's 400 routes needs one free batch to earn a budget again, and they would have waited in turn for minutes.

These are `--upkeep --routed` at 250,000 readings a second, with 100,000 segments and 2,000 queries. Each is one run, on ten cores that other work kept full, so they compare only roughly. The first two ran side by side, got eight more busy cores near second 115, and were stopped without a report.

| | saved, shed a second: after the restarts | in the dark | spans of 5 s with over 1% of the windows missed | at the end |
|---|---|---|---|---|
| before | 85,000, 961,000 | 35,000, 1,130,000 | 12 | |
| the first three changes | 334,000, 750,000 | 112,000, 988,000 | 0 | |
| the first four, and stations that write off what is dear to shed (0cc0283a) | 250,000, 117,000 | 203,000, 165,000 | 0 | All was saved, and every window complete. p99 was 1,920 ms in the restarts, and 2,040 in the dark. |
| all five | 331,000, 143,000 | 338,000, 92,000 | 0 | Likewise, with 2,290 and 1,300 ms. Shedding had stopped by second 160, but the run beside it ended about then. |

The last change has a cost, which we did not measure. A resent batch is now split, so its shed readings are less often recognised, and `observed` is lower after an overload.

**At full size on the quiet machine,** with the same seed, a74c8b84 missed none of 1,100,054 windows during the restarts, and none of 919,927 in the dark. Their p99s were 1,320 and 1,190 ms. All was saved, and none of 6,316 checked answers was wrong.
The nodes took 8.2 cores and the senders 3.7. Acknowledgements had a p99 of 26 s, and the last row took 3.0 s. It is one run, with other changes too, and the host withheld 8 core-seconds against 153 in the void one. So it does not show how much the five changes did.

**The aim of 25 bytes between zones is missed.** That run had 43. Each of the log, the frames' copies and the frames for the mergers must cross zones, for a zone's loss to be survived. [The journal on routing](routing.md#bytes-between-zones) has their shares, and what could be saved.

**What is left.** A new writer makes its index of repeats again, and old readings are `unknown` meanwhile. A station with a slow disk loses the lead, and is tried again after 4 s, then 8, and so on. Each try costs two such indexes.
On six machines with only the first three changes, four stations' logs fell behind in one run. One group then changed its writer five times in 44 s, and 23 M statuses were `unknown`, against 564 M `saved`.
The benchmark's progress line stood still, and its senders ran out of memory. But it counts and frees a supplier's second only when the last reading is settled. The same may explain some of the first run's 24 GB, which we put down to the window.

## A quarter of an hour

We ran 20,000 segments at 30,000 readings a second for 840 s, with a `--refresh` of 10 s. From the fourth minute to the last, the mergers had 630 to 800 MB, the gateways 210 to 310, and the stations 350 to 390.
Only the stations' open files rose, from 585 to 671, and the disk, by 130 MB a minute. The run was shorter than its `late_s` of an hour, so it does not show that either becomes level.

## Two hours

One run at a088020c, on a machine that was busy with other tests: `--segments 50000 --rate 20000 --queries 500 --seconds 7200 --supplier-outage 40m`. A first try at 100,000 readings a second would have filled the disk, since a reading is stored as 70 to 76 bytes in all.
Of 117,211 answers that were checked, none was wrong. Of 143 M readings, 0.016% were `late` or `expired`, as the outage made some over an hour late.

**It was no quiet run.** From minute 17 to 29 other work starved it of CPU, and it [collapsed](a-usual-load-that-does-not-fit.md), so only 89.8% of its windows were complete. It recovered by itself within two minutes of getting cores. It had none of the later mends of overload.

| minute | stations, MB | mergers | gateways | stations' open files | disk, GB |
|--:|--:|--:|--:|--:|--:|
| 16 | 306 | 1,317 | 352 | 787 | 1.8 |
| 47 | 570 | 2,889 | 426 | 895 | 10.1 |
| 77 | 593 | 4,295 | 457 | 1,058 | 12.0 |
| 97 | 606 | 5,112 | 450 | 1,114 | 8.8 |
| 119 | 639 | 5,409 | 476 | 1,101 | 10.7 |

- **Files** were level from about minute 90. The **disk** fell when the collapse's frames expired, and rose again with the backlog, so the run does not show it level.
- **The mergers** grew until their caches of frames were full, which is two thirds of a heap. They were level for only the last quarter of an hour.
- **The backlog,** 40 minutes of a quarter of the suppliers, came from minute 100. In its first 14 minutes no five seconds had a p99 over 668 ms. An hour's backlog was not tried.
