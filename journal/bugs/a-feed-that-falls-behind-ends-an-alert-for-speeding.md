# A feed that fell behind ended an alert for speeding

**Found by** an independent test of an office's work, for jams, where it was [mended first](silence-ended-a-jam.md).

**How it showed.** With later graces, a feed that lags leaves the windows at the first grace `empty`. An alert for values above a threshold was resolved, with the reason that no vehicles report.

**Cause.** An empty window ended the alert though it was not final, and a query that does not wait never has a final one.

**Fix.** With each window that has no number, the merger says whether readings of the query's own area and filter have just been due in a later grace. The alert ends once the first empty window is final, and none has come. No alarm for missing data is raised meanwhile.

**Options.** Ending only with a final answer [left one fast car's alert firing, beside a false alarm](one-fast-car-raised-an-alarm-for-missing-data.md). A count of delayed arrivals in the first frames would be by cell, and comes too late: a feed that stalls for 8 s sends nothing at all meanwhile.

**Cost.** In a city with later graces, such an alert on a road that empties lasts for the last grace and 10 s more, unless a vehicle passes sooner. A gap in the answers starts that wait again.
A query without history now has its later graces built too, like one with history.

**Test.** `TestSpeedingEndsOnlyOnceNoLaterGraceHasFilledItsEmptyWindows`, `TestAWindowWithoutANumberSaysWhetherLateReadingsStillCome`. They replace a test that asked for the count in the first frames.
