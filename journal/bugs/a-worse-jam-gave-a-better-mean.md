# A worse jam gave a better mean travel time

Fixed. A wrong answer.

**Found by** an independent test of an office's work on roads.

**How it showed.** 450 m of a route crawled for half of each morning. At 7.2 km/h the mean was right. At 4.3 km/h it was 133 s for a true 304, with a delay of 4 s.

**Cause.** A quarter hour is `blocked` once a segment takes over five minutes. Those counted in the percentiles, and were left out of the mean.

**Fix.** They count in the mean by their measured speeds, and standing traffic as if it crept at 0.5 m/s. `mean_at_least` then says that the mean, the delay and the index are floors. It is also set when a queue was left out as perhaps another road's. To withhold the mean would have cost a year's figure for one closure.

**Test.** `TestAWorseJamNeverGivesABetterMean` in internal/roads/travel. `TestTheIndicesFollowTheirDefinitionsByTheLocalClock` had demanded the mean without the blocked quarter hours, and now demands it with them.
