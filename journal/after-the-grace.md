# The time after the grace

**Problem.** The p99 of `city` was 576 to 587 ms, of which 500 are grace. The aim was 550. `field` had 640 for an aim of 600, `swift` 308 to 324 for 300, and `feeds` 699 to 832 for 650.

**Decision.** A merger counts each speculative pane into its window during the grace, and one sync serves a station's two closing commits.

## Where it went

We had guessed at the stations: 400 processes wake together, and wait for a backup. For `city` that was wrong. A build with a timestamp at each step of the mergers gave these medians,
in ms after the second's end, on an idle virtual machine with 32 AMD EPYC cores. All runs here are `bench --profile P --seconds 15`, so their p99 is their worst second.

| before | `city` | its first second | `field` | `feeds` | `swift` |
|---|--:|--:|--:|--:|--:|
| last speculative frame | 343 | 343 | 343 | 343 | 166 |
| early build ends | 380 | 395 | 385 | 372 | seldom begun |
| last confirmation | 508 | 508 | 533 to 549 | 551 | 221 |
| the rest is built | 509 | 509 | 548 to 570 | 571, and 610 for the later grace | 259 |
| counted and answered | 519 | **559 to 576** | 562 to 585 | 619 | 266 |
| at the gateway | 523 | 586 | 567 to 589 | 622 | |

- **`city`.** Seal, round trip and delivery take 8 ms, and a usual second's p99 was 525. The run's p99 was its first second, in which 5,000 windows become tables of 20 kB or more.
  That had been [mended once](slow-seconds.md#the-first-second), by making them when a query is compiled, and came back when windows became lists for the sake of streets.
- **`field` and `feeds`.** Nearly every writer has a few slow readings for the closing commit, at 475 ms. A station began its own sync at once, and got the batch of the writer that it backs a moment later.
  So 400 stations made 800 syncs, two in a row at each.
- **`swift`.** Speculative frames that came after the second was opened, at 150 ms, did not count towards the early build.

## Each change by itself

| change | measured | without | with |
|---|---|---|---|
| [Counting ahead](../internal/merger/query/ahead.go) | `city`, p99, three runs in turn | 612, 568, 587 | **530, 525, 530** |
| | the mergers' cores in those | 1.06, 0.78, 0.79 | 0.84, 0.88, 0.84 |
| | `field`, p99, one run | 648, the machine's first | 587 |
| The oldest pane leaves when the next comes, so a window is loaded into the cache once for both | the mergers' cores, on two machines | 0.84, 0.88, 0.84 | 0.98, 0.79, 0.81; 0.81, 0.77, 0.83 |
| One sync for both closing commits | `field`, last confirmation, on two machines | 549, 533 | 523, 519 |
| | `feeds`, the same | 551, 556 | 540, 537 |
| An early build also after the second is opened | `swift`, p50, on two machines | 268, 267 | 289 on a disturbed host, 259 |
| Naps last until the commit, and for acks only until the last writer's round | `city`, three runs in turn: acknowledgement p99 | 602, 597, 596 | 588, 588, 587 |
| | the stations' cores in those | 2.95, 2.58, 2.65 | 2.57, 2.54, 2.61 |
| For a few late readings all tiles are filled, without asking which are used | that step, with 150 stations on six busy cores, one run | 4 ms | 1.3 ms |

The first figure of each row of three is a new machine's first run, which is slower and dearer. Only the rows that say "in turn" compare like with like.

A window's sum is linear, so counting ahead needs no rule about seconds: the sum holds one pane too many, and either that pane arrives, or it is subtracted before the next answer.
Where slow readings come, it is always subtracted, which costs a little more than before.

## What went wrong

- **A sync that always waited 10 ms for the other closing commit** made a lone writer's frame 8 ms later on a disk of 20 ms, and a test caught it. It now waits only for a member that has had one in the last 5 s.
- The first version of that learnt nothing, since the other's batch comes just when the disk is busy, and it looked only while the disk was free.
- Changing the naps changed a test's random numbers, and showed an older fault. A batch that came during a nap was read at the very time of the closing commit, was taken to have missed it, and waited 10 ms more.

## What is left

**`swift` misses 300 ms in its first second.** The stations' buffers grow, so the last speculative frame comes at 204 ms, and the windows grow during a build that has no grace left to hide in. Later seconds take 246 to 281.

**Each later grace adds about 25 ms,** since its readings are built after the first grace's. A build of a few readings takes 15 to 22 ms, because each query walks its border whatever the cells hold.
Runs of 15 s reach only the first of the later graces of `feeds`, and had a p99 of 653 and 616. One of 42 s on 24 busy cores fell behind and was void, with no wrong answer. In it each later grace had readings in nearly every cell, and took 25 to 40 ms.

**Acknowledgements** have a p99 of 588 ms, where 0.7.0 had 560. Above the round's 500 are the margin of 35, up to 14 for starting with a neighbour, and the phases of the earliest and the latest neighbour.
Those are twice as far apart since the wave [crosses the diagonals](one-poller.md#members-in-step), which spares most stations a sync in each round.

**Bytes.** These are for each reading, counted by kind of message with 200 stations. 0.7.0 sent 26.8 in all.

| frames to two members | to two mergers | entries and seals | forwards and acks | answers | heartbeats and the rest | all |
|--:|--:|--:|--:|--:|--:|--:|
| 8.8 | 8.8 | 5.9 | 4.0 | 0.3 | 0.3 | 28.1 |

A backup that made its own frames would save 4.4, and cost about 60 ns a reading, or 0.12 cores. A Rice code for the gaps between speeds might save 1, by an estimate, but is a new stored format. Neither was built.

**Cores and memory miss their aims, as [before](one-poller.md#what-is-left).** No function of ours has over 2% of a station's profile, in `city`, `feeds` or `resends`. A station sends 45 messages a second, of which 28 are forwards and their acks,
and sends are 15% of its time. Sleeping and waking are 15%, its two syncs 9%, and allocation and collection 10%. The naps above spare about four of its 24 wake-ups, and gained 1.5%.
Of its 8 MB, 2.4 are the runtime's own, and the live heap of about 3 has no item over an eighth.

| not built | would gain | why not |
|---|---|---|
| Adding a few late readings to a pane as entries of their own, in place of rounding it again | about 5 ms and 3% of the mergers' time in `field`, by a profile | Coarse panes would be up to three times as large. |
| Rounding them in only after the answers | the same | Everything that reads a query's panes would have to know. |
| Making large queries' tables when they are compiled, as 0.7.0 did | `swift`'s first second | It only moves the work out of the measured span, and a quiet area would hold memory for nothing. |
