# Exact areas

**Problem.** Snapping an area to cells broke the bound for 22 to 46% of queries in the design's trials. So border cells are clipped
reading by reading: 50 M tests a second in the `city` profile, against areas of up to 100,000 vertices that may span the globe.

## What a border cell keeps

| option | verdict |
|---|---|
| Test against the whole polygon | The cost follows the vertices. It is the tests' oracle. |
| Cut the polygon to the cell | The cut makes new vertices that are not integers, so a point on an edge is no longer exactly on it. |
| Winding numbers over all parts | One sum would do for a union, but a ring that touches itself can then cancel another part. |
| **Parity for each part: the edges through the cell, and a constant for all the others** | Chosen. It uses only the original vertices, and means something for any rings at all. |

Only the last was built. Edges to the west of a cell matter only where they end, and where two meet they cancel, so one sweep along each row finds
both the clips and the inner cells. An end that is left over belongs to an edge through the cell, and is mostly folded into that edge's term.
The mix has 1.7 terms for each border cell, and 64% of batches of points meet a single one.

## Exact, in 16 bits

An exact side test needs 64-bit products: 8 points to a vector. We test 32 at a time with coefficients rounded to 16 bits, prove how far off
that can be, and give the exact test only to points within that band of a line. A road that runs exactly along an edge is still right, only slower.

We guessed that doubtful points would cost under a millisecond a second. They cost 9 ms, because each one misses the cache for its edge.
Stretching a cell's offsets over all 16 bits narrows the band fourfold for 100 m cells, and what is left is about 2 ms.

## What is refused

Crossing rings (also where they cross at a vertex), open rings, rings on one line, holes outside the outline or inside each other. Repeated
vertices, either winding, touching rings and overlapping parts have one meaning, and are taken.

Crossings are found with a tree of boxes over consecutive edges: 2 ms for 10,000 vertices. A sweep line has a better worst case, but touching rings are
where such sweeps go wrong. The tree's worst case is quadratic, so it gives up after 200 M tests and calls the area too intricate.

A corridor is a union of one rectangle with a round end for each segment. That needs no offsetting of polygons, and cannot cross itself.

## Checks and limits

`TestACoverAgreesWithBruteForce` and `FuzzCover` compare every implementation with big-number arithmetic, on cells from 1 to 65,536 units wide, with vertices on
the lines between cells and at the ends of the globe, and points on and next to every edge. Compiling the profile's 5,000 queries takes 0.6 s on one core.

A border cell's weight in `covered` is an estimate, from 610 points. A clip's cost each second is its terms times its cell's readings,
so thousands of long edges through the same busy cells are slow; `area.Cost` tells beforehand.

## Slivers

Validity was checked after rounding to 1e-7 degrees, which closes or crosses the slivers that a GIS leaves. Of 600 valid unions of buffered streets, 113 were refused.
Checking the unrounded coordinates would have needed a second, exact arithmetic. The even-odd rule gives crossed edges a meaning anyway, so where rounding has moved a vertex,
a ring that collapses is dropped and a crossing within that distance is let be. None of the 600 is refused now, and a bow tie still is.
