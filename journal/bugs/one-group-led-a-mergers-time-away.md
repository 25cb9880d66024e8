# One group with wrong clocks made queries incomplete all over the city

Fixed. Late answers.

**How it showed.** Two machines were 3 s ahead for 20 s. Queries that did not need their groups were `incomplete`, and still were 30 s after the clocks were put right.

**Cause.** One group could move a merger's time by only 2 s at once, but could do so again with each second that it sealed. Even 2 s are more than some queries' patience.

**Fix.** A group can put the time at most 200 ms ahead of most groups, and every window waits 500 ms beyond its grace. A frame that is up to 2 s ahead is still counted at once, so that a query which needs only quick groups does not wait for slow ones. But it brings no deadline nearer.

**Cost.** If most links are slow when a merger starts, a window is given up that much later.

**Test.** `TestAGroupThatSealsSecondsEarlyCannotLeadAMergersEstimateAwayStepByStep` and `TestOneGroupThatSealsSecondsEarlyDoesNotMoveAMergersEstimateAtAll` in internal/platform/clustertime; `TestAGroupThatSealsTwoSecondsEarlyMakesNoImpatientQueryIncomplete` and `TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitForMostOthers` in internal/merger.
