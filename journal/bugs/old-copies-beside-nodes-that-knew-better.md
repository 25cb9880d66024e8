# A group on three old copies sealed seconds again, although running nodes had seen them sealed

Partly fixed. Wrong answer.

**How it showed.** While no coordinator led, a group's three folders were put back from copies that were 6 to 25 s old. Windows were `ok` or `empty` without thousands of saved readings, and those were later called `late`.

**Cause.** Only the coordinators recorded how far a log was committed.

**Fix.** A leader tells each merger its commit index before it sends it a frame, and tells the grantors once a second while no coordinator hears it. When two voters have restarted, they ask those nodes before they start Raft, and the log is lost if it is shorter. A member saves what a witness has shown it, since that may restart too.

A witness that is down, paused or cut off is waited for only 1.5 s, since a group must come back from a power cut without it. If all that know better are silent for so long, the seconds are sealed again, and their answers stay wrong. A later reply cannot be used as it is, because by then the witness has been told the new indexes. What is left to try is for a witness to keep the newest seal that it saw before each silence, and for the coordinators to test those as they do [their own record](old-copies-started-before-the-coordinators.md).

That would end the wrong answers only once a coordinator leads. To give none at all, a merger would have to refuse a group by itself, when a note has a term no lower and an index lower than one it has seen. Notes carry no term yet, and one that was cut off may miss the low indexes. Neither way has been tried in code.

**Cost.** Three new messages, one of them about 10 bytes with each frame. A restart of two members takes a round trip longer, or 1.5 s if a witness is down. A [stolen grantor](stolen-grantor-says-a-log-is-lost.md) can make such a restart end in a new log.

**Test.** `TestAMergerShowsThatAGroupsDisksAreOldCopies`, `TestGrantorsShowThatAGroupsDisksAreOldCopies` and `TestMembersThatAMergerHasShownToBeOldCopiesRememberThat` in internal/lab/sim. `TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre` there is expected to fail.
