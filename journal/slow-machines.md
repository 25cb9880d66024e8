# Slow machines

A slow leader no longer resigns, and there is no further round for slow readings: see [admission.md](admission.md).

## The problem

On many machines the tail grew with their number. Our guess was that in every second some machine is slow, and that all who touch its groups wait for it.
And a station that lost power cost 0.42% of a run's readings, because senders waited 5 s for it.

The aim was `city` with 2% of the stations frozen for 300 ms or given a disk that stalls for 1 s: p99 at most 700 ms, and at most 0.01% unsaved.
**The aim for readings is met. The aim for time was met in one run of three.**

## Seeing it

`bench --slow-stations both` draws eight stations every 3 s. It freezes them with `SIGSTOP`. It stalls a disk with a seccomp filter, by which the kernel asks the benchmark
before each read, write and sync. The FUSE disk of the fault tests would have kept 400 stations' files in memory, and throttling a control group can stall the whole file system's journal.

An answer waits for the last frame that it needs, so one [trace](../internal/model/trace) serves a whole batch. A station adds its reason only to a frame that is over 20 ms late,
and otherwise one byte. The merger adds two times, and the gateway sums the traces up for `status`. Collecting them at the coordinator would have missed the gateway's stage,
and would have counted a late merger whose partner had already answered.

`city` for 45 s on an idle machine of 32 cores ([figures](measurements/slow-stations.jsonl)). The later build also has other work on stations and mergers.

| seed | p99 before | after | late before | after | slow answers before, by stage | after |
|---|---|---|---|---|---|---|
| 771231 | 820 ms | 765 ms | 1,672 | 160 | pause 3,900, build 3,663, commit 358 | pause 3,865, forward 391 |
| 771232 | 732 ms | 732 ms | 3,684 | 1,395 | pause 4,460 | pause 4,529, forward 701 |
| 771233 | 685 ms | 672 ms | 4,998 | 6 | pause 3,126 | pause 3,104 |

Each run had 90 M readings, so the worst after is 0.0016%. The median was 531 to 533 ms, every window was complete, and none of the checked answers was wrong.
All six runs are formally void, because we asked for too few checks (about 900 each). In the first run the whole machine was slow for a second, which is its `build` and `commit`.

The trace corrected two guesses:

- **Disks are not the cause.** Two followers already commit without the leader's sync, and a frame waits for no sync.
- **The merger is not the cause.** It already answers the queries that do not need the straggler.

What is left is a leader that is frozen when the grace ends. We wrote the changes below from the code and a small run, before the full runs could be had, and they do not mend that.

## What we changed

**A seal waits for a late router** ([stragglers](../internal/station/stragglers)). A station that freezes before it forwards makes its neighbours' readings late.
A leader knows which routers send it readings in the last round of every second, and holds the seal for up to 150 ms if one is missing. A marker from every router would be surer,
but would cost a message to each neighbour every second. In the simulation, a freeze at any moment now loses nothing. The price is the `forward` column: a router
that stops for good, or whose slots have moved, delays one frame by 150 ms. One that forwards under 32 readings in a round is not waited for.

**A leader that stays slow resigns**, after three late frames in 8 s. It does not if its followers are late too, or if it is busy with its own load,
which is the planner's business. It gets the lead back only when it keeps up with the other follower. Simulated for 20 s, where the usual answer takes 560 ms:

| one station has | slowest answer in the next 4 s | unsaved, in 29 s |
|---|---|---|
| a CPU that runs for 10 ms in every 150 to 330 | 595 ms | 237 |
| links that take 150 ms more each way | 555 ms (1,175 while it led) | 1,289 |

Both still lose readings, since the simulated senders keep to the slow station. It probably forwards too irregularly to be waited for in the first case, and in the second reads
its peers' clocks 150 ms behind and so forwards late. We did not mend either.

**Senders leave a silent station** once it has acknowledged nothing for a round and 150 ms. One station of 40, stopped for 12 s of a run of 30 s, on a busy machine:

| late readings, of 6 M | seed 41 | seed 42 |
|---|---|---|
| a timeout of 5 s | 9,169 | 21,021 |
| silence alone | 2,166 | |
| silence, and an empty batch | 0 | 0 |

Silence alone was not enough, because the neighbours of a silent leader acknowledge nothing either. A station answers an empty batch without its groups, which tells the two apart.
False alarms cost resends: 0.5 to 0.7% of the readings in the runs above, with no rise in the stations' CPU. In one `stadium` of 48 stations with 0.1 cores each, on an overloaded machine,
resends rose from 43,000 to 779,000 and the stations' CPU from 1.12 to 1.24 cores. So each false alarm doubles the limit for 30 s.

## When all stations are slow

On [six cores](station-cpu.md) we suspected that these remedies feed an overload. One fault was plain. A follower that leads nothing has no late frames, so it looked prompt
however short of CPU it was, and leaders resigned to followers that were no faster. Now a station that wakes 30 ms late tells its peers so for 8 s, and a leader with such a follower does not resign.

These are all our runs of `city` for 20 s on six cores, each with a new seed. Other work used 1 to 20 cores of the machine, and could use those six and the disk too.
About 50 answers of each run were checked, and none was wrong. All rows but the first include the change.

| | unsaved, % | transfers of the lead | resent, millions |
|---|---|---|---|
| before | 3.4, 27, 1.2, 5.0 | 25, 36, 2, 23 | 1.2 to 1.8 |
| the change alone (kept) | 26, 26 | 4, 2 | 1.5, 1.6 |
| seals wait for no router | 65, 40 | 15, 7 | 1.6, 2.6 |
| senders never leave a silent station | 0.04, 0.006 | 1, 0 | 0.012, 0.002 |
| they leave at most 40 stations in 5 s | 0.12, 38, 4.2 | 0, 10, 5 | 1.1 to 1.5 |
| they leave none while over 16 are silent | 0.45, 47, 53, 53 | 2, 5, 6, 5 | 0.05 to 0.6 |

**The lead changes less often, but the overload is not mended.** The runs with the change lost more on the whole than those without, and they vary too much to say whether that is chance.
Every run that lost a quarter or more had senders that were themselves over 2 s behind (p99), and a reading that is sent so late cannot be saved.
The two runs without early resends were the best, but other work used under 3 cores during both, and neither limit on resends repeated the gain. So we kept neither limit, and the seal waits as before.
Early resends are the next thing to try on an idle machine.

## What we did not build

**A follower sends the frame.** It cannot know that the frame is final. The leader saves readings until the grace ends, and a frozen leader may have acknowledged one that only the other follower has.
To exclude that, the two followers must agree to follow it no longer, which is an election.

**An election at the seal.** A merger that has nearly all frames 40 ms after the grace could tell the missing groups' followers to campaign. On paper the answer would come at about 670 ms,
if a new leader waited 80 ms for routers in place of 200. This is the likely way to the aim. It would also depose every leader that is 60 ms late, and we had no time to measure what that does to a busy cluster.
