# A merger that was cut off from the stations outgrew its memory limit

Fixed. Crash.

**How it showed.** With 23,000 queries, one of them an hour long, the heap grew by 561 MB in 50 minutes, under a limit of 500 MB.

**Cause.** Each pending second has a list with room for all queries, and one query that still needed the second kept all of it. No account had those bytes.

**Fix.** The list is cut down to the queries that need it each time that its age doubles. A query that waits beyond its window's end is charged for its places in those lists.

**Cost.** In a long outage, a merger that is short of memory suspends queries with a long patience.

**Test.** `TestInALongOutageOneLongWindowKeepsNoRoomForTheOtherQueries` and `TestAPatientQueryIsChargedForTheSecondsThatItWaitsFor` in internal/merger.
