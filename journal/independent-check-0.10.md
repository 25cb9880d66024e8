# An independent check of 0.10.0

Tags, roads, counting on arrival, rolling upgrades, giving up machines, hubs and routed senders had only their authors' tests. So someone who wrote none of the code
held real processes to the manual, as was [done for 0.8.0](independent-check.md). [review/README.md](../review/README.md#late-readings-roads-and-an-operators-work) lists the promises and the commands.

**No run lost a saved reading inside the fault model, counted one twice or gave a wrong figure.**

## What it found

| | |
|---|---|
| After `upgrade finalize`, a coordinator with the old program did not refuse to start. | It could not read the cluster's row, and said that its folder was of no cluster, and to put that back or empty it. An operator who did so for two would have lost the store. The authors' test tried only a station. Mended in 2f1b1426. |
| A node that missed the finalizing, and has the old program, waits for ever. | It is never healthy, which is safe. It referred only to the coordinators' `/healthz`, and now also to the leader's log, which has the reason. |
| `gridline-readings/3` has only code 16 for a delayed reading. | A sender of 0.9.0 that numbers the graces by its own city file, and not by the stated list, reads that as the first of them. The changelog says so. |

## The checker

The earlier one made a Python tuple of each reading, and sent 1,000 a second. That reaches neither open areas nor shedding.

| option | |
|---|---|
| Put the benchmark's load beside a small checked one | Every query would need a filter that keeps that load out, so unfiltered counts would go unchecked. |
| Keep the readings in numpy's arrays | **Chosen.** It is given up to 150,000 a second, and judges 12 million saved readings in about a minute. |

Each reading's place has its number within its second, so the archive's rows can be joined to the acknowledgements. That settles the readings that stayed `unknown`, and every count must then be exact.
The matcher was written from the manual's arithmetic alone. It agreed at the first try, also on close calls, on left-hand traffic and through changes of the map.

**It can fail.** It catches each of 19 spoilings of a record (`--tamper`). At first it missed a row that was marked `may_repeat` for no reason, and now holds each mark to the time of a give-up.
A station whose index forgot one reading in 4,096 was caught too: five readings of 100,723 were saved twice.

## Every run

Up to ten clusters shared six cores of a busy machine. An answer that several subscribers got alike is counted once.

| seed | commit | what | saved | answers counted again | broken |
|---|---|---|--:|--:|---|
| 1 | 018b6576 | a new map, the Go sender, Kafka | 0.5 M | 21,329 | none |
| 11 | 018b6576 | an upgrade forward, back, forward and finalized; no window lacked its numbers | 0.9 M | 66,109 | none |
| 12 | 018b6576 | the same with faults, and a blackout just after the finalizing | 0.6 M | 62,391 | none |
| 23 | 3fd28ecf | the same in a data centre, and then all coordinators with the old program | 1.2 M | 90,336 | none |
| 2 | 018b6576 | two members are replaced | 0.3 M | 28,021 | by the checker's mistakes |
| 15 | 018b6576 | two volumes move, twice; two members are lost | 0.4 M | 39,690 | none |
| 18 | 457ec805 | two are given up and then found, twice | 0.6 M | 38,254 | none |
| 13 | 018b6576 | hubs die; hubs are dissolved, with faults | 2.1 M | 53,928 | none |
| 19 | 457ec805 | hubs at 120,000 readings a second: deaths, a stale member, a blackout | 12.2 M | 38,280 | none |
| 22 | 3fd28ecf | hubs are made; two are lost; wrong clocks; a bad disk | 2.1 M | 75,353 | T2, in a stall |
| 14 | 018b6576 | a data centre grows and shrinks, with and without faults, beside the Go sender | 2.6 M | 62,400 | none |
| 26 | 3fd28ecf | all stations stop while shards move | 0.5 M | 23,955 | G6 and H2, in that stall |
| 16 | 018b6576 | two overloads with 21.5 million sheddings, wrong clocks, a blackout, more mergers, Kafka | 1.5 M | 46,212 | none |
| 17 | 018b6576 | drawn faults, from a `late_s` of 0 | 0.6 M | 52,237 | none |
| 20 | 457ec805 | drawn faults, with tags on uplinks of 2 Mbit/s, and a grace of 150 ms | 0.5 M | 42,514 | none |
| 24 | 3fd28ecf | no store, a long stop, and several lost disks, after which only numbers are judged | 0.5 M | 42,078 | none |
| 25 | 3fd28ecf | `run.py`, without a `late_s`: 29 faults | 1.2 M | 75,555 | none |
| 27 | 1dc66766 | old disks without a store, a long stop, backfills, stalled hand-overs | 0.4 M | 50,725 | none |
| 28 | 1dc66766 | all stations stop in six moves, at 40,000 readings a second | 9.0 M | 56,026 | none |
| 29 | 1dc66766 | hubs are made, and die; no window lacked its numbers | 1.8 M | 61,558 | none |
| 111 | 15da432e | hubs are dissolved, with faults | 1.9 M | 65,933 | none |
| 112, 114 | 15da432e | drawn faults, on uplinks of 16 and 2 Mbit/s | 1.5 M | 141,414 | none |
| 113 | 15da432e | an upgrade with faults | 0.5 M | 60,331 | none |
| 115 | 15da432e | three overloads, with 23.9 million sheddings | 5.5 M | 32,003 | none |

- **The stall** was the machine's. Four unrelated clusters lost their leaders in the same 15 s, and all of seed 22's gaps came at its end. The checker now prints its own stalls, and excuses none.
- **Seed 2** failed for two things that the manual allows. `unmatched` is absent while it is not known, and a reading that was given up and saved again has a new age. With those mended its record holds.
- In the runs that gave machines up, 8 to 427 acknowledged readings were on the two lost disks alone. No answer with numbers lacked one.
- A first try of the upgrades was stopped: the made-up release lay beside `gridline-station`, which passed for the same build. So its stations ran the old program, and `finalize` rightly refused.

**Earlier releases.** Each of formats 1 to 8 was killed under 4,000 readings a second, and opened by 018b6576. Formats 7 and 8 had later graces, streets and the archive.
Every saved reading counted once, every query and every final step of history was unchanged, and so they were in a new cluster that restored the old backup.
The first try of format 8 has no verdict: the old program made no backup, and the checker did not keep its reason. That was in the half minute that is named below.

**Long periods.** 80 days with 2 million imported readings were asked about 724 times, in four time zones and across a change of the clocks. That was before and after they were summed, while the gateways were killed,
and after three days were replaced. All 97,454 answers were right, and so were 115,021 of another seed at 15da432e.

## After the last fixes

All held, on new seeds. After 3d895dac the archiver changed, and only the last row has that.

| seed | commit | what | saved | answers counted again |
|---|---|---|--:|--:|
| 30, 31 | e1850573 | emptied, damaged and old disks, with repair from several peers | 1.3 M | 71,374 |
| 201 | 3d895dac | an upgrade; no window lacked its numbers, and each old node stopped | 0.5 M | 51,973 |
| 202 | 3d895dac | volumes move; two are lost; two are given up and found | 0.4 M | 33,127 |
| 203 | 3d895dac | hubs at 60,000 readings a second: deaths, a new map, a stale member, a blackout | 5.7 M | 27,224 |
| 204 | 3d895dac | two overloads, wrong clocks, a blackout, Kafka | 6.4 M | 38,773 |
| 205 | 3d895dac | growth, shrinking and outages in moves, beside the Go sender | 1.9 M | 44,539 |
| 206 | 3d895dac | emptied, damaged and old disks, on uplinks of 8 Mbit/s | 0.2 M | 32,903 |
| 200 | 3d895dac | format 8, killed under load | 0.3 M | 156 |
| 32 | 05f52c6c | two are replaced, and 20,173 rows of the archive are marked | 0.2 M | 31,297 |

With a zone dark and one more machine restarted, all 15,340 windows were complete and on time at 3d895dac.

## Six machines in three zones

The scripts with which 0.9.0's faults were found ran again, at 018b6576. They are not in this repository. That of the zones first called most answers wrong, since it read code 16 as a grace of 5 s.
It now speaks `gridline-readings/4`, and demands the exact count. No answer was wrong, of 312 to 552 in each scenario.

| scenario | windows | without numbers | over 2 s late |
|---|--:|--:|--:|
| calm; each machine restarts; each moves | 7,969; 1,976; 1,482 | 0 | 0 |
| a zone is dark; is lost and replaced | 9,256; 7,228 | 0 | 0 |
| a zone is dark, and one more machine restarts | 15,340 | 0 | 933 |
| three machines are added, and six removed | 8,840 | 36 | 886 |
| two machines of different zones are away for three minutes | 19,188 | 5,632, all while they were away | 128 |
| they return after a minute on new hardware, with their ids | 2,132 | 888, likewise | 48 |
| they return without their ids; without their disks | 19,916; 19,864 | 9,080; 9,048 | 72 |

The late windows of the third and fourth rows fall in the same half minute, in which an unrelated cluster on the same disk took 24 s to start. We take that for a stall of the disk. With the script's first version both rows had none, and nor had the fourth at 15da432e, with its folders in memory.
In the last row the doubt stays, since the script knows neither `--volume-id` nor `machine remove`.

After a long cut between the coordinators, a firewall that forgets, and a leader that loses large packets, the cluster went on within 8 s. Two further cases no longer have their premise.
One demands that all three disks fill, and only two did. Without that demand, saving resumed 191 s after the surge. The other is about a test's assumption, and its control holds.

## Not checked

Travel times and bottlenecks, which are estimates; `observed`, `vehicles` and `sampling` with a `late_s`; TLS with the new features; buckets; a hub that lends, which takes 240,000 readings a second;
and sums of segments' bins that were recorded, and not imported. The made-up release changes no byte of a frame or a log.
