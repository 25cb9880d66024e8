# What really held the earlier prototype back

Gridline takes its shape from an earlier prototype: a grid of cells, sketches that can be merged, and a planner that
gives each station a fraction of a cell. Before keeping that shape we wanted to know where its time went.

**The figures on this page come from an earlier study of that prototype** (Java, one core, synthetic inputs of a city's
size). We did not repeat them, and none of its code was read or used for Gridline.

## The usual suspects

Four faults were commonly named: cells are processed one after another, the planner's loop scans every cell, there is a
thread for each connection, and workers send back no results. All four are true, and mending them would not have made it
a working system. The scan of the cells, for one, cost a tenth of a millisecond.

## Three answers, depending on the question

| question | where the time went | figure |
|---|---|---|
| Why is a run slow? | Each (cell, station) job reads the whole input file again. | 94% of a 40 s run with 400 cells |
| Why is planning slow? | Every query is matched with every cell, and the pairs are walked again in each round. | 86% of 2.7 s, with 20,164 cells, 5,000 queries and 3.7 M pairs |
| Why could it never keep up? | Answering a query, which it never does, would merge one sketch for each of its cells. | 32 ms for one average query, so by extrapolation 160 core-seconds for each refresh |

The first is an accident of its being a simulator. The other two are one fault: **work in proportion to cells times
queries**. At a microsecond a pair, a refresh would still take 3.7 core-seconds.

What it optimised was cheap. Working out the fractions took 9 ms of the 2.7 s, and putting 2 M readings a second into
sketches would take between half a core and two at a bound of 0.01.

Its bounds were not kept either, and nothing in it compared an answer with the truth. Taking border cells whole or not at
all was enough to break the bound of 204 of 4,997 queries, with no sketch error at all.

## What Gridline does about it

- Nothing that runs each second visits (query, cell) pairs. Queries share a pyramid of tiles, and only their borders are their own.
- The planner files each query once, and looks only at cells that are hot ([planner.md](planner.md)): 0.6 ms at the same size.
- Fractions route work away from a station that cannot cope. They play no part in the error.
- Areas are exact, the error is tallied from real counts, and the benchmark checks answers against the senders' own record.
