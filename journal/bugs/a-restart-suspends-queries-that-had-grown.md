# After a restart, large queries that had grown to fill a merger did not all come back

Fixed. Late answers.

**How it showed.** 40 large queries grew slowly with the traffic, to 89% of a merger's memory, and all were served. After its restart a quarter of them had gaps, with the reason, and 40 s later most of those still had. No answer was wrong.

**Cause.** Queries that are being served may grow to the whole capacity, but large newcomers get only 75%. A merger keeps nothing on disk, so after a start it cannot tell the queries that it served from those that it had suspended.

**Fix.** Once a second each merger tells its partner which large queries it has served for a while. One that has just started places those first, and they may take the whole capacity.
Without a partner, it gives the whole capacity to the queries that it finds at its start if they all fit in it together. If they do not, some had been suspended, and nobody is left who knows which: large ones then get 75%, as newcomers do.

**Cost.** `PartnerAlive` carries up to a thousand keys once a second. After a start, large queries that had been suspended can take the room that is kept for small ones, if all fit together.

**Test.** `TestLargeQueriesThatGrewToFillAMergerAreAllServedAfterItsRestart`, among the long tests, and `TestAMergerThatRestartsServesTheLargeQueriesThatItsPartnerDoesAndNoOthers` in internal/merger.
