# Lost disks

## The problem

An independent review restarted a group's three members with emptied folders, then the mergers, and asked about an earlier window.
The answer was `ok` with a count of 961, where 1,960 readings had been saved. A member that starts compares its log with the other two.
Three empty logs agree, exactly as they do at the founding, so the members began the log again and sealed every second since then as empty.
Three old copies agree too, as they do after a power cut. In both cases a resend of a saved reading was told `late`.

Nothing inside the group can tell these cases apart. Somebody outside it has to remember.

## Options

| option | emptied disks | old copies | why not |
|---|---|---|---|
| A new log accounts only for the seconds from its own start | caught | missed | Its loans are forgotten, so the home and a borrower could both own a slot. |
| After all three have restarted, the time since the last seal is `incomplete` | caught | caught | Every power cut would spoil windows for as long as they last, though nothing was lost. |
| The mergers compare frames with those that they remember | some | some | They have no disk. |
| **The coordinators record each log's commit index** | caught | caught, unless the copy is very recent | chosen |

The options were judged by argument. Only the last was built.

## The design

The index is in the group's row of the view. A member takes it from the view with which it starts, so it was committed before
the member asked the others for their logs. If nothing is lost, the best of those logs reaches it. So there are no false alarms, and no
timeout is involved. Members that find less stay mute and report it, and the coordinator gives the group a new epoch, as `replace-group` does.
That already accounts for no earlier second, calls resends `expired`, and settles loans in both directions, so the ledger did not change.

Writing the index every second would send every row to every node every second. It is written at three moments instead:

- **Before a new log saves anything.** This makes the emptied case certain. It costs a report and a commit when a group is founded.
- **With the registration of a station that starts,** which must be in its view before it does anything. The leader has heard the index within the last second, so this catches all but the newest copies.
- **Every 10 s,** or longer in a large city, for a power cut that takes the coordinators too.

At first the leader held back a starting station's first view until the index was written. When every start became a write of its own, to fence
superseded processes, that queue was no longer needed.

We considered giving up a log whenever two members start empty, since the third may lack the newest entries. That would throw away a log that
is nearly always whole. The recorded index catches a third member that is more than about a second behind, and [the guarantees](../docs/guarantees.md#what-each-fault-costs) state the rest.

## Relatives

Deleted frames never gave a wrong answer, because a missing frame is never taken for an empty one. But nothing said so, and stations now count and log the missing seconds.
Emptied coordinators were already safe: every folder names its cluster, and a node of another cluster is refused.

## Checks

On real processes, the test failed before the change in both forms: the lost second was `empty`, or `ok` with one of its two readings, and the resend was `late`.
The simulation passed 200 seeds for each of five kinds of loss. With the index ignored, all 32 runs that lose a log failed.
It treats a report of loss in any other story as a breach, and 1,500 seeds of the usual faults had none.
In one run of the three new faults, 24,354 answers were checked exactly, with slots on loan in each episode, and the cluster was whole again
about 18 s after the members started. That includes the time for the standing queries' windows to move past the loss.
