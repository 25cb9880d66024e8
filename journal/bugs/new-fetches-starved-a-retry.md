# New fetches could keep a retry waiting for ever

**Found by** reading, after an independent check on overloaded cores. There, windows lacked part of one second for 20 to 28 s after mergers had restarted, while one-off questions about it were answered.
That run's record is gone, and five more did not show it, so this cause fits but is not proved to be that one.

**The cause.** A group's queue of fetches took every new request before any retry. A live second that has failed for 4 s shares the queue of rebuilds, history and the archive, which a busy merger may never empty.

**The fix.** A retry that is 2 s overdue goes first, once in every few seconds.

**It costs** a rebuild up to half of its time, while its retries go to a member that is silent.

**Test:** `TestARetryIsNotKeptWaitingByNewRequestsThatNeverEnd` in internal/merger/fetch.
