# What broke on the way to many machines

The machines are virtual ones whose traffic goes through tunnels that use their own cores, and whose processors differ by up to a factor of two.
[docs/deployment.md](../docs/deployment.md) has the commands and the final figures. Before paying for a thousand machines we ran `region`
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
| [three station machines with a busy neighbour](../docs/deployment/region-177-neighbours.json) | 738 | never | 1,090 | 97.1% | 0.0066% | 0 of 3,539 |

The stations took 43 cores, their senders 21, and the machines' tunnels and kernels 85. The cold start that spoilt earlier first runs did not show.

**Busy neighbours.** Each was twelve endless loops on three cores, at the stations' own priority, from before the load until its end. The aim was at most 0.1% unsaved and a p99 of at most 1.2 s.
The first half was met. The second was missed as measured, but for another reason.

**The mergers were short of memory.** A merger takes half of its machine's memory by default, and reserves about a third of that for queries: 2.1 GB here. With the second run's seed, three territories needed more.
Five of their six mergers suspended 559 to 4,080 queries each, with their reservations at the ceiling for resuming one. That made 262,186 gaps, and 63,072 `incomplete` windows, most of them at mergers that had suspended next to nothing
and must have lacked those territories' panes. The fault was in our sizing, which said 8 GB for a merger and did not say that half of a machine's is left unused. The 186 gaps of the first run may have the same cause; we kept no metrics of it.

**Again, with enough memory.** The same seed [ran once more](../docs/deployment/region-77-neighbour.json) at a937984, on 77 new machines, with `--memory-mb 10500` for the mergers. There were 50 machines of 6 cores for the stations, and one had 24 endless loops.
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

## A machine for each station

Written before the runs. No version with pairs has run on separate machines, and one machine cannot answer these:

1. A pair's seal waits for a round trip, and both of its clocks must agree that the second is over. With a clock and a link for each station,
   and 20 ms each way to the centre, how much does the slowest pair add, and how does that grow with the number of machines? The aim is a p99 of 750 ms, with 99.9% saved.
2. Killed processes keep their page cache, and our fault injector's disks are our own model. When a third of the machines lose power at the peak,
   and a real kernel drops what was not synced, is every answer right, and does every group save again within 30 s?

We start with 24 stations, to find faults cheaply, and then take 12, 30 and 60 for the curve.

The first cluster left one more: the centre's clocks seemed to be 80 ms ahead of the stations', where the link explains 20. How much of the p99 is clocks? So the second measures them, and runs its largest size before and after setting them.

[docs/deployment.md](../docs/deployment.md#a-machine-for-each-station) has the second cluster's figures. Both clusters together took 14 core-hours.

**The first p99 measured the clocks.** With 24 stations it was 660 ms, and the median 639, and we first took that for the price of the round trips. But the machines' clocks were up to 100 ms apart, and the subscriber's error goes
straight into the figure, either way. With the clocks set, the median is 55 ms over the grace at every size: 20 for the pair, 20 to the centre, and the rest for the work. The slowest of 60 pairs adds about 5 ms to that of 12.

**A power cut on 24 machines** gave no wrong answer among 2,709. Three groups lost two members, and saved again after 21 s. The benchmark called the run void, with 9.7% unsaved outside the district.
That figure left the surge out of the readings that were offered, which is mended; but 2.7% of all readings were unsaved, so it would probably have been void anyway. Half of all queries needed those three groups, and were `incomplete` until the power returned.

**On 60 machines** the surge reached into the district, and 8.7% of all readings were unsaved, nearly all of them there. The return took 3.1 cores for four seconds, where the outage had taken 1.7. The fullest station had 460 MB.

The curve that this one replaces had four stations on each machine, and Raft: 564 ms and 0.78 cores for [10 machines](measurements/curve-10.json), and 610 ms and 2.13 for [30](measurements/curve-30.json).
