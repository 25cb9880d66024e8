# Admission by waiting time

The controller has since learnt to read its cores' idle share too. [idle-cores.md](idle-cores.md) has that, and the newest figures.

## The problem

With room to spare the cluster was fast, and near its limit it collapsed. `bench --profile overload` holds the nodes to six cores, and offers 2 M, 6 M and 2 M readings
a second for 30 s each. Before this work it saved 1.84 M, **0.018 M and 0.085 M**. No window was complete, and the senders made 3.5 billion resends. So the overload outlived its cause.

There were four reasons.

- The benchmark sorted unsaved readings under a lock that every sender needed. Earlier figures for overload were partly its fault.
- Each resend was a reaction to lateness, and made more lateness.
- [Admission control](overload.md) compared a station's own CPU time with its own limit. Where 400 stations share six cores, none is ever near that.
- The only refusal was `unknown`, which obliges a sender to ask again.

## What was built

**Senders** have one retry budget: each settled reading earns a tenth of a resend, and a resend that settles its reading is refunded. The load generator uses this same sender, so it is what is measured.

**Stations** have one controller, which reads how long work waits: for a core, for room in the log, or for the uplink. As in CoDel, only a wait that lasts counts.
Old readings are shed first. Then the controller sets a limit in readings a second, and the router sheds the share of vehicles that exceeds it.

Only the router that receives a reading sheds it. There it has cost least, and only there is it certain that no copy is in a log, so `shed` can promise that nothing was done.
A leader that is short tells its routers in its acks. Routers tell leaders how many they shed, which gives `observed` its share.

**Mergers, gateways and coordinators** run at nice -10 where the launcher may set that. Otherwise a merger gets one 400th of the busy cores, and answers stop although readings are saved.

## Signals and controllers that lost

These were single runs of `overload`, some at half size.

| option | result |
|---|---|
| The greatest lateness of any timer | Its normal value is 1 ms on a roomy machine and over 100 ms on a tight one that still saves everything. No threshold suited both. It now sheds only when demand has also risen steeply. |
| A shed share in proportion to the wait | It oscillated: a change shows two rounds later, at all stations at once. |
| **A limit in readings a second, cut and raised by factors** | Chosen. A limit, unlike a share, still holds when the offered load changes. |
| Stations at nice +10, which needs no privilege | No help. |
| Senders resend every shed reading elsewhere | It sustains the overload, since the neighbours are as full. Only a batch that was shed whole gets one more chance. |
| Senders leave a station at its first `unknown` | Load moved to stations that then had to forward it. |
| Followers apply their logs only when the disk is idle | No gain in alternating runs. Commit 2ba0051 has it. |

Our worst guess was that the adaptive window on uncommitted bytes protected the seals. It read a wait for a core as a full log, and refused readings that there was room for.
With a plain 512 KB in its place, eight cores saved 5.6 M of 6 M a second, where they had saved 3.2 M.

Profiles under overload also showed plain waste: each follower freed its decoder's dictionary at the end of every span, which was 12% of all allocation, and each batch was decoded into new memory.

## A surge, or a stall?

Waiting for a lasting wait is too slow for a step to three times the load: by then the stations owe seconds of work. So a late timer together with a steep rise in demand limits a station at once.
But a stadium's surge on a machine that stalls now and then looks the same to one station, and there it must shed nothing. These are runs of 60 s at half size on noisy virtual machines.

| what begins the limit | `stadium`, unsaved % | `--backlogs 10`, unsaved % | the simulated overload, 4 to 9 times the load |
|---|---|---|---|
| One timer 200 ms late | 0.14, 0.02, 0, 0.05, 0, 0.67 | 0.15, 0.38, 0.06 | fails |
| The same, less the station's own CPU time | 0, 0.02, 0.04, 0.08 | 0.84, 0.05, 0.45, 0.32 | fails |
| Two timers 200 ms late | 0, 0, 0.02 | 0.03, 0.04, 0.01 | fails worst. On real processes a tenth of the stations noticed the surge |
| Two 100 ms late | 0, 1.36, 0 | 0.06, 0.06, 0.17 | fails |
| **Two 100 ms late or one 750 ms, noticed before readings are taken, and lifted if the next round is calm** | 0.004, 0, 0, 0.04, 0.02, 1.37 (mostly late) | 0.03, 0.17, 0.09 | passes |

The simulation found the two faults that mattered. A starved station read all its sockets before it looked at its timer, and so took seconds of readings just after the delay that should have warned it.
And because a round's work comes in a burst, nothing waits until the cores are quite full, so the limit overshot every 7 s. It now stays level while any timer is 200 ms late.
Letting it rise faster after 3 calm rounds, to end false alarms sooner, made that overshoot far worse; it does so after 12.

**Searches of the log keep an overload going.** An overload leaves `unknown` readings, whose senders ask again, and each question makes a leader decode ten seconds of its log. With a pace that suits one station, `--backlogs 10`
lost 0.85, 0.25 and 0.77%. With searches only while timers are under 30 ms late it lost 0.03, 0.17 and 0.09%, in alternating runs.

**Nice -20 for the mergers** kept more windows complete than -10, but in most runs it halved what was saved. A merger builds a second again for each late frame, and took half as much CPU again from the stations when it was let.

## Each other mechanism, switched off

Commit 2ba0051 has a switch for each. These are three alternating runs of 60 s, at half of the city's size, on separate virtual machines of eight cores, under the load that the mechanism was made for.
The machines were noisy, so only a difference that is large, or shows in every pair, was believed.

| mechanism | figure | with it | without it | |
|---|---|---|---|---|
| A slow leader resigns, unless its followers are starved | p99, ms | 772, 660, 678 | 770, 641, 677 | deleted |
| A further round for slow readings | p99 of `field`, ms | 586, 599, 647 | 589, 618, 670 | deleted: 20 ms at most |
| A seal waits for a late router | late readings | 12, 0, 80 | 1,167, 2,669, 235 | kept; it adds about 20 ms to p99 |
| A commit for a batch that just missed its round | unsaved, % | 0.37, 0.006, 0.11 | 1.16, 0.12, 14.4 | kept |
| A warm heap | unsaved, % | 1.4, 1.5, 0.3 | 5.7, 6.6, 4.8 | kept |
| Four rounds at a busy station | unsaved, % | 0.004, 0, 12.3 | 0.10, 19.4, 1.5 | kept, on weak evidence |
| A router asks early for a new leader | unsaved, % | 3.2, 21.8, 14.7 | 0.43, 15.0, 3.2 | now only while the station sheds nothing; its patience after a false alarm is deleted |

Also deleted: the adaptive window, the pause in reading sockets, and the planner's inference of a CPU limit from refusals. The pacing of catching up and of replies about the past was [switched off later](send-windows.md).

Resigning did have a gain in the simulation, and that is lost. With a leader that stays slow, answers there now take up to 1,175 ms, where they took under 700.

## Results

**The overload no longer collapses the cluster, but the aims are met only where the usual load leaves room.** The aims were, at the peak, 85% of what the cores can save and 99% of windows within 2 s,
and no shedding 5 s after it. No checked answer was wrong in any run below. They are of 5fed440.

At half size, on three virtual machines of eight cores, where the usual 1 M a second takes a little over half of the nodes' five:

    gridline-lab bench --profile overload --stations 200 --queries 2500 --node-cores 5 --peak-rate N

| offered, M a second | saved at the peak | windows within 2 s, % | saved afterwards, of 1 M |
|---|---|---|---|
| 2 | 1.97, 1.96, 1.97 | 100, 100, 99.4 | 1.00, 1.00, 1.00 |
| 3 | 2.70, 2.84, 2.83 | 96.7, 100, 100 | 1.00, 0.99, 1.00 |
| 6 | 1.36, 2.06, 2.36 | 14, 44, 59 | 0.99, 1.00, 1.00 |

```mermaid
xychart-beta
    title "Saved against offered: best and worst of three runs"
    x-axis "offered, M readings a second" [1, 2, 3, 6]
    y-axis "saved" 0 --> 3
    line [1, 1.97, 2.84, 2.36]
    line [1, 1.96, 2.70, 1.36]
```

At 6 M the senders were themselves 2 to 6 s behind, on their three cores. On slower machines, or with four cores, where the usual load takes three quarters of them, a peak of 3 M gave 1.5 to 2.7 M saved and from 0 to 97% of windows within 2 s.

At full size on six cores of a machine whose other half was very busy, the usual load barely fitted. Two runs saved 1.79, 1.71 and 1.38 M, and 1.87, 2.38 and 1.82 M, in the three phases. At the peak 2% of windows came within 2 s.

On a quiet 32-core EPYC, at 99f74ca, `gridline-lab bench --profile overload` **missed every aim**. All three runs were void, for readings shed outside the peak:

| run | saved before, at and after the peak, M a second | windows within 2 s in each, % |
|---|---|---|
| 1 | 1.98, 1.64, 1.48 | 97, 0, 0 |
| 2 | 1.98, 3.40, 1.97 | 98, 2, 92 |
| 3 | 1.79, 2.43, 1.77 | 13, 0, 1 |

With room to spare nothing was lost by the change: [`city` and `crash`](measurements.md#version-030) are as they were. One run of `city --rate 10000000 --seconds 60` there left 0.11% unsaved, where 0.1% is allowed, with p99 at 927 ms and 12.8 cores.

The other loads, at half size on those virtual machines, for 60 s:

| load | now | f75193c, alternating | aim |
|---|---|---|---|
| `field`: stations' cores, over `city`'s | 1.44, 1.28, 1.07 | | 1.3 |
| `field`: p99, ms | 881, 708, 682 | | 700 |
| `--slow-stations both`: p99, ms | 637, 661, 663 | 562, 661, 657 | no worse |
| `stadium`: p99, ms | 974, 1,090, 1,350 | 800, 703, 1,020 | no worse |
| `--backlogs 10`: others' readings lost, % | 0.03, 0.17, 0.09 | | none |
| `--backlogs 10`: the feeds' live readings saved, % | 97, 80, 93 | | all |

`region` with busy neighbours was not run. Nor was a flood of JSON requests, which the deleted pause in reading sockets used to slow.

## What was still wrong

Profiles of a cluster that was slow to recover showed where to go on. The first two are mended.

- **Searches still took a fifth of the stations' CPU after the peak.** The kernel favours processes that use little, so a small station sees no delay and searches freely, while the large ones starve.
  For the same reason the large stations do nearly all the shedding. A signal for the whole machine would mend both.
- **A starved merger takes its wait for a core as its queries' cost.** It deferred up to a quarter of them, and then built their seconds again.
- **Half of the cost does not depend on the readings,** so shedding cannot make room where that half nearly fills the cores.
- **On a machine that loses its cores for hundreds of milliseconds at a time, shedding loses more than it saves.** On the worst of nine machines `crash` lost 20 and 12%, where f75193c lost 8%, and before that 2.9 and 1.6%.

The station's top level went from 2,417 lines to 1,707, and `leader` from 54 methods to 34.
