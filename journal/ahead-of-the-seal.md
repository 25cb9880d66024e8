# Answering without waiting for the seal's commit

**Problem.** On a quiet machine a `city` answer came about 620 ms after its window's end, and now and then 60 to 250 ms later. 500 ms is grace.
In the rest, one after another, 400 stations committed a round, synced it, made and sent their frames, and the mergers built 5,000 panes.
Any slow disk or busy core on that way went straight into the p99. [An attempt](seal-path.md) to shorten the commit had gained nothing.

But the commit carried nothing that the answer needed. Radio and batching take at most 150 ms, so all of a second's readings were in the round
*before* its seal. The seal's round held the next second's readings, and the nine bytes that say "no more".

## Options

| | |
|---|---|
| A shorter grace | It would be refusing work. The grace is a promise to slow senders, and stays open to its last millisecond. |
| A round for the seal alone | Saves perhaps 30 ms ([rounds.md](rounds.md)), costs a fifth round, and still has a sync on the way. Not built. |
| Deliver on the leader's word | Wrong. A leader that has been replaced, and does not know, would deliver a frame to which its successor can add. |
| Have two members confirm to the merger, without a sync | Safe only if votes carry clocks, and three times the messages. Not built. |
| **Commit a notice a round ahead** | Chosen. |

The notice binds the leader's *successors*: whoever finds one in the log changes nothing of that second. The leader itself goes on saving readings into it
until the grace ends. If it then has nothing uncommitted that could change the frame, no log can ever hold another, and it delivers at once. Safety uses no clock.
If it has, it commits and seals as before (`internal/station/ahead.go`).

With the frame known a round early, the rest can move too. The leader sends it as a *draft*, and at the seal only 20 bytes that confirm it. The merger builds all panes
from the drafts while the grace is running (`internal/merger/speculative`). That is only a cache: the merger itself checks that every drafted reading is in a frame that
its account has taken, and builds what is left over. What remains after the grace is 400 small messages, adding panes to windows, and the gateway.

## What it gave

`gridline bench --profile city --seconds 40`, on an otherwise idle 32-core AMD EPYC virtual machine, one run each. Longer and later runs are in
[measurements.md](measurements.md).

| | p50, ms | a second's p99, after the first second | acknowledgement p99 |
|---|---|---|---|
| before (`aa89daf`) | 621 | 610 to 664 | 358 |
| after (`1ba2914`) | 533 | 531 to 590 | 391 |

The second run was that machine's first, and its first second took 1,240 ms, which was then also its p99. See [slow-seconds.md](slow-seconds.md).

## What it costs

- **Acknowledgements** of one round in four come later, by the *hush*: the seal's commit waits 45 ms, so that on a shared machine 400 stations do not take the cores
  from the answers. It was 30 ms at first. A trace showed the mergers' 3 ms of counting taking 35 to 65 ms on a busy machine, whenever it ran into that commit.
- **A reading can be late that was not.** If a group changes leader between notice and seal, a reading of that second which comes in between is called late. That is true, and final,
  but sooner than the grace. So a leader gives no notice if readings of the second before came in its seal's own round. Where radios are that slow, nothing is lost and nothing gained.
  [A later change](late-inside-the-grace.md) made the notice bind only for the last 50 ms.
- A group that must commit after all is up to 15 ms slower than before, since its followers linger for their other groups, which are hushed.

## What went wrong

- The first rule for slow radios was "the last seal had to wait". But a parcel that misses the notice is committed out of turn, so that jitter does not cost a slow second. Forwarded
  stragglers therefore never made a seal wait, and notices went on. The rule now goes by when they come.
- The merger let go of a draft at any delivery of its group and second. A further, empty frame could overtake the confirmation, which then cost a fetch and 250 ms. The seeded test found it.
- One late confirmation threw the head start away, and the second was built again on the spot. Now the queries that lack nothing are answered from it, and it is kept 120 ms for the others.

## How we know

The simulation holds every confirmed draft against all other accounts of its slots, and against the time. We planted four bugs.

| planted | caught by |
|---|---|
| a successor ignores the notice | a scenario, and 8 of the simulation's 200 seeds |
| the leader delivers with a parcel uncommitted | two scenarios, and 162 seeds |
| the merger uses a head start that has readings too many | its own seeded test, and 86 seeds |
| a successor lends slots of a noticed second | nothing. It takes a group with no readings, two leaders and a new plan at once, and now has a scenario. |
