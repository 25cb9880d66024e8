# After every clock had stepped back by 8 s, 48 windows were `incomplete`

Fixed. Late answers.

**How it showed.** With real processes. The guarantees say that such a step costs twice its length.

**Cause.** A merger kept its old offset for up to two periods of 30 s, and meanwhile gave up each window before its frames were due.
If only the stations' clocks stepped back, it took their frames for ones that had waited, and kept the old time until it was restarted. So did a gateway.

**Fix.** A merger drops the old offset at once when its own clock has stepped back and a frame shows that the stations' have too. The same run then had 4 such
windows. Otherwise it goes by the frames' pace: a queue grows, drains or overflows, but a clock's error stays the same. Once most groups have delivered 30 seconds in a row, all equally late to within 300 ms, it takes their time. A gateway does the same with the seals that mergers pass on, which they now do at once.
Steadily slow links look the same, and an independent review found that they then made even queries late that need only quick groups. So a frame that is on time by the old estimate is still counted at once, up to a minute ahead of most groups.
So is one that is on time by the merger's wall clock, since a merger that starts meanwhile has no old estimate. Such a frame brings no deadline nearer, and makes no second count as past its retention.

If most groups' frames are over a minute late, or a merger with a wrong clock starts while they are late, all queries of the territory wait for them. The answers are right.
Such a merger receives the same whether most links are slow or a few groups' clocks are ahead. To count every frame at once that is up to a minute ahead was tried. It mends the second case,
but one group with wrong clocks, or one stolen station, then makes all other groups' frames take the slower way of a backfill. That is the likelier fault and delays every query, so it was undone.
Left to try: a merger that starts could ask the leading coordinator for the stations' time, as a gateway does. That needs a new message, and would not help while no coordinator leads.

**Cost.** If most groups' frames really are equally late for 30 s, a query's patience counts from when they come, until they are quicker again. A gateway that hears quicker seals from another territory keeps the old time, so windows that are 8 s past their patience are then gaps, not `incomplete`. A merger sends each gateway one more small message a second.

**Test.** `TestAMergersEstimateGoesBackAtOnceOnlyIfItsOwnClockAndTheStationsDo`, `TestAMergersEstimateGoesBackIfOnlyTheStationsClocksDo` and `TestEstimatesFollowSealsThatAreSteadilyLateButNotThoseThatQueue` in internal/platform/clustertime; `TestAnswersAreCompleteAgainAfterOnlyTheStationsClocksHaveSteppedBack` in internal/lab/sim; `TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitWhenMostOthersBecomeSteadilyLate`, `TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitAtAMergerThatStartsWhileMostOthersAreLate` and `TestFramesFarAheadOfMostGroupsExpireNoSecondOfTheOthers` in internal/merger. `TestAGroupThatSealsHalfAMinuteEarlyDelaysNoQueryThatDoesNotNeedIt` there failed with that attempt.
`TestQuickGroupsDoNotWaitAtAMergerThatStartsWithAWrongClockWhileMostOthersAreLate` in internal/merger was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) a merger starts only under a leading coordinator, which tells it the stations' time. The test that was expected to fail passes.
