# A small map of long streets took a gateway past its memory

Fixed. Crash.

**Found by** an independent test of the guards of 0.10.0.

**How it showed.** A map of 90 kB took a gateway of 512 MB to 790 MB, and was accepted. Backfills on five such maps killed the gateways in turn, again and again. A question took as much.

**Cause.** An index takes memory by its pieces and squares, and an edge is cut every 365 m. A put and a backfill guessed it from the vertices, and a question reserved nothing.

**Fix.** Indexing tells a `roads.Meter` of each large allocation before it makes it, and can be ended by it. A put, a question and a backfill each give it their budget. A network whose index does not fit holds up no other network's backfill.

**Cost.** A put or a question whose index exceeds a token's share is now refused. A backfill whose index exceeds its share waits for a gateway with more memory, and the log says so.

**Tests.** `TestIndexingAsksForTheMemoryThatItTakes`, `TestIndexingStopsBeforeItTakesWhatIsRefused`, `TestAMapIsRefusedByWhatItsIndexTakesAndNotByItsText`, `TestAQuestionReservesTheIndexOfItsSegments`, `TestABackfillIndexesNoMapThatDoesNotFitAndGoesOnWithTheOthers`.
