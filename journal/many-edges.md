# Clips with many edges: a raster in front of a segment tree

**Problem.** A point was tested against every edge that passes through its cell. Twelve combs of 10,000 vertices in one busy cell stopped all other queries, and
`tight`, which has fifty areas of 1,000 vertices in a cell with 400,000 readings a second, answered almost nothing. The cost grew faster than the edges:
the vector test leaves about one point in 10,000 undecided *for each edge*, and an undecided point was then tested exactly against all of them.

| option | |
|---|---|
| A quadtree, or a raster alone | Good for short edges. A comb's teeth are narrower than any pixel that we could afford, so every pixel has dozens of edges. Not built. |
| A trapezoidal map | One logarithm, but it needs edges that never cross, and the parts of an area may overlap. Not built. |
| A segment tree with sorted lists | A binary search at each of a logarithmic number of levels, all in exact integers. Crossing edges only make more lists. But a search takes 200 ns or more. |
| **A raster, and the tree for pixels that an edge touches** | Most points of an ordinary outline cost one look-up. |

Nanoseconds for a point, on one core of a very busy shared Xeon:

    go test ./internal/quantile/area -run - -bench ManyEdges -cpu 1

| vertices in the cell | every edge, with vectors | index | building the index |
|---|---|---|---|
| ragged circle, 100 | 20 | 10 | 0.08 ms |
| ragged circle, 1,000 | 974 | 4.7 | 1.6 ms |
| ragged circle, 10,000 | 30,642 | 5.2 | 10 ms |
| slanting comb, 1,000 | 650 | 219 | 7.8 ms |
| slanting comb, 10,000 | 36,989 | 647 | 65 ms |

An index is built only after 2,048 points have come to its cell, so a quiet cell never pays for one. It is never built after the seal, while answers wait, and never at a station.
Its greatest size is reserved while the query is served, and an index that would exceed that is not kept.

**A wrong guess.** We first indexed every clip of over 48 edges. For a comb of 50 vertices that took 111 ns a point, against 15 ns without: its few long edges
touch nearly every pixel, and vectors are very quick for few edges. An estimate from the length of the edges then decided whether a clip got an index.
That estimate was wrong for edges that cross, and has gone with the rest of the [counted cost](counted-cost.md). Now every clip of over 96 edges gets one.

**What is not logarithmic.** A tree holds 64 parts, one bit of parity for each, so thousands of separate thin parts in one cell cost a search for every 64.
Edges of different parts that cross each other need a list each. Such a query is measured to be slow, and delays only itself.

We considered deleting the tree for a cap on the edges in a cell. But a cap that lets a detailed outline or a winding corridor lie in one cell must be in the thousands,
and without the tree each point near an edge would then take microseconds. The cap is 20,000, and only bounds how long one step of building takes.
