# Without the archive, a long outage of the store loses bins

**Found by** a review of the published limits.

**It showed** if the store was away for longer than the retention, and the mergers restarted or had no room for more bins. The older bins stayed missing. So they did if a pair of mergers was away for that long.

**The cause.** Waiting bins are only in memory, and stations kept frames beyond the retention only for the archive.

**The fix.** Mergers report how far history is written, the coordinators commit that, and stations hold their frames from there. A recorder makes the backlog a retention's worth at a time, and passes over a stop of all stations.
It gives up a part once the store has worked for a quarter of the retention, or a minute, in which two whole rounds of tries have added no row. Otherwise one lost second would hold all frames for ever.

**Rejected:** shedding readings when a disk is nearly full, as for the archive. History would lack those just the same, and so would live answers, and there is no setting with which to end it. Such a station drops the held frames instead.

**It costs** disk at the stations during an outage, and a commit each quarter of the retention. An import is refused for bins that are still held.

**Tests:** `TestHistoryOutlastsItsMergersWhileTheStoreIsAwayBeyondTheRetention`, `TestABacklogIsMadeAroundABinThatIsLostAndThenHoldsNoFrames` and `TestArchivedFramesAreKeptForHistoryOnlyWhileTheDiskHasRoom`.
