# A store that had gone back ran ahead, and the right one then raised the alarm

Fixed, as far as the mergers and gateways call within 3.5 s. Two old disks of coordinators are outside the fault model.

**How it showed.** `TestCoordinatorsWithTwoBadDisksStopWithAnAlarmWhileAnswersGoOn` failed once in CI, and once in 17 runs under the race detector on crowded cores.
After the right folders had been put back, as the runbook says, no coordinator ever led again.

**Cause.** The old store was at revision 12, and only one gateway had seen 14. In the second before that one called, the leader admitted the three new processes of the coordinators,
and sent revision 15 to a merger. That merger then looked like a witness against the right store, which wrote the alarm into itself.
The same three revisions could hide a loss from the next leader.

**Wrong guess.** That the alarm had never been raised. The test gave no logs, so a test of a cluster that fails now prints the end of each.

**Fix.** A leader whose own process the store does not list commits nothing until every merger and gateway has called, or 3.5 s have passed. 25 such runs passed afterwards.

**Cost.** After all coordinators have restarted, the first change waits for those calls, and the full 3.5 s if a merger or gateway is dead. A failover between running coordinators waits for nothing.

**Test.** `TestAStoreThatHasGoneBackMakesNoRevisionBeforeTheWitnessesHaveCalled`, which fails every time without the fix.
