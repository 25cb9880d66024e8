# A feed that falls behind ends an alert for speeding

**Open.**

**Found by** an independent test of an office's work, for jams, where it is [mended](silence-ended-a-jam.md).

**How it shows.** With later graces, a feed that lags leaves the windows at the first grace `empty`. An alert for values above a threshold is resolved, with the reason that no vehicles report.

**Cause.** A reading that is saved for a later grace shows nowhere in the second in which it arrives.

**Options.** Waiting for a final window was tried, and [raised a false alarm after each fast car](one-fast-car-raised-an-alarm-for-missing-data.md). Frames and answers need a count of delayed arrivals, which was not tried. A rule on a query that waits for the feed's grace is not affected.

**Test.** `TestAFeedThatFallsBehindIntoALaterGraceIsNoEmptyRoad` shows the cause.
