# One number, two histories

## The problem

An independent review got three wrong answers, all marked `ok`, from real processes.

| what was done | what came of it |
|---|---|
| `resume-coordinators` lost a query, and another was made | The new one took the lost one's key, and was answered over the lost one's area: 50 readings of 200. In the same way a lost token went on working, an epoch was forgotten, and an incarnation was too large for a station's run number. |
| The centre's clock was 15 s behind while a successor log began | The successor sealed seconds that its predecessor had acknowledged: 389 readings of 800. An hour ahead, half the city saved nothing for an hour. |
| `replace-group` was run for two members that were only cut off | They acknowledged 1,000 readings of a second whose answer counted 200. |

Each time a number that should name one thing named two: a revision or a key in two histories of the store, or a second in two logs.
The options below were judged by counter-example. Only the chosen ones were built.

## Revisions and query keys

The leader used to skip ahead when a node's revision was above the store's. That is true only until the store has made as many commits as it lost, which can be the first one.

| option | verdict |
|---|---|
| Put etcd's generation in the upper bits | It misses a backup that is put back, and an outside etcd. A forced resumption without the witnesses can also repeat a generation. |
| A random id for each term, beside the revision, as in Kafka's leader epochs | It finds a view that has diverged. But a key is given out before that node is heard of, so keys would need the id too, in every message and answer. |
| Number by the clock | Two histories collide again once a wrong clock has pushed the numbers ahead of the time. |
| A full view for every node at every change of leader | Safe for views, not for keys, and a failover in a large region would send gigabytes. |
| **Every term skips a random distance of 2^32 to 2^33, and the store remembers the ranges that were used** | Chosen. There is no special path for a loss, so every failover exercises it, and a failover still sends only changes. |

A lost commit of the same term is never within 2^32 of the new numbers. If the lost history had terms of its own, two ranges of a million numbers overlap once in two thousand times,
and ranges of a thousand once in two million. A leader that meets a node ahead of it skips again.
An update that leads from one term into another applies only to the very revision that it was made for, since a node may have taken a lost commit after its last heartbeat.

Incarnations were revisions, but a station's run number has 32 bits for them. They are now counted by themselves, from the clock's seconds, which keeps them in order across a loss.

## Epochs

Most lost rows are simply undone. A group's row is different, because it describes logs on the stations' disks.

| option | verdict |
|---|---|
| Give up any log that the store does not know | Loses acknowledged readings, which `resume-coordinators` does not say that it gives up. |
| Let nodes refuse a row of an earlier epoch | The coordinators still would not know the log, and could not repair it. |
| **Ask a node for its rows before its view is replaced** | Chosen. The later epoch wins, and within one epoch the lists of possible voters and destinations are joined. |

An epoch is now numbered by its first second. So if the coordinators do start a second successor before any node has told them of the first, it has another number and outranks it.
The predecessor is then dropped, and the seconds between the two are `incomplete` unless the first one's frames survive.

## A successor's first second

It came from the median of all nodes' clocks, and the centre's machine may run most of the nodes. We first meant to take it only from what the stopped members had accepted.
That is not enough: the member that restarted may have forgotten what it saved with the absent one, which is the very reason for the successor. So it is four seconds after the latest of
what they accepted, their own clocks, and the stations' median. The leader's time now comes from the stations alone while three are alive, and a predecessor expires by the group's seals.

## A log that is replaced while it runs

| option | verdict |
|---|---|
| An epoch in each frame, so that mergers ignore the old log | Our first guess. Answers then agree with each other, and all lack the 1,000 readings that were acknowledged. |
| The same, and `incomplete` where two logs have frames | While the cut lasts no merger sees the old log's frames, and says `ok`. |
| Say that the command also gives up what the old log will acknowledge | A sender is told `saved` for minutes, and no answer shows the loss. |
| A lease from the coordinators | Nothing would be saved while they are down. |
| **A lease from the leading coordinator, or else from half of about nine stations** | Chosen. The new log begins once more than half of those refuse, and earlier leases are over. |

Only the old side can prevent the wrong answer, by ceasing to acknowledge, and it cannot tell a cut from the death of everything else. With the lease no second has frames from two logs, so frames need no epoch.

Attacking this fix found one more way in. If all three members are started elsewhere with empty folders, their log counts as lost while the old processes may still run it. Such a log is now given up in the same way.

An [independent review](independent-review.md#the-third-round) found that the two sides could count different grantors. That has [its own section](#the-grantors-are-a-quorum).

The price:

- A leader that reaches neither a coordinator nor half of its group's grantors saves nothing after 10 s. Before, two members alone went on. Those seconds are marked as unobserved.
- `replace-group` is refused unless more than half of the grantors are up. In a city of three or four stations the operator must restart a lost one in its place, or give their word.
- The leader confirms its term once a second. A lease rides on a reply that was sent anyway. Without coordinators, each group's leader asks its grantors every 7 s.

With a very small `--neighbourhood` a group had only two grantors, and the simulation soon lost both. There are now at least five. A station is sent their addresses, and no longer their groups' rows, which it never used.

## The grantors are a quorum

Half of the grantors give a lease and more than half refuse, so some station is in both sets. But both sides counted names, in their own views. The first patch asked for the operator's word
while a grantor that was started elsewhere had yet to vote in its own groups, which has nothing to do with the leader that counts it. Four ways in were left:

| beyond a cut run | and on this side | simulated seeds that failed, of 12 | wrong answers on real processes |
|---|---|---|---|
| two members and most grantors | three of those grantors are started elsewhere | 12 | 424 |
| the same | they are forgotten | 6 | 331 |
| two members and half of the grantors | more grantors join | 5 | not tried |
| two or three members | they are started elsewhere, empty | 9 | 1,184 |

The third was not known before, and needs no mistake at all. In the fourth, `replace-group` is not even run: two empty members and a third that is behind are a majority of the *same* log.
After the change, no seed fails and no answer is wrong. The real runs are `review/aimed.py`, with routing rules for the cut.

| option | verdict |
|---|---|
| Fix the grantors when a log begins | A city that retires its first stations would lose its leases. It also leaves moved ones. |
| Never again count a grantor that has changed | The simplest. But after one restart on new ports the flag would be needed for ever, and become a habit. |
| Have a majority of the old grantors agree to each change, and refuse leaders that lack it | A leader that is merely cut off from the coordinators would then stop saving. |
| End every lease after an hour or a day without a coordinator | Needs no flag. But a city would stop in a long outage of its centre, and a lost group would be down for that long. |
| **A grant names its place, and a change counts once every member has it on disk** | Chosen. Only a member can lead, so only members need to know. Until then the changed grantor is taken to grant. |

A place, and not an incarnation, names a grantor because a station that restarts without coordinators has no new incarnation. Two processes share a place only if [a machine is copied](bugs/a-copied-machine-was-taken-for-a-restart.md).

For the fourth row we first meant to give the log up when the second empty member joins. But an operator who replaces machines one by one can be a second ahead of the heartbeats, and would lose a sound log.
So the second member only waits. If the cut heals, nothing is lost at all.

Reading the argument again closed five smaller gaps:

- A grantor's refusal counted while it was only in memory, and a restart within 2 s would undo it. Heartbeats now say how far the view is on disk, while a row waits for that.
- A grantor that was starting granted by its saved view, which may be an old copy, before the leader's had reached it. The simulation found this one, in 9 of 100 seeds with a false `--earlier-stopped`.
- A group whose grantors had all been forgotten had both a lease and a majority against it.
- A lost log got its successor at once if one member had moved, although that one and a former member could be a majority.
- A coordinator that is started elsewhere and then forced to resume may leave two others leading beyond the cut.

Replacing a silent member needs no such care. It is a change of Raft's own membership, which the log's majority commits, so there is still one log. A successor needs the word of all members but one, none of which may have moved.
So without an operator no cut gives two logs.

## What cannot be closed

Take a city of four, two of whose stations keep a log. In one world they and everything else are cut apart. In a second, all but those two have died. In a third, only those two have.
The two cannot tell the first world from the second, in which they must go on, since readings are saved without coordinators for as long as that lasts.
The rest cannot tell the first from the third, in which the log must in the end be replaced. So in the first world both happen, unless somebody who can see the machines says which world it is.

That is `--earlier-stopped`. It used to be about other stations' earlier processes, and a majority had to be made up with empty stations as well, which was the dangerous step. Now it is about the lost members alone, and needs no majority.
It is recorded only if it was needed, and the grantors that are up still refuse first. So a false word does harm only if half of the grantors are really beyond the cut.
On real processes it gave no wrong answer when two of nine stations were cut off and two more were dead, and 452 when two of four were cut off.

## Checks

The simulation has a scenario for each of the three (`internal/lab/sim/histories_test.go`). Before the change they failed in 16, 10 and 12 of 24 seeds.
`gridline-lab faults --only replace-cut-off` does the third on real processes.
In 340 seeds of each afterwards, no answer was wrong and no reading lost. Four seeds missed the 15 s for a successor, all while a surge filled a remaining member's uplink,
as [earlier seeds had](independent-review.md#after-the-last-fixes). No lease had lapsed in them, and [two causes](successor-logs.md#checks) have since been mended. Each of five deliberate bugs in these rules is caught within seven seeds.

At first every heartbeat said how far each log had accepted readings. That made heartbeats 8% larger, which was enough to make answers late behind the simulation's narrowest link. Now only a log without a leader says it.
