# Groups

## The problem

Each station had a group of its own name, for good. That had two costs.

- **At the roadside** most CPU went to rounds, syncs and messages, which a group has however few readings it gets. A patch that put a new city's groups on 12 or 24 stations took 0.55 to 0.6 of the cores.
- **In a data centre** the city file had to place stations that do not exist. A machine that was added later wrote nothing, and one that left was served by stand-ins for ever.

Both need a cell's home to change while the cluster runs.

## How a home changes

| option | why not |
|---|---|
| Commit the move for a second beyond every epoch's long ceiling | It is safe with no new message, but takes `autonomy_s`: an hour. |
| Have both groups promise a fixed second | Both stop at that second if the coordinators die between the promise and the commit. |
| Make new groups for each division, and never change one | Every shard moves each time, and it needs the same agreement on a second. |
| A home for each cell | Territories, blocks, the archive and the order of frames all go by today's areas. A single hot cell is what loans are for. |
| **The old home gives up whole areas by a hand-over, and the new one logs that it takes them** | Chosen. |

A hand-over already fixes a second before which the old epoch has everything, and from which it has nothing, whatever crashes. So the release needs no new agreement.
The taker acts like a borrower: it logs an entry in each open second once it has heard. Its own next hand-over makes that permanent. [Replication](../internal/model/ownership/homes.go) has the steps.

The price is that a second can have no home, if the taker seals it before it hears. It is then empty and unobserved, like a second of a stopped group, and its readings were never called saved.
Two things make that need a fault. A move begins only when both groups are saving and all views have it. And the old members tell the new ones directly, so a move that has begun ends without the coordinators.

Frames say which shards they have, and views only name candidates. Splitting a hub's frame into one for each shard would have left the mergers as they were, but kept their cost for each frame.

**A group that has lost its shards runs on, empty,** until nobody can ask about its seconds. Stopping it at once would have needed second ways to look up resends, repair frames and replace members.
So a running cluster that goes over to hubs saves little for `retention_s`, and a new one saves from the start.

## What the planner chooses

[regroup.go](../internal/coordinator/plan/regroup.go) has the rules. A shard's rate is the least of three one-minute means, so a surge moves none, while a supplier that sends each minute's readings at once does.
The number of hubs changes only when it is wrong by a factor of 1.25 or 1.5. Each change of seats lowers one sum of squares, so the changes end.

Links are not measured. An idle link's width shows only to a probe that fills it, and a wrong guess would put 16 shards behind one narrow link. So there are hubs only where the width is stated.

## What the simulation found

Shards move at random while faults strike at each step of a move. It checks that no two frames claim one shard's second, besides all its other promises.

| found | cause |
|---|---|
| Wrong counts, in 6 seeds of 150 | A merger took a frame that it had made up for a lender's second as that group's word that it lacked the shard. Such frames are now marked. |
| A loan that never ended | The plan lent slots to the group that had become their home. |
| A borrower's share believed too soon | The borrower was also a candidate for the home, and its frame came first. |
| A reading called late that could still be saved | An older bug: a borrower's refusal was final, though the city had a `late_s`. |

Reading the code found one more. A stored mask was dropped if the coordinators did not know its group, as after a snapshot from before a hub was made.

## Figures

`city` with 192 stations, 480,000 readings a second and 1,200 queries, for 30 s on four cores of a busy machine. One run each, with no wrong answer.

| | cores | of them stations | memory, MB | of it stations | p99, ms | bytes sent a reading | busiest uplink, Mbit/s |
|---|---|---|---|---|---|---|---|
| 192 groups | 1.68 | 1.22 | 2,492 | 1,687 | 1,050 | 39 | 7.5 |
| 12 hubs | 0.94 | 0.51 | 2,115 | 1,266 | 585 | 48 | 18.9 |

A station without a seat takes about 1.4 ms of CPU a second for 5,000 readings, and 4 to 5.5 MB, of which 3.9 are any Go process's. So **half the memory is out of reach** with a process for each station.
No longer waking it to commit and to seal took it from 15 to 12 time slices a second. Its CPU fell by a quarter in that pair of runs, but every other role's by a sixth or more.

These have 96 stations, 480,000 readings a second and 600 queries, likewise. Runs marked * had their files in memory.

| | 96 groups: cores, MB, p99 | 12 hubs: cores, MB, p99 | busiest uplink, Mbit/s |
|---|---|---|---|
| `feeds` | 2.84, 2,532, 1,040 ms | 1.45, 1,934, 633 ms | 13 and 29 |
| `swift`* | 0.99, 1,879, 371 ms | 0.82, 1,584, 273 ms | 13 and 22 |
| `tight` | 1.05, 1,798, 529 ms | 0.91, 1,634, 956 ms; and 0.68, 1,614, 525 ms* | 21 and 28 |

### A hub's death

`crash` first killed only a hot station, which with hubs may have no seat. It now kills that shard's hub too. These runs have 96 stations and 240,000 readings a second before the surge, with files in memory.

| killed, ms into a second | slowest answer and unsaved, with 96 groups | with 12 hubs, each run |
|---|---|---|
| 622, just after a seal | 671 ms, 0 | 793 ms, 0.3%; 645 ms, 0 |
| 401, just before one | 867 ms, 0 | 2,240 ms, 1.8%; 2,030 ms, 2.4%; 907 ms, 0 |
| 480 | not run | 1,080 ms, 0 |

No answer was wrong or incomplete, but **a hub's death can cost more than a station's.** All three hot shards were on one hub, with 445,000 readings a second, and it lent none, since it was within its limits.
Its switch ended 0.2 s after the kill in the good run, and 0.9 s after it in a bad one, while the routers' queues grew and they shed.
The likely cause, which no profile has confirmed, is that a switch sends the spare all open seconds. [A later entry](a-hubs-death.md) has the cause, and what was done.

### On real processes

A data centre of 27 shards grew from three machines to nine in 33 s, and `machine remove` took six away in 84 s, most of it the resend horizon. All 968 answers were complete and right.
[A script](../experiments/groups/grow-and-shrink.sh) does the same with whole machines under 20,000 readings a second. Two of those that go have a coordinator and a merger, one has a gateway, and one is killed first.
In three runs, growing took about 25 s and the removal about 50, and no window was missing or incomplete. In two of them, the `machine` commands of the removed coordinators were still running 10 s later. We did not find out why.

A city of 32 stations that 0.9.0 had stored went from 32 groups to 12 under load. Its windows had all 656,000 readings, each once, and its old seconds kept their count.
