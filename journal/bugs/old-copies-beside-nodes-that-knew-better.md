# A group on three old copies sealed seconds again, although running nodes had seen them sealed

Partly fixed. Wrong answer.

**How it showed.** While no coordinator led, a group's three folders were put back from copies that were 6 to 25 s old. Windows were `ok` or `empty` without thousands of saved readings, and those were later called `late`.

**Cause.** Only the coordinators recorded how far a log was committed.

**Fix.** Mergers and grantors are witnesses. A leader sends them notes of its commit index, that entry's term and its newest seal. When two voters have restarted, they ask the witnesses before they start Raft, and the log is lost if it is shorter.

They wait only 1.5 s, since a group must come back from a power cut without a witness. But one that was silent keeps its note, because nobody sends it another until it has replied, and a silent merger is sent no frames either. Members keep the log's jumps: the seconds that a new leader sealed at once, and where its term began. A note contradicts a jump if its seal is inside it, or if it has an earlier term at a later index. The leader then logs the loss, no frame from the jump on is sent to anybody, and the coordinators [make those seconds void](old-copies-started-before-the-coordinators.md). While a witness is silent after a restart, no reading of the outage is saved or called `late`. With the coordinators leading, a grantor is [waited for only briefly](a-silent-grantor-is-waited-for-only-briefly.md).

Until a node that knows better is heard, a merger that does not can still answer from the wrong frames, and pass them on to other mergers. To all the others that run is the same as a real power cut with that node dead, which they must serve. The newest 32 jumps are kept for good, and others for an hour or the retention. A witness that stays silent for longer, or until the log has been replaced and dropped, no longer shows anything. What is left to try is to hand the jumps on to the next log.

**Cost.** Three new messages, one of them about 20 bytes with each frame, and a new kind of entry. A restart of two members takes a round trip longer, or 1.5 s if a witness is down. In that case resends from the outage and the next few seconds are `unknown` meanwhile. A new member serves a merger a round trip later. Once a loss is shown, the group's windows are `incomplete` until a coordinator leads.

**Test.** `TestAMergerShowsThatAGroupsDisksAreOldCopies`, `TestGrantorsShowThatAGroupsDisksAreOldCopies`, `TestMembersThatAMergerHasShownToBeOldCopiesRememberThat`, `TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre`, `TestGrantorsThatAreCutOffWhileOldCopiesStartShowWhatTheyAreLater`, `TestALossThatAMergerHasShownLateOutlastsAPowerCut`, `TestAPausedMergerShowsOldCopiesThatLackNoSeal`, `TestMergersThatAreSilentForOverAnHourStillShowOldCopies` and `TestOldCopiesCallNoSavedReadingLateWhileTheMergersArePaused` in internal/lab/sim. `TestNoMergerAnswersFromOldCopiesWhileAnotherKnowsBetter` and `TestMergersThatAreSilentUntilTheLogIsReplacedStillShowOldCopies` are expected to fail.
