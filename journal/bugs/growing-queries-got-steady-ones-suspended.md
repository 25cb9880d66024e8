# Queries that grew got steady ones suspended, and these did not come back

Fixed. Late answers.

**How it showed.** 4,500 tiny queries on a quiet road had 300 readings in one second. Nearly half of 1,000 steady queries elsewhere had only gaps from then on.

**Cause.** The growing queries took all the unreserved memory, so a steady one's usual small step failed. And a query's usual size moved only when it had doubled, so a slow drift counted as a doubling.

**Fix.** A query that is doubling, or has within 15 s, must leave the last of the room, as newcomers must. The usual size and time follow a slow drift. Those that had grown still counted as steady 15 s later, and then took the room of a more expensive one that had not. So they now keep their lower rank for as long as any query lacks room.

**Cost.** A growing query is suspended a little sooner. While any query is suspended, one that has doubled gets no more of the room than a new one.

**Test.** `TestASlowDriftIsNotTakenForADoubling` and `TestOnlyTheSmallStepsOfSteadyQueriesMayTakeTheLastOfTheRoom` in internal/merger/query. `TestSteadyQueriesKeepTheirRoomWhenOlderOnesOutgrowTheMemory` in internal/merger runs the whole case.
