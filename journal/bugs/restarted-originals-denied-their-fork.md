# Restarted originals denied their own fork while the third member was down

Fixed. Wrong answer.

**How it showed.** An independent review forked a log with copies of two members' machines in the simulation, and switched off the copies and the third member. The originals reported, stopped and were started again. Some seconds were then `ok` without the copies' readings.
After the first repair, that still happened if the fork was brief. A brief fork was also missed if its log could no longer be compared.

**Cause.** The originals were most of the members, and found their own entries. [The third member's word](a-fork-was-missed-once-its-copies-were-off.md) was missing.
And a log that could not be compared was taken to have forked only if both originals had gone on sealing for some seconds.

**Fix.** A log that cannot be compared is always taken to have forked. It counts as one if no member that is up has what the copies saved, and one of the two stations has started since the first report.
A member shows that it has by readings of a later term than the reports'. Waiting for the third member was tried first, and left the answers wrong while it was down.

**Cost.** [Good seconds become void](good-seconds-were-taken-for-a-fork.md) if the originals had only stood still. A group's load has another field in place of one, and a report has one fewer.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown`, `TestTheSecondsOfABriefForkAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown`, `TestTheSecondsOfABriefForkAreVoidIfItsLogCanNoLongerBeCompared` and `...IfItsOriginalsRestartBesideAnOldCopyOfTheThirdMember` in internal/lab/sim.
