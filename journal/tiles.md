# Inner cells: tiles or prefix sums

**Problem.** The `city` profile's areas hold millions of (query, cell) pairs, and nothing may walk them each second.

Figures are ms for one second, on one core of a shared Xeon that was busy with other work. Runs of the same code differed by up to a third.

    go test ./internal/quantile/pane -run - -bench City -cpu 1
    cd experiments && go test ./merging -run - -bench Rows -benchtime 5x -cpu 1

| option | ms | |
|---|---|---|
| Prefix sums of exact counts along rows | 53 to 57 to build, 419 to 458 to use | inner cells only, before any thinning |
| No tiles: each query samples its cells (`maxTileCells = 1`) | 372 to 409 | everything, border included |
| **Tiles of sorted speeds, sampled** | 98 to 155 | everything; the pyramid is 13 to 19 of that, and the border about 65 |

Prefix sums need only 97,000 spans against 235,000 tiles, but each span reads two lists of 20 KB whatever the query's bound. That is 3.9 GB a second, from a table
of 400 MB, so vector instructions would not save them. A tile can be *sampled*, and so costs about the square root of its readings.

## The tiles

- **A tile is a sorted list, not counts.** A cell's 100 readings hardly repeat, and a sorted list serves every bound at once: a query just takes longer steps.
- **Halves, not quarters.** Merging four lists is two rounds of merging two, so the tiles in between come free.
- **Merging** is a bitonic network in AVX-512. The pyramid takes 70 ms with a branch-free merge in plain Go.
- **Stopped readings**, a third of all, are only counted.
- **The largest tile** hardly matters: limits of 64, 256, 1,024 and 32,768 cells were within the noise of each other. At 1,024 the city is a few dozen branches that build in parallel.
- **Steps follow the square root** of a run's length, which is the fewest steps for a given total slack.

## Sampling waits for memory

Sampling took 57 ms at first. Long steps through a sorted list touch a new cache line for nearly every reading taken. Three changes brought
it to 33 ms: each tile keeps a digest of every fifth speed; its ends and length sit in a 32-byte record, so planning does not touch the list; and slack that one run
cannot use passes to the next (with the sampling share raised from 0.4 to 0.5). The digest alone is a small gain: without it the whole took 138 to 180 ms against 119 to 155, on a machine too busy to say more.
Steps of 3 and 9 were no better than 5.

## How it scales

| readings/s | queries | panes | windows |
|---|---|---|---|
| 2 M | 5,000 | 112 to 135 | 11 to 19 |
| 10 M | 5,000 | 325 | 16 |
| 2 M | 50,000 | 968 | 145 |
| 10 M | 50,000 | 2,796 | not measured |

(`-rate` and `-queries` set these.) With `-cpu 8` the first row takes 21 ms of wall time.

**Late shares** take the same path, since empty tiles are skipped: 2 to 3 ms for 50 cells. **History** for one new query reads its cells without tiles, at 0.15 ms for an
average query and second; it was 0.23 before prefetching. Two newcomers a second with 170 s windows therefore cost about 50 ms, which is the next thing to go after.
