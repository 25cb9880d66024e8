# A review of the work on speed

**Problem.** Some 25,000 lines were written quickly after 70d65cd7, most of them for speed: sorted dictionaries, the query log, steps, the poller.
An independent review read them for wrong answers, lost data, hangs and crashes within the [fault model](../docs/guarantees.md#the-fault-model).

**Result.** It found no wrong answer and no lost data. It found three ways in which a stolen station could stop more than its own groups. Each has a test that failed first.

| fault | measured on busy cores | fix |
|---|---|---|
| A message was decoded before its sender's role was checked. View updates are now compressed, and one goroutine reads all stations. So any station could hold up every merger and coordinator. | 250 kB took 0.85 s | The mesh checks the role by the message's kind, first. |
| Each block of a coded entry may move the whole dictionary, and nothing bounded the blocks or the entries. The backup would hang, and then each station that tried to close the epoch, even after a ban. | 1,000 blocks, in 20 kB, took 1.8 s with their million vehicles | Blocks ascend, and a second has at most 256 coded entries. A writer goes on with plain ones. |
| Each `LeftNote`, which any station may send, became an entry of the log, at a cost that grew with their square. | 1,000 notes for three seconds | One for each second. |

All three have one cause: a new shortcut made work cheap to ask for.

## What was tried besides reading

| | outcome |
|---|---|
| 3,000 writers with vehicles that repeat and contradict themselves, against a map of first copies and a new backup's replay. 200 are kept as a test. | all equal |
| About 30,000 damaged entries, replayed | no panic, and no malformed frame |
| The simulation with most queries given steps, where it usually gives one in 30: some 800 seeds | one failure, of the simulator (below) |
| 300 more, with what only large cities reach forced on: spans cut every third second, queries quickened and slackened, crowds of 3, jobs of 2 queries, a running sum from two steps on | passed |
| Nodes built with `-race`, with TLS and later graces, through 8 kills and pauses | no race, and every promise kept |

We suspected that a cached view update could be completed by pieces that lack a replaced query. It cannot: `updateFrom` drops it as soon as it is encoded.

## Left open

- The simulator's `SetUplink` does not bring forward the message that is first in a queue. One of 805 kB kept a link dead for 20 s after all had healed, and the seed passed once that was mended by hand.
  It can only fail a seed falsely, and mending it changes every seed's trace.
- Messages that a station *may* send are still decoded in the one reader, at a cost in proportion to their bytes. A stolen station with a wide link can delay the others so. That was not measured.

## Not read

The clients, in Go and Python; the page; the gateway's HTTP API, exports, columns and listing; the mergers' budget; the assembly for rounding; the old coder in upgrade/oldlog, though every release's folders open;
the planner's seats; partial views; most of admission control; the load generator, the benchmarks and the fault injector. Of the pair, the frame store and the epochs, only the changes and what they call were read.
