# A folder that hung held questions for ever

**Found by** a review of the design, and an independent test of the store.

**How it showed.** Questions had no reply after 150 s. Sixteen cancelled jobs kept their places, so a question about the last 5 s got 429.

**Cause.** Calls to a file system ignore their context. Only requests about history could leave one behind.

**Fix.** Every call to a node's folder goes through `store.calls`, which ends it with its context or after a minute, as a bucket's. At most 512 are left behind, and a call waits for any that hangs at the same name.

**Rejected.** Leaving calls behind in each caller: mergers, backfills and tidying would each need that, with no common bound.

**Cost.** A goroutine and a copy of the bytes for each call, since one that is left behind must not share its caller's memory.

**Tests.** `TestAReadThatHangsEndsWithItsContext`, `TestCallsThatHangAreLeftBehindUpToABound`.
