# A queue that might be another road's left the reliability percentiles

Fixed. A wrong answer, which 0.10.0 gives too.

**Found by** an independent test of the fixes to reliability, from an earlier test's lead.

**How it showed.** A street with another 2 m beside it crawled in every other quarter hour. The route's 95th percentile was 68 s for 196, and its planning time index 1.05 for 3.03. The figures were the same when the next street, which had no neighbour, was blocked in those quarter hours.

**Cause.** `mixed` quarter hours were left out. Only those with a queue are `mixed`, so the ones that remained were the free ones.

**Fix.** They count like blocked ones. In the mean, the mixed segment takes its limit and the others their measured speeds.

**Cost.** If the queue was the other road's, a percentile can be absent or too high where it had been right.

**Test.** `TestAQueueThatMayBeAnotherRoadsGivesNoPercentilesOfAFreeRoad` in internal/roads/travel.
