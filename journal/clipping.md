# Border cells: the order of work, sub-cells and vectors

**Problem.** In the `city` profile, 367,000 (query, border cell) pairs with readings make 50 M point tests a second. In the first profile of package pane they were half of its time.

Figures are ms for one second, on one core of a shared Xeon that was busy with other work; two runs each.

    cd experiments && go test ./merging -run - -bench 'Border|SubCells' -benchtime 5x -cpu 1

| panes of the border cells alone | ms |
|---|---|
| The exact test, point by point | 1,761, 1,755 |
| Cell by cell, AVX-512 | 108, 110 |
| Query by query in any order, AVX-512 | 65, 70 |
| **Query by query, neighbours together, AVX-512** | 66, 70 |

| whole panes, each cell cut into | ms |
|---|---|
| **1** | 98, 140 |
| 2 × 2 | 154, 248 |
| 4 × 4 | 272, 306 |

**Cell by cell** was our favourite, since it fetches 12 MB of readings where the other order fetches 300 MB. It lost. A query cannot sample until it knows its
count, so all 16 M selected speeds must be parked in 5,000 lists and read again, and each cell's clips are scattered over as many queries.

**Sub-cells** lost even with the readings sorted into them for free. They halve the points tested and double the pairs, and a pair costs more than its points.

**Putting neighbouring queries together** gains nothing that we could measure for the border: one large query flushes the cache. It is kept because it costs one sorted list.

## What did pay

The first AVX-512 version spent two thirds of its time on its three loads. The arithmetic was never the problem.

| commit | whole panes, ms |
|---|---|
| Add the sketch, exact areas, the pyramid of tiles and thinning | 165 |
| Prefetch the next border shares and runs of a query | 145 |
| Clip all of a query's border in one pass, and sample tiles from digests | 113 |

In the last, a query lists all its shares first, so those look-ups overlap. One loop then tests them, with a second cursor that fetches eight batches ahead, across the ends of shares.

## Other processors

All versions give the same bytes, and the tests hold each against the portable one.

| | whole panes, ms | how to run |
|---|---|---|
| AVX-512 with VBMI2 | 98 to 155 | `go test ./internal/quantile/pane -run - -bench City/panes -cpu 1` |
| AVX2, for the point test only | 295 | the same with `GODEBUG=cpu.avx512f=off`, at `f8463f2` |
| Plain Go | 606 | the same with `-tags purego` |

That first AVX2 version tested points in vectors and did the rest in Go. Of its time, 30% went on copying out the selected speeds one by one, and 19% on
merging tiles. Rented machines often lack AVX-512, so all three loops now have a version in AVX2 (commit "Clip, merge and round with AVX2 where there is no AVX-512").
The three ran side by side, twice, on a machine with a load average of 130:

| | whole panes, ms of CPU |
|---|---|
| AVX2, for the point test only | 364, 340 |
| **AVX2 throughout** | 190, 183 |
| AVX-512 | 135, 160 |

AVX2 can neither load a part of a vector of 16-bit numbers nor pack chosen lanes together. Packing is by a table of shuffles. The merge works on padded copies of the lists'
tails. Clipping could not afford such copies, with a third of a million short lists, so it reads past their ends and masks the result, except where that would
reach into another page. A test puts lists against a page that may not be read. There is no version for ARM's vectors.
