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

An [independent review](independent-review.md#the-third-round) found another. An empty station that is started elsewhere in a cut-off one's name makes up the majority, while the old process still grants leases.
Nothing can reach that process, and to refuse for good would strand a small city whose machines are really lost. So the command then asks for the operator's word, `--earlier-stopped`.

The price:

- A leader that reaches neither a coordinator nor half of its group's grantors saves nothing after 10 s. Before, two members alone went on. Those seconds are marked as unobserved.
- `replace-group` is refused unless more than half of the grantors are up. In a city of three or four stations the operator first starts an empty one in a lost one's name.
- The leader confirms its term once a second. A lease rides on a reply that was sent anyway. Without coordinators, each group's leader asks its grantors every 7 s.

With a very small `--neighbourhood` a group had only two grantors, and the simulation soon lost both. There are now at least five. A station is sent their addresses, and no longer their groups' rows, which it never used.

## Checks

The simulation has a scenario for each of the three (`internal/lab/sim/histories_test.go`). Before the change they failed in 16, 10 and 12 of 24 seeds.
`gridline-lab faults --only replace-cut-off` does the third on real processes.
In 340 seeds of each afterwards, no answer was wrong and no reading lost. Four seeds missed the 15 s for a successor, all while a surge filled a remaining member's uplink,
as [earlier seeds had](independent-review.md#after-the-last-fixes). No lease had lapsed in them, and [two causes](successor-logs.md#checks) have since been mended. Each of five deliberate bugs in these rules is caught within seven seeds.

At first every heartbeat said how far each log had accepted readings. That made heartbeats 8% larger, which was enough to make answers late behind the simulation's narrowest link. Now only a log without a leader says it.
