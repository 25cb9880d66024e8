# Copies of two members' folders, started beside their cut-off originals, fork the log

Fixed. Wrong answer.

**How it showed.** In the simulation, two members are cut off together, and copies of their folders are started elsewhere. With the third member they go on with the same log. Answers are `ok`, and lack what the originals have acknowledged. On real processes an answer was `empty` for 1,500 saved readings.

**Cause.** A copy cannot be told from a folder that was moved, so both are admitted, and two of three are a majority. One copy and one empty station do the same, and so do two folders that an earlier move left behind.

**Fix.** Each log remembers the machine, host and folder from which the member last took part. A member that starts with others, or takes its name from a process that had others, counts as moved until the other two have fenced its original.
So does one whose peers know of a later run than its folder has held, which shows a left-behind folder even while no coordinator leads. To make sure of that, a moved folder skips 32 runs.
While two voters are moved, or one is and another has lost its disk, none starts Raft, and they are not believed if they say that the log has stopped. An operator ends the wait with the file `logs/moved`, or with `replace-group`.

The group's row also lists a member as moved until it has voted, in case its process dies between taking its name and its first write.
A folder of a version that recorded no site counts as moved if the machine's name has changed.

What is left are copies that look like their originals in every way, as those [of whole machines](a-copied-machine-was-taken-for-a-restart.md) do, for which no fix exists while the cut lasts.
A copy of a folder from 0.3.0 that is started under its original's machine name is such a one, since neither the folder nor the coordinators have recorded anything else of where it ran.

**Cost.** Moving or renaming two members of a group at once needs an operator's word. So may two unmarked old copies that start without coordinators. A log's record on disk, its status, a group's load, a group's row and a station's row each have one more field.

**Test.** `TestNoAnswerLacksReadingsWhenCopiesOfTwoCutOffMembersAreStarted`, `...WhenLeftBehindFoldersStartWithoutCoordinators`, `...WhenFoldersWereAlsoLeftBehindWithoutCoordinators` and `TestThePromisesHoldInRareCases/two-folders-are-moved` in internal/lab/sim; `TestTwoMembersThatMayBeCopiesCannotSayThatALogHasStopped` in internal/coordinator; `TestAFolderThatRecordsNoSiteCountsAsMovedOnAnotherMachineWithoutCoordinators` in internal/platform/node.
`TestNoAnswerLacksReadingsWhenCopiesOfFoldersThatRecordNoSiteAreStartedUnderTheSameMachineNames` and `TestNoAnswerLacksReadingsWhenTheMachinesOfTwoCutOffMembersAreCopied` in internal/lab/sim were expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. The test of a start without one is gone.

**Closed** by [pairs](../../docs/replication.md). A copy is another process, and has no vote. `TestNoAnswerIsWrongWhenTwoCutOffMembersAreStartedElsewhere` shows that. [What became of the earlier tests](../ported-tests.md).
