# A reading that came after the grace could hold its second's frame up for a further commit

Fixed. Late answers.

**How it showed.** `TestReadingsReceivedAnywhereAreSavedOnceAndDeliveredJustAfterTheGrace` failed for 4 seeds in 100, with 589 to 597 ms where it allows 585.
It passed only by the luck of its one seed.

**Cause.** At the end of the grace a leader waits for a commit or a pin that is under way, and then delivers the frame. It left the second open meanwhile.
A resend that came during the wait needed a commit of its own, after the one that had been waited for.

**Fix.** The leader closes the second when the grace ends, before it waits. The test is unchanged, and passes 400 seeds of 400.

**Cost.** A reading that reaches its leader during that wait, which is after the grace, is `late`. It could be `saved` before.

**Test.** `TestReadingsThatComeAroundTheEndOfTheGraceDelayTheFrameByOneCommitAtMost` in internal/station.
