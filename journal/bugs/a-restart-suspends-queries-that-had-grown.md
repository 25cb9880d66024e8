# After a restart, large queries that had grown to fill a merger do not all come back

Open. Late answers.

**How it showed.** 40 large queries grew slowly with the traffic, to 89% of a merger's memory, and all were served. After its restart a quarter of them had gaps, with the reason, and 40 s later most of those still had. No answer was wrong.

**Cause.** Queries that are being served may grow to the whole capacity, but large newcomers get only 75%. A merger keeps nothing on disk, so after a start it cannot tell the queries that it served from those that it had suspended.

**Fix.** Giving the whole capacity to every query that is in the view at the start was tried. These then come back, but so do those that had been suspended for their size, which take the room that is kept for small queries, and two tests of isolation fail. Left to try: let a starting merger learn from its partner, or from the gateways, which queries were being served.

**Cost.** None.

**Test.** `TestLargeQueriesThatGrewToFillAMergerAreAllServedAfterItsRestart` in internal/merger, among the long tests.
