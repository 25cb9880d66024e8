# Successor logs

## The problem

A member that starts must hear from both others, because it cannot tell whether its disk was rolled back ([replication](replication.md)).
So with A dead, a restart of X stopped the group until an operator acted. After a power cut that is the usual case: everything restarts,
and some machines do not. One dead station of nine left 35% of readings unsaved and every city-wide window `incomplete`.

The rule is right about the past. A and X may have saved something that B never saw and X has forgotten. But new seconds do not depend on old ones.

## The options

They were judged by counter-example. Only the last was built.

| | verdict |
|---|---|
| Trust X's disk after a timeout | Gives an `ok` answer that lacks saved readings, if the disk was old. |
| Acknowledge only when all members that are in sync have synced, as Kafka does | Any one survivor then has everything, but every reading waits for the slowest disk, and a member's death needs a coordinator before anything more is saved. |
| Run `replace-group` automatically | Throws away the log that A could have settled. It also waited for every other group, so one group with two dead members would have blocked all. |
| Continue the same ledger with a gap | Needs the survivors to know every slot transfer, so each would wait for all three members, and that under overload. It fails if both survivors are behind. |
| **Stop the log, keep it, and start a successor on later seconds** | Chosen. It needs nothing from the survivors' disks. BookKeeper's ensemble change and Delos's virtual log work in this way. |

## The steps

1. A member reports that it waits for exactly one station. After two seconds the leading coordinator marks the log as stopping.
2. The members leave Raft and write that to their disks. One reports that it has heard this from all possible voters but one.
3. The coordinator starts the next epoch, four seconds ahead, with the two as its voters. The third joins as a learner, or is replaced as usual.
   The old log stays in the view as a *predecessor*, with the successor's first second as its end.
4. Each member still serves the frames, and answers the resends, of the seconds whose seal it knows to be committed. The seconds from there to the end are in doubt.
5. When the third member answers, the predecessor recovers by the ordinary rules, elects a leader and seals those seconds as unobserved. It is dropped
   when its frames are on disk and the resend horizon has passed, or else with the retention.

The code is in `internal/station/replica/stop.go`, `internal/station/ledger/close.go`, and `successors.go` and `predecessors.go` in `internal/coordinator/groups`.

## Why it is safe

**No second is saved by two logs.** A commit needs two stations, and all but one have stopped. What was proposed before then is at most two seconds ahead, and so before the end.
Each of these would break that, and has its own rule:

| danger | rule |
|---|---|
| A member stops, and restarts with an old disk and an old view | It must hear from both other voters. One has stopped, and says so. A log with only two voters is not rejoined without a current view. |
| X forgets just after it has reported, and before B has stopped | The coordinator goes by what one member has heard from the other's *current* run. A restart cancels that, as in [fencing](fencing.md). |
| The membership changed, and only A and X knew | The view lists former members until a leader reports that they have left. They count as possible voters. |
| A was a paused leader. It wakes and appends readings and seals beyond the end, and its log is the longest | Members of a predecessor speak only with members that know the end, and their ledgers ignore everything from there on. The end cannot be an entry: it would come after A's. |
| X was started on another machine, while the old X and A are cut off together and go on saving | A process that has another address or machine than the last cannot promise for its station, until it has voted. |

The last one cannot be solved by any protocol. To A and the old X it looks as if B and the coordinators were dead, and they must go on. To B and the new X it looks
as if A were dead. Only evidence that the old process has ended can tell the cases apart, and the same address on the same machine is that evidence.

**No slot has two owners.** A successor knows nothing of earlier transfers. Groups that had transferred slots to it take them back from its first second. Groups that had slots from it
must say when they stopped using them, and it owns nothing until all have. The view lists every destination of every plan, so only those are asked, and usually there are none.

**Every slot gets a frame in the end.** A transfer that was half done leaves seconds without an owner. So ledgers keep their state with a peer's former epochs, and the usual offers go on, but
can only send slots home. If the successor had to wait for a destination, the predecessor also makes the empty frames of that wait.

**Nothing is given up.** A predecessor is an ordinary log under the ordinary rule of one bad disk.

## Stations that are not dead, and no use

Each heartbeat used to reset the timer after which a station is replaced. Now a restart, or being out of sync in all its groups, starts a second timer,
which is reset only when the station has been well for half of `--replace-after`, and at least 10 s (`internal/coordinator/nodes/failing.go`).

## Wrong guesses

- **That a resend from before the successor could be `expired`,** as after a lost log. Nearly all of those seconds are known to the survivors, and the rest may yet be. They are now looked up, or `unknown`.
- **That the successor's leader could answer those resends.** It may be the member that lost its disk. It now passes them to the other ([independent review](independent-review.md#the-second-round)).
- **That a destination's last second needed no bound.** The ledger's random test found slots without a frame when a predecessor returned them from beyond its own end, and their home had missed an epoch.
- **That a station without seats could be given them back after a wait that doubles.** One that is cut off from its peers looks well as soon as it has no seats, and a healed one waited
  too long: 2 of 3,000 seeds failed. There is better evidence. A station drops a log only when a peer tells it to, so it is left out for as long as it reports one that it has been removed from.
- **That the log before would always make the frames of one that never began.** After `replace-group` there is no log before, and the simulation found four seconds that stayed `incomplete`.
  The entry that closes a log now also begins it, if the group has no destinations. If it has some, they may have used its slots in those seconds, and they no longer tell an epoch that is over which.
  The list is taken from the current view, and not as it was at the stop, because a store that was restored from a backup learns of destinations late.

## Checks

The simulation has scenarios in which a member never returns, and demands that every group with two running members goes on. Each of eight deliberate bugs in these rules is caught by it.
A first run of 3,000 such seeds had no wrong answer, and the two failures above. After that fix, 1,000 new seeds of these scenarios and 1,000 of the usual ones passed, with 2,936 successors between them.
So did 2,500 more of these scenarios once nodes could start from a view on disk.
The rules that need an old view or a member that never learns the end have scripted tests instead, each of which fails without its rule.

On real processes and a busy machine, a new reading was saved and counted 11.1 s after everything but one station was restarted, and 11.2 s after a peer of a dead station
was restarted with an empty disk. Under load, queries with windows of up to 8 s were all complete again after 20.1 to 22.5 s, in five episodes.

A successor sometimes took over 15 s when a surge had filled the narrow uplink of one of its two voters. A scenario that forces this missed in 9 of 100 seeds.
The group that the dead station had led was stopped two seconds after the others, because its leader still counted as alive. Timing its wait from the first missed heartbeat left 2 of 100.
The rest were resends that the leader passed to the other voter, ahead of Raft's messages. With a limit of 4 KB on that queue, none missed.

## Twice what the uplink carries

Searches of the simulation kept finding seeds that missed the 15 s, at about one in 20,000. In each, a surge offered one of a successor's two voters more than its uplink could carry.
The bytes on that link showed why. Forwarded readings could queue up to 1 MB, which is over 20 s of such an uplink, and Raft's messages waited behind them. After a second of that the leader
stepped down, and the next election had to cross the same queue. A scenario now forces the case:

| | seeds that missed the 15 s | |
|---|---|---|
| before | 15 of 1,500 | |
| old readings wait while 4 KB are queued | 6 of 1,500 | The same limit on a follower's catching up added nothing. |
| no readings are queued beyond 100 ms of a stated uplink | 4 of 3,000 | In those four, the leader's own appends filled the link. |
| and a leader of two voters waits 4 s for its quorum | 0 of 3,000 | |
| **both, but only while a log has two voters and the other is heard** | 0 of 3,000 | Chosen. |

In a [later search](simulation.md#100000-seeds), 2 of 1,000 such seeds still missed.

The short queue is kept to that case because it cost latency elsewhere. On real processes with overloaded uplinks and no fault, p99 went from 743, 701, 1,890 and 1,900 ms to 745, 1,240, 2,250 and 4,710, with as much saved
(`--profile stadium --stations 48 --queries 600 --station-mbit 20` twice, then `--stations 16 --queries 200 --rate 400000 --station-mbit 4` twice; 60 s each, on 8 cores). We did not find out why.
The longer wait is kept to a voter that is still heard because no successor starts while a log has a leader. Without that condition, 37 of 722 recoveries in the other scenarios took over 14 s; with it, 26.
That condition [has since gone](bugs/a-full-uplink-beside-a-dead-member.md): the leader now reports the silent voter, and its log can be stopped while it leads.

## Limits

- It needs a leading coordinator, for a few seconds.
- The seconds in doubt include the whole outage, in which nothing was saved, because nobody who is left can prove that. Windows that contain one are `incomplete` until the third member returns.
- A successor waits for every group that has ever had slots from it. If one of those has lost two members, both wait for the operator.
- A successor has two voters until a third has caught up. If one of the two dies as the third returns, the group starts yet another.
- A predecessor's entries name vehicles. They stay on disk until it is dropped, with the other groups' entries that share their files.
