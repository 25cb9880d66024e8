# Faults on real processes

The simulation drives the logic. It does not run etcd, TCP, the HTTP handlers, the client library or a file system, and most of
the bugs below were in those. `gridline faults` breaks whole processes. [docs/guarantees.md](../docs/guarantees.md) says what it checks.

## How to make the faults

The options were judged by what they can reach, and only the chosen ones were built.

| fault | options | chosen, and why |
|---|---|---|
| power loss | swap `internal/platform/disk` in a special build; FUSE | **FUSE.** etcd does not go through our seam, and the two worst bugs were under it. The file system is as harsh as POSIX allows: a name is durable only once its folder is synced. |
| cuts | TCP proxies; namespaces with `tc`; namespaces with our own switch | **Our own switch,** between TUN devices. A proxy acknowledges what it drops, so the mesh's stall timeout and TCP's backoff would never run. `tc` would be one more tool to install. |
| clocks | a flag; a special build; a time namespace; patching the vDSO | **The vDSO.** A time namespace leaves the wall clock alone, and the other two would not fool etcd or TLS. It costs 20 bytes of x86-64. |

So the program under test is the one that ships, with no switch in it.

Uplinks are limited to about what a stadium station needs at the peak. That was meant only to make the planner lend, and it found bug 3.
It also means that these runs are overloaded for a quarter of the time, and that a sixth to a quarter of all readings end `late`. That is no figure for a sized cluster.

## What it found

1. **A blackout lost every query.** The very first fault. etcd syncs its files, but not the names of the folders that it makes for them. All three coordinators came
   back empty, and refused every station as another cluster's. ext4 would probably hide this, since a sync there commits earlier names too. The folders are now synced.
2. **And again, one folder deeper.** etcd does not sync the name of its first log file either. Every start writes the log anew, so after any restart a blackout left
   "no coordinator has an undamaged copy". The short run in `go test` now has two blackouts.
3. **Catching up took the group down.** A member that came back empty asked for a copy of the log twice a second, although a leader was already sending it, and was sent all of it each time.
   Raft added up to 4 MB of its own. On a 3.8 Mbit/s uplink heartbeats waited seconds behind that, leaders resigned, and it began again. Three runs never recovered within 90 s,
   one of them with 2,344 of 6,664 answers incomplete; others took 24 to 86 s. Now a lagging member's appends are small, and leave only while little is queued (`replica/throttle.go`),
   and nothing is borrowed while a leader is heard. `TestCatchingUpOverASlowLinkLeavesRoomForOtherMessages` did not settle in 20 simulated seconds before, and now no message waits 500 ms.
   No run has been stuck since. Recovery during a surge can still take half a minute.
4. **A deleted query was shown as if it stood,** by a gateway that was cut off from the coordinators. The list of queries said `stale` in that case, and a single query did not. Now it does.
   A 503 would be simpler, but a query could then not be read while every coordinator is down. The check changed with it: it asks again until a reply is not stale.
5. **A station with a wrong clock called fresh readings `expired`,** which tells the sender to give up. It trusts the median of its fellows' clocks, but just after a start,
   or with one fellow silent, it has no majority and falls back on its own. No count was wrong, so over 1,000 faults had passed without a complaint. The clue was a few hundred answers in most runs that could be
   checked only loosely. The command now holds `expired` to the resend horizon, and a station says `expired` or `early` only by a time that two clocks agree on.
6. **A client stayed with a gateway that heard no merger,** and got gaps for windows that the other gateway had. This was known beforehand. Hanging up on subscribers would be wrong when the mergers
   are really down, since the gaps are then owed. So the gateway only says that it is deaf, and the client moves if another is not.

`drain --wait`, `forget` and `replace-group` worked the first time that they were run.

**Not explained.** In two early runs, 75 s apart, a coordinator and a gateway that no fault had touched ended without a word in their logs. Their exit status was not recorded then, and now is.
Other fault tests were killing processes by number on the same machine, whose process ids wrapped round, but that is a guess. It did not happen again, with those seeds or in any run below.

**Missed.** Emptying a group's disks one after another lost old readings, because `/healthz` did not wait for frames to be copied back. An independent review found that. This deck seldom deals three such cards to one group in a row.

## Planted bugs

`go test ./cmd/gridline -run FaultsBringOut -planted -v`, run twice:

| planted | faults | shows as |
|---|---|---|
| the log skips about every other sync | 6 blackouts | 180 and 170 wrong counts; once also 4 readings called saved and later late |
| no repeat check | any | 2,769 and 763 wrong counts |
| acknowledgement after the seal | any | 1,958 and 1,279 wrong counts |
| an unfenced leading coordinator | 1 pause | the cluster is not whole again in 90 s |

The last is the weakest catch: it shows as two leaders that never agree, and not as a lost query. `TestADeposedLeaderCanNeitherWriteNorConfirm` tests the fence itself.

## Figures

All on one shared 32-core machine that was busy with other work, at load averages of 40 to 290. Each cluster has 9 stations and 1,800 readings/s, and about 31,000 in a surge.
Ten or so ran side by side, with seeds of their own. Most were `gridline faults --faults 60`, and two in each batch had `--tls --mergers 4 --together 5`.

| batch | faults | readings saved | answers checked exactly | loosely | for coverage | broken |
|---|---|---|---|---|---|---|
| seeds 101-107, 111, 112, 121, 122, after fixes 1-4 | 588 | 34.8 M | 616,235 | 7,727 | 2,028 | 0 |
| seeds 201-207, 211, 212 | 540 | 31.3 M | 517,660 | 2,136 | 1,584 | 0 |
| seeds 401-408, 411, 412, 55 faults each, after every fix here (commit e57e29c) | 550 | 31.8 M | 522,483 | 1,413 | 1,848 | 0 |

Only the last batch had the check of `expired`. It dealt each of the 102 kinds of fault, and slots were on loan in 294 of its 306 episodes.
An answer is checked loosely when it includes a reading whose fate the sender never learnt: then only its count is held between the two possibilities. Each subscriber's copy of an answer counts as one.
Seeds 121 and 122 had 6 stations and only the harshest faults, among them six losses for good. They account for 6,058 of the loose ones.

The slowest answer of any window, from the fault until the cluster was whole again. No window was incomplete or a gap in either run.

    gridline faults --timed --seed 31 --faults 36 --only kill-station,kill-station,kill-merger,kill-gateway,kill-leader,kill-coordinator
    gridline faults --timed --seed 32 --faults 32 --only kill-station,kill-merger,kill-gateway,kill-leader,kill-coordinator,no-coordinators,deaf-gateway,stalled-subscriber

| fault | times | seed 31 (usually 549 ms) | seed 32 (usually 524 ms) | allowed |
|---|---|---|---|---|
| a station is killed | 12 + 4 | 858 ms | 547 ms | 2,000 ms |
| a merger | 6 + 4 | 674 ms | 572 ms | usual + 250 ms |
| a gateway | 6 + 4 | 765 ms | 548 ms | usual + 250 ms |
| the leading coordinator | 6 + 4 | 629 ms | 549 ms | usual + 250 ms |
| another coordinator | 6 + 4 | 609 ms | 572 ms | usual + 250 ms |
| all coordinators | 4 | | 551 ms | usual + 250 ms |
| subscribers stall | 4 | | 572 ms | usual + 250 ms |
| a gateway is cut off from the mergers | 4 | | 2,774 ms | 5,000 ms |

These are of a small town with some 35 standing queries. `bench --profile crash` measures kills at the size of a city.

The short run in `go test` took 88 s on two cores of the same busy machine. The command has been run only as root, so the claim that it needs no privileges is by design and untried.

## Again, after the last fixes

At `15b11e2`, ten runs side by side of `gridline faults --faults 55`: seeds 901 to 908, and 911 and 912 with `--tls --mergers 4 --together 5`.
550 faults broke no promise. 33.1 M readings were saved and 547,482 answers checked. 16% of the readings ended `late`, as the uplinks are undersized on purpose.

## A thousand faults

At 4a04d78, twenty runs of `gridline-lab faults --faults 50`, five to a machine of 8 cores. The seeds were 300001 to 300020, and those that end in 9 or 0 had `--tls --mergers 4 --together 5`.
They dealt 999 faults, of all 122 kinds, since one run stopped at its 49th. 82.9 M readings were saved and 1,553,598 answers checked exactly. **No count or value was wrong, but one promise was broken.**

**A deleted query came back,** in seed 300008. It showed after a blackout in which a coordinator lost its disk, so we first suspected the store. But 240 faults of `--only split` brought it out once more, with no restart at all.
The likely cause is a gateway's call to the leader that times out in a cut. The gateway tries again, and the creation succeeds once the cut has healed. The kernel meanwhile goes on sending the first try from the closed socket,
at intervals that double. If the query is deleted within seconds, that try arrives afterwards and creates it anew. We did not capture the packet.

A try that is given up is now reset, which drops its unsent bytes. A key for each creation, remembered after the deletion, would also cover a try that waits inside a coordinator, but needs a new table in the store.
After that, 480 splits and 250 other faults broke no promise. At the rate of before, 480 splits would pass by chance about one time in seven, so this is weak evidence.

## A loan that the checker did not see

Once in CI, `lose-two` found a window that covered 0.6309, where the checker allowed 0.6384 to 0.8556. Its logs were not kept.
The difference is one of the area's cells. The lower limit takes every cell for lost that the checker has seen lent, and is usually met to the fourth digit, since the lost groups are the borrowers.
So one lent cell that it has not seen is enough, and it read the plan only twice a second.

To see whether that misses any, 50 runs read the plan every 20 ms as well. In 13 of them some cell was in the plan for 40 to 516 ms, and the slow reader never saw it.
A home lends up to its mark as soon as it is told, so such a loan lasts some 3 s. None of the 50 had one in the checked windows: the cause is inferred, and the failure itself was not repeated.
The checker now reads the plan every 20 ms, which is the planner's shortest step. Its limits are unchanged.
