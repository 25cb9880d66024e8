# A deleted query that was restored lacked its last bins

**Found by** an independent test of the operator's tools.

**It showed** with a later grace of 30 s. The last 30 s of bins before the deletion stayed `incomplete` under the restored query, though the stations had every reading, and `restore` had said nothing.

**The cause.** Mergers finish the bins that are moved to a query. But they found those only near its start, or after a restart, when they check the whole retention.

**The fix.** A restore that moves bins counts that in the view, and mergers then check the whole retention. That also fills the time in which the query was deleted.

**It costs** a commit and such a check for each day that is moved.

**Test:** `TestBinsThatAreMovedToAQueryLongAfterTheyEndedAreFinished` in internal/merger.
