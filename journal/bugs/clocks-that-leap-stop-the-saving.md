# Clocks that leapt and came back stopped the saving for as long as the leap

Fixed for a group's clocks. For most stations' it is a limit.

**How it showed.** In [a review of the protocol](../pair-review.md). If a group's clocks, or most stations', leap an hour ahead and come back, nothing is saved for an hour. [A step back](all-clocks-step-back.md) does the same.

**Cause.** The group has sealed the later seconds, and those that it skipped have been answered as empty. Seconds are sealed once, in order. Three members outvoted the time of all the other stations.

**Fix.** A station ignores a leap of 3 s or more that neither its monotonic clock nor the stations' time in its grants has made. It goes on by the monotonic clock for as long as the grants bear that out, and 10 s more.

The test of the remaining case showed that it cost the leap *twice*. Once the time had caught up, the epoch counted as stalled, and the next was opened by the record's time plus the hour since. That sum is now used only without whole evidence.

**What no fix can do.** Run one: the machine of a whole cluster is frozen for an hour, and goes on. Run two: its clocks leap an hour, and come back 20 s later. For those 20 s every node sees the same.
In the first, saving and answers must resume (`TestAfterALeapOfAllClocksTheSkippedSecondsAreEmptyAndNoRowIsForgotten` allows 15 s). So in the second, the hour's windows have been answered, and a reading that was saved into one would not be counted.
A longer wait only needs a longer leap. The centre's clocks cannot decide either: stations that leap without them look like stations that were put right before them. And with no leader, a group that leaps looks like one that was frozen.
`archived_ms` then stays ahead with the seals, since it follows them: the seconds before it are final.

**Cost.** A station that wakes from a suspension goes by its old time until its next grant, or for 10 s if no coordinator leads.
At first those seconds passed for observed (`TestTheSecondsInWhichAGroupWasSuspendedAreNotObserved`). So the first 5 s after a leap of a pair's clocks now do not, though their readings are saved.

**Test.** `TestAGroupSavesOnWhileItsOwnClocksLeapAndComeBack` and `TestSavingGoesOnOnceTheTimeHasCaughtUpWithALeapOfAllClocks` in internal/coordinator/epochs; `TestAGroupWhoseClocksLeapAndComeBackSavesThroughout` and `TestNoArchivedSecondIsSavedIntoAfterAllClocksHaveLeaptAndComeBack` in internal/lab/sim.
