# While it obeyed a Retry-After, the GTFS bridge let its backlog run out

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** The stations stopped for 15 s, and the agency meanwhile asked for a pause of 60 s. With a last grace of 45 s, 250 of 850 fetched reports counted.

**Cause.** Only a poll resent, and only once its fetch had ended. So a server that hung held the backlog up too, for 20 s each time.

**Fix.** The bridge sends its unsettled readings during the pause, and during any fetch that takes over a second.

**Cost.** None.

**Rejected.** Polls that skip the fetch would print a line each, and not help with a server that hangs.

**Test.** `TestUnsettledReadingsAreSentWhileTheFeedIsLeftAloneOrHangs` in internal/gtfs.
