# A new log whose clocks were behind gave up on a destination, and claimed seconds in which that had saved readings

Fixed. Wrong answer.

**How it showed.** In an independent review's test. A home is lost while a destination has its slots, and its new log [begins by clocks that are behind](a-new-log-began-by-clocks-that-were-behind.md).
It owned its cells from a second in which the destination had saved readings, whether that replied or was cut off. No release had this.

**Cause.** So that [a thief could not hold it up](stolen-destination-holds-up-its-home.md), a new log waited for only 30 of its own seconds. A destination's lease ends by the old log's seconds, which were later.

**Fix.** That limit is undone. A new log waits for every destination in its row, and for the second that it names. A limit of 60 s for a destination that replies was tried first, and only moved the fault.

**Cost.** As in 0.5.0, a destination that is down, cut off or stolen holds up its home's new log until it is back or replaced.

**Test.** `TestANewLogWhoseClocksAreBehindWaitsForTheSecondThatADestinationNames`, `TestANewLogWhoseClocksAreFarBehindClaimsNoSecondInWhichADestinationHasSaved` and `TestANewLogWhoseClocksAreBehindClaimsNoSecondInWhichASilentDestinationHasSaved` in internal/station,
with `TestEverySlotIsInOneFrameAfterANewLogHasWaitedBeyondADestinationsLease`.
