# An absent store got a network's query suspended

Fixed. Broken promise.

**Found by** an independent test of history.

**How it showed.** The mergers had little memory to spare. About 110 s into an outage of the store, the query was suspended on both, and its windows were gaps.

**Cause.** A finished bin's readings waited for the store for three minutes, and without end behind a write that hung. They count against the query.

**Fix.** While the store fails, or a job has taken 15 s, the query lets go of each bin as it ends. A remake writes it later.

**Cost.** After even a short failure of the store, a bin may be read from the stations again.

**Test.** `TestANetworkQueryTakesNoMoreMemoryWhileTheStoreIsAway`.
