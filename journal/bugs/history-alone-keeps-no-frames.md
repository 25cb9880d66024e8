# Without the archive, a long outage of the store loses bins

**Open.**

**Found by** a review of the published limits.

**It shows** if the store is away for longer than the retention, and the mergers restart or have no room for more bins. Those that are older than the retention stay missing.

**The cause.** Waiting bins are only in memory, and stations keep frames beyond the retention only for the archive.

**What would fix it.** Mergers would report how far history is written, and stations keep their frames from there. That was not tried.

**Test:** `TestBinsOutlastARestartWhileTheStoreIsAwayBeyondTheRetention`.
