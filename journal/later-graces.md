# Later graces, from the frame to the answer

In recordings of real feeds nearly every reading is over half a second old, and up to 17% are over a minute old. One long grace saves them, and delays every query.
So a second gets several graces. An answer states a cut-off, and counts exactly the readings whose grace had ended by then.

This entry is about mergers, history and gateways. It was written before any station could save a reading in a later grace, so its stations are simulated.
[Package frame](../internal/model/frame/doc.go) lists what real ones must do, and [another entry](delayed-readings.md) how they do it.

Figures are from `BenchmarkCity/steady`: one merger, 2 M readings a second and 5,000 queries, on three cores of a busy AMD EPYC.
"Streets" has 30,000 streets and 500 other queries. `-city.later 5:17,30:49` gives each later grace's delay and its percentage of the readings.

## The benchmark was measuring nothing

The first comparison showed 6 ms a second, before and after. The benchmark sent its frames under a name that is in no group, so the merger refused them all as foreign. It now fails if no answer is complete.

## What a merger keys a grace by

A later grace ends together with the first grace of a later second, its *due second*.

1. *One late frame a second, with all the graces that end then.* It needs one timeline. But a second of arrival in doubt leaves the hour's grace open for an hour, and
   every one-minute window would be incomplete for that hour. Not built.
2. *Merge late readings into their second's pane.* A window that waits for a station would then count readings that were due after its cut-off, and history could not tell when they were due. Not built.
3. *Collect a waiting query's second once, at its cut-off.* It needs the frames of the whole wait in memory, or fetched twice. Not built.
4. *Each grace by itself, keyed by due second.* Chosen. Every grace has a new second at each seal, so coverage, fetching, backfill and the exchange serve it as they serve the first.
   A window is a sum of panes as before, so the proof of its bound is unchanged.

A grace is named by its delay, and not by its place in the list, which changes when one is added between two others.

A query that waits holds its panes meanwhile, like a window that is so much longer, and is charged for them. Any other holds about ten seconds of a grace that only its history needs.
Those are built with the deferred queries, so no answer waits for them.

## What each grace costs

| later graces with readings | core-seconds a second | from the last frame to the last answer, median |
|---|---|---|
| none | 0.20 to 0.23 | 16 to 18 ms |
| one, with 66% | 0.36, 0.38, 0.38 | 79 to 111 ms |
| two, with 17% and 49% | 0.52, 0.53, 0.55 | 162 to 177 ms |
| six, with 11% each | 0.75, 0.98, 1.10 | 247 to 349 ms |

Each costs 0.12 to 0.16 cores, almost whatever its share, since a pane costs about the same however little is in it. So few graces should be shorter than the usual window: two cover 5 and 30 s.
Longer ones cost the same CPU for history, and no latency. The latency on a merger's usual 16 workers has not been measured.

The default city is no slower. Run side by side on one core each, it took 0.211, 0.214, 0.216, 0.234 and 0.239 before, and 0.197, 0.222, 0.223, 0.226 and 0.238 after.
Streets took 0.299, 0.304, 0.320 and 0.337 before, and 0.305, 0.313, 0.320 and 0.347 after: about 2% more. Runs one after another differed by up to 60% in the same program, and some seemed to show a loss of a quarter.

## Speculative later frames lost

We expected them to take the builds off the answers' way, as they do for the first grace. With graces of 5 and 30 s that have 17% and 45% of the readings:

| | core-seconds a second | median latency |
|---|---|---|
| without | 0.48, 0.49, 0.49 | 157, 160, 162 ms |
| with | 0.67, 0.71, 0.74 | 152, 156, 159 ms |

Punctual readings have nearly all come a round before the seal. Late ones come evenly, so every confirmation adds some, and the second build costs almost what the first did. The patch is in [experiments/later-graces](../experiments/later-graces).

## A grace without readings

A group says "nothing" with a *quiet* frame of about 40 bytes, which lists no cells. All of a second's go in one message.
A bit in the first frame would be smaller still, but would make that frame wait for the others. Silence cannot mean nothing, since it also means a dead station.

We guessed that marking an empty second complete in each query would then be free. With six such graces:

| | city | streets |
|---|---|---|
| each query marks each second | +20% | +63%: 1.3 µs for each query and grace, nearly all of it cache misses |
| the territory keeps one run of quiet seconds, which queries look up | +4% | +9% |

The second is chosen. It helps only while a grace is quiet in the whole territory, and not for a query that spans several. One late reading costs a build for every query.

## A stale view

A merger that has not heard of a new grace would call windows complete without it. So every frame lists its group's graces, and a merger takes none that lists one which it does not know. Panes from another territory say how many their sender knows.
A merger that learns of a grace starts its windows afresh from its cache and the stations. Adding parts to running queries would avoid that, but it happens once or twice in a cluster's life. Long windows may be incomplete meanwhile.

## History

A bin's readings are kept by the bin in which they were due, so that a cut-off at any bin's end can be answered exactly.

1. *Write the bin again as it grows.* Copies would no longer be alike, and an earlier cut-off could not be answered. Not built.
2. *Write only the additions that have readings.* A lost file would look like an empty addition. Not built.
3. *Let the reader work out from the city's graces which additions there should be.* A gateway with a stale view would call a bin final. Not built.
4. *Write every addition, and have each row name the next.* Chosen. With graces of 5 s, 30 s, 2 min and an hour, a bin of five minutes is three rows.

Each row waits only for its own graces, so doubt about the hour's grace holds up no bin's first row. In a city with one grace the cut-off is the window's end plus that, and not a recent time: asking twice gives the same answer.

## Resuming

An event's id, in a stream of several queries, was the oldest window that any of them had reached. One query that waits for an hour would have taken all the others back an hour, with gaps for windows that they had read.
Ids, deadlines and alerts now count a window as ending later by its query's delay.

## How it is checked

[Seeded tests](../internal/merger/late_test.go) run mergers, a gateway and a store among simulated stations, with lost, repeated and reordered messages, restarts, loans, packed frames, doubts and added graces.
Every answer is compared with the readings that were due by its cut-off. Of nine planted bugs, eight were found at once. The other counted a second twice for a query that began while its later frames were on their way, and now has a test of its own.
