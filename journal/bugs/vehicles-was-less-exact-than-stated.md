# `vehicles` was less exact than the reference stated

Open. The statement is corrected, but the estimate is no better than it was, and 0.10.0 promised more.

**Found by** an independent check of clients' records, and an independent test of an office's work.

**How it showed.** The reference said that `vehicles` is 0.6 to 1.5 times the true number nine times in ten. With 100 vehicles that was so in 226 of 298 windows, and with 120 in 81% of 336 hours.

**Cause.** Once no cohort is empty, the estimate divides by the variance of 15 counts. That has 14 degrees of freedom, whose 5th and 95th percentiles are a factor of 3.6 apart. The stated range, a factor of 2.5, came from scenes with few vehicles.

**What would mend it.** In 40,000 samples each, of vehicles that report alike, so many percent were within 0.6 to 1.5:

| vehicles | 10 | 30 | 60 | 100 | 300 | 3,000 |
|---|--:|--:|--:|--:|--:|--:|
| 15 cohorts, as now | 98 | 93 | 81 | 75 | 75 | 75 |
| the same, times the best factor | 98 | 93 | 84 | 77 | 77 | 77 |
| 31 cohorts | 100 | 100 | 97 | 95 | 90 | 91 |
| 63 cohorts | 100 | 100 | 100 | 100 | 98 | 98 |
| 15 cohorts, within half and twice | 100 | 97 | 93 | 91 | 92 | 92 |

So it takes a fifth bit to reach the statement barely, and a sixth to hold it. Neither is built.

**What they would add to frames.** `BenchmarkCity` in internal/quantile/form, with `CohortBits` and `NumCohorts` raised in a trial build, in Mbit/s for 400 stations. The sizes are exact.
Its readings state no heading, so the trial could take the bits from the heading's.

| | 15 cohorts | 31 | 63 |
|---|--:|--:|--:|
| `city`, plain | 78.3 | | 82.3 (+5%) |
| compact | 19.7 | 20.6 (+4%) | 21.5 (+9%) |
| panes | 19.5 | 20.4 (+5%) | 21.3 (+9%) |
| 6 M readings a second and 500 queries, plain | 218.8 | | 230.9 (+6%) |
| compact | 21.0 | 21.1 (+1%) | 21.3 (+1%) |
| panes | 5.8 | 6.2 (+7%) | 6.8 (+17%) |
| panes, at a bound of 0.05 | 2.4 | | 3.3 (+40%) |

Plain frames pack even numbers of bits, so five would cost what six do. The first trial left `topShift` in internal/model/bitpack at 12, and plain frames grew by a third.
These costs were worked out and not measured:

- A reading's 16 bits of attributes are full, so a frame in memory would grow from 8 to 9 bytes a reading, and a block's row from 12 to 13 or 14.
- Every pane and bin of a busy place keeps three sums for each cohort, and would keep four times as many.

No verdict rests on the figure, and the sampling intervals already allow for 14 degrees of freedom.

**Meanwhile** the reference states the true range: between half and twice, and 0.6 to 1.5 for up to 30 vehicles.

**Test.** `TestVehiclesThatReportAlikeAreCountedWithinTheStatedRangeNineTimesInTen` in internal/model/answer holds that. `TestManyVehiclesAreCountedAsExactlyAsFew` beside it demands the first range, and is expected to fail.
