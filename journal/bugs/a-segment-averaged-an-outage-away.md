# A segment near another group's cells averaged an outage away

Fixed. Wrong answer.

**Found by** an independent test of road networks.

**How it showed.** A street lay within 40 m of another group's cells, and its own group saved nothing for 9 s. A window in which 0.20 of the seconds were saved had `observed` 0.55. One with 0.87 had 0.925 and no `doubt`. `covered` was too high as well.

**Cause.** `Atlas.FactsOf` took the mean over all cells within the segment's reach, also those that the street does not enter. The mergers' tests computed the same mean.

**Fix.** A segment has the unobserved and the missing seconds of its worst cell, live and in history. Weighing cells by the street's length would be no floor, since a queue puts most readings in one of them.

**Cost.** A street beside a group that is down is in doubt although its own group has saved nearly all.

**Test.** `tableAudit.checkObserved`, which every test of networks in internal/merger runs, now requires the worst cell's figure. `TestOnlyTheSegmentsNearAMissingStationAreIncomplete` is one that fails with the mean.
