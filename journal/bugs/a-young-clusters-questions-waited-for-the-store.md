# A young cluster's questions waited for a store that hung

**Found by** an independent test of the fixes to history and the archive.

**It showed** as 60 s for a question about the last minute, which 0.8.0 answered at once.

**The cause.** A window that begins before the cluster [goes to the archive](a-short-window-calls-adopted-time-empty.md), and went to the stations only after that had failed. A call that hangs fails after a minute. Windows of over 120 s had always waited so.

**The fix.** A question that the stations may answer goes to the archive only if the store lists a small folder within 2 s.

**It costs** one listing for each such question. One that is under way when the store begins to hang still waits.

**Rejected:** a short deadline for the whole answer, since a long window of a busy district takes seconds.

**Test:** `TestAWindowUpToNowDoesNotWaitForAStoreThatHangs`.
