# Originals that were started again mixed the two sides of a fork

Partly fixed. Wrong answer.

**How it showed.** An independent review [forked a log](a-copied-machine-was-taken-for-a-restart.md) in the simulation, and booted the originals with their own disks in the copies' places, beside the third member.
If they had not reported first, the fork's seconds stayed `ok` without one side's readings. Some stations stopped at an entry that they could not apply. In other runs, also after a report, the members exchanged over 50 times their usual messages, without end.

**Cause.** Only a process that was still running could report a fork. And Raft takes it for granted that committed entries agree. A leader probed again at once for ever, or, if both sides had used one term, continued the other's entries with its own.

**Fix.** A log's status has the member's last terms with readings, and its last jumps. A member that starts applies what it has committed, and compares that with the other voters'. If they contradict each other, it stays out of the log, and reports from which second they may differ.
The log is then stopped for a successor, or given up if two members say so. The seconds become void once two stations have reported, in this way or as superseded processes.

What is left is a fork of which only one station reports. The other original never returns, or boots only when the log has been dropped.
No fix exists where one station's word is all that there is. In one run it is true, and the seconds must become void. In another the station is stolen and says the same, and they must stay, with the history of every query for that time. Nobody can tell the two apart, and the seconds stay.
In the second case the other original's disk could be a second witness. That has not been tried: it would have to be replayed and compared before a dropped log is deleted, and the row keeps no terms of a log that was lost.

Originals that boot while the third member is down wait for it, and then all three find the fork. The log is kept for 4 s after each such report, since the first two may be one of each side, and do not end together.
If both sides have begun a term of one number, its first seals are compared too, since an original may have applied no readings of it. One that has applied no seal of it either could still mix the two sides. No test has shown that.

**Cost.** A member starts Raft only after it has applied its committed entries. A status is up to about 1 kB longer, and a group's load has one more field. The 10 s before the fork become void too.
If two originals boot at once, the next log [may need an operator](a-copied-machine-was-taken-for-a-restart.md) in a small city. [A stolen member can pose as the other side](good-seconds-were-taken-for-a-fork.md) when a peer starts.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRebootWithoutReporting`, `TestNoOriginalMixesTheSidesOfAForkThatHaveUsedOneTerm` and `TestTheSecondsOfAForkAreVoidIfItsOriginalsRebootTwiceWhileTheThirdMemberIsDown` in internal/lab/sim. `TestTheSecondsOfAForkedLogAreIncompleteIfOnlyOneOriginalReturns` there is expected to fail.
