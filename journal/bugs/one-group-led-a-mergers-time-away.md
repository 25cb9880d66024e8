# One group with wrong clocks made queries incomplete all over the city

Partly fixed. Late answers.

**How it showed.** Two machines were 3 s ahead for 20 s. Queries that did not need their groups were `incomplete`, and still were 30 s after the clocks were put right.

**Cause.** One group could move a merger's time by only 2 s at once, but could do so again with each second that it sealed.

**Fix.** A group can put the time at most 2 s ahead of most groups.

Still open: those 2 s can make any query whose patience is under 3 s `incomplete`. Left to try: take the median of the groups' offsets. Queries would then wait beyond their patience when most links are slow.

**Cost.** None.

**Test.** `TestAGroupThatSealsSecondsEarlyCannotLeadAMergersEstimateAwayStepByStep` in internal/platform/clustertime. `TestOneGroupThatSealsSecondsEarlyDoesNotMoveAMergersEstimateAtAll` there is expected to fail.
