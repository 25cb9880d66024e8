# The whole cluster from a seed

**Problem.** Each package had tests against scripted neighbours, and the real cluster ran a few faults a minute. Neither tries what happens
*between* packages when several things go wrong at once, and a failure on real processes cannot be played again.

## What was built

`internal/lab/sim` stands in for processes, sockets and clocks. Its tests build a cluster of the real stations, mergers, gateways,
coordinators and planner on it, harm it, let it heal, and check the clients' record with `internal/lab/audit`.

    GRIDLINE_LONG=1 go test ./internal/lab/sim                          # 270 seeds, replay, planted bugs
    go test ./internal/lab/sim -run Promises -v -seeds 10000 -timeout 1h
    go test ./internal/lab/sim -run Promises -v -seeds 1 -seed 731      # one story; -logs and -messages tell more

A seed is about a minute in the life of 3 to 9 stations, and costs about 0.45 core-seconds. It plays one of four plots. Faults alone prove little,
because under enough of them any `incomplete` is excused. So three of the plots are there to excuse less:

| plot | faults | besides exact counts, bounds, order and consistent verdicts |
|---|---|---|
| one at a time | one node killed, unpowered, paused, cut off, slowed, skewed, emptied, drained or overloaded | no window incomplete, none later than 1.5 s after its grace; 400 ms if a merger, gateway or coordinator was killed |
| outage | two members of a group, who return or are replaced | only queries that need them suffer, and `covered` is their part of the area, to 0.06 |
| turnover | all members of a group and some mergers are drained and taken away | no window incomplete |
| storm | a random few of 24 kinds, piled up; ambushes strike within milliseconds of a hand-over's steps, a vote, a draft or a change of roster | `missing` names only stations that the query needs, and accounts for what is not covered |

Every seed ends alike. Within 20 s of the healing (longer where a station or a group was lost for good) answers must be whole and prompt. Loans, layouts and
rosters must come to rest. Then everything loses power, and fresh mergers are asked for all of history, exactly.

Choices, made by argument:

- **Connections, not datagrams.** Messages queue, stall and are lost together as in the mesh, and a dead machine is silent while a dead process is not.
  Bug 6 needs that difference. Silent loss, repeats and reordering are added on top.
- **A few kinds of fault for each seed**, not all in every one, so that rare pairs meet often.
- **A witness on the network** holds every frame against all others of its cell and second. It names the station and the moment, where the audit could only say that a count is off.
- The stations' and the coordinators' own tests each had a scheduler and a network. They now stand on this one, with the same assertions.

## Bugs found

Each has a small test in its own package, and those of 7 to 11 were also seen to fail without the fix. Seeds are not given, because any change to the cluster deals them anew.
None was a wrong number in an answer: the ledger, the log and the mergers' accounts held throughout.

| | what a client saw | cause | fix |
|---|---|---|---|
| 1 | **Windows incomplete after an orderly drain** | A station was called drained as soon as any three others held the log, though they were leaving too. Nobody waited for its frames at all, so draining a whole group could lose its history. | It is drained when the group has dismissed it, and every member has confirmed its frames on disk (`archive/bequest.go`). |
| 2 | A group stopped for ever, and `replace-group` was refused | One station lost and one restarted while the roster had four voters. The two left looked like a majority of the view's three. | A group that has had no leader for 30 s can be replaced, whoever reports. |
| 3 | A group stayed at two copies for ever | Two of the view's members were lost, and the log's second holder was a former member. A move needed the view's other two to hold the log. | That former member takes a lost one's seat. |
| 4 | `expired`, well within the horizon | A hearer sent an old reading to a borrower that had been added since. | Such a group says that the reading is not its own, and the home answers. |
| 5 | A resumed stream could skip windows of the cluster's first query | A gateway that knew no query wrote key 1 in its marks, meaning none, and keys begin at 1. Found by reading while chasing another failure. | Its mark is empty. |
| 6 | History took over 15 s to come, from healthy stations | After one empty reply, fetches went on to former members, which are usually dead, and waited for each in turn. | Present members come first, and a silent former one is passed over for 30 s. |
| 7 | With `commit_ms` 1000, a group's answers a second late from then on | When the other clocks vouched for one second less than was due, the leader sealed that and waited for the next round, where the same happened. | It tries again as soon as a seal is applied. |
| 8 | A station called fresh readings `early` long after its machine had been suspended | Its clock was a median that included former fellows, carried forward by a monotonic clock that had stood still. | Only peers that are still heard count. |
| 9 | A first window that ended seconds before the query was asked for | The same, at the leading coordinator. | When its two clocks move apart it forgets the time. It also ignores reports that waited through a pause, which is only a precaution. |
| 10 | Late answers when one merger died | A drain had been undone, but its layout of one merger went ahead and retired the sound one. | A layout is called off when its reason has gone. |
| 11 | A replaced group lost further seconds, and resends into them were `expired` | A station that had been added meanwhile told the new epoch to begin no sooner than itself, as though it had a lost epoch of its own. | Only a group that has been replaced says so. |

## Where the checks were wrong

These failures were settled by changing the simulation, not the cluster. Each is a limit that users should know.

- A deleted query's stream may go on after a hole, if its subscriber moves to a gateway that has not heard of the deletion. Such answers are not judged.
- A replaced group's past spoils windows for a window's length *plus* the patience. The first limit left the patience out.
- If a replaced group had lent slots, its successor begins only when it has reached the borrowers. The seconds until then are lost too, and resends into them are `expired`.
- With `commit_ms` no less than `grace_ms`, a reading that is sent to the wrong owner or leader has no second round, and is truthfully `late` with nothing broken. Only readings without a round to spare are excused.
- A query is held to promptness only if it was acknowledged, not merely stamped, before the fault.
- A narrow uplink first served one queue for all peers, and kept its backlog when the limit was lifted. It now shares fairly, as the mesh does.

## Does it notice?

`TestTheSimulationFindsPlantedBugs` builds the cluster with each of nine bugs: an unsynced log, logs cut before frames are safe, a member that trusts its disk,
one clock that can seal, a loan that includes saved readings, a successor that ignores a notice, a share taken twice, a query acknowledged before its commit, and a mark
that runs ahead. Each was caught within the first seven seeds.

The member that trusts its disk at first took 53 and 88 seeds, and showed only as a panic in Raft. Chance rarely arranges that one member is behind, a second forgets and the third is cut off.
That is now a fault of its own, and the bug shows as two different frames for one second. The lesson: a protocol's worst case has to be written down, and chance left to vary it.

500 seeds run 90% of the statements of the roles' logic (`-coverpkg` over twelve packages).

## The long runs

`GOGC=400 GOMAXPROCS=8 nice -n 19 go test ./internal/lab/sim -run Promises -v -seeds 10000 -timeout 1h`, on a machine that was busy with other work.

| commit | seeds | result |
|---|---|---|
| d7f005f | 0 to 9,999 | 8 failed: bugs 8, 9 and 10, and three of the wrong checks above |
| b028ab1 | 0 to 9,999 | **none failed**, in 590 s |
| e57e29c | 10,000 to 13,999 | 1 failed: bug 11. With its fix, seeds 11,000 to 11,999 pass, that one among them. |
| 15b11e2 | 50,001 to 60,000 | **none failed**; 7,813,870 answers checked exactly |

The first clean run of 10,000 was 179 hours of cluster time with 293,799 faults, 74,927 receipts for hand-overs and 3,306 replaced groups. 7,723,019 answers were checked exactly, and 122,646 loosely because the fate of
some reading stayed unknown. 8,844 seeds were well within 5 s of healing, and all within 25 s. 300 seeds were played twice, with the same digest of all messages each time.

## 100,000 seeds

At 4a04d78, seeds 3,000,000 to 3,099,999 ran on separate machines. Of each thousand, 545 were of `TestThePromisesHoldThroughAnyFaults`, 150 had a dead member, and the rest were shared among six other tests.
The eleven rare cases count as eleven runs of the same seeds. A seed took about 0.6 core-seconds.

    GRIDLINE_LONG=1 GOGC=400 go test ./internal/lab/sim -run 'ThroughAnyFaults$' -seed 3009100 -seeds 10900 -timeout 2h

**No count or value was wrong** in 92.0 M answers that were checked exactly. Twelve seeds failed. The table also has 3969 from an earlier trial, and three that failed among 24,000 more at 8cd215f, after the first mends.
No check was changed. Each mend has a test that fails without it, and its seeds pass with it at the commit where they failed or just after.

| seeds | what was reported | why | the mend |
|---|---|---|---|
| 3037955, 3055802 | **A group saved nothing after all had healed, and would not have for an hour.** | The leader had heard only one member of a stopped log, whose clock was an hour ahead. The successor's first second came from that clock. | No successor starts until two members' clocks are known. |
| 3066034, partial views | **Two groups waited for an operator.** | One voter was lost for good, and another's disk was emptied. Half a second later the view gave the second one's seat away. Having no copy and no seat, it did not join, so nobody reported whom the log waited for. | A voter that is leaving joins, unless it knows that it was removed. |
| 3073531 | **A group waited for an operator,** in the same way. | The emptied voter was taken off the list of those leaving, on the last report of a dead leader. That was from before it had joined. | Only a leader that has missed no heartbeat counts. |
| 3125611, at 8cd215f | The same. | The emptied voter deleted its copy on the word of a new member, which knew only the log's first membership. | A peer that has applied nothing proves no removal. One with another old membership could still mislead it. |
| 3017075 | A sound station stopped as superseded. | Its name was held by an earlier process that had died before saving its view. Two new leaders in turn took that holder for alive, as they take everyone at first. | It stops only for a holder that the leader has heard. |
| 3017910 | A query's first window ended 3 s before it was made. | Two of three live stations' heartbeats had waited in a cut, and set the leader's time back. | If the leader's own clock confirms its time, a step back must last two heartbeats. |
| 3969, of the scenario with two surges, at 6574c12 | Two fresh readings were `late`. | They were redirected after their last round, and waited for the seal to be sent on. Their group's leader had changed, and finding it took 50 ms too long. | They are sent on at once. |
| 3027992, 3047962, two surges | A group saved nothing for over 15 s beside a dead member. | The leader's own appends filled its link to the other voter. | None. [An earlier mend](successor-logs.md#twice-what-the-uplink-carries) made it rare: these are 2 of 1,000 forced seeds. |
| 3006271, 3098097 | An answer took 2.1 and 1.8 s when a merger was lost. | The lost merger was to relay the frame. A frame that is delivered before its seal cannot be fetched until the next round, here a second later, and by then the fetches had backed off. | None. Both had `commit_ms` 1000. The leader could serve that frame. |
| 3097831 | An answer took 1.7 s. | A layout was retired at the moment of a seal, just as a merger had restarted. It looks like [2213269](independent-review.md#looking-for-failures), but was not traced to its end. | None. |
| 3054688 | `observed` was 0.19, though nothing kept a reading from being saved. | After a station's suspension, its senders resent four seconds' readings in order, each 4 s late. To a leader that is a late feed. | None. It is a [documented limit](../docs/guarantees.md), and errs on the low side. |
| 3124540, at 8cd215f | `observed` was 0.66 during a drain. | Not traced. Nothing was shed. The lead changed twice around that seal, with `commit_ms` 1000, so a new leader probably marked an outage. | None. |
| 3125736, at 8cd215f | A station stopped "for no fault of its disk". | **The check is wrong.** The disk had failed, but the station was then suspended for longer than the check waits for the error. | None. The check is unchanged. |

After the mends, 21,000 seeds ran at 5ccb802, and 4,905 with the last two mends as well. Three failed, and are not mended:

| seeds | what was reported | why |
|---|---|---|
| 3225660 | **A window stayed `incomplete` for ever.** | A lost group was replaced, and its new log was stopped for a successor before it had begun. No member has frames for its last seconds, in which nothing was saved. The seed also fails without 5ccb802. [A cause of just that](bugs/a-later-transfer-kept-a-stopped-log-from-beginning.md) has since been found and mended. |
| 3301001, 3310898 | An answer took 2.1 and 1.8 s when a merger was lost. | They have the settings and the times of 3006271 and 3098097. |

Seed 6 of `TestHistoryHoldsThroughAnyFaults` failed at 87e475d: long after a station was lost for good and replaced, its group was still [called unobserved](bugs/paused-station-looked-like-empty-roads.md).
The leader expected the 180 readings a second that it had had before, and got about 20. 952d391 mends that, but also moves the seed's draws. With its rule switched on only after the last fault, the seed has the same faults, and passes.

## What it does not try

etcd itself (a store in memory plays its part, fenced by terms), HTTP, TLS and the ingest protocols, the real Go client, alerts, CPU starvation (a station's CPU is a model that feeds the planner;
its uplink is really limited), and anything that needs size. It keeps within what the cluster claims to survive: one wrong clock and one forgetful disk at a time.

## A frame that no station had

Seed 570 with the archive lacked one second of a group for good, and we asked whether a surviving log could have made it again. We replayed it, and printed each log's entries whenever its station rebuilt frames.
The second was saved by station 1 and by a process of station 4 whose disk had been left behind for a copy. The close sent station 3 the seal and no entries, as it does for sealed seconds. Station 1 made the frame at 11.2 s.
Station 3 was deaf for most of the next four seconds, station 4 lost its file of frames, and station 1 was lost at 15.3 s. No log of the other two ever had the second. So the group had two bad disks before either was mended, which is beyond the fault model.

Seed 87 of the general test was such a loss too, which the excuse missed. Stations 5 and 0 alone synced the logs with which two epochs closed. Within 1.4 s station 0 lost its digests and its frames, and station 5 was lost before it had stored those frames.
Station 1 had entries of three of the six seconds, but no seal of them, and its log did not lead to the record. So nothing could prove a frame of its making. The excuse looked for the frame on the lost disk. It now also takes a close whose only holders were those two, for the seconds after the lost disk's last frame.
