# What broke on the way to many machines

The machines are virtual ones whose traffic goes through tunnels that use their own cores, and whose processors differ by up to a factor of two.
[docs/scale.md](../docs/scale.md) has the latest figures. Before paying for a thousand machines we ran `region`
(4,000 stations, 100,000 queries) on 55: 28 with 8 cores for the stations, and 2 cores each for 20 mergers, 4 gateways and 3 coordinators.
It failed twice. Nothing that failed had shown itself on one machine.

## A host name

The very first run, on 13 machines, never started: the embedded etcd binds only to addresses, and had been given the machine's name.
It now binds to all addresses for its peers, and has no client port at all.

## The leader held 6.5 GB

Founding 4,000 stations took 17 s and was otherwise quiet. But a heap profile of the leading coordinator showed 3.2 GB in the mesh. Each station had once
been sent the directory of all nodes, about 450 KB, and each peer kept its two send buffers for next time. Buffers now come from a pool, and a peer
holds one only while it has something to send. In the next run the leader had 1.6 GB, with the 100,000 queries.

## The benchmark missed its own start

Parts were given a start 60 s ahead. Registering the queries took 115 s, because 56 calls at a time each waited for a commit. The parts then
sent 50 s of overdue readings at once, and the run measured nothing. Guessing a longer lead would waste a thousand machines' time, so parts now
agree on the start through the cluster itself (`bench/muster.go`). With 1,000 calls at a time, which the leader batches, registering took 36 s.

## A merger that fell behind never caught up

The second run saved 99.92% of 800 M readings with no wrong answer among 2,836 checked, and its median answer took 908 ms. But 23% of windows
were incomplete, from the third second to the last. Eight of the 20 mergers sat at 100% of both cores; the others used 0.5 to 0.9.

The metrics of one showed 203 of its 400 groups as silent, and 504 MB fetched against 256 MB delivered. The stations were well.

The merger was blaming others for its own backlog. While it built a second's panes, frames queued for its lock. The process then handed over *one*
connection's messages and called `Advance`, which found that 300 ms had passed: it built the few frames that it had, at the full cost of visiting
every query, and fetched the rest, which were in the queue. Each of those made the queue longer. The slow first seconds of the load were enough to start it.

| option | |
|---|---|
| Larger mergers | Moves the cliff, and does not remove it. |
| Longer waits before fetching | Costs time when a frame really is lost, and any fixed wait is too short for some backlog. |
| Timeouts on a clock that stops while the logic runs | Right, but every timeout of every role would have to choose between two clocks. |
| **Hand over all that has arrived before calling `Advance`** | Chosen. One rule in `process.Do`, for every role. The further behind a node is, the larger its batches, and the less each costs. |

To reproduce it on one busy machine we ran `gridline bench --profile city --stations 120 --rate 1000000 --queries 14000 --mergers 4 --seconds 35 --seed 5`
with `GOMAXPROCS=1` for the mergers, and stopped half of the stations for 1.5 s in the sixth second. Old and new ran alternately, twice each:

| | back under 1.2 s after | windows complete |
|---|---|---|
| before | never; 12 s | 56%; 100% |
| after | 3 s; 4 s | 100%; 100% |

## The first seconds

The same run called 0.08% of its readings late, in the part that we looked at all in the first five seconds, when 4,000 stations dialled their neighbours for the first time.
A station now connects to its neighbours when it starts.

It did not cure the cold start. The next run on newly booted machines (67 of them, with 4 cores for each merger) called 0.41% late and was void, with
the senders themselves up to 2.7 s behind. The run after it, on the same machines and with new processes, lost 0.02% although two machines lost power.
So dialling was at most part of it, and memory that the host provides only at first touch is the better suspect. No merger got stuck in either run.

## What could not be had

We asked several times for about 380 machines, for the points at 100 and 250, and were offered between 48 and 86, and later none; nor could 105 be had. So the curve stops early, and the
claim is 67 machines, not 1,000.

## 177 machines

At 4a04d78, `region` ran on 150 machines for the stations and their senders, and 20 for the mergers, each with 3 cores and 12 GB. Four gateways and three coordinators had 2 cores each.
We wanted room to spare, since at f75193c it had collapsed on 116 machines that were just about full, and had lost 1.4% on 295 that were three quarters busy.
This time cost was the limit, and we did not ask for more. Starting them took as long as two runs, so there were two runs and not four.

| | p50, ms | p99 | p99 of complete windows | complete | unsaved | wrong |
|---|---|---|---|---|---|---|
| [the first run after booting](measurements/4a04d78/region-1.json) | 730 | 1,040 | 1,040 | all but 186 of 11.1 M | 208 of 2.4 billion | 0 of 3,626 |
| [three station machines with a busy neighbour](measurements/machines/region-177-neighbours.json) | 738 | never | 1,090 | 97.1% | 0.0066% | 0 of 3,539 |

The stations took 43 cores, their senders 21, and the machines' tunnels and kernels 85. The cold start that spoilt earlier first runs did not show.

**Busy neighbours.** Each was twelve endless loops on three cores, at the stations' own priority, from before the load until its end. The aim was at most 0.1% unsaved and a p99 of at most 1.2 s.
The first half was met. The second was missed as measured, but for another reason.

**The mergers were short of memory.** A merger takes half of its machine's memory by default, and reserves about a third of that for queries: 2.1 GB here. With the second run's seed, three territories needed more.
Five of their six mergers suspended 559 to 4,080 queries each, with their reservations at the ceiling for resuming one. That made 262,186 gaps, and 63,072 `incomplete` windows, most of them at mergers that had suspended next to nothing
and must have lacked those territories' panes. The fault was in our sizing, which said 8 GB for a merger and did not say that half of a machine's is left unused. The 186 gaps of the first run may have the same cause; we kept no metrics of it.

**Again, with enough memory.** The same seed [ran once more](measurements/machines/region-77-neighbour.json) at a937984, on 77 new machines, with `--memory-mb 10500` for the mergers. There were 50 machines of 6 cores for the stations, and one had 24 endless loops.
No query was suspended, and the fullest merger reserved 2.2 GB for them. Every window was complete, p99 was 1,130 ms, and 0.086% of the readings were unsaved. So both aims were met, narrowly and in one run.
The senders on the busy machine lost 3.8% of their readings, mostly in the first 20 s. With three smaller machines the worst had lost 0.3%. That machine had three times the stations, and was also newly booted; we do not know which mattered.

A small trial at 5b102a9 had enough memory. It had 240 stations on twelve machines of 2 cores, and ran for 60 s. All windows were complete, and none that was checked was wrong:

| | p99, ms | unsaved |
|---|---|---|
| no neighbour | 666 | 0.005% |
| eight loops on one machine, each competing with the stations as an equal | 734 | 0.001% |
| the same in a session of their own, which Linux schedules as one group | 697 | 0.007% |

**Needless successor logs at the first start.** The 4,000 stations took over ten seconds to be running with their first views. For 273 groups in one run and 438 in the other, two members waited long enough for the third that they were given a
[successor](successor-logs.md). All had settled about a minute later, before the load began. It was left as it is.

## The runs with Raft

| run | machines | seconds | p50 | p99 | slowest | complete | unsaved | checked, wrong | commit |
|---|---|---|---|---|---|---|---|---|---|
| [`region`](measurements/4a04d78/region-1.json), on machines just booted | 150 + 27 | 120 | 730 ms | **1,040 ms** | never | 99.998% | 0.00001% | 3,626, 0 | 4a04d78 |
| [`region`](measurements/machines/region-177-neighbours.json), on the same machines with empty folders; three have a busy neighbour, and **the mergers were short of memory** | 150 + 27 | 120 | 738 ms | never | never | 97.1% | 0.007% | 3,539, 0 | 4a04d78 |
| [`region`](measurements/machines/region-77-neighbour.json), with that seed and enough memory, on other machines just booted; one has a busy neighbour | 50 + 27 | 120 | 689 ms | **1,130 ms** | 1,790 ms | 100% | 0.086% | 3,526, 0 | a937984 |

Machines are those for stations plus those of the centre. Mergers had 3 cores and 12 GB. The stations' machines had 3 cores, or 6 in the third run, and were typically 33 to 39% busy.
In the second run, mergers suspended up to 4,080 queries each, because by default a merger takes only half of its machine's memory ([sizing](../docs/performance.md#sizing)). In the third they had `--memory-mb 10500`.

The 177 machines carried all of `region`: 4,000 station processes, 20 M readings a second and 100,000 queries, on 61 cores and 137 GB.

Before those:

| run | machines | seconds | p50 | p99 | slowest | complete | unsaved | checked, wrong | commit |
|---|---|---|---|---|---|---|---|---|---|
| [`city`](measurements/machines/city-40.json), 20 ms each way to the centre | 40 + 7 | 120 | 578 ms | **623 ms** | 665 ms | 100% | 0.0001% | 3,774, 0 | 0f5c40b |
| [the same with the surge](measurements/machines/city-40-power-loss.json); a hot station's machine goes silent and loses power at the peak, for 20 s | 40 + 7 | 120 | 584 ms | **716 ms** | 1,540 ms | 100% | 0.42% | 3,597, 0 | 0f5c40b |
| [`region`](measurements/machines/region-67.json), on machines just booted: **void** | 40 + 27 | 60 | 686 ms | 1,790 ms | 4,990 ms | 100% | 0.41% | 3,616, 0 | 97f089a |
| [`region`](measurements/machines/region-67-power-loss.json), on the same machines next; two lose power for good half-way (100 stations, and a merger) | 40 + 27 | 120 | 661 ms | **893 ms** | 2,040 ms | 100% | 0.023% | 3,705, 0 | 97f089a |

In `city`, eight more sent the load. The unsaved readings of the second run were told `late`:
at that commit a sender learnt only by a timeout of 5 s that a silent station was gone ([since mended](slow-machines.md)). In the void run the first ten seconds were slow and the senders fell up to 2.7 s
behind. We put that down to memory that the hosts had not yet provided, but did not prove it.

Later runs, also one each:

| run | machines | seconds | p50 | p99 | slowest | complete | unsaved | checked, wrong | commit |
|---|---|---|---|---|---|---|---|---|---|
| [`region`](measurements/machines/region-117-moving.json), on machines just booted; [moving territories lost windows](territories.md#in-region) | 90 + 27 | 120 | 768 ms | never | | 97.7% | 0.007% | 3,647, 0 | bc5d7c5 |
| [`region`](measurements/machines/region-117-power-loss.json), on the same machines with empty folders and fixed borders; one loses power for good after about 68 s | 90 + 27 | 120 | 692 ms | **861 ms** | 1,650 ms | 100% | 0.00004% | 2,768, 0 | e854230 |
| [`city`](measurements/machines/backhaul-23.json) behind a shared link of 40 Mbit/s, 20 ms each way | 12 + 7 | 120 | 715 ms | 1,220 ms | 2,160 ms | 100% | 0 | 3,722, 0 | 6d87d54 |
| [`city`](measurements/machines/tls-23.json) with TLS and three zones; two stations and two mergers added, two stations and a merger drained | 12 + 7 | 110 | 575 ms | 802 ms | 937 ms | 100% | 0 | 3,696, 0 | 6d87d54 |

In the `city` runs four more machines sent the load. The machine that lost power also ran its stations' senders, whose readings are left out of the figures.
[The journal](blackout.md) has two runs in which all machines lost power.

## A machine for each station

Written before the runs. No version with pairs has run on separate machines, and one machine cannot answer these:

1. A pair's seal waits for a round trip, and both of its clocks must agree that the second is over. With a clock and a link for each station,
   and 20 ms each way to the centre, how much does the slowest pair add, and how does that grow with the number of machines? The aim is a p99 of 750 ms, with 99.9% saved.
2. Killed processes keep their page cache, and our fault injector's disks are our own model. When a third of the machines lose power at the peak,
   and a real kernel drops what was not synced, is every answer right, and does every group save again within 30 s?

We start with 24 stations, to find faults cheaply, and then take 12, 30 and 60 for the curve.

The first cluster left one more: the centre's clocks seemed to be 80 ms ahead of the stations', where the link explains 20. How much of the p99 is clocks? So the second measures them, and runs its largest size before and after setting them.

[The tables below](#the-figures-before-hubs) have the second cluster's figures, which are of 5be16002. Both clusters together took 14 core-hours.

**The first p99 measured the clocks.** With 24 stations it was 660 ms, and the median 639, and we first took that for the price of the round trips. But the machines' clocks were up to 100 ms apart, and the subscriber's error goes
straight into the figure, either way. With the clocks set, the median is 55 ms over the grace at every size: 20 for the pair, 20 to the centre, and the rest for the work. The slowest of 60 pairs adds about 5 ms to that of 12.

**A power cut on 24 machines** gave no wrong answer among 2,709. Three groups lost two members, and saved again after 21 s. The benchmark called the run void, with 9.7% unsaved outside the district.
That figure left the surge out of the readings that were offered, which is mended; but 2.7% of all readings were unsaved, so it would probably have been void anyway. Half of all queries needed those three groups, and were `incomplete` until the power returned.

**On 60 machines** the surge reached into the district, and 8.7% of all readings were unsaved, nearly all of them there. The return took 3.1 cores for four seconds, where the outage had taken 1.7. The fullest station had 460 MB.

The curve that this one replaces had four stations on each machine, and Raft: 564 ms and 0.78 cores for [10 machines](measurements/curve-10.json), and 610 ms and 2.13 for [30](measurements/curve-30.json).

## A thousand machines

Written before the runs. Sixty machines left both questions above open for a thousand: the slowest of 984 pairs is further out in the tail than that of 60, queries then span three territories,
and a dark third stops dozens of groups at once, which one leader must close and open. We ask them once, on 984 machines for stations, six for the centre and ten for the senders.
First 300 stations answer a cheaper question, and give the curve a point between: do the steps work with several territories and senders, and with tunnels that are set up only when they are used, as those of over 256 machines are?

At 300 no group lost two members with the western third, which is what placement is for, but leaves the second question half asked. So the thousand also get a run in which the third is drawn at random:
about 220 groups should then lose two members at one instant, and 36 all three.

We could not have a thousand machines, and the most was 500. So 486 stations get a machine each, and the questions about a thousand pairs are put to 972 stations, two on a machine.

Two more need a smaller cluster of larger machines, since 32 cores [did not hold](cost-of-a-reading.md#twenty-million-a-second) the first and [could not start](cabinets.md#the-profile-on-one-machine) the second:

3. Does `region` keep `city`'s cost for each reading? The aim is a p99 of 750 ms on 30 cores, where Raft had 1,040 ms on 61.
4. In `roadside`, with its 4,000 stations, does every group with a survivor save again within 30 s, do far queries stay on time, and does the return cause no storm?

### The answers

[The tables below](#the-figures-before-hubs) have the figures, and [measurements/machines](measurements/machines) every report. Five clusters took 463 core-hours.

| machines, with the senders' | commit | runs |
|---|---|---|
| 307 | f9a557f0 | 300 stations, calm and with the power cut |
| 500 | fd0e7feb | 486 stations; 972 calm, with the western third dark, and with a random third |
| 71 | d07968d0 | `region` twice, and the first `roadside` |
| 71 | ec2d4d26, with the sender mended | the second `roadside` |
| 80 | bfde346f, with the sender mended | the third |

1. **A query over everything does wait for the slowest pair, but not long.** Its median is 11 ms over that of all queries with 300 stations, 22 with 486 and 41 with 972. The p99 of all windows, 691 ms, meets the aim of 750.
   That of the ten queries over everything, 770 ms, misses it; it rests on about eleven windows, so on one or two bad seconds. The gateway blamed most of its slow answers on delivery to the mergers, at worst for 880 ms,
   which may be TCP's resending in the tunnels. We did not capture packets.
2. **Yes.** No answer was wrong in any power cut. The western third stopped no group of 300 or 972, so only the random third asked the question: 201 groups with a survivor opened new epochs in one second, 19 s after the cut.
   That run is void by the benchmark's rule, which knows only a western district. Its last three windows came up to 3.7 s late for under 1% of the queries, and we did not find out why.
3. **The cost of a reading is kept, and both aims are missed.** A million readings a second take 2.4 cores with 300 stations, 2.2 with 972 and 2.2 or 2.3 with 4,000. That is 44 cores and not 30: stations 27 and mergers 16, where Raft had 61 in all.
   The p99 was 809 and 1,080 ms. Half to two thirds of the slow answers lost most time at the gateway, which takes in a whole second's answers within a moment, under one lock. The second run was profiled for 30 s, and had the leader on a gateway's machine.
   Registering the queries one by one took 65 and 80 s.
4. **Saving, yes; far queries, no.** Every group with a survivor saved again within 21 s, and the return raised the cores from about 20 to between 31 and 39 for three seconds. But when 400 stations die in 30 s, some groups lose two members before the first is replaced,
   and their seconds in doubt never settle. There were 47 such groups at the end of the second run and 85 at the end of the third, which drew other stations. Every large query needs one of them, until its window has moved on.

**Clocks.** [set-clock](measurements/set-clock) brought them within about a millisecond. After the 14 minutes of the largest cluster's runs they were 55 ms apart, and the first sender's was 30 ms ahead of most. The later runs' latencies include that.

**The status said that healthy groups "save again" from some time,** during the hand-overs that a slow machine caused in `region`. It now says that only after a stop.

**A warning after a power cut.** Some stations logged that frames were missing while they were still copying them. None lacked any at the end.

### Senders with no station in reach

The [first `roadside`](measurements/machines/roadside-first.json) saved next to nothing from 40 s after the power cut until its end, anywhere in the city. The cluster was well. The benchmark's three machines were full, and 36 s behind.

Each had 440 Go senders whose stations were all dark. A sender keeps a minute's batches, which is 1,200, and every 50 ms it ranked them, sorted them and sought a station for each. That is a hundredth of a core, which one sender never notices.
Now a sender with no connection only dials, and looks at its batches once a second, to give up the old ones. These are the cores of 150 senders that each hold a minute, one alternating pair of runs each:

| their nine stations | before | after |
|---|---|---|
| are silent | 1.95 | 0.21 |
| refuse connections | 2.17 | 0.48 |

The rest is dialling, four times a second for each station. We left that, since a pause there loses live readings when a station returns.

We thought that this was all, and were wrong. The [second run](measurements/machines/roadside-second.json) was void too, with 12.9% unsaved outside the district. One machine fell behind even before the power cut, and all three at the return.
The benchmark's own batches, 27,000 a second on each, and the tunnels took 3.3 to 5.1 of their 6 cores on average. So the [third](measurements/machines/roadside-third.json) had twelve machines of 4 cores for the senders, with the same load, seed and timetable.
Their lag was 8 ms at p99, and the run is valid. None of the three had a wrong answer. The stations that die were stopped with SIGSTOP and left so, and were drawn anew each time.

### The figures before hubs

Each station had a group of its own, and there was no TLS. Each row is one run. [A later entry](hubs-on-many-machines.md) has the runs with hubs.

#### Calm runs

Each station has a machine of one core, 5,000 readings a second and 25 queries. A round trip takes 40 ms to the centre, and 20 ms to another station. The clocks are set to within 10 ms beforehand.
A run lasts 50 to 120 s. In all of them every window was complete, and in all together 7 readings were not saved.

![p99 and cores against machines](measurements/curve.svg)

| stations | machines for them, and for the centre | p50 | p99 | p99 over the whole city | cores: stations | centre | checked, wrong |
|---|---|---|---|---|---|---|---|
| [12](measurements/machines/stations-12.json) | 12 + 3 | 551 ms | **560 ms** | | 0.10 | 0.29 | 3,677, 0 |
| [30](measurements/machines/stations-30.json) | 30 + 3 | 554 ms | **578 ms** | | 0.26 | 0.35 | 3,639, 0 |
| [60](measurements/machines/stations-60.json) | 60 + 3 | 556 ms | **572 ms** | | 0.53 | 0.43 | 3,709, 0 |
| [300](measurements/machines/stations-300.json) | 300 + 4 | 565 ms | **592 ms** | 639 ms | 2.37 | 1.18 | 3,684, 0 |
| [486](measurements/machines/stations-486.json) | 486 + 6 | 576 ms | **660 ms** | 685 ms | 3.80 | 2.09 | 3,642, 0 |
| [972](measurements/machines/stations-972.json), two on a machine | 486 + 6 | 590 ms | **691 ms** | 770 ms | 7.08 | 3.68 | 3,630, 0 |

Cost grows in step with the city. Latency grows slowly, and most for a query over everything, which waits for the slowest group.
Clocks that are 100 ms apart [raised the p99 of 60 stations](measurements/machines/stations-60-loose-clocks.json) to 612 ms.

#### A third of the machines lose power

They lose it together, with their unsynced data, at the peak of a stadium's surge, and return after 46 to 60 s.

| stations | which third | groups that stopped | saving again after | unsaved outside that third | windows complete | p99 | checked, wrong |
|---|---|---|---|---|---|---|---|
| [60](measurements/machines/stations-60-power-loss.json) | the western | 3 | 20 s | 0.13% | 88% | never | 3,324, 0 |
| [300](measurements/machines/stations-300-power-loss.json) | the western | 0 | | 0.03% | 100% | 644 ms | 3,453, 0 |
| [972](measurements/machines/stations-972-power-loss.json) | the western | 0 | | 0.17% | 100% | 749 ms | 3,650, 0 |
| [972](measurements/machines/stations-972-scattered-loss.json) | drawn at random | 237 | 19 s; the 36 with no member left, when the power returned | 4.0% of all, so the run is void | 76% | never | 2,585, 0 |

A group stops if it loses two members. Windows that need its last seconds before that are `incomplete` until both return. Vehicles with no working station in reach are not heard at all.

#### Four thousand stations

They run on 48 machines, and the centre on 20.

| load | p50 | p99 | windows complete | unsaved | cores | GB | checked, wrong |
|---|---|---|---|---|---|---|---|
| [`region`](measurements/machines/region-68-first.json), with no delay on the links | 658 ms | **809 ms** | 100% | 0.002% | 44 | 98 | 3,618, 0 |
| [the same again](measurements/machines/region-68-second.json) | 690 ms | **1,080 ms** | 100% | 0.0005% | 45 | 97 | 3,706, 0 |
| [`roadside`](measurements/machines/roadside-third.json), with the delays above | 602 ms | never | 86% | 0.16% outside the dark third | 22, without that third | 52 | 3,236, 0 |

`region` takes 2.2 cores for a million readings a second, as the 972 stations do. Its slow answers lose most time at the gateways, each of which takes in every answer.

In `roadside` every group with a survivor saved again within 21 s, and at most 216 seats moved in a second. But 85 groups had members that never returned, and so kept some seconds in doubt.
That made an eighth of the windows `incomplete` even far from the dark third, and three fifths of those over the whole city.
