# After a false `--earlier-stopped`, answers lacked the old log's readings for good

Fixed. Wrong answer.

**How it showed.** Two members and half of the grantors were cut off, and an operator said that they had stopped. Both logs saved readings. Answers were `ok` with those of one, also after the cut had healed.

**Cause.** Nothing compared the old log, when it came back, with the second at which it was meant to have ended. Its members simply dropped it.

**Fix.** A group's row remembers each log that was given up, or ended on an operator's word. A member that comes back reports how far it had got, by its ledger and by the entries that it has yet to apply. That second stays on its disk when it drops the log, so no restart loses the report. The row then lists those seconds as disputed.
Mergers forget what they have counted, and take no frame of the group for those seconds, nor panes of them from a territory that has yet to hear of the dispute, so windows that need them are `incomplete`. Gateways leave out the bins of history that were recorded in that time.

No fix exists for the answers that are given while the cut lasts: [neither side can tell it from the other's death](../two-histories.md#what-cannot-be-closed). Nor does one exist if neither old member ever returns with its disk.

**Cost.** Both logs' readings of the disputed seconds are out of reach, and so is every query's history of that time. Mergers rebuild their windows once. A group's row, the heartbeat, a message of panes and a log's record on disk each have one more field.

**Test.** `TestTheSecondsThatTwoLogsHaveUsedAreIncompleteOnceTheCutHeals`, `...OnceTheOldMembersRestart`, `...IfTheOldMembersLosePowerAtOnce` and `...IfTheOldMembersRestartBeforeTheyReport` in internal/lab/sim; `TestAStandingQueryForgetsTheSecondsThatTwoLogsTurnOutToHaveUsed` and `TestAnOwnerTakesNoDisputedSecond...` in internal/merger;
`TestBinsThatWereRecordedWhileTwoLogsRanAreMissing` in internal/history.
`TestNoAnswerLacksReadingsWhileALogGoesOnAfterAFalseWord` in internal/lab/sim was expected to fail.

**Closed** by [pairs](../../docs/replication.md). The command is gone, and the next epoch begins past all that the old one was granted. `TestNoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` shows that. [What became of the earlier tests](../ported-tests.md).
