# A stolen station that had once had slots of a home could hold up that home's next log

Fixed. Security.

**How it showed.** In an independent review, and then in tests. A new log owned its cells only from a second that all its former destinations had named. One that named a second in the next year put it off until then, even after the thief was gone. One that did not reply held it up for as long as the thief led its group. Readings were not acknowledged meanwhile, and no answer was wrong.

**Cause.** The new log cannot know which slots the old one had transferred, so it asks every group that has ever had any. Silence could not be told from that of an honest destination which is cut off, and still saves readings in those slots.

**Fix.** An honest destination now has its slots on [a lease](a-forgotten-transfer-is-not-waited-for.md), which ends at most 25 s into the new log's seconds, whatever its coordinators or its clocks say, unless [the new log's clocks are behind](a-new-log-began-by-clocks-that-were-behind.md). So the new log waits for 30 s at most for a reply, and for 60 s at most for the second that one names. Mergers take no frame of a destination that the home's frame does not name, so a thief gains nothing by keeping the slots.

**Cost.** A thief can still make a new log of such a home wait those 60 s, and a destination that is down 30 s. The wait ends when those seconds are sealed, so a long grace adds to it.
At first this made [a destination that had missed a whole log claim its seconds](a-destination-claimed-a-log-that-it-missed.md).

**Test.** `TestAFormerDestinationCannotHoldUpItsHomesNextLog`, `TestAFormerDestinationCannotPutOffItsHomesNextLogForGood`, `TestADestinationStopsBeforeANewLogBeginsWithoutItWhateverItsCoordinatorsSay` and `TestEverySlotIsInOneFrameAfterANewLogHasBegunWithoutACutOffDestination` in internal/station.
