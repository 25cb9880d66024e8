# After a snapshot is restored without notice, answers lack the readings that were saved since

A limit. Wrong answer.

**How it showed.** The whole cluster was put back from a snapshot, or one group from copies that were 150 ms old. The answer was `empty` for saved readings. In the second case `observed` was 1.

**Cause.** Nothing that survives has any trace of those readings.

**Fix.** Take two runs that are the same up to a moment T. In one the power fails at T. In the other the disks are copied at T, more is saved, and the copies are put back before any surviving node has heard of it. The nodes start at the same time in both, from the same bytes, so they give the same answers. The first run has lost nothing, and its windows must get their numbers. So the second gets them too. Refusing both would make every real power cut lose its last second, and every window that spans it.

Two things narrow it. The seconds in which two members restarted are now marked as unobserved, however short that was. And an operator who creates `logs/restored` in each folder gets new logs, and `incomplete` for the time since.

**Cost.** `observed` is under 1 for a second or two after a quick restart of two members, even if nothing was lost.

**Test.** `TestASnapshotThatIsNotMarkedAsRestoredGivesNoWrongAnswer` in internal/lab/sim was expected to fail. `TestASnapshotThatIsMarkedAsRestoredGivesNoWrongAnswer` and `TestEvenTheShortestRestartOfAWholeGroupIsNotFullyObserved` there pass.

**Now a limit.** It is outside the [fault model](../../docs/guarantees.md#the-fault-model). [What became of the earlier tests](../ported-tests.md).
