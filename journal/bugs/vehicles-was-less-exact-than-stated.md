# `vehicles` was less exact than the reference stated

The statement is corrected. The estimate is no better than it was.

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

So it takes a fifth bit to reach the statement barely, and a sixth to hold it. Neither was built, and their costs are worked out from [those measured for four bits](../cohorts.md#what-they-cost):

- A reading's 16 bits of attributes are full, so a frame in memory would grow from 8 to 9 bytes a reading, and a block's row from 12 to 13 or 14.
- Four bits took compact frames from 16.1 to 19.7 Mbit/s. Random bits do not compress, so two more would add 1.8, or 9%, on the links that are narrowest.
- Every pane and bin of a busy place keeps three sums for each cohort, and would keep four times as many.

That is too much for a figure on which no verdict rests. The sampling intervals already allow for 14 degrees of freedom.

**Fix.** The reference states the true range: between half and twice, and 0.6 to 1.5 for up to 30 vehicles.

**Test.** `TestVehiclesThatReportAlikeAreCountedWithinTheStatedRangeNineTimesInTen` in internal/model/answer.
