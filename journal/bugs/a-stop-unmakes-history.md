# A stop unmakes history, and a backlog never gets in

**Found by** independent tests of later graces and of the store.

**It showed** in a city with a later grace and no archive. After a stop of over `retention_s`, a last grace's worth of bins from before it were `incomplete` for good, though they had
had numbers. A backlog that was saved after the stop never got into history either.

**The cause** was that the retention had two meanings. Stations keep frames for the last grace and `retention_s`, and their frames do not age during a stop. The recorder looked back
only `retention_s` by the clock. So it never made the rows that fell due early in the stop, and a bin that lacks one row is missing.

**The fix.** `View.Kept` says which due seconds can be counted from the stations: the retention, and the seconds around the start of any outage that has outlasted it. The recorder
checks all of those, and checks again when an outage is settled late. So the bin that was open at a long stop is now made too, also with one grace.

Where the frames are gone, as in a store that 0.8.0 has left so, the additions cannot be made. Such a step stays `incomplete`, but with `partial` it has the numbers that it once had, with that earlier cut-off.
The first try at that missed steps shorter than a quarter hour, which a run on such a store showed. An import still cannot replace such a bin.

**It costs** a longer first check after a merger starts. A remake now lists only the rows of its own five minutes, so it needs less memory than before.

**Rejected:** checking the whole stop, which may be months of empty bins for every query. Only answering with an earlier cut-off, which leaves out saved readings that the stations have.

**Tests:** `TestBinsAreMadeAgainForAsLongAsALaterGraceKeepsTheirFrames` and `TestBinsFromBeforeAStopThatOutlastsTheRetentionGetTheirAdditions` in internal/merger, and `TestAPartialStepKeepsTheNumbersThatItHadBeforeAnAdditionWasLost`.
