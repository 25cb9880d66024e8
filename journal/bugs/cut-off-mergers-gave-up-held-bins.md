# Mergers that were cut off gave up the bins that stations held

**Found by** an independent test of the fixes to the store.

**It showed** when both mergers were cut off from the stations for longer than the retention, while the store worked. The older bins of the cut stayed `incomplete`. With the mergers killed instead, all were made.

**The cause.** A recorder [gives up a part of its backlog](history-alone-keeps-no-frames.md) after several tries. It counted those that it made while it heard nobody, and the stations dropped their frames once it reported that.

**The fix.** A read that fails while no group delivers any frame renews the backlog's patience.

**It costs** disk at the stations for as long as the cut lasts. [A cut of only some groups](history-gives-up-bins-that-stations-had.md) was mended later.

**Test:** `TestBinsOutlastAMergerThatIsCutOffBeyondTheRetention`.
