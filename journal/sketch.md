# The sketch: counts by speed with a tally of error

**Problem.** An answer must never exceed its rank error, must come out the same on both mergers of a pair, and must slide by a second
without being built again. KLL keeps its bound only with some probability, t-digest has none, DDSketch bounds the value and not the rank,
and GK and q-digest cannot subtract. These were ruled out by their guarantees, and not built.

A saved speed is a 14-bit integer, so exact counts are possible. They cost too much only in two places: reading every reading for every
query, and keeping a pane for each second of each window. The bound is spent on exactly those two. [docs/error.md](../docs/error.md) has the proof.

Figures are for one second of the `city` profile on one core of a shared Xeon that was busy with other work. Runs of the same code
differed by up to a third, so small differences mean nothing.

    go test ./internal/quantile/pane -run - -bench City -cpu 1

## How to split the budget

Skipping readings saves time. Rounding the sum saves memory. `samplingShare` is the part spent on the first.

| share | panes, ms (three runs) | bytes a pane |
|---|---|---|
| 0 | 528, 593, 581 | 142 |
| 0.3 | 137, 124, 153 | 173 |
| **0.5** | 121, 138, 131 | 220 |
| 0.7 | 107, 124, 137 | 312 |

Any sampling at all is worth a factor of four, and after that the curve is flat. At 220 bytes, 5,000 windows of 170 s hold 190 MB of panes.

## Smaller decisions

- **A sample has no remainder.** Taking every kth reading gets the total slightly wrong, and we first meant to give each run's leftover
  an entry of its own. But the wrong total is already within the slack, so it is put right once for each pane, not for each of 120 runs.
- **Least and greatest speeds are exact.** Otherwise the band of p99 at a bound of 0.01 would have to reach to 163.8 m/s. It costs two entries a pane.
- **Two bytes an entry.** Rounding to a unit makes nearly every weight one to four units, which fits beside the speed. The pane is stored as it is sent.
- **Windows start with 32-bit weights,** reach only to the fastest speed seen, and widen when the count needs it. Sliding 5,000 windows and finding their
  quantiles takes 11 to 19 ms. A dense scan for each quantile was the trial's 0.18 s; sums over blocks of 64 speeds remove it.
- **Rounding the sum** scans about 5,000 speeds for each query. It takes 8 ms with AVX-512 and about 16 ms without.

Windows and panes have since become [more compact](compact-windows.md).

## Floating point was the subtle part

"Nearest rank" has three readings when q·n is whole. For q = 0.07 and n = 100 a person means 7, and the product in floating point gives 8. For q = 0.1
and n = 10 both give 1, but q's exact binary value gives 2. We answer with the first, which also passes a check of the rank error in floating
point, and let the band span all three.
